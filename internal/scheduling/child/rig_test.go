package child

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/uplink"
)

var parent = core.Peer{Group: core.ParentGroup}

const (
	zero = core.Time(1_800_000_000 * time.Second)
	// Cluster a has 12 plain nodes and 4 with GPUs, on one agent.
	rigSite = `name = "rig"
[[cluster]]
name = "a"
nodes_per_agent = 16
[[cluster.nodes]]
names = "a[01-12]"
cpus = 8
memory = "8G"
[[cluster.nodes]]
names = "a[13-16]"
cpus = 8
memory = "8G"
gpus = 2
`
)

var agentPeer = core.Peer{Group: 1, Agent: 1}

// A rig is a child and its agent, with the test in the parent's place.
type rig struct {
	*testing.T
	*Child
	host, agentHost *coretest.Env
	agent           *agent.Agent
	heard           []*wire.ToParent
	partnerLost     bool
}

func newRig(t *testing.T) *rig { return rigOf(t, rigSite) }

func rigOf(t *testing.T, siteFile string) *rig {
	s, err := site.Parse("rig.toml", []byte(siteFile))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, host: coretest.NewEnv(zero), agentHost: coretest.NewEnv(zero)}
	r.agent = agent.New(r.agentHost, s.Group(1), 1, nil)
	r.lead(s)
	return r
}

// lead replaces the child, as a change of leader does.
func (r *rig) lead(s *site.Site) {
	r.leadAlone(s)
	r.Connected(agentPeer)
	r.agent.Connected(core.Peer{Group: 1})
	r.Connected(parent)
	r.settle()
}

// leadAlone is like lead, but nobody has reached the new leader yet.
func (r *rig) leadAlone(s *site.Site) {
	r.Child = New(r.host, s, 1)
	r.host.Restart(r.T, r.Child)
}

func (r *rig) settle() core.Time {
	for {
		next := min(r.host.Settle(r.Child), r.agentHost.Settle(r.agent))
		down, up := r.host.Drain(), r.agentHost.Drain()
		if len(down)+len(up) == 0 {
			return next
		}
		for _, sent := range down {
			if sent.To == parent {
				r.heard = append(r.heard, sent.Message.GetToParent())
				r.endDoubts(sent.Message.GetToParent().GetInventory())
			} else {
				r.agent.Receive(core.Peer{Group: 1}, sent.Message)
			}
		}
		for _, sent := range up {
			r.Receive(agentPeer, sent.Message)
		}
	}
}

// endDoubts answers an inventory as a parent does that can reach every cluster.
func (r *rig) endDoubts(inventory *wire.Inventory) {
	for _, report := range inventory.GetReports() {
		if report.Doubt != 0 && !r.partnerLost {
			r.link.Receive(&wire.ToChild{Body: &wire.ToChild_Doubt{Doubt: &wire.Doubt{Job: report.Job, Attempt: report.Attempt}}})
		}
	}
}

func at(seconds float64) int64 { return int64(zero.Add(core.DurationOf(seconds))) }

func (r *rig) until(seconds float64) {
	for end := core.Time(at(seconds)); r.host.Time < end; r.settle() {
		r.host.Time = min(end, r.settle())
		r.agentHost.Time = r.host.Time
	}
}

func spec(user string, nodes int32, limit, runtime float64) *tuttiv1.JobSpec {
	return &tuttiv1.JobSpec{User: user, Limit: limit, Runtime: &runtime, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: nodes}}}
}

func call[T proto.Message](r *rig, request proto.Message) T {
	r.Helper()
	answer := coretest.Call(r.Child, "admin", request)
	r.settle()
	if !answer.Done || answer.Err != nil {
		r.Fatalf("%v: done %v, error %v", request, answer.Done, answer.Err)
	}
	return answer.Response.(T)
}

func (r *rig) submit(s *tuttiv1.JobSpec) uint64 {
	r.Helper()
	return call[*tuttiv1.SubmitResponse](r, &tuttiv1.SubmitRequest{Spec: s}).Job.Id
}

// want checks a job's state, and its start or estimate.
func (r *rig) want(id uint64, state string, start float64) {
	r.Helper()
	got := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.Summary
	if off := got.Start - zero.Seconds() - start; jobspec.Word(got.State) != state || off < -0.01 || off > 0.01 {
		r.Fatalf("job %d is %s at %g (%s), want %s at %g", id, jobspec.Word(got.State), got.Start-zero.Seconds(), got.Reason, state, start)
	}
}

func (r *rig) partOf(job uint64, user string, nodes int32, limit time.Duration) *wire.Part {
	return &wire.Part{
		Job: job, User: user, Submitted: int64(r.host.Time), Limit: int64(limit), Slack: int64(core.Slack),
		Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: nodes}},
	}
}

// tell sends the child a message from the parent, and returns what it says back.
func (r *rig) tell(m *wire.ToChild) []*wire.ToParent {
	r.heard = nil
	r.Receive(parent, &wire.Message{Body: &wire.Message_ToChild{ToChild: m}})
	r.settle()
	return r.heard
}

func (r *rig) quote(p *wire.Part) *wire.Quote {
	return r.tell(&wire.ToChild{Body: &wire.ToChild_Ask{Ask: &wire.Ask{Part: p}}})[0].GetQuote()
}

func (r *rig) tryHold(p *wire.Part, revision uint32, start float64) bool {
	hold := &wire.Hold{Part: p, Attempt: 1, Revision: revision, Start: at(start)}
	if revision == 1 {
		hold.Tasks = []*wire.Task{{User: p.User, Limit: p.Limit, Runtime: p.Limit}}
	}
	return r.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: hold}})[0].GetHeld().GetOk()
}

func (r *rig) book(p *wire.Part, revision uint32, start float64) {
	r.Helper()
	if !r.tryHold(p, revision, start) {
		r.Fatalf("the hold at %g was refused", start)
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: p.Job, Attempt: 1, Revision: revision}}})
}

func (r *rig) nudged() bool {
	for _, m := range r.heard {
		if m.GetNudge() != nil {
			return true
		}
	}
	return false
}

func (r *rig) wantPhase(phase wire.Phase) {
	r.Helper()
	if got := r.Child.book.holds[uplink.Attempt{Job: 1000, Number: 1}].describe(); got.Phase != phase {
		r.Fatalf("report = %v, want %v", got, phase)
	}
}
