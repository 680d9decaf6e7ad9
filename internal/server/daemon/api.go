package daemon

import (
	"net/http"
	"time"
)

// readPatience is how long a request may take to arrive.
const readPatience = 30 * time.Second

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
			MaxConcurrentStreams:          4096,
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
