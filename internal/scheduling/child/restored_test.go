package child

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// restore puts the rows through a backup, and leads with an agent that has lost all its runs and no parent.
func (r *rig) restore() {
	r.Helper()
	for key, row := range r.host.Rows {
		value, err := proto.Marshal(row)
		if err != nil {
			r.Fatal(err)
		}
		value, keep, err := Restore(key, value, 0)
		if !keep {
			delete(r.host.Rows, key)
		} else if err != nil || proto.Unmarshal(value, row) != nil {
			r.Fatalf("restoring %q: %v", key, err)
		}
	}
	r.agent = agent.New(r.agentHost, r.site.Group(1), 1, nil)
	r.leadAlone(r.site)
	r.Connected(agentPeer)
	r.agent.Connected(core.Peer{Group: 1})
	r.settle()
}

func TestAWorkflowKeepsItsPlaceThroughARestoreUntilTheParentIsOverdue(t *testing.T) {
	r := newRig(t)
	p := r.partOf(1000, "w", 16, time.Hour)
	p.Priority = 10
	r.book(p, 1, 3)
	r.until(2)
	r.tell(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 1}}})
	r.until(15)
	lower := r.submit(spec("u", 16, 86400, 86400))
	r.restore()
	r.until(35)
	if !r.jobs.get(lower).queued() || len(r.Child.book.Inventory()) > 0 {
		t.Fatalf("the lower job has started, or a hold is left: %v", r.Child.book.Inventory())
	}
	r.until(45)
	r.want(lower, "running", 15+core.LinkLease.Seconds())
}
