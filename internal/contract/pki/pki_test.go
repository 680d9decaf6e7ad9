package pki_test

import (
	"bytes"
	"crypto/tls"
	"net"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

var (
	directory = pki.Directory{Site: "test", Schedulers: []pki.Scheduler{
		{Name: "parent", Group: 0, Addresses: []string{"127.0.0.1:1"}},
		{Name: "basalt", Group: 1, Addresses: []string{"127.0.0.1:2", "head:3"}},
	}}
	parent  = core.Addr{Replica: 1}
	basalt1 = core.Addr{Peer: core.Peer{Group: 1}, Replica: 1}
	basalt2 = core.Addr{Peer: core.Peer{Group: 1}, Replica: 2}
	agent   = core.Addr{Peer: core.Peer{Group: 1, Agent: 1}}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func process(a *pki.Authority, addr core.Addr) *pki.Credential {
	return must(pki.Parse(must(a.IssueProcess(addr))))
}

func user(a *pki.Authority, name string, admin bool, life time.Duration) *pki.Credential {
	return must(pki.Parse(must(a.IssueUser(name, admin, life))))
}

// handshake returns the client's identity, as the server sees it.
func handshake(client, server *tls.Config) (pki.Identity, error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	go func() {
		if conn, err := tls.Dial("tcp", listener.Addr().String(), client); err == nil {
			conn.Close()
		}
	}()
	conn := tls.Server(must(listener.Accept()), server)
	defer conn.Close()
	if err := conn.Handshake(); err != nil {
		return pki.Identity{}, err
	}
	state := conn.ConnectionState()
	return pki.Peer(&state)
}

func TestServerSeesWhoCalls(t *testing.T) {
	a := must(pki.NewAuthority(directory))
	const likeAProcess = "group 1 agent 0 replica 2"
	for want, client := range map[pki.Identity]*pki.Credential{
		{User: "alice"}:             user(a, "alice", false, time.Hour),
		{User: "root", Admin: true}: user(a, "root", true, time.Hour),
		{User: likeAProcess}:        user(a, likeAProcess, false, time.Hour),
		{Addr: agent}:               process(a, agent),
		{Addr: basalt2}:             process(a, basalt2),
	} {
		got, err := handshake(client.ClientTLS(1), process(a, basalt1).ServerTLS())
		if err != nil || got != want || client.Identity != want {
			t.Errorf("%+v was seen as %+v, %v", want, got, err)
		}
	}
}

func TestHandshakesThatMustFail(t *testing.T) {
	a, other := must(pki.NewAuthority(directory)), must(pki.NewAuthority(directory))
	alice, server := user(a, "alice", true, time.Hour), process(a, basalt1).ServerTLS()
	anonymous, stranger, old := alice.ClientTLS(1), alice.ClientTLS(1), alice.ClientTLS(1)
	anonymous.Certificates = nil
	stranger.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &user(other, "alice", true, time.Hour).ClientTLS(1).Certificates[0], nil
	}
	old.MinVersion, old.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	for name, ends := range map[string][2]*tls.Config{
		"no certificate":        {anonymous, server},
		"another site's user":   {stranger, server},
		"an expired user":       {user(a, "alice", false, -time.Hour).ClientTLS(1), server},
		"TLS 1.2":               {old, server},
		"another site's server": {alice.ClientTLS(1), process(other, basalt1).ServerTLS()},
		"another group":         {alice.ClientTLS(1), process(a, parent).ServerTLS()},
		"another replica":       {alice.ReplicaTLS(basalt2), server},
		"an agent as server":    {alice.ClientTLS(1), process(a, agent).ServerTLS()},
		"a user as server":      {alice.ClientTLS(1), user(a, "group-1.tutti.internal", true, time.Hour).ServerTLS()},
	} {
		if id, err := handshake(ends[0], ends[1]); err == nil {
			t.Errorf("%s: the handshake passed, as %+v", name, id)
		}
	}
}

func TestCredentialSurvivesAnEditor(t *testing.T) {
	data := must(must(pki.NewAuthority(directory)).IssueUser("alice", false, time.Hour))
	saved := append([]byte("\ufeff"), bytes.ReplaceAll(data, []byte("\n"), []byte(" \r\n"))...)
	c, err := pki.Parse(saved)
	if err != nil || c.User != "alice" || !reflect.DeepEqual(c.Directory, directory) {
		t.Fatalf("got %+v, %v", c, err)
	}
	for name, damaged := range map[string][]byte{
		"empty":        nil,
		"no key":       data[:bytes.LastIndex(data, []byte("-----BEGIN"))],
		"no directory": bytes.ReplaceAll(data, []byte("[[scheduler]]"), []byte("[[other]]")),
		"authority":    must(must(pki.NewAuthority(directory)).Encode()),
	} {
		if _, err := pki.Parse(damaged); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestCredentialPath(t *testing.T) {
	t.Setenv("HOME", "/home/a")
	for _, c := range []struct{ file, dir, fileEnv, dirEnv, want string }{
		{want: "/home/a/.tutti/credential.pem"},
		{dirEnv: "/env", want: "/env/credential.pem"},
		{fileEnv: "/env.pem", dirEnv: "/env", want: "/env.pem"},
		{dir: "/flag", fileEnv: "/env.pem", want: "/flag/credential.pem"},
		{file: "/flag.pem", dir: "/flag", fileEnv: "/env.pem", want: "/flag.pem"},
	} {
		t.Setenv(pki.CredentialEnv, c.fileEnv)
		t.Setenv(pki.DirEnv, c.dirEnv)
		if got := must(pki.CredentialPath(c.file, c.dir)); got != filepath.Clean(c.want) {
			t.Errorf("%+v gave %s", c, got)
		}
	}
}
