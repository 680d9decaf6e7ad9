package parent

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

const (
	completed   = wire.Outcome_OUTCOME_COMPLETED
	failed      = wire.Outcome_OUTCOME_FAILED
	timedOut    = wire.Outcome_OUTCOME_TIMEOUT
	nodeFailure = wire.Outcome_OUTCOME_NODE_FAILURE
	killedAlone = wire.Outcome_OUTCOME_KILLED_ALONE
)

// scriptsGoing has given go to a workflow with a script on each of a and b.
func scriptsGoing(t *testing.T, hetjob bool) *rig {
	r, s := newRig(t), spec("a", "b")
	for _, piece := range s.Pieces {
		piece.Script = &tuttiv1.Script{Text: "true", Hetjob: hetjob}
	}
	r.decided(s)
	r.until(98)
	r.report(a, ready(a))
	r.report(b, ready(b))
	r.until(100)
	return r
}

// stopped builds the last report on a piece that was stopped at one time, and empty after a grace.
func stopped(group int, outcome wire.Outcome, when, grace float64) *wire.Report {
	report := over(group, outcome, when+grace)
	report.Pieces[0].Stopped, report.Pieces[0].ScriptEnded = at(when), at(when+grace)
	return report
}

func released(report *wire.Report) *wire.Report {
	report.Pieces[0].Released = true
	return report
}

// with adds to a report what only a script's watchdog knows.
func with(report *wire.Report, heldUp float64, wholePieces ...int32) *wire.Report {
	report.Pieces[0].HeldUp, report.Pieces[0].WholePieces = at(heldUp)-at(0), wholePieces
	return report
}

// unheardOf builds the report on a piece whose nodes were given up.
func unheardOf(group int, lastAlive float64) *wire.Report {
	report := stopped(group, nodeFailure, lastAlive, 0)
	report.Pieces[0].Unheard, report.Pieces[0].ScriptEnded = "n1", 0
	report.Pieces[0].Basis = wire.Basis_BASIS_SILENCE
	return report
}

