package slurmsim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

const (
	// answerTimeout is how long a pilot waits for one replica.
	answerTimeout = 3 * pilot.CallPeriod
	// quietTime is how long a pilot and its guards take to miss each other.
	quietTime = 2500 * time.Millisecond
)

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
	// StageTrouble is what comes of every stage-in.
	StageTrouble string
	// flights has the last to start with each token.
	flights map[string]*flight
}

// A flight is one pilot's process, and its pilot.Env.
type flight struct {
	core.Env // Its Send is never called.
	*Pilots
	pilot *pilot.Pilot
	exit  func(int32)
	job   Surroundings
	// nodeTimeout is its ticket's. Its guards' deadline is the lease and a grace after opens, by its own clock.
	nodeTimeout, lease time.Duration
	opens              core.Time
	// Its clock is ahead of the true one, and its guards are ready at readyAt.
	ahead   time.Duration
	readyAt core.Time
	// replica is the one that it calls, which last answered, or was first tried, at heard.
	replica int
	heard   core.Time
	// running is its piece's start, until that has ended.
	running *wire.Witness
	outcome wire.Outcome
	over    bool
	due     core.Time
}

// Program is a Config's Pilot.
func (p *Pilots) Program(ticket *wire.PilotTicket, job Surroundings) Program {
	return func(exit func(int32)) func(bool) {
		f := &flight{Pilots: p, exit: exit, job: job, nodeTimeout: time.Duration(ticket.NodeTimeout), ahead: time.Duration(p.Random.Int64N(int64(time.Hour))), replica: 1}
		f.heard, f.readyAt = f.Now(), f.Now().Add(time.Duration(p.Random.Int64N(int64(time.Second))))
		f.pilot = pilot.New(f, ticket, job.Node, nil)
		if p.flights == nil {
			p.flights = map[string]*flight{}
		}
		p.flights[ticket.Token] = f
		f.advance()
		return f.stop
	}
}

// An IdlePilot has been at its gate for some time, and has not had go.
type IdlePilot struct {
	Label string
	For   time.Duration
}

// Idle lists those that there are now.
func (p *Pilots) Idle() (all []IdlePilot) {
	for _, token := range slices.Sorted(maps.Keys(p.flights)) {
		if f := p.flights[token]; !f.over && f.lease == 0 {
			all = append(all, IdlePilot{f.job.Label, f.Now().Sub(f.readyAt)})
		}
	}
	return all
}

// GuardsGiveUp is a Config's. They do so at their deadline, or after their vigil.
func (p *Pilots) GuardsGiveUp(ticket *wire.PilotTicket) core.Time {
	f, left := p.flights[ticket.Token], pilot.FirstVigil
	if f.lease > core.LeaseStep {
		left = max(quietTime, f.opens.Add(f.lease+core.KillGrace).Sub(f.Now()))
	}
	return p.Clock.Now().Add(min(left, f.nodeTimeout))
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
	if node, lastWord := f.Missing(); node != "" && f.lease != 0 && f.Now() >= lastWord.Add(f.nodeTimeout) {
		f.pilot.Stop(wire.Outcome_OUTCOME_NODE_FAILURE)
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
			f.obey(proto.Clone(answer).(*wire.PilotOrders))
			f.advance()
		}
	})
}

// obey takes no longer lease while a node is dead, since every guard must have it first.
func (f *flight) obey(orders *wire.PilotOrders) {
	f.pilot.Unpack(orders)
	if node, _ := f.job.Dead(); node != "" {
		orders.Lease = 0
	}
	if orders.Start != nil && f.lease == 0 {
		f.opens = core.Time(orders.Start.Window.Opens)
	}
	f.lease = max(f.lease, time.Duration(orders.Lease), time.Duration(orders.Start.GetLease()))
	f.pilot.Obey(orders)
}

func (f *flight) Enquire() {
	asked := f.Now()
	f.Clock.After(50*time.Millisecond, func() {
		if !f.over && f.job.RunsOn() {
			f.pilot.Affirm(asked)
			f.advance()
		}
	})
}

// Stage takes half of the time that it may.
func (f *flight) Stage(job *wire.StartShare) {
	f.Clock.After(time.Duration(job.Task.PrepareLimit/2), func() {
		f.pilot.Staged(f.StageTrouble)
		f.advance()
	})
}

// Findings says of a piece that completed beside a silent node what a real pilot's inquest comes to: it may not be whole.
func (f *flight) Findings() *wire.Findings {
	node, lastWord := f.Missing()
	if node == "" {
		return nil
	}
	found := &wire.Findings{Explained: true, Silent: node, Lingers: int64(lastWord.Add(f.nodeTimeout+quietTime) - f.Now())}
	if f.outcome == wire.Outcome_OUTCOME_COMPLETED {
		found.Basis = wire.Basis_BASIS_TWO_READINGS
	}
	return found
}

func (f *flight) File(receipt *wire.PilotReceipt) {
	f.Clock.After(50*time.Millisecond, func() {
		if !f.over {
			f.pilot.Filed(f.job.File(receipt))
			f.advance()
		}
	})
}

func (f *flight) tryNext() { f.replica, f.heard = f.replica%f.Replicas+1, f.Now() }

func (f *flight) Now() core.Time   { return f.Clock.Now().Add(f.ahead) }
func (f *flight) Random() uint64   { return f.Pilots.Random.Uint64() }
func (f *flight) Witnessing() bool { return true }

func (f *flight) Ready() bool {
	missing, _ := f.Missing()
	return f.Now() >= f.readyAt && missing == ""
}

func (f *flight) Swept() bool {
	dead, _ := f.job.Dead()
	return dead == ""
}

func (f *flight) Missing() (string, core.Time) {
	if node, at := f.job.Dead(); node != "" && f.Clock.Now() >= at.Add(quietTime) {
		return node, at.Add(f.ahead)
	}
	return "", 0
}

func (f *flight) Witness(w *wire.Witness) {
	w.At, w.Nodes = w.At+int64(f.Clock.Now()), f.job.Nodes
	switch w.Kind {
	case wire.Witness_KIND_RUN_STARTED:
		f.running = w
	case wire.Witness_KIND_RUN_ENDED:
		f.running, f.outcome = nil, w.Outcome
	default:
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
