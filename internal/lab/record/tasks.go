package record

import (
	"cmp"
	"slices"
	"strings"

	"tutti/internal/lab/trace"
)

// addTasks has an array's tasks stand in the record in its place.
func (b *Builder) addTasks(array *job) {
	for index := range array.line.Tasks {
		line := *array.line
		line.ID, line.Tasks = trace.TaskName(line.ID, index), 0
		task := &job{observation: observation{line: &line, Exchange: array.Exchange}, array: array.line.ID}
		array.tasks = append(array.tasks, task)
		b.jobs[line.ID], b.submitted = task, append(b.submitted, task)
	}
}

// subjects returns the ids that a cancel, status or update line has in the record:
// a job's, a task's, or those of all an array's tasks.
func (b *Builder) subjects(l *trace.Line) []string {
	if l.Whole != nil {
		return []string{l.Whole.ID}
	}
	if l.Task != nil {
		return []string{trace.TaskName(l.Subject(), *l.Task)}
	}
	j := b.jobs[l.Subject()]
	if j == nil || j.tasks == nil {
		return []string{l.Subject()}
	}
	ids := make([]string, len(j.tasks))
	for i, task := range j.tasks {
		ids[i] = task.line.ID
	}
	return ids
}

// Tasks returns how many a submitted line has.
func (b *Builder) Tasks(id string) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.jobs[id].line.Tasks
}

// gatesOf spells out what a job waits for: a task's own counterparts, and all of a singleton's earlier namesakes.
func (f *finisher) gatesOf(j *job) trace.Gates {
	g := whole(j.line).Gates
	others := g.AfterCorr
	g.AfterCorr = nil
	for _, id := range others {
		switch counterpart := id + strings.TrimPrefix(j.line.ID, j.array); {
		case j.array == "" || f.jobs[id] == nil || f.jobs[id].tasks == nil:
			g.AfterOK = append(slices.Clip(g.AfterOK), id)
		case f.jobs[counterpart] != nil:
			g.AfterCorr = append(g.AfterCorr, counterpart)
		default:
			g.AfterCorr = append(g.AfterCorr, id)
		}
	}
	if g.Singleton == "" {
		return g
	}
	if j.array != "" {
		g.Throttle = 1
	}
	for _, other := range f.submitted {
		id := cmp.Or(other.array, other.line.ID)
		if other.line.Singleton == g.Singleton && other.number != 0 && other.number < j.number && id != j.array && !slices.Contains(g.AfterAny, id) {
			g.AfterAny = append(slices.Clip(g.AfterAny), id)
		}
	}
	return g
}
