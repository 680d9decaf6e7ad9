package parent

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestNewLeaderAbortsUndecidedHoldsAndReusesNoRevision(t *testing.T) {
	r := newRig(t)
	r.holding(spec("a", "b"))
	r.failOver()
	r.open(a, &wire.Report{Job: first, Attempt: 1, Tentative: 1})
	r.open(b)
	r.expect("a abort 1.1, a watch, b watch, a ask, b ask")
	r.quote(a, first, room(100, 10))
	r.quote(b, first, room(0, 10))
	r.expect("a hold 1.2 at 100, b hold 1.2 at 100")
}

func TestNewLeaderFinishesADecidedCommit(t *testing.T) {
	r := newRig(t)
	r.decided(spec("a", "b"))
	r.failOver()
	r.open(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.open(b, &wire.Report{Job: first, Attempt: 1, Tentative: 1})
	r.expect("b commit 1.1")
	r.wantState(tuttiv1.State_STATE_WAITING, "")
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.wantState(tuttiv1.State_STATE_PROMISED, "")
}

func TestMissingHoldBeginsANewAttempt(t *testing.T) {
	r := promised(t)
	r.cut(b)
	r.open(b)
	r.expect("a doubt, a release 1 killed_alone, b forget 1, a ask, b ask")
	r.wantState(tuttiv1.State_STATE_WAITING, "b: the hold was lost")
	if part := r.sent[3].Message.GetToChild().GetAsk().Part; part.Submitted != at(0) {
		t.Errorf("the workflow lost its place: %v", part)
	}
	r.report(a, reportIn(wire.Phase_PHASE_ENDED))
	r.expect("a forget 1")
}

func TestADoubtEndsWhenThePartnerReturns(t *testing.T) {
	r := promised(t)
	r.cut(b)
	r.open(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.expect("a doubt, a doubt over")
}

func TestPartnersAreReleasedAfterTheLinkLease(t *testing.T) {
	r := promised(t)
	r.cut(b)
	r.expect("a doubt")
	r.until(core.LinkLease.Seconds() - 0.001)
	r.expect("")
	r.until(core.LinkLease.Seconds())
	r.expect("a release 1 killed_alone")
	r.open(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.expect("b release 1 killed_alone, b watch, a ask, b ask")
}

func TestNoGoUnlessAllAreReadyInTime(t *testing.T) {
	r := promised(t)
	r.until(98)
	r.report(a, ready(a))
	r.until(104)
	r.expect("a release 1 killed_alone, b release 1 killed_alone, a ask, b ask")
	r.report(b, ready(b))
	r.expect("")
	r.wantState(tuttiv1.State_STATE_WAITING, "b was not ready")
}

func TestNoGoWhileAClockIsOutOfStep(t *testing.T) {
	r := promised(t)
	r.until(98)
	r.env.OutOfStep[b] = true
	r.report(a, ready(a))
	r.report(b, ready(b))
	r.until(104)
	r.expect("a release 1 killed_alone, b release 1 killed_alone")
	r.wantState(tuttiv1.State_STATE_WAITING, "clock of cluster b")
}

func TestGoCarriesEachPortThatWasFound(t *testing.T) {
	for _, found := range [][]int32{{20001, 20002}, {20001, 0}} {
		r, s := newRig(t), spec("a", "b")
		for _, piece := range s.Pieces {
			piece.Script = &tuttiv1.Script{Text: "true", Dir: "/"}
		}
		r.decided(s)
		r.until(98)
		for i, port := range found {
			report := ready(a + i)
			report.Pieces[0].Port = port
			r.report(a+i, report)
		}
		r.expect("a go 1.1, b go 1.1")
		before := r.sent[0]
		r.failOver()
		r.open(b, ready(b))
		r.expect("b go 1.1")
		for _, sent := range append(r.sent, before) {
			if got := sent.Message.GetToChild().GetGo().Meeting.Ports; !slices.Equal(got, found) {
				t.Errorf("with %v found, go has ports %v", found, got)
			}
		}
	}
}

func TestNewLeaderRepeatsTheSameGo(t *testing.T) {
	r := going(t)
	sent := r.sent[1].Message
	if leads := sent.GetToChild().GetGo().Meeting.Leads; !slices.Equal(leads, []string{"host1", "host2"}) {
		t.Errorf("leads = %v", leads)
	}
	r.failOver()
	r.open(b, ready(b))
	r.expect("b go 1.1")
	if !proto.Equal(r.sent[0].Message, sent) {
		t.Errorf("go changed from %v to %v", sent, r.sent[0].Message)
	}
}

func TestLeasesGrowFromTheShortestUntilTheyCoverTheLimit(t *testing.T) {
	r := started(t)
	r.wantState(tuttiv1.State_STATE_RUNNING, "")
	r.report(a, running(a, 40*time.Second))
	r.until(101)
	r.expect("")
	for i, lease := range []time.Duration{40, 60, 80, 100, 110} {
		r.report(a, running(a, lease*time.Second))
		r.report(b, running(b, lease*time.Second))
		r.until(102 + float64(i))
		r.expect([]string{
			"a extend 60, b extend 60", "a extend 80, b extend 80",
			"a extend 100, b extend 100", "a extend 110, b extend 110", "",
		}[i])
	}
}

func TestACompletedPieceLeavesItsPartnerRunning(t *testing.T) {
	r := started(t)
	r.report(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 100))
	r.report(b, running(b, 40*time.Second))
	r.until(101)
	r.expect("b extend 60")
	r.report(b, over(b, wire.Outcome_OUTCOME_COMPLETED, 101))
	r.expect("a forget 1, b forget 1")
	r.wantState(tuttiv1.State_STATE_COMPLETED, "")
	if len(r.live) != 0 || len(r.byUser) != 0 || len(r.links[0].parts) != 0 {
		t.Error("a finished workflow is still in memory")
	}
}

func TestSilenceAfterGoEndsNothing(t *testing.T) {
	for _, stage := range []func(*testing.T) *rig{going, started} {
		r := stage(t)
		r.failOver()
		r.until(1000)
		r.open(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 101))
		r.until(2000)
		r.expect("")
		r.open(b, over(b, wire.Outcome_OUTCOME_COMPLETED, 101))
		r.wantState(tuttiv1.State_STATE_COMPLETED, "")
		if job := r.job(); job.Attempt != 1 || job.Summary.Start != zero.Seconds()+100 {
			t.Errorf("job = %v", job)
		}
	}
}

func TestAFailedPieceEndsItsPartner(t *testing.T) {
	r := started(t)
	dying := running(b, core.LeaseStep)
	dying.Pieces[0].Outcome = wire.Outcome_OUTCOME_FAILED
	r.report(b, dying)
	r.expect("a release 1 failed, b release 1 failed")
	r.report(a, over(a, wire.Outcome_OUTCOME_FAILED, 101))
	r.report(b, over(b, wire.Outcome_OUTCOME_FAILED, 105))
	r.wantState(tuttiv1.State_STATE_FAILED, "piece 1 on b failed with exit code 2")
}

func TestRequeueWaitsUntilTheAttemptIsDeadEverywhere(t *testing.T) {
	r := started(t)
	r.cut(b)
	r.report(a, over(a, wire.Outcome_OUTCOME_NODE_FAILURE, 100))
	r.until(1000)
	r.open(b, running(b, time.Hour))
	r.expect("b release 1 killed_alone")
	r.wantState(tuttiv1.State_STATE_RUNNING, "stopping")
	r.report(b, over(b, wire.Outcome_OUTCOME_KILLED_ALONE, 1000))
	r.expect("a forget 1, b forget 1, a ask, b ask")
	r.wantState(tuttiv1.State_STATE_WAITING, "piece 0 on a lost a node")
}

func TestAPieceThatFailsAtOnceWaitsForItsPartnerToStart(t *testing.T) {
	r := going(t)
	r.report(a, over(a, wire.Outcome_OUTCOME_FAILED, 100.1))
	r.expect("")
	r.report(b, running(b, core.LeaseStep))
	r.expect("b release 1 failed")
}

func TestVerdictDoesNotDependOnWhichReportComesFirst(t *testing.T) {
	failed := over(a, wire.Outcome_OUTCOME_FAILED, 110)
	for name, test := range map[string]struct {
		a, b *wire.Report
		want tuttiv1.State
	}{
		"failed, then the partner's lease ran out": {failed, over(b, wire.Outcome_OUTCOME_KILLED_ALONE, 120), tuttiv1.State_STATE_FAILED},
		"failed after the partner's lease ran out": {failed, over(b, wire.Outcome_OUTCOME_KILLED_ALONE, 109), tuttiv1.State_STATE_WAITING},
		"failed as the partner lost a node":        {failed, over(b, wire.Outcome_OUTCOME_NODE_FAILURE, 115), tuttiv1.State_STATE_WAITING},
		"failed for want of a partner":             {failed, reportIn(wire.Phase_PHASE_ENDED), tuttiv1.State_STATE_WAITING},
		"failed at launch": {
			over(a, wire.Outcome_OUTCOME_FAILED, 100.1), over(b, wire.Outcome_OUTCOME_FAILED, 101), tuttiv1.State_STATE_FAILED,
		},
		"failed at once, and the partner never started": {
			over(a, wire.Outcome_OUTCOME_FAILED, 100.1), over(b, wire.Outcome_OUTCOME_NOT_STARTED, 104), tuttiv1.State_STATE_WAITING,
		},
		"completed alone": {
			over(a, wire.Outcome_OUTCOME_COMPLETED, 101), over(b, wire.Outcome_OUTCOME_NOT_STARTED, 104), tuttiv1.State_STATE_WAITING,
		},
		"timed out": {
			over(a, wire.Outcome_OUTCOME_COMPLETED, 101), over(b, wire.Outcome_OUTCOME_TIMEOUT, 200), tuttiv1.State_STATE_TIMEOUT,
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, order := range [][]int{{a, b}, {b, a}} {
				r := going(t)
				r.until(300)
				for _, group := range order {
					r.failOver()
					r.open(group, map[int]*wire.Report{a: test.a, b: test.b}[group])
				}
				r.open(order[0], map[int]*wire.Report{a: test.a, b: test.b}[order[0]])
				r.wantState(test.want, "")
			}
		})
	}
}

