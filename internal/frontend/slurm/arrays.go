package slurm

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func (r *row) indices() string {
	switch {
	case r.ArrayId == 0:
		return "N/A"
	case len(r.tasks) > 1:
		return jobspec.FormatArray(&tuttiv1.Array{Indices: ranges(r.tasks), Throttle: r.details.GetArray().GetThrottle()})
	}
	return strconv.FormatUint(uint64(r.ArrayIndex), 10)
}

// ranges writes sorted indices as "1-3,7" or, if they are evenly spaced, as "0-20:2".
func ranges(indices []uint32) string {
	run := func(indices []uint32, step uint32) int {
		n := 1
		for n < len(indices) && indices[n]-indices[n-1] == step {
			n++
		}
		return n
	}
	if step := indices[1] - indices[0]; step > 1 && len(indices) > 2 && run(indices, step) == len(indices) {
		return fmt.Sprintf("%d-%d:%d", indices[0], indices[len(indices)-1], step)
	}
	var items []string
	for len(indices) > 0 {
		n, item := run(indices, 1), fmt.Sprint(indices[0])
		if n > 1 {
			item += fmt.Sprint("-", indices[n-1])
		}
		items, indices = append(items, item), indices[n:]
	}
	return strings.Join(items, ",")
}

// folded gives one row to each array's queued tasks, and another to its held ones.
func folded(rows []*row) []*row {
	type key struct {
		array uint64
		piece int
		held  bool
	}
	first := map[key]*row{}
	return slices.DeleteFunc(rows, func(r *row) bool {
		if r.ArrayId == 0 || r.state() != pending {
			return false
		}
		k := key{r.ArrayId, r.piece, jobspec.Held(r.Cause)}
		if first[k] == nil {
			first[k] = r
		}
		first[k].tasks = append(first[k].tasks, r.ArrayIndex)
		return first[k] != r
	})
}
