package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

// hooks holds the faults in force. It is nil on a site that was started normally.
type hooks struct {
	in      *json.Decoder
	out     io.Writer
	current atomic.Pointer[Faults]
	// changed is signalled when current is.
	changed chan struct{}
}

var noFaults Faults

func newHooks(pipe io.ReadWriter) *hooks {
	return &hooks{in: json.NewDecoder(pipe), out: pipe, changed: make(chan struct{}, 1)}
}

// awaitResume returns once the loop is not paused, or ctx has ended.
func (h *hooks) awaitResume(ctx context.Context) {
	for h.faults().Paused && ctx.Err() == nil {
		select {
		case <-h.changed:
		case <-ctx.Done():
		}
	}
}

func (h *hooks) faults() *Faults {
	if h == nil {
		return &noFaults
	}
	return h.current.Load()
}

// next waits for new faults, and puts them in force.
func (h *hooks) next() error {
	faults := new(Faults)
	if err := h.in.Decode(faults); errors.Is(err, io.EOF) {
		return context.Canceled
	} else if err != nil {
		return err
	}
	h.current.Store(faults)
	select {
	case h.changed <- struct{}{}:
	default:
	}
	return nil
}

// follow confirms the faults in force, and each later change once changed has
// seen it. It returns when the test has gone.
func (h *hooks) follow(changed func(*Faults)) error {
	for {
		if _, err := h.out.Write([]byte{'\n'}); err != nil {
			return err
		}
		if err := h.next(); err != nil {
			return err
		}
		changed(h.faults())
	}
}

// isolating holds back requests and responses while the process is isolated.
func (h *hooks) isolating(handler http.Handler) http.Handler {
	if h == nil {
		return handler
	}
	await := func(r *http.Request) {
		for len(h.faults().Islands) > 0 {
			select {
			case <-r.Context().Done():
				panic(http.ErrAbortHandler)
			case <-time.After(10 * time.Millisecond):
			}
		}
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		await(r)
		handler.ServeHTTP(heldWriter{w, func() { await(r) }}, r)
	})
}

// A heldWriter calls hold before each write.
type heldWriter struct {
	http.ResponseWriter
	hold func()
}

func (w heldWriter) Write(data []byte) (int, error) {
	w.hold()
	return w.ResponseWriter.Write(data)
}

func (w heldWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
