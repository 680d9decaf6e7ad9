package daemon

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/tether"
)

// serveBoard takes either end of a visit. Users are visitors, and this cluster's own processes are hosts.
func (d *daemon) serveBoard(_ *http.Server, conn *tls.Conn, _ http.Handler) {
	id, err := pki.Peer(new(conn.ConnectionState()))
	if err != nil || id.Monitor || !id.IsUser() && id.Addr.Group != d.Addr.Group {
		return
	}
	in, token := bufio.NewReader(guarded{conn, func() error { return d.credential.Revoked.Check(id) }, d.hooks}), make([]byte, tether.TokenLength)
	_ = conn.SetDeadline(time.Now().Add(tether.FirstPatience)) // It fails only once reading does.
	if _, err := io.ReadFull(in, token); err == nil {
		d.board.Serve(&tether.Call{Token: string(token), Side: tether.Side(id.IsUser()), Caller: fmt.Sprint(id), Conn: conn, In: in})
	}
}

// A guarded reader fails once its caller is revoked, or a test has cut this process off.
type guarded struct {
	io.Reader
	check func() error
	hooks *hooks
}

func (g guarded) Read(data []byte) (int, error) {
	n, err := g.Reader.Read(data)
	if refusal := g.check(); refusal != nil {
		return 0, refusal
	}
	if len(g.hooks.faults().Islands) > 0 {
		return 0, net.ErrClosed
	}
	return n, err
}

// boards returns the ways to this process's own cluster's replicas, for a host.
func (d *daemon) boards(token string) []tether.Dialer {
	config := d.credential.ClientTLS(d.Addr.Group)
	config.NextProtos = []string{tether.Protocol}
	return tether.Dialers(d.credential.Schedulers[d.Addr.Group].Addresses, config, []byte(token))
}
