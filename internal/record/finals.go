package record

import (
	"fmt"
	"maps"
	"slices"

	"tutti/api/tuttiv1"
)

// An Asker puts questions to a healed site, as an admin, and waits for the answers.
type Asker interface {
	// List returns all of one group's unfinished jobs.
	List(group int) ([]*tuttiv1.Summary, error)
	// Get describes each job, with nil for one that its scheduler does not know.
	Get(numbers []uint64) ([]*tuttiv1.Summary, error)
}

// ReadFinals asks for every submitted job's state. A job's name is its id in the
// trace, so this also finds the jobs whose submit reply was lost.
func (b *Builder) ReadFinals(ask Asker) error {
	read := map[uint64]bool{}
	note := func(jobs []*tuttiv1.Summary) {
		for _, j := range jobs {
			if j != nil {
				read[j.Id] = true
				b.Name(j.Name, j.Id)
				b.Final(j.Name, j.State)
			}
		}
	}
	for group := range len(b.site.Clusters) + 1 {
		jobs, err := ask.List(group)
		if err != nil {
			return fmt.Errorf("listing the jobs of %s: %w", b.site.GroupName(group), err)
		}
		note(jobs)
	}
	rest := b.Unnamed()
	b.mu.Lock()
	rest = slices.AppendSeq(rest, maps.Keys(b.numbered))
	b.mu.Unlock()
	rest = slices.DeleteFunc(rest, func(number uint64) bool { return read[number] })
	slices.Sort(rest)
	jobs, err := ask.Get(slices.Compact(rest))
	note(jobs)
	return err
}
