package bridge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

// A flown rig also plays the pilot of workflow 1000, whose clock is site time.
type flown struct {
	*rig
	pilot uint64
	// call is the pilot's next, which it makes unless it is silent or has been dismissed.
	call              *wire.PilotCall
	silent, dismissed bool
	answer            *coretest.Answer
}

// atGate returns a rig whose one piece has two nodes, and waits for its start at 75 s.
func atGate(t *testing.T, others ...Job) *flown {
	f := &flown{rig: newRig(t, others...)}
	f.commit(partOf(1000, 2), 75)
	f.reachGate()
	return f
}

func (f *flown) reachGate() {
	p := f.book.standing[1000].pieces[0]
	f.pilot, f.call = p.job().ID, &wire.PilotCall{Token: p.row.Token, Incarnation: 1, Ready: true, Alerted: true}
	j := f.slurm.job(f.pilot)
	j.State, j.Nodes, j.First, j.End, j.Limit = Running, []int32{0, 1}, "n0", at(1000), 17*time.Minute
}

// started returns one whose script has run for 10 s.
func started(t *testing.T) *flown {
	f := atGate(t)
	f.pass(74)
	f.say(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 1}}})
	f.call.Lease, f.call.Share = int64(core.LeaseStep), &wire.ShareState{Phase: wire.ShareState_PHASE_RUNNING, Ran: true, Started: int64(at(75))}
	if f.pass(11); f.piece().Started == 0 {
		t.Fatalf("the report is %v", f.report())
	}
	f.slurm.did = nil
	return f
}

func (f *flown) pass(seconds int) {
	for range 2 * seconds {
		if f.lastOrders().GetDismissed() {
			f.dismissed = true
		}
		if !f.silent && !f.dismissed {
			f.call.Clock = int64(f.env.Time)
			f.answer = coretest.Call(f.Bridge, "", f.call)
		}
		f.until(f.env.Time.Sub(zero).Seconds() + 0.5)
	}
}

func (f *flown) lastOrders() *wire.PilotOrders {
	if f.answer == nil {
		return nil
	}
	orders, _ := f.answer.Response.(*wire.PilotOrders)
	return orders
}

func (f *flown) piece() *wire.RunStatus { return f.report().Pieces[0] }

func (f *flown) endScript(outcome wire.Outcome, code int32) {
	f.call.Swept, f.call.Share = true, &wire.ShareState{
		Phase: wire.ShareState_PHASE_ENDED, Ran: true, Started: int64(at(75)), Ended: int64(f.env.Time), Outcome: outcome, ExitCode: code,
	}
}

func (f *flown) changeLeader() {
	f.Bridge = New(f.env, f.site, 1, f.slurm)
	f.env.Restart(f.T, f.Bridge)
	f.Connected(parent)
}

func (f *flown) release() {
	f.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_KILLED_ALONE}}})
}

func (f *flown) wantEnd(want wire.Outcome, story any) {
	f.Helper()
	if report := f.report(); report.Phase != wire.Phase_PHASE_ENDED || f.piece().Outcome != want {
		f.Fatalf("after %v the report is %v, want %v", story, report, want)
	}
}

func TestSlurmsVerdictCountsWheneverItComes(t *testing.T) {
	for seed := range uint64(300) {
		random, f := rand.New(rand.NewPCG(seed, 0)), started(t)
		want := []wire.Outcome{wire.Outcome_OUTCOME_CANCELLED, wire.Outcome_OUTCOME_TIMEOUT, wire.Outcome_OUTCOME_NODE_FAILURE}[seed%3]
		f.slurm.job(f.pilot).State, f.slurm.job(f.pilot).End, f.silent, f.slurm.away = Completing, f.env.Time, true, true
		f.endScript([]wire.Outcome{wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_NODE_FAILURE}[seed%2], 143)
		f.call.Kill = wire.Outcome_OUTCOME_NODE_FAILURE
		events := map[string]func(){
			"the pilot is heard": func() { f.silent = false },
			"Slurm answers":      func() { f.slurm.away = false },
			"the job is over":    func() { j := f.slurm.job(f.pilot); j.State, j.Verdict = Over, want },
			"a release":          f.release,
			"a new leader":       f.changeLeader,
		}
		story := []string{"the pilot is heard", "Slurm answers", "the job is over", "a release", "a new leader"}
		random.Shuffle(len(story), func(i, j int) { story[i], story[j] = story[j], story[i] })
		for i, event := range story {
			events[event]()
			wait := []int{0, 1, 8, 20}[random.IntN(4)]
			f.pass(wait)
			story[i] = fmt.Sprint(event, " and ", wait, " s;")
		}
		f.pass(20)
		f.wantEnd(want, story)
	}
}

