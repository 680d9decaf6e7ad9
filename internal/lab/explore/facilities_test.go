package explore

import (
	"runtime"
	"slices"
	"testing"
)

func TestFixedSeedsWithFacilitiesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	abroad := 0
	for first, count := range map[uint64]uint64{0: 24, gatedSeeds + upkeepSeeds: 12, choiceSeeds: 12} {
		Many(t.Context(), facilitySeeds+first, count, runtime.GOMAXPROCS(0), func(result Result) {
			if result.Err != nil {
				t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
				return
			}
			for _, submit := range result.Record.Submits {
				for _, run := range result.Record.Runs {
					if run.ID == submit.ID && slices.Contains(submit.Hosts, result.Record.Site.FacilityOf(run.Cluster)) {
						abroad++
					}
				}
			}
		})
	}
	if abroad < 200 {
		t.Errorf("only %d runs were guests'", abroad)
	}
}

func TestAGuestThatCompletesBesideADeadMachineIsChargedAtItsHost(t *testing.T) {
	t.Parallel()
	if err := Run(10995116278831, nil).Err; err != nil {
		t.Error(err)
	}
}
