package slurm

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// targets returns the ids to act on, in batches. Ending those of one batch starts none of a later one.
func (c *command) targets(ctx context.Context, s *selection) ([][]uint64, error) {
	if err := s.settle(ctx, c); err != nil {
		return nil, err
	}
	if !s.narrowed() && s.everywhere() && !s.tasksApart && !strings.ContainsAny(s.jobs.String(), "_+") {
		return c.CancelOrder(ctx, s.ids(), nil), nil
	}
	jobs, err := s.fetch(ctx, c, reach{stateless: len(s.states)+len(s.hosts)+len(s.partitions) == 0 && (s.everywhere() || len(s.jobs) > 0)})
	if err != nil {
		return nil, err
	}
	rows := s.rows(c, jobs, func(r *row) bool {
		return !r.finished() && (len(s.states) == 0 || slices.Contains(s.states, r.jobState()))
	})
	pieces := map[uint64]int{}
	for _, r := range rows {
		pieces[r.Id]++
	}
	whole := s.wholeArrays(jobs, pieces)
	var ids []uint64
	for _, r := range rows {
		switch {
		case pieces[r.Id] < r.pieces:
			return nil, fmt.Errorf("%s is only a piece of the workflow %d, whose pieces stay together; nothing was changed", r.label(), r.Id)
		case whole[r.ArrayId]:
			ids = append(ids, r.ArrayId)
		default:
			ids = append(ids, r.Id)
		}
	}
	if !s.narrowed() && s.everywhere() {
		ids = append(ids, s.passedOver(rows)...)
	}
	return c.CancelOrder(ctx, slices.Compact(ids), jobs), nil
}

// passedOver returns the plain ids that no row stands for. Their schedulers say what is wrong with them.
func (s *selection) passedOver(rows []*row) []uint64 {
	found := map[uint64]bool{}
	for _, r := range rows {
		found[r.Id], found[r.ArrayId] = true, true
	}
	return slices.DeleteFunc(s.ids(), func(id uint64) bool {
		return found[id] || !slices.ContainsFunc(s.references[id], func(ref reference) bool { return ref.indices == nil && ref.piece < 0 })
	})
}

// wholeArrays finds the arrays for which one call will do, because every unfinished task is picked.
// A filter by state or node never stands for an array, whose tasks pass in and out of it.
func (s *selection) wholeArrays(jobs []*tuttiv1.Summary, picked map[uint64]int) map[uint64]bool {
	if s.tasksApart || len(s.states)+len(s.hosts) > 0 {
		return nil
	}
	whole := map[uint64]bool{}
	for _, job := range jobs {
		if job.ArrayId == 0 || jobspec.Finished(job.State) {
			continue
		}
		sofar, seen := whole[job.ArrayId]
		if !seen {
			sofar = len(s.references) == 0 || slices.ContainsFunc(s.references[job.ArrayId], func(ref reference) bool { return ref.indices == nil })
		}
		whole[job.ArrayId] = sofar && picked[job.Id] > 0
	}
	return whole
}
