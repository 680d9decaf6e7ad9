package parent

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// wantRestarts has a new leader agree the next attempt, and checks what its pieces and clients are told.
func (r *rig) wantRestarts(want uint32) {
	r.Helper()
	r.failOver()
	r.open(a)
	r.open(b)
	r.until(200)
	r.transcript()
	r.quote(a, first, room(300, 10))
	r.quote(b, first, room(0, 10))
	if transcript := r.transcript(); len(r.sent) != 2 {
		r.Fatalf("the parent sent %s", transcript)
	}
	for _, sent := range r.sent {
		if hold := sent.Message.GetToChild().GetHold(); hold.Attempt < 2 || jobspec.Restarts(hold.Attempt, hold.Tasks[0].FalseStarts) != want {
			r.Errorf("want %d restarts in %v", want, hold)
		}
	}
	if job := r.job(); jobspec.Restarts(job.Attempt, job.FalseStarts) != want {
		r.Errorf("want %d restarts in %v", want, job)
	}
}

func TestAStartThatIsGivenUpBeforeGoIsNoRestart(t *testing.T) {
	for name, spoil := range map[string]func(*rig){
		"a hold lapses": func(r *rig) { r.report(b, reportIn(wire.Phase_PHASE_ENDED)) },
		"a piece is not ready": func(r *rig) {
			r.report(a, ready(a))
			r.until(110)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := promised(t)
			spoil(r)
			r.wantRestarts(0)
		})
	}
	t.Run("the decision is lost", func(t *testing.T) {
		r := newRig(t)
		r.holding(spec("a", "b"))
		r.failOver()
		r.open(a, reportIn(wire.Phase_PHASE_COMMITTED))
		r.wantRestarts(0)
	})
}

func TestAfterGoOnlyAScriptThatMayHaveRunMakesARestart(t *testing.T) {
	plain, het := &tuttiv1.Script{Text: "true"}, &tuttiv1.Script{Text: "true", Hetjob: true}
	never := func(group int) *wire.Report { return over(group, wire.Outcome_OUTCOME_NOT_STARTED, 104) }
	ran := func(group int) *wire.Report { return over(group, wire.Outcome_OUTCOME_KILLED_ALONE, 104) }
	stoodBy := ran(a)
	stoodBy.Pieces[0].Started, stoodBy.Pieces[0].ScriptUnstarted = 0, true
	for name, c := range map[string]struct {
		scripts  [2]*tuttiv1.Script
		onA, onB *wire.Report
		want     uint32
	}{
		"nothing started":              {[2]*tuttiv1.Script{plain, plain}, never(a), never(b), 0},
		"one script started":           {[2]*tuttiv1.Script{plain, plain}, never(a), ran(b), 1},
		"a cluster forgot it":          {[2]*tuttiv1.Script{plain, plain}, never(a), reportIn(wire.Phase_PHASE_ENDED), 1},
		"a script's other nodes began": {[2]*tuttiv1.Script{plain, plain}, stoodBy, never(b), 0},
		"a hetjob's other piece began": {[2]*tuttiv1.Script{het, het}, never(a), ran(b), 0},
		"a hetjob's script started":    {[2]*tuttiv1.Script{het, het}, ran(a), never(b), 1},
		"a piece with no script began": {[2]*tuttiv1.Script{plain, nil}, never(a), ran(b), 0},
		"there are no scripts":         {[2]*tuttiv1.Script{}, never(a), ran(b), 1},
	} {
		t.Run(name, func(t *testing.T) {
			for _, noRequeue := range []bool{false, true} {
				r, s := newRig(t), spec("a", "b")
				s.NoRequeue, s.Pieces[0].Script, s.Pieces[1].Script = noRequeue, c.scripts[0], c.scripts[1]
				r.decided(s)
				r.until(98)
				r.report(a, ready(a))
				r.report(b, ready(b))
				r.until(104)
				r.report(a, c.onA)
				r.report(b, c.onB)
				switch {
				case noRequeue && len(c.onB.Pieces) == 0:
					r.wantState(tuttiv1.State_STATE_WAITING, "there is no word of its end")
				case noRequeue && c.want > 0:
					r.wantState(tuttiv1.State_STATE_FAILED, jobspec.NotRequeued)
				default:
					r.wantRestarts(c.want)
				}
			}
		})
	}
}

func TestARestoredWorkflowMayHaveRunSinceItsBackup(t *testing.T) {
	for name, backedUp := range map[string]func(*testing.T) *rig{
		"waiting": func(t *testing.T) *rig {
			r := newRig(t)
			r.holding(spec("a", "b"))
			return r
		},
		"promised": promised, "going": going, "started": started,
	} {
		t.Run(name, func(t *testing.T) {
			r, key, row := backedUp(t), core.NumberKey(progressTable, first), &rows.ParentProgress{}
			value, _ := proto.Marshal(r.env.Rows[key])
			value, _, err := NewRestorer().Restore(key, value, lobby.Restoration{})
			if err != nil || proto.Unmarshal(value, row) != nil {
				t.Fatal(value, err)
			}
			row.Ticket = nil // It has been released.
			r.env.Put(key, row)
			r.wantRestarts(1)
		})
	}
}
