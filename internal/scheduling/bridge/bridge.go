// Package bridge is the scheduler of a cluster that keeps its own Slurm. To the parent it
// is a child like any other. It quotes from Slurm's own plan, holds nodes with
// reservations, and runs each piece as a Slurm job of its owner's, called a pilot.
//
// Its rows are the truth. It scans Slurm every second, and then makes what the rows call
// for and removes what they do not. That is also the only repair, whatever was lost.
package bridge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/uplink"
)

const (
	// StateKey is that of a bridge's row about itself.
	StateKey      = core.Key("b")
	tableHolds    = 'r'
	tableAdmitted = 'a'
)

// A Bridge is the core.Scheduler of a Slurm cluster.
type Bridge struct {
	*shared
	line  line
	book  book
	clerk clerk
	// traits is what this session has been told.
	traits *wire.Traits
}

// shared is what all of a bridge's parts use.
type shared struct {
	env     core.SchedulerEnv
	site    *site.Site
	cluster *site.Cluster
	timers  timers.Queue
	link    *uplink.Link
	state   rows.BridgeState
	// machine is nil in a simulation.
	machine Machine
	// view is the last scan, or nil. It is in force until freshUntil.
	view       *view
	freshUntil core.Time
	// scanTime is how long the view took.
	scanTime time.Duration
	// lullUntil is when backfill may next be in the middle of a pass.
	lullUntil core.Time
	// batchDue is set until the errands that have waited for that lull have been run.
	batchDue bool
	// scans counts those that have begun, and viewed is the count that the view's made it.
	scans, viewed uint64
	// trouble is why the scan after it failed, or "".
	trouble string
	// unreaped is why no reaper would remove a hold, or nil.
	unreaped error
	// changed is set when there may be new errands in Slurm, and hurry when a promise waits for the next scan.
	changed, hurry bool
}

var _ core.Scheduler = (*Bridge)(nil)

// New returns the scheduler of a site's group, ready for Load.
func New(env core.SchedulerEnv, s *site.Site, group int, slurm Slurm) *Bridge {
	b := &Bridge{shared: &shared{env: env, site: s, cluster: s.Group(group)}}
	b.book = book{shared: b.shared, line: &b.line, holds: map[uplink.Attempt]*hold{}, standing: map[uint64]*hold{}, pilots: map[string]*piece{}}
	b.line = line{shared: b.shared, book: &b.book, parts: map[uint64]*part{}, probes: map[string]*probe{}}
	b.line.admitted = admitted{env: env, byID: map[core.Key]*admission{}}
	b.link = uplink.New(env, &b.timers, &b.line, &b.book)
	b.clerk = clerk{shared: b.shared, slurm: slurm, line: &b.line, book: &b.book, scanned: b.scanned}
	return b
}

// Load implements core.Scheduler.
func (b *Bridge) Load(key core.Key, value []byte) error {
	switch key.Table() {
	case StateKey.Table():
		return proto.Unmarshal(value, &b.state)
	case tableHolds:
		row := &rows.BridgeHold{}
		b.book.loaded = append(b.book.loaded, row)
		return proto.Unmarshal(value, row)
	case tableAdmitted:
		part := &wire.Part{}
		err := proto.Unmarshal(value, part)
		b.line.admitted.load(key, part.Job)
		return err
	}
	return fmt.Errorf("a bridge has no table %q", key.Table())
}

// Start implements core.Scheduler.
func (b *Bridge) Start() {
	b.book.start()
	b.parentLost(cmp.Or(core.Time(b.state.LinkLost), b.env.Now()))
}

// Advance implements core.StateMachine.
func (b *Bridge) Advance() core.Time {
	watch := b.book.keepWatch()
	b.timers.Run(b.env.Now())
	next := b.line.advance()
	return min(watch, next, b.clerk.advance(), b.timers.Next())
}

// scanned follows each scan, even one that failed.
func (b *Bridge) scanned() {
	b.sendTraits()
	b.book.scanned()
	b.line.scanned()
}

// fresh reports whether Slurm has answered lately.
func (s *shared) fresh() bool { return s.view != nil && s.trouble == "" && s.env.Now() < s.freshUntil }

// obstacle says why no nodes can be held now, or returns "".
func (s *shared) obstacle() string {
	switch {
	case s.trouble != "":
		return "Slurm does not answer: " + s.trouble
	case !s.fresh():
		return "Slurm has yet to answer"
	}
	return s.view.obstacleIn(nil)
}

// obstacleTo is obstacle for one part, whose partitions may be closed.
func (s *shared) obstacleTo(spec *wire.Part) string {
	why := s.obstacle()
	for i := 0; why == "" && i < len(spec.Pieces); i++ {
		why = s.view.partitionOf(spec.Pieces[i]).Closed
	}
	return why
}

func (s *shared) saveState() { s.env.Put(StateKey, &s.state) }

// inOrder returns a map's values, by their keys.
func inOrder[K cmp.Ordered, V any](m map[K]V) []V {
	values := make([]V, 0, len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}
