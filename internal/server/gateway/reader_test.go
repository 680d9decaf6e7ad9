package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

func TestAClientThatStopsReadingIsCutOff(t *testing.T) {
	result := make(chan error, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).Flush()
		_, err := impatientWriter{w, 100 * time.Millisecond}.Write(make([]byte, 128<<20))
		result <- err
	}))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	select {
	case err = <-result:
	case <-time.After(30 * time.Second):
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the write has ended with %v, or not at all", err)
	}
}

func TestAStreamOfSmallPagesIsCutOffToo(t *testing.T) {
	t.Parallel()
	cutOff := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(plain http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(plain).Flush()
		for w := (impatientWriter{plain, 100 * time.Millisecond}); ; w.Flush() {
			if _, err := w.Write(make([]byte, 1000)); err != nil {
				close(cutOff)
				return
			}
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	select {
	case <-cutOff:
	case <-time.After(30 * time.Second):
		t.Error("small pages that nobody reads are waited for")
	}
}
