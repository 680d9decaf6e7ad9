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

func TestWhatARestoreHoldsRunsRightlyOnceReleased(t *testing.T) {
	t.Parallel()
	Many(t.Context(), restoreSeeds|releaseSeeds, 24, 2, func(result Result) {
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

func TestARestoreBesideOtherFeatures(t *testing.T) {
	t.Parallel()
	for what, seed := range map[string]uint64{
		"arrays and chains": 162411061562688851, "jobs that expire": 69884959061570076, "a stage-in": 21466933807711852,
		"a booking that is held": 54047662294750400, "a late booking": 171220348723828746, "a requeue": 206110120416811298,
		"a lost array": 18295873487016521, "a dependency that is revived": 22814866276850792,
	} {
		r := newRun(seed)
		r.oneSite = true
		if err := r.result(nil).Err; err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestARestoreBesideAPartner(t *testing.T) {
	t.Parallel()
	for what, seed := range map[string]uint64{
		"a workflow runs only abroad": 3, "a lost guest had completed": 45, "its home hears only on resumption": 94, "no leader can resume": 195,
		"a cancel is on its way": serviceSeeds | 18, "a booking is held": 22814866276850792,
	} {
		if err := Run(restoreSeeds|facilitySeeds|seed, nil).Err; err != nil {
			t.Errorf("%s: %v", what, err)
		}
	}
}

func TestAWorkflowThatHadGoMayStartJustAfterAClustersRestore(t *testing.T) {
	wantPass(t, 18014398510472003)
}

func TestACancelStandsIfACutHidesTheLastPiecesEnd(t *testing.T) { wantPass(t, 19219531973991263) }

func TestARestoredParentMayLackALaterRequeue(t *testing.T) { wantPass(t, 19219531973991358) }

func TestATaskWaitsForItsOwnerIfARestoreHasLostTheArrayThatItNeeds(t *testing.T) {
	wantPass(t, 169175257096791466)
}

func TestARestoredHostsParentTakesWordOfAGuestsOldPiece(t *testing.T) { wantPass(t, 0xc1520000000090) }

func TestAWorkflowThatARestoreLacksHasNotEndedWhileItRunsAtAPartner(t *testing.T) {
	wantPass(t, 64196085909178191)
}

func TestAWorkflowInARestoresGraceCountsAsOneThatIsRequeued(t *testing.T) {
	wantPass(t, 21425083587643301)
}