func TestTheOtherPiecesOfAHetjobEndWithItsScript(t *testing.T) {
	for id, array := range map[uint64]*tuttiv1.Array{first: nil, jobspec.TaskID(first, 0): {Indices: "7"}} {
		r, s := newRig(t), spec("a", "b")
		for _, piece := range s.Pieces {
			piece.Script = &tuttiv1.Script{Text: "true", Hetjob: true}
		}
		s.Array = array
		r.submit(s)
		r.expect("a ask, b ask")
		report := func(group int, report *wire.Report) {
			report.Job = id
			r.report(group, report)
		}
		for _, step := range []func(group int){
			func(group int) { r.quote(group, id, room(100, 10)) },
			func(group int) {
				r.hear(group, &wire.ToParent{Body: &wire.ToParent_Held{Held: &wire.Held{Job: id, Attempt: 1, Revision: 1, Ok: true}}})
			},
			func(group int) { report(group, reportIn(wire.Phase_PHASE_COMMITTED)) },
			func(group int) { r.until(98); report(group, ready(group)) },
			func(group int) { r.until(100); report(group, running(group, core.LeaseStep)) },
		} {
			step(a)
			step(b)
		}
		r.env.Drain()
		report(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 100))
		r.expect("b release 1 completed")
		report(b, over(b, wire.Outcome_OUTCOME_COMPLETED, 100))
		r.expect("a forget 1, b forget 1, a withdraw, b withdraw")
	}
}

