package child

import (
	"slices"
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

var (
	halved     = strings.Replace(rigSite, "nodes_per_agent = 16", "nodes_per_agent = 8", 1)
	secondPeer = core.Peer{Group: 1, Agent: 2}
)

// withTwoAgents gives the rig's agent the scripts. The second only reports in.
func withTwoAgents(t *testing.T, text string, scripts agent.Scripts) *rig {
	s, err := site.Parse("rig.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	r := newRig(t)
	r.agent = agent.New(r.agentHost, s.Group(1), 1, scripts)
	r.lead(s)
	r.hearSecondAgent()
	return r
}

func (r *rig) hearSecondAgent() {
	host := coretest.NewEnv(r.host.Time)
	second := agent.New(host, r.site.Group(1), 2, nil)
	second.Connected(core.Peer{Group: 1})
	host.Settle(second)
	for _, sent := range host.Drain() {
		r.Receive(secondPeer, sent.Message)
	}
}

// endless takes scripts, and says no more of them.
type endless struct{ agent.Scripts }

func (endless) Adopt() []*wire.StartShare                          { return nil }
func (endless) Start(*wire.StartShare)                             {}
func (endless) Signal(*wire.SignalShare)                           {}
func (endless) Check(_ *wire.StartShare, done func(*wire.Checked)) { done(&wire.Checked{}) }
func (endless) Cue(*wire.CueShare)                                 {}
func (endless) Introduce(*wire.Roster)                             {}
func (endless) News() []*wire.ShareState                           { return nil }

func TestANewLeaderListsNodesThatItStillAwaitsAsUnknown(t *testing.T) {
	r := newRig(t)
	r.leadAlone(r.site)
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

func TestANewLeaderPromisesNothingOnAnAgentThatHasLongBeenSilent(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 16, 100, 100))
	r.Disconnected(agentPeer)
	r.until(60)
	r.leadAlone(r.site)
	r.Connected(parent)
	r.until(62)
	part := r.partOf(1000, "v", 16, time.Minute)
	if q := r.quote(part); q.Turn {
		t.Errorf("after 62 s of silence the nodes are offered from %g s; a hold is taken: %v",
			core.Time(q.Estimate).Sub(zero).Seconds(), r.tryHold(part, 1, 107))
	}
}

// The script's agent drops for a moment. Once it is back, the job will end at its limit after all.
func TestABlipOfAScriptsAgentLetsNoNarrowJobPastAWideOne(t *testing.T) {
	for name, blip := range map[string]bool{"steady": false, "blip": true} {
		t.Run(name, func(t *testing.T) {
			r := withTwoAgents(t, halved, endless{})
			job := spec("u", 12, 10, 10)
			job.Runtime, job.Pieces[0].Script = nil, &tuttiv1.Script{Text: "true"}
			r.submit(job)
			wide := spec("v", 16, 100, 100)
			wide.Priority = 1
			id := r.submit(wide)
			if r.until(1); blip {
				r.Disconnected(agentPeer)
				r.until(1.1)
				r.Connected(agentPeer)
				r.agent.Connected(core.Peer{Group: 1})
			}
			r.until(2)
			if narrow := r.submit(spec("w", 4, 22, 22)); !r.jobs.get(narrow).queued() {
				t.Error("a job that may run until 29 s was started ahead of one that is due at 15 s")
			}
			r.want(id, "pending", 15)
		})
	}
}

// One agent returns just as the plan gives up on another, which has as many of the job's nodes.
func TestThePlanFollowsARunThatSwapsOneSilentAgentForAnother(t *testing.T) {
	r := withTwoAgents(t, strings.NewReplacer("nodes_per_agent = 16", "nodes_per_agent = 4", "01-12", "01-04").Replace(rigSite), nil)
	id := r.submit(spec("u", 8, 100, 100))
	r.Disconnected(agentPeer)
	r.until(5)
	r.Disconnected(secondPeer)
	r.until(14.9)
	r.agent.Connected(core.Peer{Group: 1})
	r.agentHost.Settle(r.agent)
	r.host.Time = core.Time(at(15))
	for _, sent := range r.agentHost.Drain() {
		r.Receive(agentPeer, sent.Message)
	}
	r.until(16)
	if o := r.occupancy.runs[r.jobs.get(id).runID()]; !slices.Equal(o.take, o.run.Take) {
		t.Errorf("the plan expects %v back by class, and the fleet %v", o.take, o.run.Take)
	}
}

func TestABlipAcrossAChangeOfLeaderLetsNoNarrowJobPastAWideOne(t *testing.T) {
	r := withTwoAgents(t, halved, nil)
	r.submit(spec("u", 8, 20, 20))
	wide := spec("v", 16, 100, 100)
	wide.Priority = 1
	r.submit(wide)
	narrow := r.submit(spec("w", 4, 1000, 1000))
	r.Disconnected(agentPeer)
	r.until(0.2)
	r.leadAlone(r.site)
	r.hearSecondAgent()
	if r.until(2); !r.jobs.get(narrow).queued() {
		t.Error("a job of 1,000 s was started ahead of one that is due at 25 s")
	}
}

func TestARepeatedSubmissionWaitsForNewsOfTheLaunch(t *testing.T) {
	r := newRig(t)
	request := &tuttiv1.SubmitRequest{Spec: spec("u", 1, 100, 100)}
	request.Spec.Key = "once"
	coretest.Call(r.Child, "admin", request)
	r.host.Settle(r.Child)
	again := coretest.Call(r.Child, "admin", request)
	r.settle()
	if got, _ := again.Response.(*tuttiv1.SubmitResponse); got.GetJob().GetState() != tuttiv1.State_STATE_RUNNING {
		t.Errorf("got %v, %v", got, again.Err)
	}
}

func TestAChangeWaitsForNewsOfTheLaunch(t *testing.T) {
	r := newRig(t)
	made := coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: spec("u", 1, 100, 100)})
	r.host.Settle(r.Child)
	id := made.Response.(*tuttiv1.SubmitResponse).Job.Id
	change := coretest.Call(r.Child, "admin", &tuttiv1.ChangeRequest{Ids: []uint64{id}, Priority: new(int32(1)), Describe: true})
	r.host.Settle(r.Child)
	r.settle()
	if got, _ := change.Response.(*tuttiv1.ChangeResponse); len(got.GetJobs()) != 1 || got.Jobs[0].State != tuttiv1.State_STATE_RUNNING {
		t.Errorf("got %v, %v", got, change.Err)
	}
}
