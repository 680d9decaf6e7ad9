package staging

import "testing"

func TestAnAbandonedTryAtInputsLeavesARunningJobsFilesAlone(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "state/a", "old", "state/b", "old")
	j := submit("a", "state", "state")
	// This one has begun before the try that takes its place, and goes on once the job has started.
	abandoned, writes := j.rig(false), 0
	midway, started, over := make(chan struct{}), make(chan struct{}), make(chan struct{})
	abandoned.before = func() {
		if writes++; writes == listingWrite+1 {
			close(midway)
			<-started
		}
	}
	go func() {
		defer close(over)
		abandoned.try()
	}()
	<-midway
	j.starts().writes("state/a", "new")
	close(started)
	<-over
	j.writes("state/b", "new").starts()
	holds(t, j.dir, "state/a", "new", "state/b", "new")
	j.completes()
	holds(t, home, "state/a", "new", "state/b", "new")
}
