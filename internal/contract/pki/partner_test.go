package pki_test

import (
	"crypto/tls"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

func TestACardSurvivesBeingSavedByAnEditor(t *testing.T) {
	card := process(must(pki.NewAuthority(directory)), parent).Card()
	card.Addresses = []string{"sched1:7400"}
	text, err := card.Encode()
	if err != nil {
		t.Fatal(err)
	}
	for saved, want := range map[string]string{
		string(text): "",
		"\ufeff" + strings.ReplaceAll(string(text), "\n", "\r\n"): "",
		strings.TrimSpace(string(text)):                           "",
		string(text[:len(text)-100]):                              "no certificate",
		string(text) + "-----BEGIN PRIVATE KEY-----\n":            "private key",
	} {
		path := filepath.Join(t.TempDir(), "coast.card")
		if err := os.WriteFile(path, []byte(saved), 0o600); err != nil {
			t.Fatal(err)
		}
		switch got, err := pki.LoadCard(path); {
		case want != "" && (err == nil || !strings.Contains(err.Error(), want)):
			t.Errorf("want %q, got %v", want, err)
		case want == "" && (err != nil || got.Site != card.Site || !slices.Equal(got.Authority, card.Authority) || !slices.Equal(got.Addresses, card.Addresses)):
			t.Errorf("%q gave %v, %v", saved, got, err)
		}
	}
}

func TestOnlyAPartnersParentIsAdmitted(t *testing.T) {
	ours, theirs, stranger := must(pki.NewAuthority(directory)), must(pki.NewAuthority(directory)), must(pki.NewAuthority(directory))
	server := process(ours, parent)
	partners := []core.Partner{{Number: 3, Authority: process(theirs, parent).Card().Authority}}
	for name, client := range map[string]*pki.Credential{
		"": process(theirs, parent), "their child": process(theirs, basalt1), "their agent": process(theirs, agent),
		"their admin": user(theirs, "root", true, time.Hour), "a stranger's parent": process(stranger, parent), "our own parent": process(ours, parent),
	} {
		near, far := net.Pipe()
		go func() {
			_, _ = io.Copy(io.Discard, tls.Client(near, client.PartnerTLS([]core.Partner{{Authority: server.Card().Authority}}, 1)))
		}()
		// A pipe has no buffer, so a refusal would wait for the client to stop writing.
		_ = far.SetDeadline(time.Now().Add(2 * time.Second))
		conn := tls.Server(far, server.PartnerTLS(partners, 0))
		from, err := core.Addr{}, conn.Handshake()
		if err == nil {
			from, err = pki.PartnerOf(new(conn.ConnectionState()), partners)
		}
		far.Close()
		if (err == nil) != (name == "") || err == nil && from.Partner() != 3 {
			t.Errorf("%q came as %v: %v", name, from, err)
		}
	}
}
