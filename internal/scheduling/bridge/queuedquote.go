package bridge

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// lookAtQueue is look for a part whose pilots wait in Slurm's queue. It begins that wait, once Slurm would take them.
func (l *line) lookAtQueue(spec *wire.Part) outlook {
	if spec.Booked || spec.Evicts {
		return outlook{reason: "that needs the right to make reservations in Slurm, and the bridge has only a plain account", refused: true}
	}
	// Slurm itself will judge the pilots by their QOS.
	if final, err := l.vet(spec); err != nil && !errors.Is(err, errQOSUnknown) {
		return outlook{reason: err.Error(), refused: final}
	}
	for _, piece := range spec.Pieces {
		if most, needed := l.view.partitionOf(piece).MaxLimit, limitWith(spec, piece, leastIdle); most != 0 && limitOf(spec, piece) <= most && most < needed {
			return outlook{refused: l.admitted.refuse(spec, byAccounting), reason: fmt.Sprintf(
				"its job needs %s to wait for its partners and run, the partition allows %s, and a plain account may not extend a job: shorten its time limit",
				units.FormatDuration(needed), units.FormatDuration(most))}
		}
	}
	if l.parts[spec.Job] == nil {
		return outlook{reason: "it would wait in Slurm's queue, and no start can be foreseen"}
	}
	h := l.book.enqueue(spec)
	if h == nil {
		return outlook{reason: fmt.Sprintf("%d workflows have jobs in Slurm's queue, which is the most", l.book.unclaimed)}
	}
	if o, refused := l.lookAtRefusals(spec, h); refused {
		return o
	}
	o := outlook{reason: h.describeWait(), queued: true}
	for _, p := range h.pieces {
		o.start = max(o.start, p.expected())
	}
	if first, last := max(h.soonestStart(), core.Time(spec.Begin)), h.lastOffer(l.parts[spec.Job].aim); h.atGate() && h.mayStartSoon() && first <= last {
		o.turn, o.start, o.steps = true, first, []step{{first, ownRoom}, {last + 1, 0}}
	} else if o.start == core.Never {
		o.start = 0
	}
	return o
}

// soonestStart is that of a hold whose pilots are at their gates, and have yet to run their prepare commands.
func (h *hold) soonestStart() core.Time {
	return h.env.Now().Add(core.ArmAhead + stageTime(h.row.Part))
}

// expected returns from when the piece is expected at its gate, or core.Never. A deferred one counts as if it were submitted at once.
func (p *piece) expected() core.Time {
	h, j, row := p.hold, p.job(), p.row
	now, again := h.env.Now(), core.Time(row.QueuedAt+row.QueuedFor)
	switch {
	case p.deferred():
		return max(now, core.Time(max(row.NotBefore, h.row.Part.Begin))).Add(time.Duration(row.QueuedFor))
	case j != nil && j.State >= Running:
		return now
	case j != nil && j.Start != 0:
		return max(j.Start, now)
	case h.view != nil && h.view.at < again.Add(h.view.Cycle+passTime):
		return max(again, now) // Backfill has yet to look at it.
	}
	return core.Never
}

// describeWait says what an unclaimed hold's pieces are doing, for their owner.
func (h *hold) describeWait() (text string) {
	var idle time.Duration
	retrying := false
	for _, p := range h.pieces {
		idle, retrying = max(idle, p.idle()), retrying || h.row.Reason != "" && !p.deferred() && p.row.Arrived == 0
		switch j := p.job(); {
		case p.deferred() && p.row.Left != 0:
			text = "its Slurm job will be submitted again when its partners are near (" + h.row.Reason + ")"
		case p.deferred() && h.row.Reason != "":
			text = "its Slurm job will be submitted again (" + h.row.Reason + ")"
		case p.deferred():
			text = "its Slurm job is yet to be submitted"
		case j == nil && p.failure != nil:
			text = "Slurm has not taken its job: " + p.failure.Error()
		case j == nil:
			text = "its job is being submitted to Slurm"
		case j.State < Running:
			text = fmt.Sprintf("its job %d waits in Slurm's queue", j.ID)
			if j.Reason != "" && j.Reason != "None" {
				text += " (" + j.Reason + ")"
			}
		case j.Booting:
			text = fmt.Sprintf("its Slurm job %d waits for its nodes to boot", j.ID)
		case p.lacksTask():
			text = fmt.Sprintf("its script and inputs are on their way to its Slurm job %d", j.ID)
		case text == "":
			text = fmt.Sprintf("its Slurm job %d has its nodes, and waits for its partners", j.ID)
		}
	}
	if retrying && !strings.Contains(text, h.row.Reason) {
		text += "; at the last try, " + h.row.Reason
	}
	if idle >= time.Second {
		text += "; idle for " + units.FormatDuration(idle.Round(time.Second)) + " so far"
	}
	return text
}