func TestNoOrderOfReportsChangesAWorkflowsOutcomeOrCulprit(t *testing.T) {
	for name, c := range map[string]struct {
		hetjob bool
		a, b   *wire.Report
		want   tuttiv1.State
		reason string
	}{
		"a partner misses a piece whose lease ran out":  {false, stopped(a, failed, 120.001, 0), stopped(b, killedAlone, 120, 5), tuttiv1.State_STATE_WAITING, "piece 1"},
		"a partner misses a piece at its limit":         {false, stopped(a, failed, 109.99, 0), stopped(b, timedOut, 110, 1), tuttiv1.State_STATE_TIMEOUT, "piece 1"},
		"a failure comes before a node's":               {false, stopped(a, failed, 105, 5), stopped(b, nodeFailure, 106, 0), tuttiv1.State_STATE_FAILED, "piece 0"},
		"two pieces fail":                               {false, stopped(a, failed, 106, 0), stopped(b, failed, 105, 5), tuttiv1.State_STATE_FAILED, "piece 1"},
		"a partner is stopped by a slow clock":          {false, released(stopped(a, failed, 104.6, 0)), stopped(b, failed, 105, 0), tuttiv1.State_STATE_FAILED, "piece 1"},
		"a hetjob's node fails before its script ends":  {true, stopped(a, completed, 105.001, 0), stopped(b, nodeFailure, 105, 5), tuttiv1.State_STATE_WAITING, "piece 1"},
		"a hetjob's piece times out under its script":   {true, stopped(a, completed, 115, 0), stopped(b, timedOut, 110, 5), tuttiv1.State_STATE_TIMEOUT, "piece 1"},
		"a hetjob's script misses a piece at its limit": {true, stopped(a, completed, 109.99, 0), stopped(b, timedOut, 110, 5), tuttiv1.State_STATE_TIMEOUT, "piece 1"},
		"a hetjob's node answers, and dies unheard":     {true, with(stopped(a, completed, 105, 0), 0, 1), unheardOf(b, 101), tuttiv1.State_STATE_COMPLETED, ""},
		"it answers a script that has failed":           {true, with(stopped(a, failed, 105, 0), 0, 1), unheardOf(b, 101), tuttiv1.State_STATE_FAILED, "piece 0"},
		"it does not answer":                            {true, stopped(a, completed, 105, 0), unheardOf(b, 101), tuttiv1.State_STATE_WAITING, "piece 1"},
		"a hetjob's exit is seen after the limit":       {true, with(stopped(a, completed, 115, 0), 10), stopped(b, timedOut, 110, 0), tuttiv1.State_STATE_COMPLETED, ""},
		"its failure is seen after the limit":           {true, with(stopped(a, failed, 115, 0), 10), stopped(b, timedOut, 110, 0), tuttiv1.State_STATE_FAILED, "piece 0"},
		"it was seen to run after the limit":            {true, with(stopped(a, completed, 115, 0), 3), stopped(b, timedOut, 110, 0), tuttiv1.State_STATE_TIMEOUT, "piece 1"},
		"it is seen after a node has failed":            {true, with(stopped(a, completed, 115, 0), 10), stopped(b, nodeFailure, 110, 0), tuttiv1.State_STATE_WAITING, "piece 1"},
		"a hetjob's node fails after that":              {true, stopped(a, completed, 105, 5), stopped(b, nodeFailure, 106, 0), tuttiv1.State_STATE_COMPLETED, ""},
	} {
		for seed := range uint64(50) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				r, dice := scriptsGoing(t, c.hetjob), rand.New(rand.NewPCG(seed, 0))
				r.until(130)
				r.hearInAnyOrder(dice, map[int]*wire.Report{a: c.a, b: c.b})
				job := r.job()
				r.wantSummary(job.Summary, c.want, "")
				if last := job.History[len(job.History)-1].Text; !strings.Contains(job.Summary.Reason+last, c.reason) {
					t.Errorf("the reason is %q, and the last event %q", job.Summary.Reason, last)
				}
				if c.want != tuttiv1.State_STATE_WAITING && job.Summary.Start != core.Time(at(100)).Seconds() {
					t.Errorf("it started at %f", job.Summary.Start)
				}
			})
		}
	}
}

// hearInAnyOrder delivers the last reports of a and b. Each may follow a guess that it corrects, be
// repeated, and go to a new leader.
func (r *rig) hearInAnyOrder(dice *rand.Rand, last map[int]*wire.Report) {
	said := map[int]*wire.Report{a: ready(a), b: ready(b)}
	for said[a] != last[a] || said[b] != last[b] {
		group := a + dice.IntN(2)
		switch dice.IntN(4) {
		case 0:
			r.failOver()
			for _, i := range dice.Perm(2) {
				r.open(a+i, said[a+i])
			}
		case 1:
			if said[group] != last[group] {
				guess := proto.CloneOf(last[group])
				guess.Phase, guess.Pieces[0].Ended = wire.Phase_PHASE_GOING, 0
				guess.Pieces[0].Outcome = []wire.Outcome{completed, failed, timedOut, nodeFailure, killedAlone}[dice.IntN(5)]
				said[group] = guess
			}
		default:
			said[group] = last[group]
		}
		r.report(group, said[group])
	}
}

func TestPartnersAreSparedWhileALostPiecesScriptMayHaveCompleted(t *testing.T) {
	for _, heard := range []bool{true, false} {
		r := scriptsGoing(t, false)
		r.report(a, running(a, core.LeaseStep))
		r.report(b, running(b, core.LeaseStep))
		r.until(122)
		r.drain()
		r.report(a, reportIn(wire.Phase_PHASE_GOING, &wire.RunStatus{Started: at(100), Outcome: killedAlone, Stopped: at(120), Silence: &wire.Silence{Awaited: true}}))
		r.expect("")
		if heard {
			r.report(a, stopped(a, completed, 102, 0))
			r.wantState(tuttiv1.State_STATE_RUNNING, "")
		} else {
			r.until(140)
			r.expect("a release 1 killed_alone, b release 1 killed_alone")
		}
	}
}

