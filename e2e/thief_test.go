package e2e

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/upkeep/admin"
)

func TestAClientSendsNothingToARevokedReplica(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	stolen := must(pki.Load(s.process("ash-replica-1").Credential()))(t)
	sh.run(0, "revoke", "--process", "ash-replica-1")
	// Ann hears of it from the site, and Bob from his credential.
	sh.run(0, "queue", "--credential", "ann.pem")
	sh.run(0, "credential", "bob")
	sh.run(0, "down")

	var handshakes, requests atomic.Int32
	thief := &http.Server{
		TLSConfig: stolen.ServerTLS(), ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) }),
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				handshakes.Add(1)
			}
		},
	}
	go thief.ServeTLS(must(net.Listen("tcp", stolen.Address(stolen.Addr)))(t), "", "") //nolint:errcheck // It ends with the test.
	defer thief.Close()
	for _, user := range []string{"ann", "bob"} {
		c, before := must(client.Open(filepath.Join(sh.home, user+".pem")))(t), handshakes.Load()
		s.eventually(user+" to try the thief", func() bool {
			ctx, cancel := context.WithTimeout(s.ctx, 300*time.Millisecond)
			defer cancel()
			_, _ = c.Status(ctx, "ash")
			return handshakes.Load() > before || requests.Load() > 0
		})
		c.Close()
		if requests.Swap(0) > 0 {
			t.Errorf("%s sent a request to the revoked replica", user)
		}
	}
}

func TestAWhollyNewReplicaServesNothingToTheRevoked(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ops", "--admin")
	sh.run(0, "revoke", "ops")
	sh.run(0, "down")
	replaced := s.process("ash-replica-1")
	for _, path := range []string{replaced.Data(), filepath.Join(string(replaced), "revoked.json"), filepath.Join(string(s.Folder), "revoked.json")} {
		check(t, os.RemoveAll(path))
	}
	s.startAlone("replica", "ash", "1")

	ops := admin.Caller{Credential: must(pki.Load(filepath.Join(sh.home, "ops.pem")))(t)}
	addr := []core.Addr{{Peer: core.Peer{Group: ash}, Replica: 1}}
	s.eventually("the replica to listen", func() bool { return ops.Probe(s.ctx, addr)[0] == nil })
	for _, path := range []string{endpoint.MetricsPath, "/debug/pprof/heap"} {
		if err := ops.Each(s.ctx, addr, path, nil, func([]byte) error { return nil })[0]; err == nil || !strings.Contains(err.Error(), "is new") {
			t.Errorf("%s gave %v", path, err)
		}
	}
}

// startAlone runs one process of a stopped site, until the test ends.
func (s *site) startAlone(args ...string) {
	cmd := exec.CommandContext(s.ctx, must(os.Executable())(s), append(args, "--dir", string(s.Folder))...)
	check(s, cmd.Start())
	go cmd.Wait() //nolint:errcheck // It ends with the test.
}
