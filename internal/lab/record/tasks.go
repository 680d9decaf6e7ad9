package record

import (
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
