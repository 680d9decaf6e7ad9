package tether

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"
)

// An end whose process has died is replaced by one that has had nothing, and has written nothing.
func TestAStreamFailsAtBothEndsIfEitherCannotResumeIt(t *testing.T) {
	t.Parallel()
	replicas := []*replica{newReplica(t)}
	visitors, hosts := dialers(replicas, "va"), dialers(replicas, "ha")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	life, die := context.WithCancel(ctx)
	defer die()
	go func() {
		if host, err := Lasting(life, hosts, hosts); err == nil {
			_, _ = host.Write([]byte{1})
		}
	}()
	visitor, err := Lasting(ctx, visitors, visitors)
	if err == nil {
		_, err = io.ReadFull(visitor, make([]byte, 1))
	}
	if err != nil {
		t.Fatal(err)
	}
	// None of the visitor's bytes were acknowledged, so by its own counts it could resume with anyone.
	die()
	successor, err := Lasting(ctx, hosts, hosts)
	if err != nil {
		t.Fatal(err)
	}
	for name, end := range map[string]*Conn{"visitor": visitor, "successor": successor} {
		if _, err := end.Read(make([]byte, 1)); !errors.Is(err, errFraming) {
			t.Errorf("the %s read %v", name, err)
		}
	}
}
