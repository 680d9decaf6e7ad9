package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

func TestUsersWhoCannotReachTheLeaderAreServedThroughAFollower(t *testing.T) {
	s := newSite(t)
	leader := core.Addr{Peer: core.Peer{Group: ash}, Replica: int(must(s.client.Status(s.ctx, "ash"))(t).Leader)}
	// For this user, the leader's address is a port that the kernel never gives out.
	address := must(pki.Load(s.Folder.Credential()))(t).Address(leader)
	text := strings.Replace(string(must(os.ReadFile(s.Folder.Credential()))(t)), fmt.Sprintf("'%s'", address), "'127.0.0.1:0'", 1)
	if !strings.Contains(text, ":0'") {
		t.Fatal("the credential does not list the leader")
	}
	c := s.open(writeFile(t, "cut.pem", text))
	ctx, cancel := context.WithTimeout(s.ctx, 20*time.Second)
	defer cancel()
	id := must(c.Submit(ctx, simulated(1, 0, "ash")))(t).Id
	must(c.Peek(ctx, id))(t)
}
