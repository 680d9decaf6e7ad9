package gateway

import (
	"net/http"

	"connectrpc.com/connect/v2"

	"tutti/internal/contract/endpoint"
)

// Admin serves a pattern to admins, on this replica whether or not it leads. The
// handler's error is the answer, if it has written none. It must be called before the
// gateway serves.
func (g *Gateway) Admin(pattern string, handler func(http.ResponseWriter, *http.Request) error) {
	g.mux.Handle(pattern, g.forAdmins(func(w http.ResponseWriter, r *http.Request) {
		r.Body = http.MaxBytesReader(w, r.Body, endpoint.MaxRequestBytes)
		if err := handler(w, r); err != nil {
			g.refuse(w, r, err)
		}
	}))
}

func (g *Gateway) forAdmins(handler http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if !visitOf(r.Context()).caller.Admin {
			g.refuse(w, r, connect.Errorf(connect.CodePermissionDenied, "only an admin may ask for %s", r.Pattern))
			return
		}
		handler(w, r)
	}
}
