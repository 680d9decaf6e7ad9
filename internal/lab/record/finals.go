package record

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// An Asker puts questions to a healed site, as an admin, and waits for the answers.
type Asker interface {
	// List returns all of one group's unfinished jobs.
	List(group int) ([]*tuttiv1.Summary, error)
	// Get describes each job, with nil for one that its scheduler does not know. One that has expired has only its id and state.
	Get(numbers []uint64) ([]*tuttiv1.Summary, error)
}

// ReadFinals asks for every submitted job's state. A job's name is its id in the
// trace, so this also finds the jobs whose submit reply was lost.
func (b *Builder) ReadFinals(ask Asker) error {
	read := map[uint64]bool{}
	note := func(jobs []*tuttiv1.Summary) {
		for _, j := range jobs {
			if j == nil {
				continue
			}
			read[j.Id] = true
			if j.User == "" {
				b.nameless = append(b.nameless, j)
			}
			if task := b.orphan(j); task != nil {
				b.Final(task.line.ID, j.State)
				continue
			}
			id := b.idOf(j)
			b.Name(id, cmp.Or(j.ArrayId, j.Id))
			if j.ArrayId == 0 {
				b.Final(id, j.State)
			} else if j.ArrayId != j.Id {
				b.Final(trace.TaskName(id, int(j.ArrayIndex)), j.State)
			}
		}
	}
	for group := range b.site.Groups() {
		jobs, err := ask.List(group)
		if err != nil {
			return fmt.Errorf("listing the jobs of %s: %w", b.site.GroupName(group), err)
		}
		note(jobs)
	}
	jobs, err := ask.Get(slices.DeleteFunc(b.numbers(), func(number uint64) bool { return read[number] }))
	note(jobs)
	return err
}

// idOf goes by a singleton's number, since one that a restore has lost lacks its comment, and has another job's name.
func (b *Builder) idOf(j *tuttiv1.Summary) string {
	if own := b.numbered[j.Id]; own != nil && j.User != "" && j.ArrayId == 0 && j.Name != "" && own.line.Singleton == j.Name {
		return own.line.ID
	}
	return trace.IDOf(j)
}

// orphan returns the task that a job is, if a restore has rebuilt it and lost its array.
func (b *Builder) orphan(j *tuttiv1.Summary) *job {
	task := b.numbered[j.Id]
	if task == nil || task.array == "" || j.ArrayId != 0 || j.User == "" || !slices.ContainsFunc(b.nameless, func(array *tuttiv1.Summary) bool {
		return array.Id == b.jobs[task.array].number && array.State == tuttiv1.State_STATE_UNKNOWN
	}) {
		return nil
	}
	return task
}

// numbers returns every job number that may have been given out. A group gives
// them in sequence, so a job whose reply was lost has one of the gaps, or one of
// the next few.
func (b *Builder) numbers() []uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	numbers := slices.Collect(maps.Keys(b.numbered))
	for _, w := range b.witnesses {
		if w.Job != 0 && b.numbered[w.Job] == nil {
			numbers = append(numbers, w.Job)
		}
	}
	last, lost := map[int]uint64{}, map[int]uint64{}
	for _, number := range numbers {
		if number/core.MaxGroups < core.RestoredNumbers { // The gap that a restore leaves is too wide to ask about.
			last[core.GroupOf(number)] = max(last[core.GroupOf(number)], number/core.MaxGroups)
		}
	}
	for _, j := range b.submitted {
		if j.number == 0 && !IsRefusal(j.Err) {
			// An array takes a number beside those of its tasks.
			lost[j.line.Group(b.site)] += 1 + uint64(min(1, len(j.array)))
		}
	}
	for group, count := range lost {
		for _, before := range []uint64{0, jobspec.FirstLongNumber - 1} {
			if last[group] != 0 && (before == 0) != (last[group] < jobspec.FirstLongNumber) {
				continue // The group is known to count from the other start.
			}
			for n := before; n < max(before, last[group])+count; n++ {
				numbers = append(numbers, core.JobID(group, n+1))
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
