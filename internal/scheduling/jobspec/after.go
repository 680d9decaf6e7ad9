package jobspec

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// MaxAfter is the most dependencies that a job may have.
const MaxAfter = 1000

// maxNamesakes is the most clusters' jobs that a singleton may wait for, beside those.
const maxNamesakes = 100_000

// maxChanged is the most that a change may give it, which are not counted against its owner's share of memory, or that each task may have.
const maxChanged = 16

// NeverMet begins the reason of a job that keeps waiting in vain.
const NeverMet = "it can never have "

// NeverMetByArray begins that of each task of such an array.
const NeverMetByArray = "its array can never have "

// NeedsLost begins that of a job or a task for which only a restore has lost what it waits for.
const NeedsLost = "a restore has lost the job that it needs for "

// kindWords is indexed by kind.
var kindWords = []string{"", "afterok", "afterany", "afternotok", "aftercorr", "singleton"}

// ParseAfter reads dependencies that must all be met, as "afterok:1:2,afterany:3".
// An id with no kind means afterok.
func ParseAfter(text string) ([]*tuttiv1.Dependency, error) {
	return ParseAfterWith(text, ParseID)
}

// ParseAfterWith is ParseAfter with another way to turn a word into an id.
func ParseAfterWith(text string, id func(string) (uint64, error)) ([]*tuttiv1.Dependency, error) {
	if strings.Contains(text, "?") {
		return nil, fmt.Errorf("%.80q asks for any one of several dependencies, and a job can only wait for all", text)
	}
	var after []*tuttiv1.Dependency
	for item := range strings.SplitSeq(text, ",") {
		if strings.EqualFold(strings.TrimSpace(item), "singleton") {
			after = append(after, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_SINGLETON})
			continue
		}
		kind, ids := tuttiv1.Dependency_KIND_AFTER_OK, item
		if word, rest, ok := strings.Cut(item, ":"); ok {
			kind, ids = tuttiv1.Dependency_Kind(slices.Index(kindWords, strings.ToLower(strings.TrimSpace(word)))), rest
			if kind <= 0 || kind == tuttiv1.Dependency_KIND_SINGLETON {
				return nil, fmt.Errorf("the dependency %.40q is not afterok, afterany, afternotok, aftercorr or singleton", word)
			}
		}
		for word := range strings.SplitSeq(ids, ":") {
			job, err := id(strings.TrimSpace(word))
			if err != nil {
				return nil, err
			}
			after = append(after, &tuttiv1.Dependency{Kind: kind, Job: job})
		}
	}
	return after, checkAfter(after)
}

// ParseID reads a job's id.
func ParseID(word string) (uint64, error) {
	id, err := strconv.ParseUint(word, 10, 64)
	if strings.Index(word, "+") > 0 {
		return 0, fmt.Errorf("%.40q is not a job id; for a workflow, give the number before the +", word)
	} else if err != nil {
		return 0, fmt.Errorf("%.40q is not a job id, which is a number", word)
	}
	return id, nil
}

// FormatAfter is the inverse of ParseAfter, for checked dependencies.
func FormatAfter(after ...*tuttiv1.Dependency) string {
	after = asGiven(after)
	items := make([]string, len(after))
	for i, d := range after {
		if items[i] = kindWords[d.Kind]; d.Job != 0 {
			items[i] += ":" + strconv.FormatUint(d.Job, 10)
		}
	}
	return strings.Join(items, ",")
}

// Meets reports whether an end in the given state meets a dependency.
func Meets(state tuttiv1.State, kind tuttiv1.Dependency_Kind) bool {
	return kind == tuttiv1.Dependency_KIND_AFTER_ANY || kind == tuttiv1.Dependency_KIND_SINGLETON ||
		(kind == tuttiv1.Dependency_KIND_AFTER_NOT_OK) != (state == tuttiv1.State_STATE_COMPLETED)
}

// Singleton reports whether a job waits for its owner's earlier ones with its name.
func Singleton(spec *tuttiv1.JobSpec) bool {
	return slices.ContainsFunc(spec.GetAfter(), func(d *tuttiv1.Dependency) bool { return d.GetKind() == tuttiv1.Dependency_KIND_SINGLETON })
}

// OnNamesake reports whether a dependency is a singleton's, on a cluster's job. The client adds those.
func OnNamesake(d *tuttiv1.Dependency) bool {
	return d.GetKind() == tuttiv1.Dependency_KIND_SINGLETON && d.Job != 0 && core.GroupOf(d.Job) != core.ParentGroup
}

