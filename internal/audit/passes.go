package audit

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/wire"
)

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
