package planner

import (
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

const (
	zero = core.Time(1_800_000_000 * time.Second)
	// twoKinds has 12 plain nodes and 4 with GPUs.
	twoKinds = `name = "rig"
[[cluster]]
name = "a"
[[cluster.nodes]]
names = "a[01-12]"
cpus = 8
memory = "8G"
features = ["plain"]
[[cluster.nodes]]
names = "a[13-16]"
cpus = 8
memory = "8G"
gpus = 2
`
)

// A rig is a planner whose jobs run for as long as they were told to.
type rig struct {
	*testing.T
	*Planner
	world    *coretest.Env
	clock    timers.Queue
	lastID   uint64
	runtimes map[uint64]time.Duration
	runs     []Span
	started  map[uint64]core.Time
	quotes   []*wire.Quote
	surveys  []*wire.Survey
	nudges   []uint64
}

func newRig(t *testing.T, siteFile string) *rig {
	s, err := site.Parse("rig.toml", []byte(siteFile))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{T: t, world: coretest.NewEnv(zero), runtimes: map[uint64]time.Duration{}, started: map[uint64]core.Time{}}
	r.Planner = New(r.world, &r.clock, s, s.Group(1), r)
	r.Start()
	for lot, class := range s.Group(1).Classes {
		r.Resize(lot, int32(class.Count))
	}
	return r
}

func (r *rig) Launch(starts []Start) []Start {
	now := r.world.Time
	for _, s := range starts {
		e := s.Entry
		run := Span{e.ID, int64(now), int64(now) + e.Length, s.Take}
		e.Dequeue()
		e.Owner.AddRunning(e.Cost)
		r.Occupy(run.Take, run.Until)
		r.runs, r.started[e.ID] = append(r.runs, run), now
		r.clock.Set(&timers.Timer{}, now.Add(r.runtimes[e.ID]), func() {
			r.runs = slices.DeleteFunc(r.runs, func(s Span) bool { return s.Job == e.ID })
			r.Vacate(run.Take, run.Until)
			e.Owner.AddRunning(-e.Cost)
			e.Owner.Spend(float64(e.Nodes) * r.runtimes[e.ID].Seconds())
		})
	}
	return nil
}

func (r *rig) Displace(h *Hold, _ string)                 { r.Retire(h) }
func (r *rig) SaveHold(*Hold)                             {}
func (r *rig) Nudge(n *wire.Nudge)                        { r.nudges = append(r.nudges, n.Job) }
func (r *rig) Quote(q *wire.Quote)                        { r.quotes = append(r.quotes, q) }
func (r *rig) RoughEstimate(*Entry) (core.Time, string)   { return 0, "" }
func (r *rig) QuoteLater(q *wire.Quote, _ *Entry, _ bool) { r.Quote(q) }
func (r *rig) Survey(s *wire.Survey)                      { r.surveys = append(r.surveys, s) }
func (r *rig) SaveAbsences(*rows.ChildAbsences)           {}
func (r *rig) SaveBooking(*wire.Part)                     {}
func (r *rig) DeleteBooking(uint64)                       {}
func (r *rig) SavePart(*rows.ChildPart)                   {}
func (r *rig) SaveUnsaved(int64, *int64)                  {}
func (r *rig) DeletePart(uint64)                          {}
func (r *rig) InTheWay(*tuttiv1.Piece) int32              { return 0 }
func (r *rig) Draining() []DrainingNode                   { return nil }
func (r *rig) Running() []Span                            { return r.runs }

func at(seconds float64) int64 { return int64(zero.Add(core.DurationOf(seconds))) }

// Advance does what a child does with its planner after each batch.
func (r *rig) Advance() core.Time {
	now, long := r.world.Time, r.pace.long
	r.Age(now)
	r.clock.Run(now)
	r.PlanIfDue(now)
	for _, pass := range []*pass{r.pace.quick, r.pace.long, long} {
		if pass != nil && len(pass.turns)+len(pass.answers) > 0 {
			r.Fatal("a batch has ended with findings that the parent will never hear")
		}
	}
	return min(r.NextPass(now), r.NextBegin(), r.clock.Next())
}

func (r *rig) until(seconds float64) {
	for end := core.Time(at(seconds)); r.world.Time < end; r.Advance() {
		r.world.Time = min(end, r.Advance())
	}
}

// add queues a job, with no pass yet.
func (r *rig) add(account, user string, piece *tuttiv1.Piece, begin core.Time, limit, runtime float64) *Entry {
	r.lastID++
	e := &Entry{}
	e.ID, e.Submitted, r.runtimes[r.lastID] = r.lastID, r.world.Time, core.DurationOf(runtime)
	e.Describe(r.cluster, []*tuttiv1.Piece{piece}, begin, core.DurationOf(limit), core.DurationOf(limit)+core.KillGrace)
	r.Own(e, account, user)
	r.Arrive(e, r.Replan)
	return e
}

func (r *rig) submit(user string, nodes int32, limit, runtime float64) *Entry {
	e := r.add("", user, &tuttiv1.Piece{Nodes: nodes}, 0, limit, runtime)
	r.Advance()
	return e
}

func (r *rig) partOf(job uint64, user string, nodes int32, limit time.Duration) *wire.Part {
	return &wire.Part{Job: job, User: user, Submitted: int64(r.world.Time), Limit: int64(limit), Pieces: []*tuttiv1.Piece{{Nodes: nodes}}}
}

func (r *rig) quote(spec *wire.Part) *wire.Quote {
	r.Ask(&wire.Ask{Part: spec})
	r.Advance()
	r.world.Settle(machine{rig: r})
	return r.quotes[len(r.quotes)-1]
}

// hold commits a hold for a part.
func (r *rig) hold(spec *wire.Part, start float64) *Hold {
	r.Helper()
	take := r.Choose(spec, nil, at(start)).GetTake()
	if take == nil {
		r.Fatalf("the hold at %g was refused", start)
	}
	h := &Hold{Row: &rows.ChildHold{Part: spec, Committed: &Claim{Revision: 1, Start: at(start), Take: take}}}
	r.AddHold(h)
	r.Lay(h)
	r.Advance()
	return h
}

// A machine lets the rig's world finish background work. It has no peers.
type machine struct {
	core.StateMachine
	rig *rig
}

func (m machine) Advance() core.Time { return m.rig.Advance() }
