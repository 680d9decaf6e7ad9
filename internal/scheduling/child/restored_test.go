package child

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
)

func TestATaskThatIsMadeAfterARestoreMayHaveRun(t *testing.T) {
	r := newRig(t)
	value, _ := proto.Marshal(&rows.ChildState{Jobs: 900})
	value, _, err := Restore(CounterKey, value, lobby.Restoration{Skip: 5000})
	if err != nil || proto.Unmarshal(value, r.state) != nil {
		t.Fatal(value, err)
	}
	for number, want := range map[uint64]uint32{900: 2, 5901: 1} {
		id := core.JobID(r.cluster.Group, number)
		if r.submitJob(id, spec("u", 1, 100, 1), nil, r.env.Now()); r.findJob(id).Attempt != want {
			t.Errorf("job %d begins with attempt %d, want %d", id, r.findJob(id).Attempt, want)
		}
	}
}

func TestAMissedPieceIsKilledOnceItsWorkflowMayRunOnAnotherCluster(t *testing.T) {
	const workflow = 5000
	r := newRig(t)
	missed := &wire.StartShare{
		Share: 7, Job: workflow, Nodes: []int32{0}, Task: &wire.Task{Limit: int64(time.Hour), Runtime: int64(time.Hour)},
		Window: &wire.Window{Closes: at(4), Incarnation: r.fleet.Clock(1).Incarnation},
	}
	r.agent.Receive(core.Peer{Group: 1}, &wire.Message{Body: &wire.Message_ToAgent{ToAgent: &wire.ToAgent{Body: &wire.ToAgent_Start{Start: missed}}}})
	r.settle()
	r.lead(r.site)
	if !r.fleet.State(0).Busy {
		t.Fatal("it is not running")
	}
	candidate := r.partOf(workflow-1, "u", 1, time.Hour)
	candidate.CandidateOf = workflow
	r.tell(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: candidate}}})
	if r.fleet.State(0).Busy {
		t.Error("it runs on")
	}
}

func TestARestoredScriptStartsAtItsFenceOrOnceTheBackupsMachinesAreHeard(t *testing.T) {
	for machine, start := range map[uint64]float64{0: 1, 7: 730} {
		r := newRig(t)
		scripted := spec("u", 1, 1000, 1000)
		scripted.Held, scripted.Pieces[0].Script = true, &tuttiv1.Script{Text: "true", Dir: "/"}
		id := r.submit(scripted)
		r.Checkpoint()
		r.host.Put(lobby.FenceKey, &rows.RestoreFence{Last: r.state.Jobs, Span: int64(730 * time.Second)})
		r.settle()
		r.agent.SetMachine(machine)
		r.lead(r.site)
		r.until(1)
		call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
		r.until(800)
		r.want(id, "completed", start)
	}
}

func TestABackupHasTheMachinesEvenFromALeaderThatHasHeardNoneOrIsBehindAFence(t *testing.T) {
	r := newRig(t)
	r.agent.SetMachine(7)
	r.lead(r.site)
	r.until(1)
	r.leadAlone(r.site)
	r.Checkpoint()
	r.host.Put(lobby.FenceKey, &rows.RestoreFence{Last: 1, Span: int64(730 * time.Second)})
	r.host.Settle(r.Child)
	r.leadAlone(r.site)
	r.Checkpoint()
	r.host.Settle(r.Child)
	if !r.lobby.HasFence() {
		t.Fatal("the fence has gone with no machine heard")
	}
	r.lead(r.site)
	r.until(2)
	if r.lobby.HasFence() {
		t.Error("the fence stands, though every machine has been heard")
	}
}

func TestStartsThatTheRowsLackShowThatTheDataHasGoneBack(t *testing.T) {
	const jobs = 4000
	r := rigOf(t, fmt.Sprintf("name = 'rig'\n[[cluster]]\nname = 'a'\nnodes_per_agent = %[1]d\nnodes = [{names = 'a[1-%[1]d]', cpus = 1, memory = '1G'}]\n", jobs))
	array := spec("u", 1, 1000, 1000)
	array.Held, array.Array = true, &tuttiv1.Array{Indices: fmt.Sprint("1-", jobs)}
	id := r.submit(array)
	backup := map[core.Key]proto.Message{}
	for key, row := range r.host.Rows {
		backup[key] = proto.Clone(row)
	}
	call[*tuttiv1.UpdateResponse](r, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	if r.until(10); r.fleet.Busy()[0] != jobs {
		t.Fatalf("%d jobs run", r.fleet.Busy()[0])
	}
	r.host.Rows = backup
	r.lead(r.site)
	if r.until(20); r.fleet.Free()[0] != jobs || r.state.Epoch == 0 {
		t.Errorf("in epoch %d, %d nodes are free", r.state.Epoch, r.fleet.Free()[0])
	}
	if last := r.findJob(id + jobs*core.MaxGroups); last.NodeSeconds == 0 || last.Ticket.Restored == 0 {
		t.Errorf("the last task has not been charged and held: %v", last)
	}
}