func TestPartnersAreStoppedBeforeSlurmSaysWhy(t *testing.T) {
	f := started(t)
	f.slurm.job(f.pilot).State = Completing
	f.endScript(wire.Outcome_OUTCOME_NODE_FAILURE, 143)
	if f.pass(7); f.piece().Outcome == 0 || f.piece().Ended != 0 || f.piece().Silence == nil {
		t.Errorf("the report is %v", f.report())
	}
	f.wantDone("unreserve 1000-1-1")
}

func (f *flown) wasUnknown() bool {
	return slices.ContainsFunc(f.heard, func(m *wire.ToParent) bool {
		return slices.ContainsFunc(m.GetReport().GetPieces(), func(s *wire.RunStatus) bool { return s.Silence != nil })
	})
}

func TestAPieceWhosePartnerFailsIsNeverUnknownThoughTheControllerIsAway(t *testing.T) {
	const failed = wire.Outcome_OUTCOME_FAILED
	f := started(t)
	f.slurm.away = true
	f.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: failed}}})
	f.endScript(failed, 143)
	f.call.Kill, f.call.Share.Killed = failed, true
	f.pass(6)
	if f.wantEnd(failed, "6 s"); f.wasUnknown() {
		t.Error("it was unknown meanwhile")
	}
}

func TestScriptsOwnFailureIsSettledAtOnce(t *testing.T) {
	f := started(t)
	f.endScript(wire.Outcome_OUTCOME_FAILED, 3)
	f.pass(1)
	f.wantEnd(wire.Outcome_OUTCOME_FAILED, "a second")
	if !f.dismissed || f.wasUnknown() {
		t.Errorf("dismissed is %v, and the parent heard %v", f.dismissed, f.heard)
	}

	f = started(t)
	f.slurm.away = true
	f.endScript(wire.Outcome_OUTCOME_FAILED, 3)
	f.pass(6)
	f.wantEnd(wire.Outcome_OUTCOME_FAILED, "6 s with the controller away")
}

func TestBridgesOwnCancelIsNoVerdict(t *testing.T) {
	f := started(t)
	f.silent = true
	f.pass(int(f.site.Policy.NodeTimeout.Seconds()) + 3)
	f.wantDone(fmt.Sprint("cancel ", f.pilot, ", unreserve 1000-1-1"))
	f.pass(10)
	f.wantEnd(wire.Outcome_OUTCOME_NODE_FAILURE, "silence")
}

func TestFailureThatCameBeforeTheBridgeGaveUpStands(t *testing.T) {
	f := started(t)
	f.silent, f.slurm.away = true, true
	f.endScript(wire.Outcome_OUTCOME_FAILED, 3)
	f.pass(int(f.site.Policy.NodeTimeout.Seconds()) + 3)
	f.slurm.away, f.slurm.lingers = false, true
	f.pass(3)
	f.silent = false
	f.pass(3)
	f.wantEnd(wire.Outcome_OUTCOME_FAILED, "silence")
}

func TestSilentSecondNodeMakesAPieceUnknown(t *testing.T) {
	f := started(t)
	f.call.Missing, f.call.LastWord = "n1", int64(f.env.Time)
	if f.pass(5); f.piece().Silence.GetNodes() != "n1" {
		t.Errorf("the report is %v", f.report())
	}
	f.call.Share.Outcome, f.call.Share.ExitCode = wire.Outcome_OUTCOME_FAILED, 1
	if f.pass(1); f.piece().Outcome != wire.Outcome_OUTCOME_FAILED || f.piece().Ended != 0 {
		t.Errorf("with its script failed, the report is %v", f.report())
	}
	f.pass(60)
	f.wantDone("")
	f.endScript(wire.Outcome_OUTCOME_NODE_FAILURE, 1)
	f.pass(2)
	f.wantEnd(wire.Outcome_OUTCOME_NODE_FAILURE, "the pilot gave the node up")
}

func TestPilotThatDiedBeforeItsPartnerFailedIsALostNode(t *testing.T) {
	f := started(t)
	died := f.env.Time
	f.silent = true
	f.pass(8)
	f.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_FAILED}}})
	f.pass(20)
	f.wantEnd(wire.Outcome_OUTCOME_NODE_FAILURE, "a release")
	if piece := f.piece(); piece.Released || core.Time(piece.Stopped) > died {
		t.Errorf("the piece is %v", piece)
	}
}

