package child

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

func TestNothingIsPromisedOnTheBusyNodesOfAnAgentThatStaysSilent(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 16, 100, 100))
	r.Disconnected(agentPeer)
	offered := func(job uint64) bool {
		defer r.tell(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: job}}})
		return r.quote(r.partOf(job, "v", 16, time.Minute)).Turn
	}
	if r.until(9); !offered(1000) {
		t.Error("a short silence took the nodes out of the plan")
	}
	if r.until(11); offered(2000) {
		t.Error("the nodes are still offered")
	}
	r.Connected(agentPeer)
	r.agent.Connected(core.Peer{Group: 1})
	if r.settle(); !offered(3000) {
		t.Error("the agent is back, and its nodes are not offered")
	}
}

// endless takes scripts, and says no more of them.
type endless struct{ agent.Scripts }

func (endless) Adopt() []*wire.StartShare { return nil }
func (endless) Start(*wire.StartShare)    {}
func (endless) News() []*wire.ShareState  { return nil }

func TestNodesThatASilentAgentsScriptKeepsAreNotOfferedAtItsLimit(t *testing.T) {
	s, err := site.Parse("rig.toml", []byte(strings.Replace(rigSite, "nodes_per_agent = 16", "nodes_per_agent = 8", 1)))
	if err != nil {
		t.Fatal(err)
	}
	r := newRig(t)
	r.agent = agent.New(r.agentHost, s.Group(1), 1, endless{})
	r.lead(s)
	// The second agent only reports in. The script is on the first.
	second := coretest.NewEnv(zero)
	other := agent.New(second, s.Group(1), 2, nil)
	other.Connected(core.Peer{Group: 1})
	second.Settle(other)
	for _, sent := range second.Drain() {
		r.Receive(core.Peer{Group: 1, Agent: 2}, sent.Message)
	}
	job := spec("u", 16, 10, 10)
	job.Runtime, job.Pieces[0].Script = nil, &tuttiv1.Script{Text: "true"}
	r.submit(job)
	r.Disconnected(agentPeer)
	r.settle()
	if q := r.quote(r.partOf(1000, "v", 8, time.Minute)); q.Estimate < at(30) {
		t.Errorf("the nodes are offered from %g s", core.Time(q.Estimate).Sub(zero).Seconds())
	}
}

func TestANewLeaderListsNodesThatItStillAwaitsAsUnknown(t *testing.T) {
	r := newRig(t)
	r.Child = New(r.host, r.site, 1)
	r.host.Restart(t, r.Child)
	if answer := coretest.Call(r.Child, "admin", &tuttiv1.NodesRequest{}); answer.Err == nil {
		t.Errorf("the agent had no time to report before %v", answer.Response)
	}
	for _, step := range []struct {
		at   float64
		want site.NodeState
	}{{0.5, site.Unknown}, {1.6, site.Down}} {
		r.until(step.at)
		if set := call[*tuttiv1.NodesResponse](r, &tuttiv1.NodesRequest{}).Sets[0]; site.StateOf(set) != step.want || !set.Down {
			t.Errorf("at %g s the nodes are %v, want %v", step.at, set, step.want)
		}
	}
}
