package explore

import "testing"

func TestRestoringOneSchedulerLosesNothingThatAnotherKnows(t *testing.T) {
	t.Parallel()
	Many(t.Context(), restoreSeeds, 12, 2, func(result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v", result.Seed, result.Err)
		}
	})
}

func TestARestoreBesideUrgentJobsAndReservations(t *testing.T) {
	t.Parallel()
	for what, seed := range map[string]uint64{
		"a promised job is seen to have failed": 12, "a preempted one cannot run again": 69, "a cancelled one is forgotten": 117,
		"a completed one is seen held": 208, "a reservation is forgotten": 259, "one that had missed its slot is held": 418,
	} {
		if err := Run(restoreSeeds|reservedSeeds|urgentSeeds|seed, nil).Err; err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}
}
