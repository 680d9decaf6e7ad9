package slurmsim

import (
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

// answerTimeout is how long a pilot waits for one replica.
const answerTimeout = 3 * pilot.CallPeriod

// Pilots runs the real pilots' logic for one cluster. Their pieces have no scripts.
type Pilots struct {
	Clock    Clock
	Random   *rand.Rand
	Replicas int
	// Call puts a call to a replica of the bridge. The answer may never come.
	Call func(replica int, call *wire.PilotCall, done func(proto.Message, error))
	// Witness is shown each start and end, with the true time.
	Witness func(*wire.Witness)
	// CutOff keeps the pilots from the bridge.
	CutOff bool
}

// A flight is one pilot's process, and its pilot.Env.
type flight struct {
	core.Env // Its Send is never called.
	*Pilots
	pilot *pilot.Pilot
	exit  func(int32)
	file  func(*wire.PilotReceipt) pilot.Filing
	// Its clock is ahead of the true one, and its guards are ready at readyAt.
	ahead   time.Duration
	readyAt core.Time
	// replica is the one that it calls, which last answered, or was first tried, at heard.
	replica int
	heard   core.Time
	// running is its piece's start, until that has ended.
	running *wire.Witness
	over    bool
	due     core.Time
}

// Program is a Config's Pilot.
func (p *Pilots) Program(ticket *wire.PilotTicket, node string, file func(*wire.PilotReceipt) pilot.Filing) Program {
	return func(exit func(int32)) func(bool) {
		f := &flight{Pilots: p, exit: exit, file: file, ahead: time.Duration(p.Random.Int64N(int64(time.Hour))), replica: 1}
		f.heard, f.readyAt = f.Now(), f.Now().Add(time.Duration(p.Random.Int64N(int64(time.Second))))
		f.pilot = pilot.New(f, ticket, node, nil)
		f.advance()
		return f.stop
	}
}

func (f *flight) stop(force bool) {
	switch {
	case f.over:
	case !force:
		f.pilot.Terminate()
		f.advance()
	case f.running != nil:
		end := proto.CloneOf(f.running)
		end.Kind, end.At, end.Outcome = wire.Witness_KIND_RUN_ENDED, 0, wire.Outcome_OUTCOME_NODE_FAILURE
		f.Witness(end)
		fallthrough
	default:
		f.over = true
	}
}

func (f *flight) advance() {
	if f.over {
		return
	}
	due := f.pilot.Advance()
	if code, done := f.pilot.Done(); done {
		f.over = true
		f.exit(code)
	} else if due != f.due {
		f.due = due
		f.Clock.After(due.Sub(f.Now()), f.advance)
	}
}

func (f *flight) Call(call *wire.PilotCall) {
	if f.Now() > f.heard.Add(answerTimeout) {
		f.tryNext()
	}
	if f.CutOff {
		return
	}
	replica := f.replica
	f.Pilots.Call(replica, call, func(answer proto.Message, err error) {
		switch {
		case f.over || f.CutOff || replica != f.replica:
		case err != nil:
			f.tryNext()
			f.Clock.After(50*time.Millisecond, func() {
				f.pilot.Recall()
				f.advance()
			})
		default:
			f.heard = f.Now()
			f.pilot.Obey(proto.Clone(answer).(*wire.PilotOrders))
			f.advance()
		}
	})
}

func (f *flight) File(receipt *wire.PilotReceipt) {
	f.Clock.After(50*time.Millisecond, func() {
		if !f.over {
			f.pilot.Filed(f.file(receipt))
			f.advance()
		}
	})
}

func (f *flight) tryNext() { f.replica, f.heard = f.replica%f.Replicas+1, f.Now() }

func (f *flight) Now() core.Time   { return f.Clock.Now().Add(f.ahead) }
func (f *flight) Random() uint64   { return f.Pilots.Random.Uint64() }
func (f *flight) Ready() bool      { return f.Now() >= f.readyAt }
func (f *flight) Swept() bool      { return true }
func (f *flight) Witnessing() bool { return true }

func (f *flight) Missing() (string, core.Time) { return "", 0 }

func (f *flight) Witness(w *wire.Witness) {
	w.At += int64(f.Clock.Now())
	f.running = nil
	if w.Kind == wire.Witness_KIND_RUN_STARTED {
		f.running = w
	}
	f.Pilots.Witness(w)
}

// Time is a Clock for a model that is run by itself.
type Time struct {
	now    core.Time
	events timers.Queue
}

// NewTime returns a clock that reads a time.
func NewTime(now core.Time) *Time { return &Time{now: now} }

// Now implements Clock.
func (t *Time) Now() core.Time { return t.now }

// After implements Clock.
func (t *Time) After(d time.Duration, event func()) {
	t.events.Set(new(timers.Timer), t.now.Add(d), event)
}

// Pass lets some time go by.
func (t *Time) Pass(d time.Duration) {
	for end := t.now.Add(d); t.now < end; {
		t.now = max(t.now, min(t.events.Next(), end))
		t.events.Run(t.now)
	}
}
