// Package web serves the live page to one user, on loopback. It reads the site
// through the public client with that user's credential, and changes nothing.
package web

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"net"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"
	"sync"
	"time"

	"tutti/client"
)

//go:embed page/*.html page/*.css page/*.js page/*.svg
var page embed.FS

// policy lets the page load only its own files, and makes the browser refuse to
// parse any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// A Server serves the page until it is closed. It calls the site only while a
// browser is asking.
type Server struct {
	// URL is the page's address. Whoever knows it can see what the credential can.
	URL string

	client *client.Client
	mu     sync.Mutex
	known  []*scheduler
	token  string
	http   *http.Server
	// ctx outlives any one request, since calls to the site are shared.
	ctx    context.Context
	cancel context.CancelFunc
	// forward is the file that Open made, if it has been called.
	forward string
}

// Start serves the page on a loopback port, or on any free one if port is 0.
func Start(c *client.Client, port uint16) (*Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(int(port)))
	if err != nil {
		return nil, err
	}
	s := &Server{client: c, token: rand.Text()}
	s.URL = "http://" + listener.Addr().String() + "/" + s.token + "/"
	s.ctx, s.cancel = context.WithCancel(context.Background())
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{token}/overview", s.serveOverview)
	mux.HandleFunc("GET /{token}/jobs/{scheduler}", s.serveListing)
	mux.HandleFunc("GET /{token}/job/{id}", s.serveJob)
	mux.HandleFunc("GET /{token}/finished", s.serveFinished)
	mux.HandleFunc("GET /{token}/{file...}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, page, path.Join("page", r.PathValue("file")))
	})
	s.http = &http.Server{Handler: s.guard(mux), ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 64 << 10}
	go s.http.Serve(listener) //nolint:errcheck // it returns when Close is called
	return s, nil
}

// Close stops serving, and abandons the calls in progress.
func (s *Server) Close() error {
	s.cancel()
	if s.forward != "" {
		defer os.Remove(s.forward)
	}
	return s.http.Close()
}

// guard admits only requests whose path starts with the token. A cookie would not
// do: browsers send those to every port of a host, and so to its other users.
func (s *Server) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		token, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
		if subtle.ConstantTimeCompare([]byte(token), []byte(s.token)) != 1 {
			http.Error(w, "Open the whole address that `tutti web` printed. It changes each time.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
