package daemon

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestOnlyAHalfSentRequestTimesOut(t *testing.T) {
	const patience = 2 * time.Second
	for name, http2 := range map[string]bool{"HTTP/1.1": false, "HTTP/2": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ends := make(chan error, 2)
			server := httptest.NewUnstartedServer(nil)
			server.Config, server.EnableHTTP2 = apiServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, err := io.ReadAll(r.Body)
				if err == nil {
					time.Sleep(patience * 3 / 2)
					err = r.Context().Err()
				}
				ends <- err
			}), patience), http2
			server.StartTLS()
			defer server.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			endless, writer := io.Pipe()
			context.AfterFunc(ctx, func() { writer.Close() })
			for _, body := range []io.Reader{io.MultiReader(strings.NewReader("{"), endless), strings.NewReader("{}")} {
				go func() {
					request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, body)
					if response, err := server.Client().Do(request); err == nil {
						response.Body.Close()
					}
				}()
			}
			if first, second := <-ends, <-ends; errors.Is(first, os.ErrDeadlineExceeded) == errors.Is(second, os.ErrDeadlineExceeded) || first != nil && second != nil {
				t.Errorf("want one timeout and one slow answer, got %v and %v", first, second)
			}
		})
	}
}

// The transport is set up as the client's is.
func TestAClientIsNotHeldToOneConnectionsStreams(t *testing.T) {
	const calls = 3*streamsPerConnection + 1
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var open atomic.Int32
	all := make(chan struct{})
	server := httptest.NewUnstartedServer(nil)
	server.Config, server.EnableHTTP2 = apiServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		if open.Add(1) == calls {
			close(all)
		}
		select {
		case <-all:
		case <-ctx.Done():
		}
	}), time.Minute), true
	server.StartTLS()
	defer server.Close()
	server.Client().Transport.(*http.Transport).MaxConnsPerHost = 1
	var group errgroup.Group
	for range calls {
		group.Go(func() error {
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
			response, err := server.Client().Do(request)
			if err != nil {
				return err
			}
			return response.Body.Close()
		})
	}
	if err := group.Wait(); err != nil {
		t.Errorf("with %d calls open at once: %v", open.Load(), err)
	}
}
