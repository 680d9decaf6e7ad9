package pki_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

func TestRevocationsOnlyGrowAndOnlyFromTheAuthority(t *testing.T) {
	a, stranger := must(pki.NewAuthority(directory)), must(pki.NewAuthority(directory))
	revoke := func(by *pki.Authority, id pki.Identity) []byte {
		if err := by.Revoke(id); err != nil {
			t.Fatal(err)
		}
		return by.Revoked.Encode()
	}
	replica := process(a, core.Addr{Replica: 1})
	first := user(a, "ann", true, time.Hour)
	once := revoke(a, pki.Identity{User: "ann"})
	second := user(a, "ann", false, time.Hour)
	twice := revoke(a, pki.Identity{User: "ann"})
	third := user(a, "ann", false, time.Hour)

	if _, err := replica.Revoked.MergeEncoded(revoke(stranger, pki.Identity{User: "bob"})); err == nil {
		t.Error("another site's revocation was taken")
	}
	if len(must(replica.Revoked.MergeEncoded(twice))) != 1 || len(must(replica.Revoked.MergeEncoded(once))) != 0 {
		t.Error("the later revocation was not news, or the earlier one was")
	}
	for credential, want := range map[*pki.Credential]error{
		first: pki.ErrRevoked, second: pki.ErrRevoked, third: nil, user(a, "bob", false, time.Hour): nil, replica: nil,
	} {
		if err := replica.Revoked.Check(credential.Identity); !errors.Is(err, want) {
			t.Errorf("%+v: got %v, want %v", credential.Identity, err, want)
		}
	}
}

func TestNobodyCannotBeRevoked(t *testing.T) {
	a := must(pki.NewAuthority(pki.Directory{}))
	if err := a.Revoke(pki.Identity{}); err == nil || len(a.Revoked.All()) > 0 {
		t.Errorf("got %v, and the revocations %v", err, a.Revoked.All())
	}
}

func TestARevocationEndsAReplacementOfTheSameSecond(t *testing.T) {
	a, addr := must(pki.NewAuthority(directory)), core.Addr{Replica: 1}
	for range 2 {
		replacement := must(pki.Parse(must(a.IssueReplacement(addr))))
		if err := a.Revoked.Check(replacement.Identity); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(a.Revoke(pki.Identity{Addr: addr}), a.Revoked.Check(replacement.Identity)); !errors.Is(err, pki.ErrRevoked) {
			t.Errorf("the replacement gave %v", err)
		}
	}
}

func TestARevocationByASlowClockEndsAReplacement(t *testing.T) {
	a, addr := must(pki.NewAuthority(directory)), core.Addr{Replica: 1}
	replacement := must(pki.Parse(must(a.IssueReplacement(addr))))
	// The clock in there shows the year 2000.
	synctest.Test(t, func(t *testing.T) {
		if err := a.Revoke(pki.Identity{Addr: addr}); err != nil {
			t.Fatal(err)
		}
	})
	if a.Revoked.Check(replacement.Identity) == nil {
		t.Error("the replacement is still good")
	}
}

func TestARevocationSaysWhetherItHoldsJobsInFieldsThatEarlierReleasesRead(t *testing.T) {
	t.Parallel()
	a, ann := must(pki.NewAuthority(directory)), pki.Identity{User: "ann"}
	var holds []uint64
	for _, revoke := range []func(pki.Identity) error{a.Revoke, a.RevokeAndHold, a.Revoke, a.RevokeAndHold} {
		if err := revoke(ann); err != nil {
			t.Fatal(err)
		}
		holds = append(holds, a.Revoked.All()[0].HoldsUpTo())
		var file struct {
			All []struct{ User, Generation, Signature string }
		}
		strict := json.NewDecoder(bytes.NewReader(a.Revoked.Encode()))
		if strict.DisallowUnknownFields(); strict.Decode(&file) != nil {
			t.Fatalf("an earlier release cannot read %s", a.Revoked.Encode())
		}
	}
	if holds[0] != 0 || holds[1] == 0 || holds[2] != holds[1] || holds[3] <= holds[2] {
		t.Errorf("they hold jobs up to %v", holds)
	}
}