// requeuedUnheard has given up on a's nodes, after b's script completed.
func requeuedUnheard(t *testing.T) *rig {
	r := scriptsGoing(t, false)
	r.until(230)
	r.report(b, stopped(b, completed, 102, 0))
	r.report(a, unheardOf(a, 101))
	r.wantState(tuttiv1.State_STATE_WAITING, "")
	return r
}

func TestAWorkflowThatTurnsOutToHaveFailedDoesNotRunAgain(t *testing.T) {
	r := requeuedUnheard(t)
	r.report(a, stopped(a, failed, 103, 0))
	if r.wantState(tuttiv1.State_STATE_FAILED, "piece 0"); r.job().ExitCode != a || len(r.losses) > 0 {
		t.Errorf("got %v, and losses %v", r.job(), r.losses)
	}
}

func TestAnAttemptThatTurnsOutNeverToHaveRunIsNoRestart(t *testing.T) {
	r, never := scriptsGoing(t, false), unheardOf(a, 99)
	never.Pieces[0].Started, never.Pieces[0].Fence = 0, at(240)
	r.until(230)
	r.report(b, over(b, wire.Outcome_OUTCOME_NOT_STARTED, 104))
	r.report(a, never)
	r.report(a, over(a, wire.Outcome_OUTCOME_NOT_STARTED, 104))
	if job := r.job(); job.Attempt != 2 || job.FalseStarts != 1 {
		t.Errorf("got %v", job)
	}
}

func second(report *wire.Report) *wire.Report {
	report.Attempt = 2
	return report
}

// goAgain gives go to a second attempt, at 240.
func (r *rig) goAgain() *rig {
	r.until(235)
	r.transcript()
	r.quote(a, first, room(240, 10))
	r.quote(b, first, room(240, 10))
	for _, group := range []int{a, b} {
		r.hear(group, &wire.ToParent{Body: &wire.ToParent_Held{Held: &wire.Held{Job: first, Attempt: 2, Revision: 1, Ok: true}}})
	}
	r.until(238)
	r.report(a, second(ready(a)))
	r.report(b, second(ready(b)))
	if !r.live[first].begun() {
		r.Fatalf("the second attempt has not had go: %s", r.transcript())
	}
	return r
}

func TestAWorkflowThatIsKnownToHaveCompletedWaitsForWordOfAStartThatWasGivenUp(t *testing.T) {
	unconfirmed := func(unheard string) *wire.Report {
		report := second(unheardOf(b, 239))
		report.Pieces[0].Started, report.Pieces[0].Unheard = 0, unheard
		return report
	}
	for name, c := range map[string]struct {
		then  *wire.Report
		state tuttiv1.State
		held  bool
	}{
		"it never began": {second(over(b, wire.Outcome_OUTCOME_NOT_STARTED, 244)), tuttiv1.State_STATE_COMPLETED, false},
		"nobody knows":   {unconfirmed(""), tuttiv1.State_STATE_WAITING, true},
		"it began":       {second(stopped(b, killedAlone, 260, 0)), tuttiv1.State_STATE_WAITING, true},
	} {
		for _, early := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", word is early: ", early), func(t *testing.T) {
				r, word := requeuedUnheard(t).goAgain(), stopped(a, completed, 103, 0)
				held := func() bool { return r.job().Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES }
				if early {
					r.report(a, word)
				}
				r.until(370)
				r.report(a, second(over(a, wire.Outcome_OUTCOME_NOT_STARTED, 244)))
				r.report(b, unconfirmed("n2"))
				if !early {
					r.report(a, word)
				}
				r.failOver()
				r.open(a)
				r.open(b, unconfirmed("n2"))
				if !held() {
					t.Fatalf("before any word of the second attempt, it is %v", r.job().Summary)
				}
				r.report(b, c.then)
				if r.wantState(c.state, ""); held() != c.held {
					t.Errorf("it is %v", r.job().Summary)
				}
			})
		}
	}
}

