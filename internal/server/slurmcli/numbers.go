package slurmcli

import (
	"slices"
	"time"

	"tutti/internal/scheduling/pilot"
)

// A controller that crashes forgets its last jobs, and gives their numbers out again. A node that is sent a number which it has
// just had is drained. A lost pilot's successor goes to the same nodes, so the bridge first uses such numbers up.

// mostSkipped bounds that. Where so many were lost, other jobs soon take them.
const mostSkipped = 16

// numbers is guarded by the client's lock.
type numbers struct {
	// unsaved is the last pilot's, until Slurm has surely saved that, and submitted is when it was taken.
	unsaved   uint64
	submitted time.Time
	// toSkip is how many must be used up before the next pilot.
	toSkip uint64
}

// noteNumbers takes all of Slurm's jobs.
func (c *Client) noteNumbers(jobs []record) {
	var highest uint64
	for _, r := range jobs {
		highest = max(highest, r.jobID().Number)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := &c.numbers; highest < n.unsaved {
		*n = numbers{toSkip: min(n.unsaved-highest, mostSkipped)}
	} else if time.Since(n.submitted) > 2*pilot.SaveTime {
		n.unsaved = 0
	}
}

func (c *Client) submitPilot(cmd Command) error {
	c.mu.Lock()
	trial, toSkip := cmd, c.numbers.toSkip
	c.numbers.toSkip = 0
	c.mu.Unlock()
	trial.Args = append(slices.Clip(cmd.Args), "--test-only")
	for began := time.Now(); toSkip > 0 && time.Since(began) < time.Second; toSkip-- {
		_, _ = c.run(trial) // It takes a number even if it could not start.
	}
	id, err := c.submit(cmd)
	if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.numbers = numbers{unsaved: id, submitted: time.Now()}
	}
	return err
}
