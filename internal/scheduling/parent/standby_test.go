package parent

import (
	"math"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func readyHetjob(t *testing.T, noRequeue bool) *rig {
	r, s := newRig(t), spec("a", "b")
	s.NoRequeue = noRequeue
	for _, piece := range s.Pieces {
		piece.Script = &tuttiv1.Script{Text: "true", Hetjob: true}
	}
	r.decided(s)
	r.until(98)
	r.report(a, ready(a))
	r.report(b, ready(b))
	return r
}

// stoodBy has given up the machine of a hetjob's script. The other piece has stood by until then, as its report says.
func stoodBy(t *testing.T, noRequeue bool, other *wire.Report) *rig {
	r := readyHetjob(t, noRequeue)
	r.until(230)
	script := unheardOf(a, 101)
	script.Pieces[0].Ended = at(225)
	r.report(a, script)
	r.report(b, other)
	return r
}

func toldLate() *wire.Report { return released(stopped(b, killedAlone, 225, 0)) }

// scriptHeard reports a script of 2 s, on a piece that has ended as it was given up.
func scriptHeard(outcome wire.Outcome) *wire.Report {
	report := stopped(a, outcome, 102, 0)
	report.Pieces[0].Ended, report.Pieces[0].NodeSeconds = at(225), new(10.0*2)
	return report
}

// wantTold checks the last that b has been told of the attempt's charge.
func (r *rig) wantTold(t *testing.T, until float64, forget bool) {
	t.Helper()
	var last *wire.ToChild
	for _, sent := range r.drain() {
		if m := sent.Message.GetToChild(); sent.To.Group == b && (m.GetForget() != nil || m.GetStandby() != nil) {
			last = m
		}
	}
	if told := max(last.GetForget().GetChargedUntil(), last.GetStandby().GetChargedUntil()); math.Round(since(told)) != until || (last.GetForget() != nil) != forget {
		t.Errorf("its cluster is told %v, which is until %v", last, since(told))
	}
}

// wantUses cancels the workflow if it has not finished, and checks what each piece is charged.
func (r *rig) wantUses(t *testing.T, uses ...float64) {
	t.Helper()
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	for piece, want := range uses {
		if used := jobspec.UsedBy(r.job().Summary, piece); math.Abs(used-want) > 0.1 {
			t.Errorf("piece %d is charged %g node-seconds, want %g", piece, used, want)
		}
	}
}

// eachLateEnd plays every state in which a hetjob may be as its script's end is heard.
func eachLateEnd(t *testing.T, other *wire.Report, then func(*testing.T, *rig, *wire.Report)) {
	for name, c := range map[string]struct {
		noRequeue, cancelled bool
		outcome              wire.Outcome
	}{
		"it completes after all": {outcome: completed},
		"it goes on waiting":     {outcome: nodeFailure},
		"it was cancelled":       {cancelled: true, outcome: completed},
		"it was settled":         {noRequeue: true, outcome: completed},
	} {
		t.Run(name, func(t *testing.T) {
			r := stoodBy(t, c.noRequeue, other)
			if c.cancelled {
				r.call("ann", &tuttiv1.CancelRequest{Id: first})
			}
			if c.noRequeue {
				r.call("ann", &tuttiv1.UpdateRequest{Id: first, Settle: tuttiv1.State_STATE_FAILED})
				r.wantState(tuttiv1.State_STATE_FAILED, "settled by ann")
			}
			r.wantTold(t, 106, false)
			then(t, r, scriptHeard(c.outcome))
		})
	}
}

func TestAHetjobWhoseScriptsEndIsHeardLateIsNotChargedForStandingBy(t *testing.T) {
	eachLateEnd(t, toldLate(), func(t *testing.T, r *rig, script *wire.Report) {
		r.report(a, script)
		r.report(a, script)
		r.wantTold(t, 107, false)
		r.report(b, toldLate())
		r.wantTold(t, 107, true)
		r.wantUses(t, 10*2, 10*7)
	})
}

func TestAHetjobsPieceThatIsHeardAfterItsScriptIsNotChargedForStandingBy(t *testing.T) {
	silent := toldLate()
	silent.Pieces[0].Unheard = "n2"
	eachLateEnd(t, silent, func(t *testing.T, r *rig, script *wire.Report) {
		r.report(a, script)
		r.drain()
		r.report(b, toldLate())
		r.wantTold(t, 107, true)
		r.wantUses(t, 10*2, 10*7)
	})
}

func TestACorrectionCountsOnceIfItsAttemptHasCompletedAfterAll(t *testing.T) {
	r, other := scriptsGoing(t, false), stopped(b, completed, 102, 0)
	other.Pieces[0].Unheard, other.Pieces[0].NodeSeconds = "n2", new(10.0)
	r.until(230)
	r.report(a, unheardOf(a, 101))
	r.report(b, other)
	r.report(a, stopped(a, completed, 102, 0))
	r.wantState(tuttiv1.State_STATE_COMPLETED, "")
	r.report(b, stopped(b, completed, 102, 0))
	r.wantUses(t, 10*2, 10*2)
}

func TestAClusterThatIsAwayLearnsOfAHetjobsEndWhenItReturns(t *testing.T) {
	eachLateEnd(t, toldLate(), func(t *testing.T, r *rig, script *wire.Report) {
		r.cut(b)
		r.report(a, script)
		r.failOver()
		r.open(a)
		r.drain()
		r.open(b, toldLate())
		r.wantTold(t, 107, true)
		r.wantUses(t, 10*2, 10*7)
	})
}

func TestAHetjobsFalseStartIsFreeThoughThatIsLearntLate(t *testing.T) {
	eachLateEnd(t, toldLate(), func(t *testing.T, r *rig, _ *wire.Report) {
		r.report(a, over(a, wire.Outcome_OUTCOME_NOT_STARTED, 225))
		r.report(b, toldLate())
		r.wantTold(t, math.Round(since(int64(neverCharged))), true)
		r.wantUses(t, 0, 0)
	})
}

func TestAWorkflowThatANewLeaderCancelsIsChargedForEachClusterOnceThatIsHeard(t *testing.T) {
	r := scriptsGoing(t, false)
	r.until(110)
	r.failOver()
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	r.open(a, stopped(a, completed, 102, 0))
	r.open(b, stopped(b, completed, 108, 0))
	r.wantUses(t, 10*2, 10*8)
}

func TestAHetjobsOtherClusterMayForgetItIfTheScriptsHasLostItsData(t *testing.T) {
	r := stoodBy(t, false, toldLate())
	r.cut(a)
	r.open(a)
	r.cut(b)
	r.drain()
	r.open(b, toldLate())
	for _, sent := range r.drain() {
		if m := sent.Message.GetToChild().GetRelease(); sent.To.Group == a && m != nil {
			r.report(a, &wire.Report{Job: m.Job, Attempt: m.Attempt, Phase: wire.Phase_PHASE_ENDED})
		}
	}
	r.report(b, toldLate())
	if !slices.ContainsFunc(r.drain(), func(sent coretest.Sent) bool {
		return sent.To.Group == b && sent.Message.GetToChild().GetForget() != nil
	}) {
		t.Error("it must keep the attempt for good")
	}
}

func TestAHetjobIsNotUnknownWhileAPieceHasItsGrace(t *testing.T) {
	for stopped, want := range map[float64]tuttiv1.State{100: tuttiv1.State_STATE_RUNNING, 106: tuttiv1.State_STATE_UNKNOWN} {
		r := readyHetjob(t, false)
		r.until(100)
		r.report(a, running(a, core.LeaseStep))
		r.report(b, running(b, core.LeaseStep))
		script, other := over(a, wire.Outcome_OUTCOME_COMPLETED, 100), running(b, core.LeaseStep)
		script.Pieces[0].ScriptEnded = at(100)
		r.report(a, script)
		r.until(107)
		piece := other.Pieces[0]
		piece.Outcome, piece.Stopped, piece.Released = wire.Outcome_OUTCOME_COMPLETED, at(stopped), true
		r.report(b, other)
		if got := r.summaryOf(first); got.State != want {
			t.Errorf("with a stop at %v it is %v", stopped, got)
		}
		if r.until(111); r.summaryOf(first).State != tuttiv1.State_STATE_UNKNOWN {
			t.Error("its state is still known after the grace")
		}
	}
}
