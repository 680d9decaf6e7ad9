package planner

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
)

// A node that has failed or been drained is absent for ShortAbsence, and then gone. Nothing
// starts, and nothing is promised, on absent nodes. But an entry that could start sooner if they
// came back keeps the other nodes that it would then need, as well as its reserved start.
const (
	ShortAbsence = 12 * time.Minute
	// Losses within absenceGrain of each other end together, which bounds how many are remembered.
	absenceGrain = 30 * time.Second
	// soonest is how soon an absent node is taken to return.
	soonest = int64(time.Second)
)

// absences go by count: a class lacks as many nodes as it is below its recent peak.
type absences struct {
	row   *rows.ChildAbsences
	timer timers.Timer
	// absent is by class, and nil if every count is zero. None is absent beyond until.
	absent []int32
	until  int64
	// latest is when a node last left, or when this leader first saw that any had.
	latest core.Time
	// inherited is when the absences that an earlier leader saved end.
	inherited int64
	// stock is what may be lent. It is nil if none is absent, or if it must be counted again.
	stock *stock
}

// goneAt returns when a node that left at some time is no longer absent.
func goneAt(left core.Time) int64 {
	until := int64(left.Add(ShortAbsence + absenceGrain))
	return until - until%int64(absenceGrain)
}

// RestoreAbsences takes up what an earlier leader gave to Host.SaveAbsences.
func (p *Planner) RestoreAbsences(row *rows.ChildAbsences) {
	p.absences.row = row
	for _, peak := range row.Peaks {
		peak.Until = min(peak.Until, goneAt(p.env.Now())) // Site time may have been put back.
		p.absences.inherited = max(p.absences.inherited, peak.Until)
	}
}

// noteCapacity follows changes to the nodes that are up, once those are known.
func (p *Planner) noteCapacity(now core.Time) {
	row, up := p.absences.row, p.lots.ByClass(p.capacity)
	if edited := p.followSizes(up); !edited && slices.Equal(row.Up, up) && (len(row.Peaks) == 0 || p.absences.timer.Pending()) {
		return
	}
	until := goneAt(now)
	for class, had := range row.Up[:min(len(row.Up), len(up))] {
		known := func(peak *rows.ChildAbsences_Peak) bool {
			return int(peak.Class) == class && peak.Nodes >= had && peak.Until >= until
		}
		if had > up[class] || p.absences.latest == 0 && len(row.Peaks) > 0 {
			p.absences.latest = now
		}
		if had > up[class] && !slices.ContainsFunc(row.Peaks, known) {
			row.Peaks = append(row.Peaks, &rows.ChildAbsences_Peak{Class: int32(class), Nodes: had, Until: until})
		}
	}
	row.Up = slices.Clone(up)
	row.Peaks = slices.DeleteFunc(row.Peaks, func(peak *rows.ChildAbsences_Peak) bool {
		return peak.Until <= int64(now) || int(peak.Class) >= len(up) || peak.Nodes <= up[peak.Class]
	})
	p.host.SaveAbsences(row)

	p.absences.absent, p.absences.stock = nil, nil
	p.timers.Stop(&p.absences.timer)
	if len(row.Peaks) > 0 {
		p.absences.absent, p.absences.until = make([]int32, len(up)), row.Peaks[len(row.Peaks)-1].Until
		for _, peak := range row.Peaks {
			p.absences.absent[peak.Class] = max(p.absences.absent[peak.Class], peak.Nodes-up[peak.Class])
		}
		p.timers.Set(&p.absences.timer, core.Time(row.Peaks[0].Until), func() {})
	}
	p.Replan()
}

// followSizes expects no node back that the site file has taken from its class, and reports whether that has changed.
func (p *Planner) followSizes(up []int32) (edited bool) {
	row, classes := p.absences.row, p.cluster.Classes
	if slices.EqualFunc(row.Sizes, classes, func(size int32, c site.Class) bool { return int(size) == c.Count }) {
		return false
	}
	sizes, taken := make([]int32, len(classes)), make([]int32, len(classes))
	for class := range classes {
		sizes[class] = int32(classes[class].Count)
		if class < min(len(row.Sizes), len(row.Up)) {
			taken[class] = max(0, min(row.Sizes[class]-sizes[class], row.Up[class]-up[class]))
		}
		if class < len(row.Up) {
			row.Up[class] = min(row.Up[class]-taken[class], sizes[class])
		}
	}
	for _, peak := range row.Peaks {
		if int(peak.Class) < len(classes) {
			peak.Nodes = min(peak.Nodes-taken[peak.Class], sizes[peak.Class])
		}
	}
	row.Sizes = sizes
	return true
}
