package trace

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// Gates are the keys of a job line that keep the job, or its tasks, out of the queue.
type Gates struct {
	// Tasks makes the job an array, with indices from 0.
	Tasks    int   `json:"tasks,omitempty"`
	Throttle int32 `json:"throttle,omitempty"`
	// These list the ids of earlier job lines.
	AfterOK    []string `json:"afterok,omitempty"`
	AfterAny   []string `json:"afterany,omitempty"`
	AfterNotOK []string `json:"afternotok,omitempty"`
	AfterCorr  []string `json:"aftercorr,omitempty"`
	// Singleton is the id of the same user's earlier job whose name this one takes. It waits for all the earlier ones with that.
	Singleton   string `json:"singleton,omitempty"`
	KeepWaiting bool   `json:"keep_waiting,omitempty"`
	// Held belongs to update lines too.
	Held *bool `json:"held,omitempty"`
}

// After returns the ids of all the jobs that are depended on.
func (g *Gates) After() []string {
	after := slices.Concat(g.AfterOK, g.AfterAny, g.AfterNotOK, g.AfterCorr)
	if g.Singleton != "" {
		after = append(after, g.Singleton)
	}
	return after
}

// IDOf returns the id in the trace of a job or a task's array. A singleton has it as its comment.
func IDOf(job *tuttiv1.Summary) string { return cmp.Or(job.Comment, job.Name) }

// StartsHeld reports whether the job is submitted held.
func (g *Gates) StartsHeld() bool { return g.Held != nil && *g.Held }

// Gated reports whether any line is an update, or a job with gates.
func (t *Trace) Gated() bool {
	return slices.ContainsFunc(t.Lines, func(l *Line) bool { return l.Tasks > 0 || l.Held != nil || l.Update != "" || len(l.After()) > 0 })
}

// TaskName returns the id that a record gives to a task of an array.
func TaskName(array string, index int) string { return array + "_" + strconv.Itoa(index) }

// Needs returns the ids of the jobs whose numbers must be known to send the line.
func (l *Line) Needs() []string {
	if subject := l.Subject(); subject != "" {
		return append(l.After(), subject)
	}
	return l.After()
}

// Number returns the number of the job or task that a line is about, or 0 if
// number does not know the line's subject.
func (l *Line) Number(number func(id string) uint64) uint64 {
	n := number(l.Subject())
	if n != 0 && l.Task != nil {
		return jobspec.TaskID(n, *l.Task)
	}
	return n
}

// Submission is Spec with the job's dependencies. It is nil if number does not know one.
func (l *Line) Submission(zero core.Time, number func(id string) uint64) *tuttiv1.JobSpec {
	if slices.ContainsFunc(l.After(), func(id string) bool { return number(id) == 0 }) {
		return nil
	}
	spec := l.Spec(zero)
	spec.After = l.dependencies(number)
	if l.Singleton != "" {
		spec.Name, spec.Comment = l.Singleton, l.ID
		spec.After = append(spec.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_SINGLETON})
	}
	return spec
}

func (g *Gates) dependencies(number func(id string) uint64) (after []*tuttiv1.Dependency) {
	for kind, ids := range [][]string{
		tuttiv1.Dependency_KIND_AFTER_OK: g.AfterOK, tuttiv1.Dependency_KIND_AFTER_ANY: g.AfterAny,
		tuttiv1.Dependency_KIND_AFTER_NOT_OK: g.AfterNotOK, tuttiv1.Dependency_KIND_AFTER_CORR: g.AfterCorr,
	} {
		for _, id := range ids {
			after = append(after, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_Kind(kind), Job: number(id)})
		}
	}
	return after
}

// Change returns the request for an update line. With no other key, it sets the priority.
func (l *Line) Change(numberOf func(id string) uint64) *tuttiv1.UpdateRequest {
	number := l.Number(numberOf)
	if l.NewAfter {
		return &tuttiv1.UpdateRequest{Id: number, After: &tuttiv1.Dependencies{After: l.dependencies(numberOf)}}
	}
	if state, ok := jobspec.StateNamed(l.Settle); ok {
		return &tuttiv1.UpdateRequest{Id: number, Settle: state}
	}
	if l.Requeue {
		return &tuttiv1.UpdateRequest{Id: number, Requeue: true}
	}
	if l.Limit != 0 {
		return &tuttiv1.UpdateRequest{Id: number, Limit: &l.Limit}
	}
	if l.Held != nil {
		return &tuttiv1.UpdateRequest{Id: number, Held: l.Held, Rerun: l.Rerun}
	}
	return &tuttiv1.UpdateRequest{Id: number, Priority: &l.Priority}
}

// checkGates takes the job lines before l.
func checkGates(l *Line, earlier map[string]*Line) error {
	if l.Tasks < 0 || l.Tasks > jobspec.MaxTasks {
		return fmt.Errorf(`"tasks" must be from 1 to %d`, jobspec.MaxTasks)
	}
	for _, id := range l.After() {
		if earlier[id] == nil {
			return fmt.Errorf("it depends on %q, which is no earlier job's id", id)
		}
		if l.At < 0 {
			return errors.New(`a job with dependencies needs an "at" of 0 or more`)
		}
	}
	if first := earlier[l.Singleton]; first != nil && (first.User != l.User || first.Singleton != "") {
		return fmt.Errorf(`"singleton" must name the first of its own user's jobs with that name, and %q is not`, l.Singleton)
	}
	return nil
}

// checkSubject takes the job line that l names, or nil.
func checkSubject(l, subject *Line) error {
	switch {
	case subject == nil:
		return fmt.Errorf("no job before the stop line has the id %q", l.Subject())
	case l.Task != nil && (*l.Task < 0 || *l.Task >= subject.Tasks):
		return fmt.Errorf("%q has no task %d", subject.ID, *l.Task)
	case l.Task == nil && l.Status != "" && subject.Tasks > 0:
		return fmt.Errorf(`%q is an array, so its status needs a "task"`, subject.ID)
	case (l.Requeue || l.Limit != 0) && (l.Update == "" || l.Held != nil || l.Priority != 0 || l.Settle != "" || l.Requeue && l.Limit != 0):
		return errors.New(`"requeue" and "limit" are each for an update with no other change`)
	case l.NewAfter && (l.Update == "" || l.Held != nil || l.Priority != 0 || l.Settle != "" || l.Requeue || l.Limit != 0):
		return errors.New(`"new_after" is for an update with no other change`)
	case l.Update != "" && l.Held != nil && l.Priority != 0:
		return errors.New(`an update has "held" or "priority", not both`)
	case l.Settle != "" && (l.Update == "" || l.Held != nil || l.Priority != 0 || l.Settle != "completed" && l.Settle != "failed"):
		return errors.New(`"settle" is "completed" or "failed", in an update with no other change`)
	}
	return nil
}