func TestSlurmsLimitIsNoVerdictOnceThePiecesOwnHasPassed(t *testing.T) {
	const lost, failed, timeout = wire.Outcome_OUTCOME_NODE_FAILURE, wire.Outcome_OUTCOME_FAILED, wire.Outcome_OUTCOME_TIMEOUT
	for story, test := range map[string]struct {
		// past is how long after the piece's own limit Slurm's comes, and told what the pilot says then.
		past       time.Duration
		told, want wire.Outcome
	}{
		"its first node died":              {tail, 0, lost},
		"its second node died":             {tail, lost, lost},
		"it failed and could not say so":   {tail, failed, failed},
		"it completed and could not":       {tail, wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_COMPLETED},
		"an admin shortened it":            {-30 * time.Second, lost, timeout},
		"and Slurm killed its pilot first": {-30 * time.Second, 0, timeout},
	} {
		t.Run(story, func(t *testing.T) {
			f := started(t)
			j := f.slurm.job(f.pilot)
			j.End = at(75).Add(time.Minute + test.past)
			f.pass(int(j.End.Sub(f.env.Time).Seconds()) - 10)
			f.silent = true
			f.pass(10)
			j.State, j.Verdict = Completing, timeout
			f.pass(10)
			if test.told != 0 {
				f.silent = false
				f.endScript(test.told, 1)
			}
			f.changeLeader()
			f.pass(3)
			j.State = Over
			f.pass(20)
			f.wantEnd(test.want, story)
		})
	}
}

func TestOnlyTheJobThatHadGoGivesAVerdict(t *testing.T) {
	for story, other := range map[string]func(f *flown, pilot Job){
		"a twin that was cancelled": func(f *flown, twin Job) {
			j := f.slurm.job(f.pilot)
			j.State, j.Verdict = Over, wire.Outcome_OUTCOME_NODE_FAILURE
			twin.ID, twin.State, twin.Verdict = twin.ID+100, Over, wire.Outcome_OUTCOME_CANCELLED
			f.slurm.state.Jobs = slices.Insert(f.slurm.state.Jobs, 0, twin)
		},
		"a requeue that was cancelled": func(f *flown, _ Job) {
			j := f.slurm.job(f.pilot)
			j.Submitted, j.State, j.Verdict = f.env.Time, Over, wire.Outcome_OUTCOME_CANCELLED
		},
	} {
		f := started(t)
		f.silent = true
		other(f, *f.slurm.job(f.pilot))
		f.pass(20)
		f.wantEnd(wire.Outcome_OUTCOME_NODE_FAILURE, story)
	}
}

func TestLeaderThatCannotReachSlurmGivesWayLessAndLessOften(t *testing.T) {
	r := newRig(t)
	r.commit(partOf(1000, 2), 75)
	r.slurm.away = true
	for _, step := range []struct{ at, want int }{{2, 0}, {5, 1}, {14, 2}, {70, 4}} {
		if r.until(float64(step.at)); r.env.HandOvers != step.want {
			t.Fatalf("after %d s it has given way %d times, want %d", step.at, r.env.HandOvers, step.want)
		}
	}
	r.slurm.away = false
	if r.until(90); r.state.HandOvers != 0 {
		t.Error("the count outlasts the outage")
	}
}

func TestPartnersAreStoppedDuringTheGraceOfAPieceThatSlurmEnds(t *testing.T) {
	const cancelled = wire.Outcome_OUTCOME_CANCELLED
	f := started(t)
	f.slurm.job(f.pilot).State, f.slurm.job(f.pilot).Likely = Completing, cancelled
	f.call.Kill, f.call.Share.Outcome = nodeFailure, nodeFailure
	if f.pass(2); f.piece().Outcome != cancelled || f.piece().Ended != 0 {
		t.Fatalf("the piece is %v", f.piece())
	}
	f.endScript(nodeFailure, 143)
	f.pass(2)
	f.slurm.job(f.pilot).State, f.slurm.job(f.pilot).Verdict = Over, nodeFailure
	f.pass(2)
	f.wantEnd(nodeFailure, "a wrong guess")
}

func TestAScancelInTheGraceOfARequeueStands(t *testing.T) {
	f := started(t)
	f.slurm.job(f.pilot).State = Completing
	f.pass(2)
	f.endScript(wire.Outcome_OUTCOME_REQUEUED, 143)
	f.pass(2)
	f.slurm.job(f.pilot).State, f.slurm.job(f.pilot).Verdict = Over, wire.Outcome_OUTCOME_CANCELLED
	f.pass(2)
	f.wantEnd(wire.Outcome_OUTCOME_CANCELLED, "scancel")
}

func TestAJobThatSlurmCallsOverAtOnceIsLeftToItsSignalForAMoment(t *testing.T) {
	f := started(t)
	j := f.slurm.job(f.pilot)
	j.State, j.Verdict = Over, wire.Outcome_OUTCOME_NODE_FAILURE
	for f.piece().Outcome == wire.Outcome_OUTCOME_UNSPECIFIED {
		f.pass(1)
	}
	if orders := f.lastOrders(); orders.GetKill() != wire.Outcome_OUTCOME_UNSPECIFIED {
		t.Errorf("its pilot is told at once: %v", orders)
	}
	if f.pass(3); f.lastOrders().GetKill() != wire.Outcome_OUTCOME_NODE_FAILURE {
		t.Errorf("a pilot that Slurm has not signalled is told %v", f.lastOrders())
	}
}
