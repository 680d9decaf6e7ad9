package parent

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestPromisedOnlyOnceEveryChildHasCommitted(t *testing.T) {
	r := newRig(t)
	answer := r.decided(spec("a", "b"))
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	if answer.Done {
		t.Fatal("answered before b had committed")
	}
	r.wantState(tuttiv1.State_STATE_WAITING, "")
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	job := response[*tuttiv1.SubmitResponse](t, answer).Job
	if job.State != tuttiv1.State_STATE_PROMISED || job.Start != zero.Seconds()+100 {
		t.Errorf("answer = %v", job)
	}
	if w := r.env.Witnesses; len(w) != 1 || w[0].Start != at(100) || w[0].Rounds != 1 {
		t.Errorf("witnesses = %v", w)
	}
}

func TestStartIsTheFirstInstantInEveryQuote(t *testing.T) {
	r := newRig(t)
	r.submit(spec("a", "b", "c"))
	r.expect("a ask, b ask, c ask")
	r.quote(a, first, room(0, 10, 20, 0, 50, 10, 70, 0, 90, 10))
	r.quote(b, first, room(30, 10, 60, 0, 80, 10))
	r.quote(c, first, room(65, 10))
	r.expect("a hold 1.1 at 90, b hold 1.1 at 90, c hold 1.1 at 90")
}

func TestPiecesOnOneClusterAreHeldTogetherAndScriptsTravelOnlyInTasks(t *testing.T) {
	r := newRig(t)
	s := spec("a", "b", "a")
	s.Pieces[2].Script = &tuttiv1.Script{Text: "true", Dir: "/"}
	r.submit(s)
	r.expect("a ask, b ask")
	r.quote(a, first, room(0, 19, 40, 20))
	r.quote(b, first, room(0, 10))
	r.expect("a hold 1.1 at 40, b hold 1.1 at 40")
	hold := r.sent[0].Message.GetToChild().GetHold()
	if len(hold.Tasks) != 2 || hold.Tasks[1].Piece != 2 || hold.Tasks[1].Script == nil || hold.Part.Pieces[1].Script != nil {
		t.Errorf("hold = %v", hold)
	}
}

func TestWaitsForItsTurnOnEveryCluster(t *testing.T) {
	r := newRig(t)
	answer := r.submit(spec("a", "b", "c"))
	r.expect("a ask, b ask, c ask")
	r.quote(a, first, room(0, 10))
	r.quote(b, first, &wire.Quote{Estimate: at(9000), Reason: "behind 7 jobs"})
	r.quote(c, first, &wire.Quote{Estimate: at(5000), Reason: "behind 3 jobs"})
	r.expect("a decline")
	job := response[*tuttiv1.SubmitResponse](t, answer).Job
	r.wantSummary(job, tuttiv1.State_STATE_WAITING, "b: behind 7 jobs")
	if job.Start != zero.Seconds()+9000 {
		t.Errorf("estimate = %v", job.Start)
	}
	r.until(10)
	if r.timers.Next() < zero.Add(1<<60) {
		t.Error("a waiting workflow keeps a timer")
	}
	r.nudge(c, 0)
	r.expect("")
	r.nudge(b, 0)
	r.expect("a ask, b ask, c ask")
}

func TestQuotesWithNothingInCommonWaitForNewNudges(t *testing.T) {
	r := newRig(t)
	answer := r.submit(spec("a", "b"))
	r.expect("a ask, b ask")
	r.quote(a, first, room(0, 10, 20, 0))
	r.quote(b, first, room(20, 10))
	r.expect("a decline apart, b decline apart")
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_WAITING, "in common")
	r.nudge(a, 0)
	r.expect("")
	r.nudge(b, 0)
	r.expect("a ask, b ask")
}

