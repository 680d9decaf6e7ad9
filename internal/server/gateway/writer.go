package gateway

import (
	"net/http"
	"slices"
	"time"
)

// A client must read each largeWrite bytes within readerPatience.
const (
	largeWrite     = 128 << 10
	readerPatience = time.Minute
)

// An impatientWriter gives up on a client that has stopped reading. Every response goes through one.
// The last write's deadline also covers what the server has left to flush when the handler returns.
type impatientWriter struct {
	http.ResponseWriter
	patience time.Duration
}

// Unwrap is for http.ResponseController.
func (w impatientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// A deadline cannot be set only once the connection has closed, and then the write fails.
func (w impatientWriter) setDeadline(at time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(at)
}

func (w impatientWriter) Write(data []byte) (written int, _ error) {
	for part := range slices.Chunk(data, largeWrite) {
		w.setDeadline(time.Now().Add(w.patience))
		n, err := w.ResponseWriter.Write(part)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Flush lifts the deadline, so that a stream may then be idle for any time.
func (w impatientWriter) Flush() {
	if http.NewResponseController(w.ResponseWriter).Flush() == nil {
		w.setDeadline(time.Time{})
	}
}
