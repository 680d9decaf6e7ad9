package slurmsim

import (
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
)

// Urgent is a partition of all the nodes, whose jobs preempt.
const Urgent = "urgent"

// preemptGap is how long Slurm waits before it looks at a job's victims again: its default KillWait and 10 s.
const preemptGap = 40 * time.Second

// MakePreemptible puts a job that has just been queued in a partition with PreemptMode=CANCEL.
func (c *Cluster) MakePreemptible(id uint64) {
	if j := c.byID(id); j != nil {
		j.yields = true
	}
}

// addUrgent has a scan cover that partition too.
func (c *Cluster) addUrgent(s *bridge.Scan) {
	if s.Others == nil {
		s.Others, s.Members = map[string]bridge.Settings{}, slices.Repeat([][]string{{""}}, len(s.Classes))
	}
	s.Others[Urgent] = s.Settings
	for class, names := range s.Members {
		s.Members[class] = slices.Concat(names, []string{Urgent})
	}
}

// longestGrace is what slurmcli makes of GraceTime.
func (c *Cluster) longestGrace() time.Duration {
	if c.GraceTime == 0 {
		return 0
	}
	return c.GraceTime + preemptGap
}

// preemptFor gives notice to the jobs on a pilot's nodes, or ends them, if that is all that it waits for.
func (c *Cluster) preemptFor(pilot *job, r *reservation) {
	now := c.now()
	if !pilot.urgent || now < r.From || now < pilot.preempted.Add(preemptGap) || slices.ContainsFunc(pilot.named, func(n int32) bool { return c.down[n] || c.drained[n] }) {
		return
	}
	var victims []*job
	for i, j := range c.jobs {
		if j.State != bridge.Running || !slices.ContainsFunc(j.Nodes, func(n int32) bool { return slices.Contains(pilot.named, n) }) {
			continue
		} else if !j.yields || now < j.Start.Add(c.ExemptTime) {
			return
		}
		victims = append(victims, &c.jobs[i])
	}
	for _, j := range victims {
		if pilot.preempted = now; j.preempted == 0 {
			j.preempted, j.End = now, min(j.End, now.Add(c.GraceTime))
			c.OnNotice(pilot.Label, j.Size)
		}
		if now >= j.End {
			c.end(j, wire.Outcome_OUTCOME_NODE_FAILURE)
		}
	}
}

// EverSaved has the labels of the reservations that would, at some time, have outlasted a crash.
func (c *Cluster) EverSaved() []string { return c.everSaved }

func (c *Cluster) save() {
	c.saved = c.clone()
	for _, r := range c.reservations {
		if !slices.Contains(c.everSaved, r.Label) {
			c.everSaved = append(c.everSaved, r.Label)
		}
	}
}