func TestRefusalsLeadToFirmQuotesAndThenAPause(t *testing.T) {
	r := newRig(t)
	answer := r.holding(spec("a", "b"))
	for revision := uint32(1); revision < maxRounds; revision++ {
		r.answerHold(a, revision, false)
		r.expect(fmt.Sprintf("a abort 1.%d, b abort 1.%[1]d, a ask firm, b ask firm", revision))
		r.answerHold(b, revision, true)
		r.quote(a, first, room(200, 10))
		r.quote(b, first, room(0, 10))
		r.expect(fmt.Sprintf("a hold 1.%d at 200, b hold 1.%[1]d at 200", revision+1))
	}
	r.answerHold(b, maxRounds, false)
	r.expect("a abort 1.3, b abort 1.3")
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_WAITING, "ask again")
	r.until(retryPause.Seconds())
	r.expect("a ask firm, b ask firm")
}

func TestPipelinedWorkflowsDoNotCollide(t *testing.T) {
	kept := func(serial uint64, q *wire.Quote) *wire.Quote {
		q.Serial, q.KeptUntil = serial, at(1)
		return q
	}
	for name, test := range map[string]struct {
		quotes [2]*wire.Quote
		want   float64
	}{
		"room for both":                {[2]*wire.Quote{room(0, 20), room(0, 20)}, 0},
		"room for one":                 {[2]*wire.Quote{room(0, 15), room(0, 15)}, 114},
		"the first was left out":       {[2]*wire.Quote{kept(1, room(0, 20)), kept(2, room(0, 10))}, 0},
		"the first was quoted later":   {[2]*wire.Quote{kept(2, room(0, 10)), kept(1, room(0, 10))}, 114},
		"the first left its kept span": {[2]*wire.Quote{kept(1, room(50, 10)), kept(2, room(0, 10))}, 164},
		"the second ends just in time": {[2]*wire.Quote{room(112, 10), room(0, 10)}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.submit(spec("a", "b"))
			r.submit(spec("a", "c"))
			r.expect("a ask, b ask, a ask, c ask")
			r.quote(a, first, test.quotes[0])
			r.quote(b, first, room(0, 100))
			r.transcript()
			r.quote(a, 2*first, test.quotes[1])
			r.quote(c, 2*first, room(0, 100))
			r.expect(fmt.Sprintf("a hold 1.1 at %g, c hold 1.1 at %[1]g", test.want))
		})
	}
}

func TestAHoldThatTheChildHadSeenIsNotCountedTwice(t *testing.T) {
	r := newRig(t)
	r.holding(spec("a", "b"))
	r.submit(spec("a", "b"))
	r.expect("a ask, b ask")
	r.quote(a, 2*first, room(100, 10))
	r.quote(b, 2*first, room(0, 10))
	r.expect("a hold 1.1 at 100, b hold 1.1 at 100")
}

func TestASilentChildDelaysNeitherTheAnswerNorItsPartnersNodes(t *testing.T) {
	r := newRig(t)
	answer := r.holding(spec("a", "b"))
	r.answerHold(a, 1, true)
	r.until(answerPatience.Seconds())
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_WAITING, "")
	r.until(holdPatience.Seconds())
	r.expect("a abort 1.1, b abort 1.1, a ask firm, b ask firm")
}

func TestALinkThatClosesMidRoundFreesThePartners(t *testing.T) {
	r := newRig(t)
	answer := r.holding(spec("a", "b"))
	r.cut(a)
	r.expect("b abort 1.1")
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_WAITING, "cluster a")
	r.open(a, &wire.Report{Job: first, Attempt: 1, Tentative: 1})
	r.expect("a abort 1.1, a watch, a ask, b ask")
}

func TestNothingIsAgreedWithAClockOutOfStep(t *testing.T) {
	r := newRig(t)
	r.env.OutOfStep[b] = true
	answer := r.submit(spec("a", "b"))
	r.until(5)
	r.expect("")
	r.wantSummary(response[*tuttiv1.SubmitResponse](t, answer).Job, tuttiv1.State_STATE_WAITING, "clock of cluster b")
	r.env.OutOfStep[b] = false
	r.until(5 + clockPeriod.Seconds())
	r.expect("a ask, b ask")
}

// askedToMove brings a promised workflow to where a move is quoted.
func askedToMove(t *testing.T) *rig {
	r := promised(t)
	r.nudge(a, 1)
	r.nudge(b, 0)
	r.expect("")
	r.nudge(b, 1)
	r.expect("a ask, b ask")
	r.quote(a, first, room(0, 10))
	return r
}

