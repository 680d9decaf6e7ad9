package jobspec

import (
	"testing"
	"time"

	"tutti/internal/contract/core"
)

func TestNoIDOfAJobOrItsTasksIsLikeSlurms(t *testing.T) {
	for _, count := range []uint64{1, 7, 20_001} {
		skipped := uint64(0)
		for next := uint64(1); next < 9_000_000; {
			first := UnlikeSlurms(next, count)
			low, high := core.JobID(0, first), core.JobID(core.MaxGroups-1, first+count-1)
			if first < next || low < 1e9 || uint32(low) <= 67_108_863 || uint32(high) < uint32(low) {
				t.Fatalf("%d numbers from %d have the ids %d to %d", count, next, low, high)
			}
			skipped, next = skipped+first-next, first+count
		}
		if skipped > 1_000_000+2*(67_110+count) {
			t.Errorf("runs of %d skipped %d numbers", count, skipped)
		}
	}
}

// A restore goes on from the number of its moment, so no number may be given out before that.
func TestARestoredSiteWaitsBrieflyForNumbersPastSlurms(t *testing.T) {
	const largest = 20_001
	began := core.TimeOf(1_800_000_000)
	for restored := began; restored.Sub(began) < 15*time.Minute; restored = restored.Add(100 * time.Millisecond) {
		for count, longest := range map[uint64]time.Duration{1: 5 * time.Millisecond, largest: MaxNumberWait} {
			last, now := UnlikeSlurms(NumberAt(restored)+1, count)+count-1, restored
			for wait := NumberWait(last, now); 0 < wait && wait <= MaxNumberWait; wait = NumberWait(last, now) {
				now = now.Add(wait)
			}
			if last > NumberAt(now) || now.Sub(restored) > longest {
				t.Fatalf("%d numbers up to %d were given after %v, when %d was due", count, last, now.Sub(restored), NumberAt(now))
			}
		}
	}
}
