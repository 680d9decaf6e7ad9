package explore

import (
	"runtime"
	"testing"

	"tutti/internal/lab/record"
)

func TestServiceSeedsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var begun, cancelled int
	Many(t.Context(), serviceSeeds, 64, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, run := range result.Record.Runs {
			if run.Begun != nil {
				begun++
			}
		}
		for _, c := range result.Record.Cancels {
			if c.Piece != nil && c.Answer == record.OK {
				cancelled++
			}
		}
	})
	if min(begun, cancelled) < 20 {
		t.Errorf("only %d runs had waited, and only %d pieces were cancelled", begun, cancelled)
	}
}

func TestServiceSeedsKeepEveryPromiseThroughBridges(t *testing.T) {
	t.Parallel()
	Many(t.Context(), BridgedSeeds|serviceSeeds, 16, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
	})
}

// These have services that are never replaced or are cancelled, replacements that wait, and work that outlives a node.
func TestServicesAreJudgedBesideLostNodes(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{245, 304, 343, 569, 11, 31, 215} {
		if result := Run(serviceSeeds|outlivingSeeds|seed, nil); result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
	}
}
