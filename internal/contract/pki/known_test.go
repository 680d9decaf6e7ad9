package pki_test

import (
	"errors"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/pki"
)

func TestKnownAClientThatHasNotHeardTrustsARevokedReplica(t *testing.T) {
	a := must(pki.NewAuthority(directory))
	ann, stolen := user(a, "ann", false, time.Hour), process(a, basalt1)
	if err := a.Revoke(stolen.Identity); err != nil {
		t.Fatal(err)
	}
	var wrong error
	if _, err := handshake(ann.ClientTLS(1), stolen.ServerTLS()); err == nil {
		wrong = errors.New("she has connected to it")
	}
	knownbug.Expect(t, "E56", wrong)
}
