package explore

import (
	"strings"
	"testing"
)

// failureOf returns a seed's failure, which must have some words, or nil if none of many timings has one.
// Any change to the messages shifts them all, so a single timing could hide a bug that is still there.
func failureOf(t *testing.T, seed uint64, words string) error {
	t.Helper()
	t.Parallel()
	for timing := range uint64(150) {
		r := newRun(seed)
		r.timing = timing
		switch err := r.result(nil).Err; {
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
