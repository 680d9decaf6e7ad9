package bridge

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/plan"
	"tutti/internal/text/units"
)

// An outlook is when a part could start.
type outlook struct {
	// turn is set if the part may hold nodes at any start for which its steps have room.
	// Otherwise those are estimates. They are in terms of T.
	turn  bool
	steps []step
	// start is the first of them, or zero.
	start  core.Time
	reason string
	// refused is set if the part can never run, and queued if its pilots wait in Slurm's queue.
	refused, queued bool
}

// openings returns the edges of the times at which there is room, as in wire.Openings.
func (o outlook) openings() (edges []int64) {
	if o.queued && o.start != 0 {
		return []int64{int64(o.start)} // Another pilot can follow one that leaves.
	}
	for _, s := range o.steps {
		if open := len(edges)%2 == 1; open != (s.room > 0) {
			edges = append(edges, int64(s.from))
		}
	}
	return edges
}

// ownRoom is the room of a part whose pilots have their nodes. The parent takes the holds that a quote
// did not know of out of its room, and none of those can be on these nodes.
const ownRoom = math.MaxInt32 / 2

func (l *line) look(spec *wire.Part) outlook {
	h := l.book.standing[spec.Job]
	if h == nil {
		return l.lookFromLine(spec)
	}
	stay := outlook{turn: true, steps: []step{{h.start(), sizeOf(h.row.Part)}}, start: h.start(), queued: h.queued()}
	switch {
	case !h.mayMove() || l.obstacleTo(spec) != "":
	case h.row.Phase == launched:
		// The pilots wait at their gates, so the start may be any time.
		stay.start = min(stay.start, max(l.env.Now().Add(core.ArmAhead), core.Time(spec.Begin), l.view.testedBy(h.row.Committed.Reservation)))
		stay.steps[0] = step{stay.start, ownRoom}
	case l.env.Now() >= h.staysUntil && l.book.withinLimitsNow(spec) == nil:
		o, far := l.lookAtRank(spec), core.Never
		if !l.inLull() {
			far = l.farOff().Add(l.view.lead(spec))
		}
		if o.turn && o.start <= far {
			return o.until(far, stay.steps[0])
		}
	}
	return stay
}

// until leaves out the room between some time and a later step.
func (o outlook) until(last core.Time, stay step) outlook {
	if last < stay.from-1 {
		o.steps = append(slices.DeleteFunc(o.steps, func(s step) bool { return s.from > last }), step{last + 1, 0}, stay)
	}
	return o
}

// lookFromLine is look for a part that has no hold.
func (l *line) lookFromLine(spec *wire.Part) outlook {
	if spec.Evicts && !l.cluster.Slurm.TakesUrgent() {
		return outlook{reason: jobspec.NoUrgency(l.cluster).Error(), refused: true}
	} else if why := l.obstacleTo(spec); why != "" {
		return outlook{reason: why}
	} else if l.unprivileged() {
		return l.lookAtQueue(spec)
	}
	l.book.dequeue(spec.Job)
	now := l.env.Now()
	if final, err := l.vet(spec); err != nil {
		return outlook{reason: err.Error(), refused: final}
	}
	if why, final := l.book.vetoed(spec.Job); why != "" {
		return outlook{reason: why, refused: final}
	}
	if err := l.book.withinLimitsNow(spec); err != nil {
		return outlook{reason: err.Error()}
	}
	o := l.lookAtRank(spec)
	wait := func(reason string) outlook { return outlook{steps: o.steps, start: o.start, reason: reason} }
	switch {
	case !o.turn:
		return o
	case l.parts[spec.Job] != nil && l.probeJob(spec) == nil:
		return wait("Slurm has yet to give its owner's priority")
	case now < l.book.barred[spec.Job].until:
		return wait("its last hold was given up: " + l.book.barred[spec.Job].reason)
	case l.unreaped != nil:
		return wait("its hold would outlast the bridge: " + l.unreaped.Error())
	case l.book.crowded(spec):
		return wait(fmt.Sprintf("it holds nodes for %d workflows, which is the most", len(l.book.standing)))
	case o.start > now.Add(l.view.lead(spec)+l.site.Policy.Horizon) && l.book.holdsAhead(spec.User, now.Add(l.site.Policy.Horizon)):
		// A reservation keeps its place whatever becomes of its owner's priority.
		return wait("its owner already has nodes reserved far ahead")
	}
	return o
}

