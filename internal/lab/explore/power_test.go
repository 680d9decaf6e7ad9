package explore

import (
	"slices"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func TestSwitchingMachinesOffBreaksNoPromise(t *testing.T) {
	t.Parallel()
	switched := false
	Many(t.Context(), powerSeeds, 6, 2, func(result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
			return
		}
		// No drawn fault lasts exactly a minute.
		switched = switched || slices.ContainsFunc(result.Record.Faults, func(f record.Fault) bool { return f.How == trace.Die && f.For == 60 })
	})
	if !switched {
		t.Error("no machine was switched off")
	}
}
