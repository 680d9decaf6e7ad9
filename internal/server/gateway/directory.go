package gateway

import (
	"encoding/json"
	"net/http"
)

// serveDirectory tells a client of clusters that are newer than its credential.
func (g *Gateway) serveDirectory(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(g.credential.Directory) // It fails only if the client has gone.
}