func TestAHetjobEndsAsItsScriptDidThoughAnOutageOutlastsItsOtherPieces(t *testing.T) {
	for _, c := range []struct {
		outcome wire.Outcome
		at      float64
		want    tuttiv1.State
	}{
		{wire.Outcome_OUTCOME_TIMEOUT, 120, tuttiv1.State_STATE_COMPLETED},
		{wire.Outcome_OUTCOME_KILLED_ALONE, 120, tuttiv1.State_STATE_COMPLETED},
		{wire.Outcome_OUTCOME_NODE_FAILURE, 120, tuttiv1.State_STATE_COMPLETED},
		{wire.Outcome_OUTCOME_NODE_FAILURE, 105, tuttiv1.State_STATE_WAITING},
		{wire.Outcome_OUTCOME_NOT_STARTED, 120, tuttiv1.State_STATE_WAITING},
	} {
		for _, order := range [][]int{{a, b}, {b, a}} {
			r, s := newRig(t), spec("a", "b")
			for _, piece := range s.Pieces {
				piece.Script = &tuttiv1.Script{Text: "true", Hetjob: true}
			}
			r.decided(s)
			r.until(98)
			r.report(a, ready(a))
			r.report(b, ready(b))
			r.until(120)
			ends := map[int]*wire.Report{a: over(a, wire.Outcome_OUTCOME_COMPLETED, 110), b: over(b, c.outcome, c.at)}
			for _, group := range order {
				r.report(group, ends[group])
			}
			if got := r.job().Summary.State; got != c.want {
				t.Errorf("%v at %v, heard in the order %v: it is %v, want %v", c.outcome, c.at, order, got, c.want)
			}
		}
	}
}
