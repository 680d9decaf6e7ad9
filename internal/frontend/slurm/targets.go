package slurm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// targets returns the ids to act on, and any summaries that it took to find them.
func (c *command) targets(ctx context.Context, s *selection) ([]uint64, []*tuttiv1.Summary, error) {
	if err := s.settle(ctx, c); err != nil {
		return nil, nil, err
	}
	if !s.narrowed() && s.everywhere() && !s.tasksApart && !strings.ContainsAny(s.jobs.String(), "_+") {
		return s.ids(), nil, nil
	}
	jobs, err := s.fetch(ctx, c, reach{stateless: len(s.states)+len(s.hosts)+len(s.partitions) == 0 && (s.everywhere() || len(s.jobs) > 0)})
	if err != nil {
		return nil, nil, err
	}
	unfiltered := !s.narrowed() && s.everywhere()
	if len(s.jobs) > 0 && len(s.named) > 0 && !s.all {
		jobs = s.onNamedClusters(c, jobs)
	}
	rows := s.rows(c, jobs, func(r *row) bool {
		if s.cannotJudge(r) {
			c.incomplete = fmt.Errorf("%w; any such job is left as it is, unless you give no state", unknownState(r))
			return false
		}
		return !r.finished() && (len(s.states) == 0 || slices.Contains(s.states, r.jobState())) && !s.pastChanging(r)
	})
	pieces := map[uint64]int{}
	for _, r := range rows {
		pieces[r.Id]++
	}
	entire := map[uint64]int{}
	for _, r := range rows {
		if pieces[r.Id] == r.pieces {
			entire[r.Id]++
		}
	}
	whole := s.wholeArrays(jobs, entire)
	var ids []uint64
	for _, r := range rows {
		switch {
		case pieces[r.Id] < r.pieces && s.takesApart(r):
			s.pieces = append(s.pieces, r)
		case pieces[r.Id] < r.pieces:
			return nil, nil, fmt.Errorf("%s is only a piece of the workflow %d, whose pieces stay together; nothing was changed", r.label(), r.Id)
		case whole[r.ArrayId]:
			ids = append(ids, r.ArrayId)
		default:
			ids = append(ids, r.Id)
		}
	}
	if unfiltered {
		ids = append(ids, s.passedOver(rows)...)
	}
	return slices.Compact(ids), jobs, nil
}

// onNamedClusters applies -M to jobs that are named by id, and takes it out of the selection. Sbatch
// prints only one of a workflow's clusters, so any of them stands for all its pieces.
func (s *selection) onNamedClusters(c *command, jobs []*tuttiv1.Summary) []*tuttiv1.Summary {
	there, found := selection{scope: scope{named: s.named}, references: s.references}, map[uint64]bool{}
	for _, r := range there.rows(c, jobs, func(*row) bool { return true }) {
		found[r.Id], found[r.ArrayId] = true, true
	}
	for _, id := range s.ids() {
		if !found[id] {
			c.say("warning", fmt.Sprintf("there is no job %d on %s, so it is left as it is", id, &s.named))
		}
	}
	s.named = nil
	return slices.DeleteFunc(jobs, func(job *tuttiv1.Summary) bool { return !found[job.Id] })
}

// pastChanging reports whether a change to each of an array's tasks passes a task over, as one to the whole array would.
func (s *selection) pastChanging(r *row) bool {
	placed := r.State != tuttiv1.State_STATE_PENDING && r.State != tuttiv1.State_STATE_WAITING
	return s.tasksApart && placed && r.ArrayId != 0 && s.references[r.Id] == nil &&
		slices.ContainsFunc(s.references[r.ArrayId], func(ref reference) bool { return ref.indices == nil })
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

// finishedByName returns the finished jobs that are named by an index or a piece. Their schedulers say so, as they do for a plain id.
func (s *selection) finishedByName(jobs []*tuttiv1.Summary) (ids []uint64) {
	for _, job := range jobs {
		byIndex := func(ref reference) bool {
			_, found := slices.BinarySearch(ref.indices, job.ArrayIndex)
			return found
		}
		byPiece := func(ref reference) bool { return ref.indices == nil && ref.piece >= 0 }
		if jobspec.Finished(job.State) && (jobspec.IsTask(job) && slices.ContainsFunc(s.references[job.ArrayId], byIndex) || slices.ContainsFunc(s.references[job.Id], byPiece)) {
			ids = append(ids, job.Id)
		}
	}
	return ids
}

// missingTasks complains of the first task of each array that is named by its index, and is not among the jobs.
func (s *selection) missingTasks(jobs []*tuttiv1.Summary) (err error) {
	found := map[[2]uint64]bool{}
	for _, job := range jobs {
		found[[2]uint64{job.ArrayId, uint64(job.ArrayIndex)}] = true
	}
	for _, id := range s.ids() {
		for _, ref := range s.references[id] {
			if i := slices.IndexFunc(ref.indices, func(index uint32) bool { return !found[[2]uint64{id, uint64(index)}] }); i >= 0 {
				err = errors.Join(err, fmt.Errorf("%d_%d: Invalid job id specified", id, ref.indices[i]))
			}
		}
	}
	return err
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