// limitWith returns the limit of a job that may wait at its gate for some time, and then runs a piece.
func limitWith(spec *wire.Part, piece *tuttiv1.Piece, idle time.Duration) time.Duration {
	return wholeMinutes(idle + stageTime(spec) + driftOf(spec) + limitOf(spec, piece) + tailOf(spec))
}

// queueErrands submits the pilots that an unclaimed hold lacks. It adds to atLimit a payer that has too many jobs, whose
// later pilots then wait. So Slurm is asked about only one, and each cluster takes the payer's workflows in the same order.
func (b *book) queueErrands(h *hold, atLimit map[string]bool) (errands []errand) {
	for _, p := range h.pieces {
		if !h.unclaimed() || p.deferred() || p.job() != nil || p.wasTaken() {
			continue
		}
		if payer := jobFor(h.row.Part, h.row.Part.Pieces[p.index]).payer(); !atLimit[payer] {
			errands, atLimit[payer] = append(errands, b.submitQueued(p)), errors.Is(p.failure, ErrTooManyJobs)
		}
	}
	return errands
}

// submitQueued returns the errand that puts a pilot in the queue. It asks for time to wait as long as it may,
// and lets Slurm cut that short to start it sooner. A pilot that has left before insists on more.
func (b *book) submitQueued(p *piece) errand {
	h, v := p.hold, b.view
	spec, piece := h.row.Part, h.row.Part.Pieces[p.index]
	s := jobFor(spec, piece)
	s.Label, s.Group, s.Comment, s.Memory, s.Size, s.Ticket = p.key().label, spec.Gid, spec.Name, piece.Memory, v.least(piece), p.ticket()
	way := time.Duration(p.row.WayToGate)
	needed, prolog := leastIdle, max(way, v.allowance(spec).prolog)
	if p.row.Left != 0 {
		needed = min(maxIdleOf(spec), h.waitedBy(b.env.Now()))
	}
	wanted := max(way+leastIdle, (prolog+max(needed, maxIdleOf(spec)))>>p.row.Halvings)
	s.MinLimit, s.Limit = limitWith(spec, piece, min(prolog+needed, wanted)), limitWith(spec, piece, wanted)
	if most := v.partitionOf(piece).MaxLimit; most >= limitOf(spec, piece) {
		s.MinLimit, s.Limit = min(s.MinLimit, most), min(s.Limit, most)
	}
	var usable, others []int32
	classes, shunned := v.classesBeside(spec, p.index), b.shunned(spec)
	for n, node := range v.Nodes {
		if slices.Contains(classes, int32(node.Class)) && !slices.Contains(shunned, int32(n)) {
			usable = append(usable, int32(n))
		} else if v.isIn(piece.Partition, node.Class) {
			others = append(others, int32(n))
		}
	}
	s.Names, s.Spares, s.Excluded = v.names(usable), int32(len(usable))-s.Size, v.names(others)
	shortest := s
	shortest.Limit, shortest.MinLimit = min(s.Limit, p.leastLimit()), 0
	return errand{
		name: "submit " + s.Label, pause: quietPeriod,
		do: func(slurm Slurm) error {
			err := slurm.Submit(s)
			if aboutTheJob(err) != nil && shortest.Limit < s.Limit {
				return slurm.Submit(shortest) // An account's or a QOS's own bound on the limit is not in a plain account's scan.
			}
			return err
		},
		done: p.submitted,
	}
}

// classesBeside returns those that one of a part's queued pilots may have. It does without any that the others could not spare, if it can.
func (v *view) classesBeside(spec *wire.Part, index int) []int32 {
	classes, size := v.classesOf(spec.Pieces[index]), v.least(spec.Pieces[index])
	if len(spec.Pieces) == 1 {
		return classes
	}
	others, spare := slices.Delete(v.needs(spec), index, index+1), -size
	for _, class := range classes {
		spare += int32(v.Classes[class].Count)
	}
	return slices.DeleteFunc(classes, func(class int32) bool {
		nodes := slices.DeleteFunc(slices.Clone(v.everyNode), func(n int32) bool { return v.Nodes[n].Class != int(class) })
		rest, always := newBoard(v.Scan, v.at), span{v.at, core.Never}
		rest.take(nodes[:min(len(nodes), int(size))], always)
		if int32(len(nodes)) > spare || rest.choose(others, span{v.at, v.at.Add(time.Minute)}) != nil {
			return false
		}
		spare -= int32(len(nodes))
		return true
	})
}

// noGrowth returns the growth of a part whose pilots already have their sizes, if it has a range.
func (v *view) noGrowth(spec *wire.Part, from core.Time) []*wire.Growth {
	if !slices.ContainsFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool { return piece.MaxNodes > piece.Nodes }) {
		return nil
	}
	growth := &wire.Growth{From: int64(from)}
	for _, piece := range spec.Pieces {
		growth.Nodes = append(growth.Nodes, v.least(piece)-piece.Nodes)
	}
	return []*wire.Growth{growth}
}
