package explore

import (
	"bytes"
	"fmt"
	"io"
	"runtime"
	"slices"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
)

func TestFixedSeedsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	aimed, faults := map[sim.Step]int{}, map[string]int{}
	Many(t.Context(), 1, 120, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for step, n := range result.Aimed {
			aimed[step] += n
		}
		for _, fault := range result.Record.Faults {
			faults[fault.Fault]++
		}
	})
	for _, step := range sim.Steps {
		if aimed[step] == 0 {
			t.Errorf("no fault struck at %q", step)
		}
	}
	for _, kind := range allKinds {
		if faults[kind] == 0 && kind != nodeFailure && kind != blackout {
			t.Errorf("no seed had a fault of kind %q", kind)
		}
	}
}

func TestFixedSeedsWithGatesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var tasks, dependents, updates int
	Many(t.Context(), gatedSeeds, 60, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, submit := range result.Record.Submits {
			tasks, dependents = tasks+min(1, len(submit.Array)), dependents+len(submit.After())
		}
		updates += len(result.Record.Updates)
	})
	if min(tasks, dependents, updates) < 50 {
		t.Errorf("the seeds had only %d tasks, %d dependencies and %d updates", tasks, dependents, updates)
	}
}

func TestFixedSeedsWithBookingsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var refused, regained int
	Many(t.Context(), bookingSeeds, 40, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, submit := range result.Record.Submits {
			if submit.Book && submit.Answer == record.Refused {
				refused++
			}
			if submit.Book && slices.ContainsFunc(result.Record.Runs, func(run record.Run) bool { return run.ID == submit.ID && run.Attempt > 1 }) {
				regained++
			}
		}
	})
	if min(refused, regained) < 3 {
		t.Errorf("only %d bookings were refused, and %d started after losing their holds", refused, regained)
	}
}

func TestFixedSeedsWithLostLinksKeepEveryPromise(t *testing.T) {
	t.Parallel()
	severed := 0
	Many(t.Context(), severedSeeds, 40, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, fault := range result.Record.Faults {
			if fault.Fault == sim.Severed {
				severed++
			}
		}
	})
	if severed < 40 {
		t.Errorf("the seeds lost only %d links", severed)
	}
}

func TestFixedSeedsWithUnsavedAgreementsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	severed := 0
	Many(t.Context(), unsavedSeeds, 40, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		} else if slices.ContainsFunc(result.Record.Faults, func(f record.Fault) bool { return f.Fault == sim.Severed }) {
			severed++
		}
	})
	if severed < 20 {
		t.Errorf("a leader lost its followers in only %d seeds", severed)
	}
}

func TestFixedSeedsWithUpkeepKeepEveryPromise(t *testing.T) {
	t.Parallel()
	var changes, overlaps, broken int
	Many(t.Context(), upkeepSeeds+gatedSeeds-30, 60, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, u := range result.Record.Upkeep {
			changes, overlaps = changes+1, overlaps+len(u.Overlapping)
		}
		broken += result.Audit.Appointments.Broken
	})
	if min(changes, overlaps, broken) < 10 {
		t.Errorf("the seeds had only %d changes, %d overlapping jobs and %d broken promises", changes, overlaps, broken)
	}
}

func TestFixedSeedsWithLostMachinesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	silences := map[string]bool{}
	Many(t.Context(), machineSeeds, 16, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		for _, fault := range result.Record.Faults {
			silences[fmt.Sprint(fault.How, " ", fault.Forever)] = true
		}
	})
	if !silences["die true"] || !silences["die false"] || !silences["isolate false"] || !silences["pause false"] {
		t.Errorf("the seeds had only %v", silences)
	}
}

func TestFixedSeedsThatOutlastAFenceKeepEveryPromise(t *testing.T) {
	t.Parallel()
	frozen := false
	Many(t.Context(), fenceSeeds, 4, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			return
		}
		frozen = frozen || slices.ContainsFunc(result.Record.Runs, func(run record.Run) bool { return run.Frozen != nil })
	})
	if !frozen {
		t.Error("no run was frozen")
	}
}

func TestFixedSeedsWithPrologsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for first, count := range map[uint64]uint64{1: 40, gatedSeeds: 10, upkeepSeeds: 10, upkeepSeeds + 28: 10, choiceSeeds: 16, sickSeeds: 20, bookingSeeds: 20} {
		Many(t.Context(), prologSeeds+first, count, runtime.GOMAXPROCS(0), func(result Result) {
			if result.Err != nil {
				t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
			}
		})
	}
}

func TestFixedSeedsWithLongQueuesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	Many(t.Context(), queueSeeds, queueCount, runtime.GOMAXPROCS(0), func(result Result) {
		if result.Err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
		}
	})
}

func TestFixedSeedsWithChoicesKeepEveryPromise(t *testing.T) {
	t.Parallel()
	elsewhere := 0
	for first, count := range map[uint64]uint64{1: 24, gatedSeeds: 16, machineSeeds: 4, queueSeeds: queueCount, 5332: 1} {
		Many(t.Context(), choiceSeeds+first, count, runtime.GOMAXPROCS(0), func(result Result) {
			if result.Err != nil {
				t.Errorf("tutti explore --seed %d: %v", result.Seed, result.Err)
				return
			}
			for _, submit := range result.Record.Submits {
				for _, run := range result.Record.Runs {
					if run.ID == submit.ID && run.Cluster != submit.Pieces[*run.Piece].Cluster {
						elsewhere++
					}
				}
			}
		})
	}
	if elsewhere < 50 {
		t.Errorf("only %d runs were on an alternative's cluster", elsewhere)
	}
}

func TestSeedRepeatsExactlyWithOrWithoutALog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		seed += seed / 8 * gatedSeeds
		var records [2]bytes.Buffer
		for i, log := range []io.Writer{nil, io.Discard} {
			result := Run(seed, log)
			if result.Record == nil {
				t.Fatal(result.Err)
			}
			if err := result.Record.Write(&records[i]); err != nil {
				t.Fatal(err)
			}
		}
		if records[0].String() != records[1].String() {
			t.Errorf("seed %d gave two records", seed)
		}
	}
}
