package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// The limits of an array.
const (
	MaxTasks = 20_000
	MaxIndex = 1<<31 - 1
	// maxIndicesText has room to list every task singly.
	maxIndicesText = 256 << 10
	// maxTaskBytes bounds the tasks' specs together, which are saved in one write.
	maxTaskBytes = 8 << 20
	// maxEnsembleBytes bounds the scripts of an ensemble's tasks that are under way. Each
	// hold has a copy, and all may be armed at the same moment.
	maxEnsembleBytes = 64 << 20
)

// ParseArray reads indices with an optional throttle, as "0-99:2,150%10".
func ParseArray(text string) (*tuttiv1.Array, error) {
	indices, throttle, throttled := strings.Cut(text, "%")
	array := &tuttiv1.Array{Indices: strings.TrimSpace(indices)}
	if throttled {
		n, err := strconv.ParseUint(strings.TrimSpace(throttle), 10, 31)
		if err != nil {
			return nil, fmt.Errorf("the throttle %.40q is not a number of tasks", throttle)
		}
		array.Throttle = int32(n)
	}
	if _, err := Indices(array.Indices); err != nil {
		return nil, err
	}
	return array, nil
}

// FormatArray is the inverse of ParseArray.
func FormatArray(array *tuttiv1.Array) string {
	if array.GetThrottle() == 0 {
		return array.GetIndices()
	}
	return fmt.Sprint(array.Indices, "%", array.Throttle)
}

// Indices expands numbers and ranges with optional steps, as "0-99:2,150". The
// result is in order, and has each index once.
func Indices(text string) ([]uint32, error) {
	if err := checkSize("the list of array indices", len(text), maxIndicesText); err != nil {
		return nil, err
	}
	var indices []uint32
	for item := range strings.SplitSeq(text, ",") {
		first, last, step, err := parseRange(item)
		if err != nil {
			return nil, fmt.Errorf("the array indices %.40q %w", item, err)
		}
		if uint64(len(indices))+(last-first)/step >= MaxTasks {
			return nil, fmt.Errorf("an array may have at most %d tasks", MaxTasks)
		}
		for index := first; index <= last; index += step {
			indices = append(indices, uint32(index))
		}
	}
	slices.Sort(indices)
	return slices.Compact(indices), nil
}

func parseRange(text string) (first, last, step uint64, err error) {
	number := func(word string) uint64 {
		n, bad := strconv.ParseUint(strings.TrimSpace(word), 10, 31)
		if bad != nil {
			err = fmt.Errorf("are not like 7, 0-99 or 0-99:2, with numbers up to %d", MaxIndex)
		}
		return n
	}
	from, rest, ranged := strings.Cut(text, "-")
	first = number(from)
	last, step = first, 1
	if ranged {
		to, by, stepped := strings.Cut(rest, ":")
		last = number(to)
		if stepped {
			step = number(by)
		}
	}
	if err == nil && (last < first || step == 0) {
		err = errors.New("do not count upward")
	}
	return first, last, step, err
}

// TaskID returns the id of an array's task. Tasks follow the array's own id, in
// the order of Indices, and place counts them from 0.
func TaskID(array uint64, place int) uint64 { return array + uint64(place+1)*core.MaxGroups }

// TaskSpec returns what each task keeps of its array's spec. The rest is stored once.
func TaskSpec(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	task := proto.CloneOf(spec)
	task.Key, task.Array, task.After = "", nil, nil
	dropScripts(task.Pieces...)
	return task
}

func checkArray(spec *tuttiv1.JobSpec) error {
	if spec.Array == nil {
		return nil
	}
	if spec.Array.Throttle < 0 {
		return errors.New("the array's throttle cannot be negative")
	}
	indices, err := Indices(spec.Array.Indices)
	if err == nil && spec.Array.Whole != "" {
		_, err = Indices(spec.Array.Whole)
	}
	if err != nil {
		return err
	}
	underway := min(len(indices), cmp.Or(int(spec.Array.Throttle), MaxTasks))
	if each := ScriptBytes(spec); len(spec.Pieces) > 1 && underway*each > maxEnsembleBytes {
		return fmt.Errorf("each task has %d bytes of scripts and environment, so at most %d may be under way at once: "+
			"give the array a throttle, as in %%%[2]d", each, maxEnsembleBytes/each)
	}
	return checkSize("the array, with a name, comment and pieces for each task,", len(indices)*proto.Size(TaskSpec(spec)), maxTaskBytes)
}

// ScriptBytes is the size of what the pieces that have scripts are sent.
func ScriptBytes(spec *tuttiv1.JobSpec) (bytes int) {
	for i, piece := range spec.Pieces {
		most := 0
		if piece.Script != nil {
			most = proto.Size(Task(spec, i))
		}
		for _, other := range piece.Or {
			most = max(most, proto.Size(other.Script))
		}
		bytes += most
	}
	return bytes
}