// lookAtRank finds the room that the higher jobs leave. That of the part's own hold counts.
func (l *line) lookAtRank(spec *wire.Part) outlook {
	v := l.view
	b, higher, turn := l.boardAtRank(spec)
	if by := int64(v.plannedBy(higher)); by > spec.Begin {
		spec = proto.CloneOf(spec)
		spec.Begin = by
	}
	steps := v.roomFor(spec, b, maxSteps)
	if steps == nil && v.roomFor(spec, newBoard(v.Scan, b.now), 1) == nil {
		return outlook{reason: "too few of its nodes are up"}
	} else if steps == nil {
		return outlook{reason: "too few of its nodes will be free in Slurm for that long"}
	}
	lead := v.lead(spec)
	// Spares are worth as long a wait as a lost start would cost at the least.
	for _, layouts := range v.layoutsWithSpares(spec) {
		if safer := v.roomIn(layouts, spec, b, maxSteps); safer != nil && safer[0].from <= steps[0].from.Add(lead) {
			steps = safer
			break
		}
	}
	for i := range steps {
		steps[i].from = steps[i].from.Add(lead)
	}
	o := outlook{turn: turn, steps: steps, start: steps[0].from}
	if len(higher) > 0 {
		o.reason = "behind " + units.Count(len(higher), "job") + " in Slurm"
		if spec.Priority != 0 {
			o.reason += ", whose order takes no account of Tutti's priorities"
		}
	}
	if job := l.awaitedPlan(spec, higher, o.start); job != 0 {
		o.turn, o.reason = false, fmt.Sprintf("Slurm has yet to plan its job %d, which ranks higher", job)
	}
	return o
}

// awaitedPlan returns a higher job that backfill will first look at too late for a hold at some start to be taken back, or zero.
// Only one that was there before the part counts, since a busy cluster always has a newer one.
func (l *line) awaitedPlan(spec *wire.Part, higher []waiter, start core.Time) uint64 {
	pt, v := l.parts[spec.Job], l.view
	for _, w := range higher {
		if pt != nil && w.Start == 0 && w.Eligible <= pt.since && start.Add(-v.lead(spec)) < w.Eligible.Add(v.Cycle+passTime) {
			return w.ID
		}
	}
	return 0
}

// plannedBy is when backfill will have had its first look at all of some jobs. No piece starts ahead of them before that,
// so that its hold can still be taken back.
func (v *view) plannedBy(jobs []waiter) (by core.Time) {
	for _, w := range jobs {
		if w.Start == 0 {
			by = max(by, min(w.Eligible, v.at).Add(v.Cycle+passTime))
		}
	}
	return by
}

// boardAtRank returns a board with all that a part must give way to, and the jobs among that. The
// part has its turn if it has room beside whatever those that have no plan may come to need.
func (l *line) boardAtRank(spec *wire.Part) (b *board, higher []waiter, turn bool) {
	v := l.view
	b = l.book.board(spec)
	b.take(l.book.shunned(spec), span{0, core.Never})
	if !spec.Evicts {
		higher = v.higher(core.Time(spec.Submitted), l.probeJob(spec))
	}
	for _, s := range l.book.timesOverLimits(spec, higher) {
		b.take(v.everyNode, s)
	}
	for _, w := range higher {
		v.pencil(b, w)
	}
	blocked := v.blocked(higher)
	if blocked == nil {
		return b, higher, true
	}
	beside := b.clone()
	for first, n := 0, 1; first < len(blocked); n++ {
		if n < len(blocked) && blocked[n] == blocked[first] {
			continue
		} else if blocked[first] != core.Never {
			beside.take(v.everyNode[first:n], span{blocked[first], core.Never})
		}
		first = n
	}
	if v.roomFor(spec, beside, 1) == nil {
		return b, higher, false
	}
	return beside, higher, true
}

// roomFor returns the steps at which a part's reservation could begin on a board.
func (v *view) roomFor(spec *wire.Part, b *board, most int) []step {
	return v.roomIn(v.layouts(spec), spec, b, most)
}

func (v *view) roomIn(layouts [][]plan.Need, spec *wire.Part, b *board, most int) (steps []step) {
	first := max(b.now, ceil(core.Time(spec.Begin)).Add(-v.lead(spec)))
	b = v.byIsland(b.withRepeats(first))
	for _, needs := range layouts {
		steps = either(steps, b.room(needs, first, v.length(spec), most), most)
	}
	return steps
}

// growth returns how far a part's ranges may grow at each step, if Slurm bounds any.
func (v *view) growth(spec *wire.Part, steps []step) (all []*wire.Growth) {
	allowed := v.sizesWithinLimits(spec)
	most := func(piece *tuttiv1.Piece) int32 {
		if v.Islands != nil && len(spec.Pieces) > 1 {
			return min(piece.MaxNodes, v.least(piece)) // A step's room is that of all the pieces, and may be on any island.
		}
		return min(piece.MaxNodes, cmp.Or(int32(v.partitionOf(piece).MaxNodes), piece.MaxNodes), allowed[slices.Index(spec.Pieces, piece)])
	}
	if !slices.ContainsFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool { return most(piece) < piece.MaxNodes || v.least(piece) > piece.Nodes }) {
		return nil
	}
	for _, s := range steps {
		spare, more := s.room, make([]int32, len(spec.Pieces))
		for _, piece := range spec.Pieces {
			spare -= v.least(piece)
		}
		for i, piece := range spec.Pieces {
			extra := max(0, min(spare, most(piece)-v.least(piece)))
			more[i], spare = v.least(piece)-piece.Nodes+extra, spare-extra
		}
		all = append(all, &wire.Growth{From: int64(s.from), Nodes: more})
	}
	return all
}
