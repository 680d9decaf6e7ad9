package child

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// wantRestarts checks what each of a job's runs was told, and that clients are told the last.
func (r *rig) wantRestarts(id uint64, want ...uint32) {
	r.Helper()
	var told []uint32
	for _, seen := range r.agentHost.Witnesses {
		if seen.Job == id && seen.Kind == wire.Witness_KIND_RUN_STARTED {
			told = append(told, seen.Restarts)
		}
	}
	job := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job
	if !slices.Equal(told, want) || jobspec.Restarts(job.Attempt, job.FalseStarts) != want[len(want)-1] {
		r.Errorf("want the restarts %v, but its runs were told %v, and it is %v", want, told, job)
	}
}

// launchOnFailedNode submits a job whose order to start reaches the agent just after a03 fails.
func (r *rig) launchOnFailedNode(s *tuttiv1.JobSpec) uint64 {
	answer := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: s})
	r.host.Settle(r.Child)
	r.agent.SetDown([]string{"a03"}, true)
	return answer.Response.(*tuttiv1.SubmitResponse).Job.Id
}

func (r *rig) mendNode(seconds float64) {
	r.until(seconds)
	r.agent.SetDown([]string{"a03"}, false)
	r.until(seconds + 5)
}

func TestALaunchThatIsRefusedIsNoRestart(t *testing.T) {
	r := newRig(t)
	id := r.launchOnFailedNode(spec("u", 16, 100, 100))
	r.until(1)
	r.lead(r.site)
	r.mendNode(5)
	r.wantRestarts(id, 0)
	r.agent.SetDown([]string{"a03"}, true)
	r.mendNode(15)
	if r.wantRestarts(id, 0, 1); r.findJob(id).Attempt != 3 {
		t.Errorf("job = %v", r.findJob(id))
	}
}

// restoreJob puts a job's row through a restore.
func (r *rig) restoreJob(id uint64) {
	r.Helper()
	key, row := core.NumberKey(tableJobs, id), &rows.ChildJob{}
	value, _ := proto.Marshal(r.host.Rows[key])
	value, _, err := Restore(key, value, lobby.Restoration{})
	if err != nil || proto.Unmarshal(value, row) != nil {
		r.Fatal(value, err)
	}
	r.host.Put(key, row)
}

func TestARestoredJobMayHaveRunSinceItsBackup(t *testing.T) {
	r := newRig(t)
	ids := []uint64{r.launchOnFailedNode(spec("u", 16, 100, 1))}
	queued := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: spec("u", 16, 100, 1)})
	r.host.Settle(r.Child)
	ids = append(ids, queued.Response.(*tuttiv1.SubmitResponse).Job.Id)
	for _, id := range ids {
		r.restoreJob(id)
	}
	r.lead(r.site)
	r.mendNode(5)
	for _, id := range ids {
		if row := r.findJob(id); row.Until != 0 || row.Ticket.GetHold() != tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE {
			t.Fatalf("it is not held: %v", row)
		}
		call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	}
	r.until(20)
	for _, id := range ids {
		r.wantRestarts(id, 1)
	}
}

func TestARestoreCountsAsOneRestartOnly(t *testing.T) {
	r := newRig(t)
	id := r.launchOnFailedNode(spec("u", 16, 100, 100))
	r.restoreJob(id)
	r.lead(r.site)
	call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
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
