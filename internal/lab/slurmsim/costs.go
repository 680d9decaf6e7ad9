package slurmsim

import (
	"time"

	"tutti/internal/contract/core"
)

// These were measured on Slurm 22.05, with all on one machine: see journal/slurm-in-the-simulator.md.
const (
	// commandTime is what any command takes. A scan takes more for each job and node.
	commandTime     = 15 * time.Millisecond
	scanTimePerJob  = 35 * time.Microsecond
	scanTimePerNode = 25 * time.Microsecond
	// Backfill takes planTime for one job, and more for each node of the cluster.
	planTime        = 650 * time.Microsecond
	planTimePerNode = 1500 * time.Nanosecond
	// leaveTime is from a script's exit until the controller has its nodes back.
	leaveTime = 50 * time.Millisecond
)

// The calls on the controller that slurmcli makes for a scan, and for an update of a job, which it first looks up.
const (
	scanCalls   = 5
	updateCalls = 4
)

// Stats has what sdiag and sacct would tell of a cluster.
type Stats struct {
	// Calls counts the bridge's on the controller, and ReservationChanges those that made, changed or removed one.
	Calls, ReservationChanges int
	// Passes counts backfill's that had a job to try, and Depth the jobs that they tried.
	Passes, Depth int
	// PilotSeconds adds up the nodes of pilots over time, whether or not their pieces were running.
	PilotSeconds float64
}

func (c *Cluster) planTime() time.Duration { return planTime + time.Duration(c.Nodes)*planTimePerNode }

func (c *Cluster) scanTime() time.Duration {
	return time.Duration(len(c.jobs)+len(c.queue))*scanTimePerJob + time.Duration(c.Nodes)*scanTimePerNode
}

// spend counts a command of the bridge's. It begins after the last, and once backfill lets it in.
func (c *Cluster) spend(calls int, took time.Duration) {
	c.Stats.Calls += calls
	c.answeredAt = max(c.answeredAt, c.lockedUntil, c.Clock.Now()).Add(took)
}

// AnsweredAt returns when the bridge would have the answers to all its commands so far. They have taken effect at once.
func (c *Cluster) AnsweredAt() core.Time { return c.answeredAt }