func TestACompletionThatIsHeardDuringAFalseStartStands(t *testing.T) {
	const unstarted = wire.Outcome_OUTCOME_NOT_STARTED
	for outcomes, want := range map[[2]wire.Outcome]tuttiv1.State{
		{unstarted, unstarted}:     tuttiv1.State_STATE_COMPLETED,
		{completed, unstarted}:     tuttiv1.State_STATE_COMPLETED,
		{killedAlone, unstarted}:   tuttiv1.State_STATE_WAITING,
		{killedAlone, nodeFailure}: tuttiv1.State_STATE_WAITING, // It may have undone the first attempt's work.
	} {
		r := requeuedUnheard(t).goAgain()
		r.report(a, stopped(a, completed, 103, 0))
		r.failOver()
		r.open(a, second(over(a, outcomes[0], 241)))
		r.open(b, second(over(b, outcomes[1], 241)))
		if want == tuttiv1.State_STATE_WAITING {
			r.wantState(want, "an attempt did complete")
		} else if r.wantState(want, ""); len(r.losses) > 0 {
			t.Errorf("losses %v are left", r.losses)
		}
	}
}

func TestACompletedWorkflowIsKeptForANodeThatMayStillHaveItsTasks(t *testing.T) {
	r, end := scriptsGoing(t, false), stopped(a, completed, 102, 0)
	end.Pieces[0].Unheard, end.Pieces[0].Fence = "n2", at(800)
	r.until(230)
	r.report(a, end)
	r.report(b, stopped(b, completed, 102, 0))
	if r.wantState(tuttiv1.State_STATE_COMPLETED, ""); len(r.running.dying) == 0 {
		t.Fatal("its dependents do not wait")
	}
	end = proto.CloneOf(end)
	end.Pieces[0].Fence = 0
	if r.report(a, end); len(r.running.dying) > 0 {
		t.Errorf("after the fence, its dependents wait for %v", r.running.dying)
	}
}

func TestAScriptThatCompletedDoesNotRunAgainForANodeThatWasSwappedAsItStarted(t *testing.T) {
	r, end := scriptsGoing(t, false), stopped(a, completed, 102, 0)
	end.Pieces[0].Nodes, end.Pieces[0].Told = "a[1,3]", jobspec.DigestOfNodes("a[1-2]", nil)
	r.until(103)
	r.report(b, stopped(b, completed, 102, 0))
	r.report(a, end)
	r.wantState(tuttiv1.State_STATE_WAITING, "it exited with 0, but piece 0 on a was told of a node that was then replaced")
}

func TestAHetjobIsNotChargedForAPieceThatStoodByThroughAnOutage(t *testing.T) {
	r, script, other := scriptsGoing(t, true), stopped(a, completed, 102, 0), stopped(b, killedAlone, 120, 0)
	r.until(130)
	r.report(a, script)
	r.report(b, other)
	for range 2 {
		r.wantState(tuttiv1.State_STATE_COMPLETED, "")
		if used := r.job().Runs[1].GetNodeSeconds(); used < 10*2 || used > 10*(2+core.KillGrace.Seconds()) {
			t.Errorf("ten nodes are charged %g node-seconds for a script of 2 s", used)
		}
		var told float64
		for _, sent := range r.drain() {
			if forget := sent.Message.GetToChild().GetForget(); forget != nil && sent.To.Group == b {
				told = math.Round(since(forget.ChargedUntil))
			}
		}
		if told != 107 {
			t.Errorf("their cluster is told to charge them until %v", told)
		}
		r.failOver() // The order to forget it is lost.
		r.open(b, other)
	}
}

func TestAHetjobsOtherPiecesAreToldOfALateScript(t *testing.T) {
	r, late := scriptsGoing(t, true), running(a, core.LeaseStep)
	r.report(b, running(b, core.LeaseStep))
	r.until(103)
	late.Pieces[0].Started = at(103)
	r.report(a, late)
	told := map[int]int64{}
	for _, sent := range r.drain() {
		told[sent.To.Group] += sent.Message.GetToChild().GetExtend().GetScriptStarted()
	}
	if told[a] != 0 || told[b] != at(103) {
		t.Errorf("they are told %v", told)
	}
}

