package child

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

func TestARestoreCountsAsOneRestartOnly(t *testing.T) {
	r := newRig(t)
	id := r.launchOnFailedNode(spec("u", 16, 100, 100))
	key, row := core.NumberKey(tableJobs, id), &rows.ChildJob{}
	value, _ := proto.Marshal(r.host.Rows[key])
	value, _, err := Restore(key, value, 0)
	if err != nil || proto.Unmarshal(value, row) != nil {
		t.Fatal(value, err)
	}
	r.host.Put(key, row)
	r.lead(r.site)
	r.until(5)
	// The node is mended for just long enough to be given another start.
	r.agent.SetDown([]string{"a03"}, false)
	r.agentHost.Settle(r.agent)
	for _, sent := range r.agentHost.Drain() {
		r.Receive(agentPeer, sent.Message)
	}
	r.host.Settle(r.Child)
	r.agent.SetDown([]string{"a03"}, true)
	r.mendNode(10)
	if row := r.findJob(id); row.Attempt != 3 || jobspec.Restarts(row.Attempt, row.FalseStarts) != 1 {
		t.Errorf("job = %v", row)
	}
}
