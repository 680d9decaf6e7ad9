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