func TestAHetjobsOtherPiecesAreToldWhenItsScriptHasGone(t *testing.T) {
	for name, stop := range map[string]func(*rig){
		"it is cancelled": func(r *rig) { r.call("ann", &tuttiv1.CancelRequest{Id: first}) },
		"it fails": func(r *rig) {
			r.report(a, reportIn(wire.Phase_PHASE_GOING, &wire.RunStatus{Started: at(100), Outcome: failed, Stopped: at(105)}))
		},
	} {
		r := scriptsGoing(t, true)
		told := func() (times []float64) {
			for _, sent := range r.drain() {
				if m := sent.Message.GetToChild(); (m.GetRelease() != nil || m.GetStandby() != nil) && sent.To.Group == b {
					times = append(times, max(0, math.Round(since(m.GetRelease().GetScriptEnded()+m.GetStandby().GetScriptEnded()))))
				}
			}
			return times
		}
		r.report(a, running(a, core.LeaseStep))
		r.report(b, running(b, core.LeaseStep))
		r.until(105)
		stop(r)
		before := told()
		r.until(110)
		r.report(a, stopped(a, failed, 105, 5))
		if after := told(); !slices.Equal(before, []float64{0}) || !slices.Equal(after, []float64{110}) {
			t.Errorf("%s: they are told %v, and then %v", name, before, after)
		}
	}
}

func TestAWorkflowEndsWithItsLastPieceHoweverLateThatIsHeard(t *testing.T) {
	for name, finish := range map[string]func(*testing.T) *rig{
		"after an outage": func(t *testing.T) *rig {
			t.Helper()
			r := scriptsGoing(t, false)
			r.until(230)
			r.report(b, stopped(b, completed, 102, 0))
			return r
		},
		"after a requeue": requeuedUnheard,
	} {
		t.Run(name, func(t *testing.T) {
			r := finish(t)
			r.report(a, stopped(a, completed, 103, 0))
			job := r.job()
			if job.Summary.State != tuttiv1.State_STATE_COMPLETED {
				t.Fatalf("it is %v", job.Summary)
			}
			if ended := since(int64(core.TimeOf(job.Ended))); math.Abs(ended-103) > 1 {
				t.Errorf("it ended at %v", ended)
			}
			// It must be in the period after a report that was made meanwhile.
			answer := r.call("ann", &tuttiv1.HistoryRequest{Since: core.Time(at(200)).Seconds(), ByRecorded: true})
			if jobs := answer.Response.(*tuttiv1.HistoryResponse).Jobs; len(jobs) != 1 || jobs[0].Ended != job.Ended {
				t.Errorf("the history has %v", jobs)
			}
		})
	}
}

func TestAFalseStartIsCountedThoughALaterOneWasInDoubtWhenItWasHeardOf(t *testing.T) {
	unconfirmed := func(group int, fence int64) *wire.Report {
		report := unheardOf(group, 99)
		report.Pieces[0].Started, report.Pieces[0].Fence = 0, fence
		return report
	}
	never := func(group int) *wire.Report { return over(group, wire.Outcome_OUTCOME_NOT_STARTED, 104) }
	for name, order := range map[string][]int{"during the second": {1, 0, 2}, "oldest first": {0, 1, 2}} {
		r := scriptsGoing(t, false)
		r.until(230)
		r.report(a, unconfirmed(a, 0))
		r.report(b, never(b))
		r.goAgain()
		r.report(a, second(never(a)))
		for _, step := range order {
			r.report([]int{b, a, b}[step], []*wire.Report{second(unconfirmed(b, at(400))), never(a), second(never(b))}[step])
		}
		if job := r.job(); job.Attempt != 3 || job.FalseStarts != 2 {
			t.Errorf("%s: attempt %d, with %d false starts", name, job.Attempt, job.FalseStarts)
		}
	}
}

