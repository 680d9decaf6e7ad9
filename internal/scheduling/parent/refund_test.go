package parent

import (
	"fmt"
	"math"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// stoodBy has given up the machine of a hetjob's script. The other piece has stood by until then, as its report says.
func stoodBy(t *testing.T, noRequeue bool, other *wire.Report) *rig {
	r, s := newRig(t), spec("a", "b")
	s.NoRequeue = noRequeue
	for _, piece := range s.Pieces {
		piece.Script = &tuttiv1.Script{Text: "true", Hetjob: true}
	}
	r.decided(s)
	r.until(98)
	r.report(a, ready(a))
	r.report(b, ready(b))
	r.until(230)
	script := unheardOf(a, 101)
	script.Pieces[0].Ended = at(225)
	r.report(a, script)
	r.report(b, other)
	r.drain()
	return r
}

func toldLate() *wire.Report { return released(stopped(b, killedAlone, 225, 0)) }

// scriptHeard reports a script of 2 s, on a piece that has ended as it was given up.
func scriptHeard(outcome wire.Outcome) *wire.Report {
	report := stopped(a, outcome, 102, 0)
	report.Pieces[0].Ended, report.Pieces[0].NodeSeconds = at(225), new(10.0*2)
	return report
}

// takenBack returns what b has been told of the attempt's charge.
func (r *rig) takenBack() (refunded, until float64) {
	for _, sent := range r.drain() {
		if m := sent.Message.GetToChild(); sent.To.Group == b {
			refunded += m.GetRefund().GetNodeSeconds()
			if charged := m.GetForget().GetChargedUntil(); charged != 0 {
				until = math.Round(since(charged))
			}
		}
	}
	return refunded, until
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
		"it has failed":          {noRequeue: true, outcome: completed},
	} {
		t.Run(name, func(t *testing.T) {
			r := stoodBy(t, c.noRequeue, other)
			if c.cancelled {
				r.call("ann", &tuttiv1.CancelRequest{Id: first})
			}
			then(t, r, scriptHeard(c.outcome))
		})
	}
}

func TestAHetjobWhoseScriptsEndIsHeardLateIsNotChargedForStandingBy(t *testing.T) {
	eachLateEnd(t, toldLate(), func(t *testing.T, r *rig, script *wire.Report) {
		r.report(a, script)
		r.report(a, script)
		r.report(b, toldLate()) // It has crossed the order to forget.
		if refunded, _ := r.takenBack(); math.Abs(refunded-10*(225-107)) > 0.1 {
			t.Errorf("its cluster takes back %g node-seconds", refunded)
		}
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
		if refunded, until := r.takenBack(); refunded != 0 || until != 107 {
			t.Errorf("its cluster is to charge it until %v, and take back %g", until, refunded)
		}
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

func TestKnownAClusterThatIsAwayMissesARefund(t *testing.T) {
	r := stoodBy(t, false, toldLate())
	r.cut(b)
	r.report(a, scriptHeard(completed))
	r.open(b)
	var wrong error
	if refunded, _ := r.takenBack(); refunded == 0 {
		wrong = fmt.Errorf("its fair-share keeps %v node-seconds", 10*(225-107))
	}
	r.wantUses(t, 10*2, 10*7)
	knownbug.Expect(t, "fair-share keeps a hetjob's time of standing by", wrong)
}
