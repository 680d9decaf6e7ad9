package explore

import (
	"slices"
	"strings"
	"testing"

	"tutti/internal/lab/record"
)

func TestSlicedMachinesBreakNoPromise(t *testing.T) {
	t.Parallel()
	used := false
	Many(t.Context(), slicedSeeds, 12, 2, func(result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
			return
		}
		used = used || slices.ContainsFunc(result.Record.Runs, func(run record.Run) bool { return strings.Contains(run.Nodes, "-slice") })
	})
	if !used {
		t.Error("no job ran in a slice")
	}
}

func TestExclusionsBreakNoPromise(t *testing.T) {
	t.Parallel()
	used := false
	for _, first := range []uint64{excludingSeeds, excludingSeeds | slicedSeeds | prologSeeds} {
		Many(t.Context(), first, 6, 2, func(result Result) {
			if result.Err != nil {
				t.Errorf("seed %d: %v", result.Seed, result.Err)
				return
			}
			used = used || slices.ContainsFunc(result.Record.Submits, func(job record.Submit) bool { return job.Job != 0 && job.Pieces[0].Exclude != "" })
		})
	}
	if !used {
		t.Error("no job excluded a node")
	}
}
