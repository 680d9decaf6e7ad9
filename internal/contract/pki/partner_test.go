package pki_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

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
