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

// RestoredNumbers is below the job numbers of any site that has been restored, and above those of any other.
const RestoredNumbers = 1 << 32

// A Renumberer is a cluster's Scheduler that numbers jobs.
type Renumberer interface {
	// Renumber is given a job number that the parent has reached, before a new cluster takes any job.
	Renumber(parents uint64)
}
