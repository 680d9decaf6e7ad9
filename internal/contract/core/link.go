package core

import "time"

// longestQuiet is how long a session can outlast the last word of a peer that was saving in time.
const longestQuiet = 4 * time.Second

// LostSince returns from when LinkLease runs, as a session with another scheduler ends. That is
// now, unless the peer had long been unable to save, and so as good as gone.
func LostSince(env SchedulerEnv, peer Peer) Time {
	if heard := env.LastHeard(peer); heard != 0 {
		return min(env.Now(), heard.Add(longestQuiet))
	}
	return env.Now()
}

// RestoredNumbers is below the job numbers of a scheduler that has been restored or has skipped numbers, and above those of any other.
const RestoredNumbers = 1 << 32

// A NumberSkipper is a Scheduler that numbers jobs.
type NumberSkipper interface {
	// SkipNumbers passes over all that can have been given out by now, since its group may have lost some jobs.
	SkipNumbers()
}

// A Renumberer is a cluster's Scheduler that numbers jobs.
type Renumberer interface {
	// Renumber is given a job number that the parent has reached, before a new cluster takes any job.
	Renumber(parents uint64)
}
