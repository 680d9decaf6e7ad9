package audit

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/plan/reference"
	"tutti/internal/wire"
)

// The starts that an entry has in place of a time.
const (
	noStart = -1 // too few nodes are up, or the start is over a century away
	skipped = -2 // the pass held that the entry could not affect what starts now
)

// century is how far ahead a pass must plan.
const century = int64(100 * 365 * 24 * time.Hour)

// checkPasses returns how many entries the sampled passes hold. It reports only
// the first error in each, since the rest would follow from it.
func (h *history) checkPasses(v *Verdict) (entries int) {
	if len(h.Passes) == 0 {
		return 0
	}
	numbered := make(map[uint64]*job, len(h.jobs))
	for _, j := range h.jobs {
		if j.described() && !j.uncoupled {
			numbered[j.submit.Job] = j
		}
	}
	errs := make([]error, len(h.Passes))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, sample := range h.Passes {
		entries += len(sample.Plan.GetEntries())
		workers.Go(func() error {
			if errs[i] = wellFormed(sample.Plan); errs[i] == nil {
				errs[i] = cmp.Or(asSubmitted(sample.Plan, numbered), inRankOrder(sample.Plan.Entries), replan(sample.Plan))
			}
			return nil
		})
	}
	_ = workers.Wait() // the errors are in errs
	for i, err := range errs {
		if err != nil {
			v.violate("in the pass of %q at %v, %v", h.Passes[i].Cluster, moment(h.Passes[i].At), err)
		}
	}
	return entries
}

func wellFormed(pass *wire.Pass) error {
	if pass == nil {
		return errors.New("the plan is missing")
	}
	classes := len(pass.Capacity)
	for _, span := range pass.Spans {
		if span == nil || len(span.Take) > classes {
			return errors.New("a span is malformed")
		}
	}
	badNeed := func(need *wire.Pass_Need) bool {
		return need.GetNodes() < 1 || slices.ContainsFunc(need.Classes, func(c int32) bool { return c < 0 || int(c) >= classes })
	}
	for _, e := range pass.Entries {
		if e.GetLength() < 1 || len(e.Needs) == 0 || slices.ContainsFunc(e.Needs, badNeed) ||
			len(e.Owner) == 0 || len(e.Standing) != len(e.Owner) {
			return fmt.Errorf("the entry of job %d is malformed", e.GetJob())
		}
	}
	return nil
}

// asSubmitted checks the pass's account of each job against its client's.
func asSubmitted(pass *wire.Pass, numbered map[uint64]*job) error {
	for _, e := range pass.Entries {
		j := numbered[e.Job]
		switch {
		case j == nil:
		case e.Priority != j.submit.Priority:
			return fmt.Errorf("job %d has priority %d, but was submitted with %d", e.Job, e.Priority, j.submit.Priority)
		case time.Duration(e.Length).Seconds() < j.submit.Limit:
			return fmt.Errorf("job %d is planned for less than its limit", e.Job)
		case !j.workflow && e.Needs[0].Nodes != j.submit.Pieces[0].Nodes:
			return fmt.Errorf("job %d is planned on %d nodes, but asked for %d", e.Job, e.Needs[0].Nodes, j.submit.Pieces[0].Nodes)
		}
	}
	return nil
}

// A branch is an account or user in the tree of owners.
type branch struct {
	last  *wire.Pass_Entry // the latest entry below it
	below map[string]*branch
}

// inRankOrder compares each entry with the one before it in each account above
// it, and in its owner's own queue. An entry's standing counts all entries before
// it, so only such neighbours compare fairly: nothing between them has been
// charged to the branches on which they part.
func inRankOrder(entries []*wire.Pass_Entry) error {
	root := &branch{}
	for _, e := range entries {
		at := root
		for level := 0; ; level++ {
			if at.last != nil {
				if why := misranked(at.last, e, level); why != "" {
					return fmt.Errorf("job %d ranks before job %d, %s", at.last.Job, e.Job, why)
				}
			}
			if at.last = e; level == len(e.Owner) {
				break
			}
			if at.below == nil {
				at.below = map[string]*branch{}
			}
			if at.below[e.Owner[level]] == nil {
				at.below[e.Owner[level]] = &branch{}
			}
			at = at.below[e.Owner[level]]
		}
	}
	return nil
}

// misranked says why a cannot come just before b, among the entries whose owners
// agree above a level, or returns "".
func misranked(a, b *wire.Pass_Entry, level int) string {
	const earlier = "which was submitted earlier"
	switch {
	case a.Priority < b.Priority:
		return "which has a higher priority"
	case level >= len(a.Owner) || level >= len(b.Owner):
		if len(a.Owner) == len(b.Owner) && a.Priority == b.Priority && a.Submitted > b.Submitted && !a.Part {
			return earlier
		}
	case a.Owner[level] == b.Owner[level]:
		if a.Standing[level] >= b.Standing[level] {
			return "but is not counted against their owner"
		}
	case a.Priority > b.Priority:
	case a.Standing[level] > b.Standing[level]:
		return "whose owner has used less of their share"
	case a.Standing[level] == b.Standing[level] && a.Submitted > b.Submitted:
		return earlier
	}
	return ""
}

// replan gives each entry in turn its earliest start, with the reference planner.
func replan(pass *wire.Pass) error {
	plan := reference.New(pass.Capacity)
	for _, span := range pass.Spans {
		plan.Reserve(span.From, span.Until, span.Take)
	}
	since := func(start int64) string {
		if start == noStart {
			return "never"
		}
		return "now + " + time.Duration(start-pass.Now).String()
	}
	for entries := pass.Entries; ; entries = entries[1:] {
		// Room only shrinks, so a skipped entry at the end that cannot start now never will.
		for n := len(entries) - 1; n >= 0 && entries[n].Start == skipped && !entries[n].Started &&
			reference.Spare(needsOf(entries[n]), plan.Free(pass.Now, entries[n].Length)) < 0; n-- {
			entries = entries[:n]
		}
		if len(entries) == 0 {
			return nil
		}
		e, needs := entries[0], needsOf(entries[0])
		start := plan.Earliest(needs, max(pass.Now, e.NotBefore), e.Length)
		if start == reference.Never || e.Start == noStart && start-pass.Now > century {
			start = noStart
		} else {
			plan.Reserve(start, start+min(e.Length, reference.Never-max(start, 0)), reference.Take(needs, plan.Free(start, e.Length)))
		}
		switch due := start == pass.Now && !e.Part; {
		case e.Started && !due:
			return fmt.Errorf("job %d was started, but its earliest start is %s", e.Job, since(start))
		case !e.Started && due:
			return fmt.Errorf("job %d could start, but was not started", e.Job)
		case e.Start != start && e.Start != skipped:
			return fmt.Errorf("job %d was to start %s, but its earliest start is %s", e.Job, since(e.Start), since(start))
		}
	}
}

func needsOf(e *wire.Pass_Entry) []reference.Need {
	needs := make([]reference.Need, len(e.Needs))
	for i, need := range e.Needs {
		needs[i] = reference.Need{Nodes: need.Nodes, Classes: need.Classes}
	}
	return needs
}
