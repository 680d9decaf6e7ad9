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

// serveRevokedReplicas tells a client which certificates it must no longer take for a scheduler's.
func (g *Gateway) serveRevokedReplicas(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(g.credential.Revoked.EncodeReplicas())
}
