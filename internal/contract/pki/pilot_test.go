package pki

import (
	"crypto/tls"
	"net"
	"testing"

	"tutti/internal/contract/core"
)

func TestCallerWithoutACredentialCanSpeakOnlyAsAPilot(t *testing.T) {
	authority, err := NewAuthority(Directory{Schedulers: []Scheduler{{Addresses: []string{"127.0.0.1:1"}}, {Group: 1, Addresses: []string{"127.0.0.1:2"}}}})
	if err != nil {
		t.Fatal(err)
	}
	file, err := authority.IssueProcess(core.Addr{Peer: core.Peer{Group: 1}, Replica: 1})
	if err != nil {
		t.Fatal(err)
	}
	replica, err := Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	server := replica.ServerTLS()
	server.NextProtos = []string{"h2"}
	AdmitPilots(server)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for _, test := range []struct {
		group     int
		protocols []string
		admitted  bool
	}{
		{1, []string{PilotProtocol}, true},
		{0, []string{PilotProtocol}, false},
		{1, []string{PilotProtocol, "h2"}, false},
		{1, nil, false},
	} {
		config, err := PilotTLS(replica.AuthorityCertificate(), test.group)
		if err != nil {
			t.Fatal(err)
		}
		config.NextProtos = test.protocols
		caller, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		go tls.Client(caller, config).Handshake() //nolint:errcheck // The server's side tells.
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if err := conn.(*tls.Conn).Handshake(); (err == nil) != test.admitted {
			t.Errorf("calling group %d with %q: %v", test.group, test.protocols, err)
		}
		caller.Close()
		conn.Close()
	}
}
