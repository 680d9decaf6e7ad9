package audit

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan/reference"
)

// The starts that an entry has in place of a time.
const (
	noStart = -1 // too few nodes are up, or the start is over a century away
	skipped = -2 // the pass held that the entry could not affect what starts now
)

// century is how far ahead a pass must plan.
const century = int64(100 * 365 * 24 * time.Hour)

// replan gives each entry in turn its earliest start, with the reference planner.
func replan(pass *wire.Pass) error {
	plan := reference.New(pass.Capacity)
	spansAfter := map[int][]*wire.Pass_Span{}
	for _, span := range pass.Spans {
		spansAfter[int(span.After)] = append(spansAfter[int(span.After)], span)
	}
	since := func(start int64) string {
		if start == noStart {
			return "never"
		}
		return "now + " + time.Duration(start-pass.Now).String()
	}
	earlier := precedents{}
	// A borrower is planned with the lent room given back.
	lend := func(e *wire.Pass_Entry, sign int32) {
		for i := 0; e.Borrows && i < len(pass.Lent); i++ {
			take := slices.Clone(pass.Lent[i].Take)
			for class := range take {
				take[class] *= -sign
			}
			plan.Reserve(pass.Lent[i].From, pass.Lent[i].Until, take)
		}
	}
	fitsNow := func(e *wire.Pass_Entry) bool {
		lend(e, 1)
		defer lend(e, -1)
		return reference.Spare(needsOf(e), plan.Free(pass.Now, e.Length)) >= 0
	}
	for planned, entries := 0, pass.Entries; ; planned, entries = planned+1, entries[1:] {
		for _, span := range spansAfter[planned] {
			plan.Reserve(span.From, span.Until, span.Take)
		}
		// Room only shrinks, so a skipped entry at the end that cannot start now never will.
		for n := len(entries) - 1; n >= 0 && entries[n].Start == skipped && !entries[n].Started && !fitsNow(entries[n]); n-- {
			entries = entries[:n]
		}
		if len(entries) == 0 {
			return nil
		}
		e, needs := entries[0], needsOf(entries[0])
		key := keyOf(needs, e.Borrows)
		lend(e, 1)
		start := plan.Earliest(needs, max(pass.Now, e.NotBefore, earlier.floor(key, e)), e.Length)
		earlier.note(key, e, pass.Now, start)
		if start == reference.Never || e.Start == noStart && start-pass.Now > century {
			start = noStart
		} else {
			plan.Reserve(start, start+min(e.Length, reference.Never-max(start, 0)), reference.Take(needs, plan.Free(start, e.Length)))
		}
		lend(e, -1)
		switch due := start == pass.Now && !e.Part; {
		case e.Started && !due:
			return fmt.Errorf("job %d was started, but its earliest start is %s", e.Job, since(start))
		case !e.Started && due && (e.Start != skipped || !pass.Partial):
			return fmt.Errorf("job %d could start, but was not started", e.Job)
		case e.Start != start && e.Start != skipped:
			return fmt.Errorf("job %d was to start %s, but its earliest start is %s", e.Job, since(e.Start), since(start))
		}
	}
}

// precedents holds, for each list of needs, the last few starts that replan found.
// No entry starts before an earlier one with the same needs and no greater length.
type precedents map[string][]precedent

type precedent struct{ length, start int64 }

// keyOf returns a text that differs for each list of needs, and for borrowers.
func keyOf(needs []reference.Need, borrows bool) string {
	key := strconv.AppendBool(nil, borrows)
	for _, need := range needs {
		key = binary.AppendVarint(binary.AppendVarint(key, int64(need.Nodes)), int64(len(need.Classes)))
		for _, class := range need.Classes {
			key = binary.AppendVarint(key, int64(class))
		}
	}
	return string(key)
}

func (p precedents) floor(key string, e *wire.Pass_Entry) int64 {
	floor := int64(math.MinInt64)
	for _, earlier := range p[key] {
		if earlier.length <= e.Length {
			floor = max(floor, earlier.start)
		}
	}
	return floor
}

func (p precedents) note(key string, e *wire.Pass_Entry, now, start int64) {
	if e.NotBefore <= now && start != reference.Never {
		p[key] = append(p[key][max(0, len(p[key])-100):], precedent{e.Length, start})
	}
}

func needsOf(e *wire.Pass_Entry) []reference.Need {
	needs := make([]reference.Need, len(e.Needs))
	for i, need := range e.Needs {
		needs[i] = reference.Need{Nodes: need.Nodes, Classes: need.Classes}
	}
	return needs
}
