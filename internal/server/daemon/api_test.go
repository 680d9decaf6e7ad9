package daemon

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"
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