// asGiven leaves out the dependencies that the word "singleton" stands for, if the list has that word.
func asGiven(after []*tuttiv1.Dependency) []*tuttiv1.Dependency {
	if !slices.ContainsFunc(after, func(d *tuttiv1.Dependency) bool {
		return d.GetKind() == tuttiv1.Dependency_KIND_SINGLETON && d.Job == 0
	}) {
		return after
	}
	return slices.DeleteFunc(slices.Clone(after), OnNamesake)
}

// TaskByTask reports whether one of a spec's dependencies is its tasks', and not its own.
func TaskByTask(spec *tuttiv1.JobSpec, d *tuttiv1.Dependency) bool {
	return spec.GetArray() != nil && d.GetKind() == tuttiv1.Dependency_KIND_AFTER_CORR
}

// Counterparts returns what gives each task of an array its own dependencies. As in Slurm,
// a task that has no counterpart waits for the whole of the other array.
func Counterparts(spec *tuttiv1.JobSpec) func(index uint32) []*tuttiv1.Dependency {
	others := slices.DeleteFunc(slices.Clone(spec.After), func(d *tuttiv1.Dependency) bool { return !TaskByTask(spec, d) })
	indices := make([][]uint32, len(others))
	for i, d := range others {
		indices[i], _ = Indices(d.Indices) // the spec has been checked
	}
	return func(index uint32) (after []*tuttiv1.Dependency) {
		for i, d := range others {
			own := &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: d.Job}
			if place, found := slices.BinarySearch(indices[i], index); found {
				own.Job = TaskID(d.Job, place)
			}
			after = append(after, own)
		}
		return after
	}
}

// CheckNewAfter checks the dependencies of an update.
func CheckNewAfter(request *tuttiv1.UpdateRequest) error {
	after := request.After.After
	switch {
	case len(after) > maxChanged:
		return fmt.Errorf("a change may give a job at most %d dependencies, not %d", maxChanged, len(after))
	case request.Held != nil || request.Priority != nil || request.Settle != 0:
		return errors.New("new dependencies go with no other change but a limit")
	case slices.ContainsFunc(after, func(d *tuttiv1.Dependency) bool {
		return d.GetKind() > tuttiv1.Dependency_KIND_AFTER_NOT_OK || d.GetIndices() != ""
	}):
		return errors.New("aftercorr and singleton can be given only at submission")
	case slices.ContainsFunc(after, func(d *tuttiv1.Dependency) bool { return d.GetJob() == request.Id }):
		return errors.New("a job cannot wait for itself")
	}
	return checkAfter(after)
}

// checkCounterparts checks what an array's tasks are to wait for.
func checkCounterparts(spec *tuttiv1.JobSpec) error {
	count := 0
	for _, d := range spec.After {
		if !TaskByTask(spec, d) {
			if d.GetIndices() != "" {
				return fmt.Errorf("the dependency on job %d takes no indices, which are for an array's aftercorr", d.Job)
			}
			continue
		}
		if count++; count > maxChanged {
			return fmt.Errorf("an array may follow at most %d others task by task", maxChanged)
		}
		if _, err := Indices(d.Indices); err != nil {
			return fmt.Errorf("aftercorr needs the indices of array %d: %w", d.Job, err)
		}
	}
	return nil
}

func checkAfter(after []*tuttiv1.Dependency) error {
	if given := len(asGiven(after)); given > MaxAfter {
		return fmt.Errorf("the job has %d dependencies, over the limit of %d; an array counts as one", given, MaxAfter)
	} else if n := len(after) - given; n > maxNamesakes {
		return fmt.Errorf("the singleton would wait for %d ordinary jobs with its name, over the limit of %d; an array counts as one", n, maxNamesakes)
	}
	for _, d := range after {
		if d.GetKind() <= 0 || int(d.Kind) >= len(kindWords) || d.Failed || d.Lost {
			return fmt.Errorf("the dependency on job %d needs a kind: after ok, after any or after not ok", d.GetJob())
		}
		if d.Kind == tuttiv1.Dependency_KIND_SINGLETON && d.Job != 0 && core.GroupOf(d.Job) == core.ParentGroup {
			return fmt.Errorf("a singleton does not name job %d, since the parent finds its own jobs", d.Job)
		}
	}
	return nil
}