func TestAHetjobsFalseStartIsFree(t *testing.T) {
	r := scriptsGoing(t, true)
	r.until(121)
	r.report(b, stopped(b, killedAlone, 120, 0))
	r.report(a, over(a, wire.Outcome_OUTCOME_NOT_STARTED, 120))
	told := slices.ContainsFunc(r.drain(), func(sent coretest.Sent) bool {
		until := sent.Message.GetToChild().GetForget().GetChargedUntil()
		return sent.To.Group == b && until != 0 && until <= at(100)
	})
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	if job := r.job(); job.FalseStarts != 1 || job.Summary.NodeSeconds != 0 || !told {
		t.Errorf("its cluster is told: %v, and it is %v", told, job)
	}
}

func TestAHetjobThatIsCancelledLongAfterItsScriptIsNotChargedForStandingBy(t *testing.T) {
	r := scriptsGoing(t, true)
	r.report(b, running(b, core.LeaseStep))
	r.until(102)
	r.report(a, stopped(a, completed, 102, 0))
	r.until(130)
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	atOnce := r.job().Runs[1].GetNodeSeconds()
	r.report(b, stopped(b, killedAlone, 120, 0))
	if later := r.job().Runs[1].GetNodeSeconds(); math.Abs(atOnce-70) > 1 || math.Abs(later-70) > 1 {
		t.Errorf("ten nodes are charged %g node-seconds for a script of 2 s, and then %g", atOnce, later)
	}
}

func TestAHetjobWhoseScriptIsStoppedInAnOutageIsNotChargedForStandingBy(t *testing.T) {
	for outcome, state := range map[wire.Outcome]tuttiv1.State{timedOut: tuttiv1.State_STATE_TIMEOUT, nodeFailure: tuttiv1.State_STATE_WAITING} {
		r := scriptsGoing(t, true)
		r.until(130)
		r.report(a, stopped(a, outcome, 102, 0))
		r.report(b, stopped(b, killedAlone, 120, 0))
		r.wantState(state, "")
		told := slices.ContainsFunc(r.drain(), func(sent coretest.Sent) bool {
			return sent.To.Group == b && math.Round(since(sent.Message.GetToChild().GetForget().GetChargedUntil())) == 107
		})
		r.call("ann", &tuttiv1.CancelRequest{Id: first})
		if used := jobspec.UsedBy(r.job().Summary, 1); math.Abs(used-70) > 1 || !told {
			t.Errorf("%v: ten nodes are charged %g node-seconds for a script of 2 s; their cluster is told: %v", outcome, used, told)
		}
	}
}

// doubtful builds the report on a piece whose script exited with 0 after another of its machines had fallen silent.
func doubtful() *wire.Report {
	report := unheardOf(a, 101)
	report.Pieces[0].ExitedWithZero = true
	return report
}

func TestADoubtOutlastsAClusterThatHasForgottenTheAttempt(t *testing.T) {
	for _, partnerUnheard := range []string{"", "b1"} {
		r, partner := scriptsGoing(t, false), stopped(b, completed, 102, 0)
		partner.Pieces[0].Unheard = partnerUnheard
		r.until(230)
		r.report(a, doubtful())
		r.report(b, partner)
		r.failOver()
		r.open(a)
		r.open(b)
		if summary := r.job().Summary; summary.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
			t.Errorf("with %q unheard on its other cluster, it is %v", partnerUnheard, summary)
		}
	}
}

func TestEitherOfTwoCloseFailuresHasAWorkflowTriedAgain(t *testing.T) {
	for later, want := range map[float64]tuttiv1.State{0.1: tuttiv1.State_STATE_WAITING, 1: tuttiv1.State_STATE_FAILED} {
		r := scriptsGoing(t, false)
		r.live[r.job().Summary.Id].spec.RetryOn = []int32{75}
		first, second := stopped(a, failed, 110, 0), stopped(b, failed, 110+later, 0)
		first.Pieces[0].ExitCode, second.Pieces[0].ExitCode = 1, 75
		r.until(112)
		r.report(a, first)
		r.report(b, second)
		if got := r.job().Summary; got.State != want {
			t.Errorf("with the listed code %v s later, it is %v", later, got)
		}
	}
}
