package explore

import (
	"cmp"
	"runtime"
	"strings"
	"sync"
	"testing"

	"tutti/internal/contract/knownbug"
)

// failureOf returns a seed's failure, which must have some words, or nil if none of many timings has one.
// Any change to the messages shifts them all, so a single timing could hide a bug that is still there.
func failureOf(t *testing.T, seed uint64, words string) error {
	t.Helper()
	t.Parallel()
	const timings = 150
	for first, batch := 0, runtime.GOMAXPROCS(0); first < timings; first += batch {
		failures := make([]error, min(batch, timings-first))
		var all sync.WaitGroup
		for i := range failures {
			all.Go(func() {
				r := newRun(seed)
				r.timing = uint64(first + i)
				failures[i] = r.result(nil).Err
			})
		}
		all.Wait()
		switch err := cmp.Or(failures...); {
		case err == nil:
		case strings.Contains(err.Error(), words):
			return err
		default:
			t.Fatal(err)
		}
	}
	return nil
}

func TestARestoredParentChargesAGraceThatEndedAfterItsBackup(t *testing.T) {
	wantPass(t, 19219531973991374)
}

func TestARebuiltWorkflowKeepsWaitingIfItAskedTo(t *testing.T) {
	if err := failureOf(t, 27373441486101421, ""); err != nil {
		t.Fatal(err)
	}
}

func TestAWorkflowRunsOnWithoutASilentPieceThatWasCancelled(t *testing.T) {
	wantPass(t, 181280948837750571)
}

func TestSeedsThatAreKnownToFail(t *testing.T) {
	for words, seed := range map[string]uint64{
		"was booked for": 4616284176122911912, "with no epilog since": 37167891065340285, "although it is held": 30471934508532034,
		"had had word in time": 3382235206344611, "node-seconds are kept for": 3382235206344619, "which was given up for": 4398046512483,
	} {
		t.Run(words, func(t *testing.T) { knownbug.Expect(t, "E103", failureOf(t, seed, words)) })
	}
}

func TestADeadMachineIsChargedThoughAnotherIsFrozenAfterwards(t *testing.T) {
	wantPass(t, 8933599277447)
}

func TestALostSingletonIsNotTakenForItsNamesake(t *testing.T) {
	wantPass(t, 20565265494722885)
}
