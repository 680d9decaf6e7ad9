package child

import (
	"math"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// An informed keeps the last roster that its script is sent.
type informed struct {
	endless
	roster *wire.Roster
}

func (*informed) Reserve(uint64, string, int32) int32 { return 0 }
func (*informed) Release(uint64)                      {}
func (s *informed) Introduce(roster *wire.Roster)     { s.roster = roster }

func TestARepeatedGoReachesTheScript(t *testing.T) {
	r, script := newRig(t), &informed{}
	r.agent = agent.New(r.agentHost, r.site.Group(1), 1, script)
	r.lead(r.site)
	task := &wire.Task{Limit: int64(time.Minute), Script: &tuttiv1.Script{Text: "true", Hetjob: true}}
	hold := &wire.Hold{Part: r.partOf(1000, "w", 1, time.Minute), Attempt: 1, Revision: 1, Start: at(10), Tasks: []*wire.Task{task}}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: hold}})
	r.tell(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: 1000, Attempt: 1, Revision: 1}}})
	r.until(9)
	for _, other := range []string{"x1", "x2"} {
		meeting := &wire.Meeting{Groups: []*wire.NodeList{{}, {Names: other}}}
		r.tell(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 1, Meeting: meeting}}})
		r.wantPhase(wire.Phase_PHASE_GOING)
	}
	if groups := script.roster.GetGroups(); len(groups) != 2 || groups[1].Names != "x2" {
		t.Errorf("the script was sent %v", script.roster)
	}
}

// An obliging runs a script until it is given news of its end.
type obliging struct {
	informed
	state *wire.ShareState
	news  []*wire.ShareState
}

func (s *obliging) Start(order *wire.StartShare) {
	s.state = &wire.ShareState{Share: order.Share, Phase: wire.ShareState_PHASE_RUNNING, Ran: true, Started: at(10)}
}

func (*obliging) Extend(*wire.ExtendShare) {}
func (*obliging) Renew(*wire.Renewal)      {}
func (*obliging) Kill(*wire.KillShare)     {}
func (*obliging) Forget(uint64)            {}

func (s *obliging) News() (news []*wire.ShareState) {
	news, s.news = s.news, nil
	return news
}

// exitsWithZero has a piece of a high priority take the whole cluster, and complete while a lower job waits.
func exitsWithZero(t *testing.T, hetjob bool) (r *rig, lower uint64) {
	r = newRig(t)
	script := &obliging{}
	r.agent = agent.New(r.agentHost, r.site.Group(1), 1, script)
	r.lead(r.site)
	part := r.partOf(1000, "w", 16, time.Minute)
	part.Priority = 10
	task := &wire.Task{Limit: int64(time.Minute), Script: &tuttiv1.Script{Text: "true", Hetjob: hetjob}}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: part, Attempt: 1, Revision: 1, Start: at(10), Tasks: []*wire.Task{task}}}})
	r.tell(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: 1000, Attempt: 1, Revision: 1}}})
	r.until(9)
	r.tell(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 1, Meeting: &wire.Meeting{}}}})
	lower = r.submit(spec("u", 1, 3600, 3600))
	r.until(12)
	end := script.state
	end.Phase, end.Outcome, end.Stopped, end.Ended = wire.ShareState_PHASE_ENDED, wire.Outcome_OUTCOME_COMPLETED, at(12), at(12)
	script.news = append(script.news, end)
	r.until(15)
	r.wantPhase(wire.Phase_PHASE_ENDED)
	return r, lower
}

// Only the parent knows whether the hetjob's other pieces lasted to its script's end.
func TestAHetjobKeepsItsPlaceUntilTheParentsVerdict(t *testing.T) {
	r, lower := exitsWithZero(t, true)
	r.tell(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_COMPLETED}}})
	r.until(20)
	if !r.jobs.get(lower).queued() {
		t.Fatal("the lower job has its nodes")
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: 1000}}})
	r.want(lower, "running", 20)
}

func TestFairShareGivesBackWhatAPieceUsedAfterItsHetjobsEnd(t *testing.T) {
	r := newRig(t)
	r.book(r.partOf(1000, "w", 4, time.Minute), 1, 10)
	r.until(9)
	r.tell(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 1}}})
	r.until(40) // Its lease has run out.
	usage := func() float64 {
		return call[*tuttiv1.ShareResponse](r, &tuttiv1.ShareRequest{User: "w"}).Standings[0].Usage
	}
	before := usage()
	r.tell(&wire.ToChild{Body: &wire.ToChild_Forget{Forget: &wire.Forget{Job: 1000, Attempt: 1, ChargedUntil: at(17)}}})
	r.lead(r.site)
	if after := usage(); before < 4*19 || after < 4*6.9 || after > 4*7 {
		t.Errorf("its owner's usage is %v, and then %v", before, after)
	}
}

func TestFairShareFollowsEachWordOfAHetjobsScriptOnce(t *testing.T) {
	r := newRig(t)
	r.book(r.partOf(1000, "w", 4, time.Minute), 1, 10)
	r.until(9)
	r.tell(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 1}}})
	r.until(40) // Its lease has run out.
	wantUntil := func(until float64) {
		t.Helper()
		r.lead(r.site)
		if usage := call[*tuttiv1.ShareResponse](r, &tuttiv1.ShareRequest{User: "w"}).Standings[0].Usage; math.Abs(usage-4*(until-10)) > 0.1 {
			t.Errorf("four nodes from 10 s to %v s count as %v", until, usage)
		}
	}
	for _, until := range []float64{12, 12, 17} {
		r.tell(&wire.ToChild{Body: &wire.ToChild_Standby{Standby: &wire.Standby{Job: 1000, Attempt: 1, ChargedUntil: at(until)}}})
		wantUntil(until)
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Forget{Forget: &wire.Forget{Job: 1000, Attempt: 1, ChargedUntil: at(17)}}})
	wantUntil(17)
}