func TestMoveIsShownOnceCommittedEverywhere(t *testing.T) {
	r := askedToMove(t)
	r.quote(b, first, room(50, 10))
	r.expect("a hold 1.2 at 50, b hold 1.2 at 50")
	r.answerHold(a, 2, true)
	r.answerHold(b, 2, true)
	saved := &wire.Report{Job: first, Attempt: 1, Revision: 1, Phase: wire.Phase_PHASE_COMMITTED, Tentative: 2, Lasting: true}
	r.report(a, saved)
	r.expect("")
	r.report(b, saved)
	r.expect("a commit 1.2, b commit 1.2")
	moved := &wire.Report{Job: first, Attempt: 1, Revision: 2, Phase: wire.Phase_PHASE_COMMITTED}
	r.report(a, moved)
	if job := r.job(); job.Summary.Start != zero.Seconds()+100 {
		t.Errorf("before b commits: %v", job.Summary)
	}
	r.report(b, moved)
	job := r.job()
	if last := job.History[len(job.History)-1]; job.Summary.Start != zero.Seconds()+50 || last.Start != job.Summary.Start || job.Attempt != 1 {
		t.Errorf("after the move: %v", job)
	}
}

func TestSmallMoveIsDeclined(t *testing.T) {
	r := askedToMove(t)
	r.quote(b, first, room(91, 10))
	r.expect("a decline, b decline")
	r.nudge(a, 1)
	r.expect("")
}

func TestMoveIsDroppedBeforeArming(t *testing.T) {
	r := askedToMove(t)
	r.until(97)
	r.expect("a decline, b decline")
	r.quote(b, first, room(0, 10))
	r.nudge(a, 1)
	r.nudge(b, 1)
	r.expect("")
}

func TestFixedStartNeverMoves(t *testing.T) {
	r := newRig(t)
	s := spec("a", "b")
	s.FixedStart = true
	r.decided(s)
	for _, group := range []int{a, b} {
		r.report(group, reportIn(wire.Phase_PHASE_COMMITTED))
		r.nudge(group, 1)
	}
	r.expect("")
}

// BenchmarkEnsemble agrees 1,000 workflows that were all quoted before any hold.
func BenchmarkEnsemble(bench *testing.B) {
	for bench.Loop() {
		r := newRig(bench)
		for range 1000 {
			r.submit(spec("a", "b"))
		}
		r.transcript()
		for n := range uint64(1000) {
			r.quote(a, (n+1)*first, room(0, 100))
			r.quote(b, (n+1)*first, room(0, 100))
		}
	}
}

// The leader may have answered "promised" and died before it saved that.
func TestANewLeaderNeverShowsADecidedWorkflowAsWaiting(t *testing.T) {
	r, s := newRig(t), spec("a", "b")
	s.Key = "once"
	r.decided(s)
	r.failOver()
	early := r.submit(s)
	r.until(2)
	wantError(t, early, connect.CodeUnavailable, "it is saved as job")
	r.open(a, &wire.Report{Job: first, Attempt: 1, Revision: 1, Phase: wire.Phase_PHASE_COMMITTED})
	r.open(b, &wire.Report{Job: first, Attempt: 1, Revision: 1, Phase: wire.Phase_PHASE_COMMITTED})
	r.wantState(tuttiv1.State_STATE_PROMISED, "")
}

func TestAMoveThatIsSlowToAgreeLeavesTheOldStart(t *testing.T) {
	r := askedToMove(t)
	r.quote(b, first, room(0, 10))
	r.expect("a hold 1.2 at 0, b hold 1.2 at 0")
	r.answerHold(a, 2, true)
	r.until(1)
	r.answerHold(b, 2, true)
	r.expect("a abort 1.2, b abort 1.2, a ask firm, b ask firm")
	if job := r.job(); job.Summary.Start != zero.Seconds()+100 {
		t.Errorf("it is %v", job.Summary)
	}
}
