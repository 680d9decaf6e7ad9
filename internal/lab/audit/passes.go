package audit

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
)

// checkPasses returns how many entries the sampled passes hold. It reports only
// the first error in each, since the rest would follow from it.
func (h *history) checkPasses(v *Verdict) (entries int) {
	if len(h.Passes) == 0 {
		return 0
	}
	samples := slices.Clone(h.Passes)
	slices.SortStableFunc(samples, func(a, b record.Pass) int { return cmp.Compare(a.At, b.At) })
	seen, replanned := make([]error, len(samples)), make([]error, len(samples))
	rolls := map[string]*roll{}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, sample := range samples {
		entries += len(sample.Plan.GetEntries())
		seen[i] = wellFormed(sample.Plan)
		if seen[i] != nil {
			continue
		}
		workers.Go(func() error {
			replanned[i] = cmp.Or(inRankOrder(sample.Plan), keptInTurn(sample.Plan), replan(sample.Plan))
			return nil
		})
		if rolls[sample.Cluster] == nil {
			rolls[sample.Cluster] = h.newRoll(sample.Cluster)
		}
		seen[i] = rolls[sample.Cluster].check(&sample)
	}
	_ = workers.Wait() // the errors are in replanned
	for i, sample := range samples {
		if err := cmp.Or(replanned[i], seen[i]); err != nil {
			v.violate("in the pass of %q at %v, %v", sample.Cluster, moment(sample.At), err)
		}
	}
	return entries
}

func wellFormed(pass *wire.Pass) error {
	if pass == nil {
		return errors.New("the plan is missing")
	}
	classes := len(pass.Capacity)
	for _, span := range slices.Concat(pass.Spans, pass.Lent) {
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
