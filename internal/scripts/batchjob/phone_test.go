package batchjob

import (
	"bufio"
	"crypto/tls"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
)

// The ticket's only replica follows a leader that was added later, so it hangs up unless it is asked to pass a call on.
func TestAPilotReachesALeaderThatItsTicketLacks(t *testing.T) {
	t.Parallel()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	first := pki.Scheduler{Name: "parent", Addresses: []string{"127.0.0.1:1"}}
	authority, err := pki.NewAuthority(pki.Directory{Site: "x", Schedulers: []pki.Scheduler{first, {Name: "a", Group: 1, Addresses: first.Addresses}}})
	check(err)
	text, err := authority.IssueProcess(core.Addr{Peer: core.Peer{Group: 1}, Replica: 1})
	check(err)
	credential, err := pki.Parse(text)
	check(err)
	config := credential.ServerTLS()
	pki.AdmitPilots(config)
	follower, err := tls.Listen("tcp", "127.0.0.1:0", config)
	check(err)
	defer follower.Close()
	go func() {
		for conn, err := follower.Accept(); err == nil; conn, err = follower.Accept() {
			if call := (&wire.PilotCall{}); protodelim.UnmarshalFrom(bufio.NewReader(conn), call) == nil && call.PassOn {
				_, _ = protodelim.MarshalTo(conn, &wire.PilotOrders{}) // The pilot calls again.
			}
			conn.Close()
		}
	}()
	p, err := newPhone(&wire.PilotTicket{Group: 1, Addresses: []string{follower.Addr().String()}, Authority: credential.AuthorityCertificate()})
	check(err)
	answered := make(chan struct{})
	go p.run(func() { p.call(&wire.PilotCall{}) }, func(*wire.PilotOrders) {
		close(answered)
		select {} // The phone would otherwise outlast the test, and dial a port that another may have.
	})
	select {
	case <-answered:
	case <-time.After(time.Minute):
		t.Fatal("it had no orders")
	}
}
