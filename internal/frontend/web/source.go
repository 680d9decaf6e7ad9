package web

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/client"
)

// shortestRest is the least time between two calls of one kind to one scheduler.
const shortestRest = 2 * time.Second

var errSilent = errors.New("it did not answer in time")

// A source keeps the last answer to one call, for every tab. It repeats the call
// only when someone wants the answer, the last call is over, and it has rested.
type source[T any] struct {
	// call also returns how long to rest after a success.
	call    func(context.Context) (T, time.Duration, error)
	timeout time.Duration

	mu      sync.Mutex
	value   T
	version int
	// asked is when the call that gave value was sent, and so bounds its age.
	asked time.Time
	// ended and err describe the last call.
	ended time.Time
	err   error
	rest  time.Duration
	busy  chan struct{}
}

// A freshness tells the page how far to trust an answer. Times are in seconds.
type freshness struct {
	// Version counts answers, so 0 means that there has been none.
	Version int     `json:"version"`
	Age     float64 `json:"age"`
	// Life is the age by which a newer answer is overdue.
	Life float64 `json:"life"`
	// Error is why the last call failed, if it did.
	Error string `json:"error"`
	// Refused says that the scheduler gave that as its answer.
	Refused bool `json:"refused"`
	// Barred says that what it refused is the credential.
	Barred bool `json:"barred"`
}

// refresh starts a call if one is due. The channel is closed when the call in
// progress ends, and is nil if there is none.
func (s *source[T]) refresh(ctx context.Context) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy == nil && (since(s.ended) >= s.rest || s.err != nil && since(s.ended) >= shortestRest) {
		s.busy = make(chan struct{})
		go s.ask(ctx)
	}
	return s.busy
}

func (s *source[T]) ask(ctx context.Context) {
	ctx, cancel := context.WithTimeoutCause(ctx, s.timeout, errSilent)
	defer cancel()
	asked := time.Now()
	value, rest, err := s.call(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.value, s.asked, s.rest = value, asked, rest
		s.version++
	}
	s.ended, s.err, s.rest = time.Now(), err, max(s.rest, shortestRest)
	close(s.busy)
	s.busy = nil
}

func (s *source[T]) read() (T, freshness) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := freshness{Version: s.version, Life: (s.rest + s.timeout + shortestRest).Seconds()}
	if s.version > 0 {
		f.Age = since(s.asked).Seconds()
	}
	if s.err != nil {
		f.Error, f.Refused = s.err.Error(), errors.Is(s.err, client.ErrRefused)
		failure, _ := errors.AsType[*client.Error](s.err)
		f.Barred = failure != nil && failure.Code == connect.CodeUnauthenticated
	}
	return s.value, f
}

// since also counts the time that a laptop has slept, which only its wall clock sees.
func since(t time.Time) time.Duration { return max(time.Since(t), time.Since(t.Round(0))) }
