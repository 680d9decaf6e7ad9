package bridge

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

func bulkyTask() *wire.Task {
	return &wire.Task{Script: &tuttiv1.Script{Text: strings.Repeat("# filler\n", 100_000)}}
}

// A slowLine is a pilot's world, in which each answer takes a second to come.
type slowLine struct {
	pilot.Env
	clock core.Env
	// sent counts the bytes of all answers, and start is the order for that as the pilot has it.
	sent    int
	start   *wire.StartShare
	calls   []*wire.PilotCall
	answers []*coretest.Answer
}

func (l *slowLine) Now() core.Time               { return l.clock.Now() }
func (l *slowLine) Random() uint64               { return 1 }
func (l *slowLine) Call(call *wire.PilotCall)    { l.calls = append(l.calls, proto.CloneOf(call)) }
func (l *slowLine) Ready() bool                  { return true }
func (l *slowLine) Swept() bool                  { return false }
func (l *slowLine) Missing() (string, core.Time) { return "", 0 }

// fly returns a function that lets time pass for a rig and a real pilot.
func (l *slowLine) fly(r *rig, token string) func(seconds int) {
	l.clock = r.env
	p := pilot.New(l, &wire.PilotTicket{Token: token}, "n0", nil)
	return func(seconds int) {
		for range 2 * seconds {
			p.Advance()
			for _, call := range l.calls {
				l.answers = append(l.answers, coretest.Call(r.Bridge, "", call))
			}
			l.calls = nil
			r.until(r.env.Time.Sub(zero).Seconds() + 0.5)
			for ; len(l.answers) > 1; l.answers = l.answers[1:] {
				orders := proto.CloneOf(l.answers[0].Response.(*wire.PilotOrders))
				if l.sent += proto.Size(orders); proto.Size(orders) > 2*briefSize {
					r.Fatalf("one answer has %d bytes", proto.Size(orders))
				}
				if p.Unpack(orders); orders.Start != nil {
					l.start = orders.Start
				} else {
					p.Obey(orders)
				}
			}
		}
	}
}

func TestALargeTaskReachesAQueuedPilotBeforeAStartIsAgreed(t *testing.T) {
	t.Parallel()
	r, line, part := queued(t), &slowLine{}, partOf(1000, 2)
	j := r.slurm.job(9000)
	j.State, j.Size, j.Nodes, j.First, j.Start, j.End = Running, 2, []int32{0, 1}, "n0", at(25), at(200)
	pass := line.fly(r, r.book.find(1000, 0).pieces[0].row.Token)
	hold := func(revision uint32) bool {
		r.say(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: &wire.Hold{Part: part, Attempt: 1, Revision: revision, Start: r.quote(part).Estimate, Tasks: []*wire.Task{bulkyTask()}}}})
		return last(r, (*wire.ToParent).GetHeld).GetOk()
	}
	if pass(10); !r.quote(part).Turn || hold(1) || r.quote(part).Turn {
		t.Fatalf("before its pilot has the task, the parent has heard %v", r.heard)
	}
	if pass(40); !r.quote(part).Turn || !hold(2) {
		t.Fatalf("afterwards its quote is %v", r.quote(part))
	}
	r.say(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: 1000, Attempt: 1, Revision: 2}}})
	pass(1)
	r.say(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 2}}})
	if pass(1); !proto.Equal(line.start.GetTask(), bulkyTask()) || line.sent > proto.Size(bulkyTask())*11/10 {
		t.Errorf("after %d bytes, the pilot has a task of %d", line.sent, proto.Size(line.start.GetTask()))
	}
}

func TestAReservedPieceIsNotReadyWithoutItsLargeTask(t *testing.T) {
	t.Parallel()
	f := atGate(t)
	f.book.standing[1000].row.Tasks[0] = bulkyTask()
	if f.pass(74); f.report().Phase == wire.Phase_PHASE_READY {
		t.Error("it is ready")
	}
	if f.pass(10); !strings.Contains(f.report().Reason, "did not reach") {
		t.Errorf("the report is %v", f.report())
	}
}
