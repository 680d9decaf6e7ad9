package client_test

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/internal/lab/apitest"
)

func TestTheNextClientStartsAtTheLastLeader(t *testing.T) {
	var leader, misses atomic.Int32
	site := apitest.Start(t, func(call apitest.Call) (proto.Message, error) {
		if call.Replica == int(leader.Load()) {
			return accept(call)
		} else if submission(call) != nil {
			misses.Add(1)
		}
		return follow(call, int(leader.Load()))
	})
	submit := func(why string, leading, want int32) {
		t.Helper()
		leader.Store(leading)
		c := open(t, site.Credential)
		if _, err := c.Submit(bounded(t), on("corvid")); err != nil {
			t.Fatal(err)
		}
		if c.Close(); misses.Swap(0) > want {
			t.Errorf("%s, more than %d followers were asked", why, want)
		}
	}
	submit("at first", 3, 1)
	submit("with a hint", 3, 0)
	submit("with a stale hint", 2, 1)
	submit("with a mended hint", 2, 0)
	if err := os.WriteFile(filepath.Join(filepath.Dir(site.Credential), ".credential.pem.leaders"), []byte("9\x00/junk"), 0o600); err != nil {
		t.Fatal(err)
	}
	submit("with a damaged hint", 1, 0)
}
