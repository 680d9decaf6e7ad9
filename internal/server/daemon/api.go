package daemon

import (
	"net/http"
	"time"
)

// readPatience is how long a request may take to arrive.
const readPatience = 30 * time.Second

// streamsPerConnection makes a client with more calls than that open another connection. For each
// frame that net/http writes, it looks at every open stream of the connection. So with thousands,
// each stall made every answer dearer, and the parent took seconds to catch up.
const streamsPerConnection = 256

// apiServer returns a server that frees what a client holds when it stalls in the middle
// of a request, within patience. An answer may take any time.
func apiServer(api http.Handler, patience time.Duration) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	return &http.Server{
		Handler:   api,
		Protocols: protocols,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          streamsPerConnection,
			MaxReceiveBufferPerConnection: 4<<20 - 1,
			MaxReceiveBufferPerStream:     4<<20 - 1,
			WriteByteTimeout:              time.Minute,
			// A client that has stopped inside a frame cannot answer a ping.
			SendPingTimeout: patience / 2,
			PingTimeout:     patience / 2,
		},
		MaxHeaderBytes:    16 << 10,
		ReadHeaderTimeout: patience / 3,
		ReadTimeout:       patience,
		IdleTimeout:       5 * time.Minute,
	}
}
