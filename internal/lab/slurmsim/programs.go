package slurmsim

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
)

// A Sickness is what becomes of a node's prologs.
type Sickness uint8

// A prolog that fails ends its job and drains its node. One that hangs keeps the node, until it is mended.
const (
	Fails Sickness = iota + 1
	Hangs
)

// Sicken spoils a node's prologs for a while. It is then back in service.
func (c *Cluster) Sicken(node int, how Sickness, outage time.Duration) {
	c.sick[int32(node)] = how
	c.Clock.After(outage, func() {
		delete(c.sick, int32(node))
		delete(c.drained, int32(node))
	})
}

// addPrograms says what a Slurm with PrologFlags=Alloc does.
func (c *Cluster) addPrograms(s *bridge.Scan) {
	if c.Prolog != nil {
		s.Prologs = 1
	}
	s.Epilog = c.Epilog != nil
}

// afterProlog returns a program that begins once the prologs of a task's nodes have ended well.
func (c *Cluster) afterProlog(t *task, program Program) Program {
	if c.Prolog == nil {
		return program
	}
	return func(exit func(int32)) func(bool) {
		var stop func(bool)
		stopped := false
		t.prepared = core.Never
		sickly := func(how Sickness) []int32 {
			return slices.DeleteFunc(slices.Clone(t.nodes), func(n int32) bool { return c.sick[n] != how })
		}
		var ended func()
		ended = func() {
			switch j := c.bySerial(t.serial); {
			case stopped:
			case len(sickly(Hangs)) > 0 || !c.Up():
				c.Clock.After(time.Second, ended)
			case len(sickly(Fails)) > 0 && j != nil:
				for _, n := range sickly(Fails) {
					c.drained[n] = true
				}
				c.end(j, wire.Outcome_OUTCOME_CANCELLED)
			default:
				t.prepared, stop = c.now(), program(exit)
			}
		}
		c.Clock.After(c.Prolog(), ended)
		return func(force bool) {
			if stop != nil {
				stop(force)
				return
			}
			// Slurm shows such a node as completing, which keeps jobs off it just as well.
			for _, n := range sickly(Hangs) {
				c.drained[n] = true
			}
			stopped = true
			exit(0)
		}
	}
}

// isTidying begins the epilog of a task that has exited, and reports whether that is still running.
func (c *Cluster) isTidying(t *task) bool {
	j := c.bySerial(t.serial)
	if c.Epilog == nil || j == nil || j.State < bridge.Running {
		return false
	}
	if t.tidied == 0 {
		t.tidied = c.now().Add(c.Epilog())
	}
	if j.State == bridge.Running {
		j.State, j.End = bridge.Completing, c.now()
	}
	return c.now() < t.tidied
}

// PreparedLately reports whether a job, or one in a reservation, was in a prolog within some time. A reaper leaves such a job, since it is running.
func (c *Cluster) PreparedLately(label string, within time.Duration) bool {
	return slices.ContainsFunc(c.tasks, func(t *task) bool {
		j := c.bySerial(t.serial)
		return j != nil && strings.HasPrefix(j.Label, label) && t.prepared > c.now().Add(-within)
	})
}

// YetToBegin reports whether the job with a label is pending, or in its prolog, or has had its program for less than some time.
func (c *Cluster) YetToBegin(label string, within time.Duration) bool {
	for j := range c.everyJob {
		if t := c.taskOf(j); j.Label == label && (j.State < bridge.Running || t != nil && max(j.Start, t.prepared) > c.now().Add(-within)) {
			return true
		}
	}
	return false
}

// inEpilog reports whether a job has ended, and is listed only for its epilog, which nobody can cut short.
func (c *Cluster) inEpilog(j job) bool {
	return j.State == bridge.Completing && slices.ContainsFunc(c.tasks, func(t *task) bool { return t.serial == j.serial && t.tidied != 0 })
}

func (c *Cluster) countRunning(user string) (count int) {
	for _, j := range c.jobs {
		if j.owner == user && j.State == bridge.Running {
			count++
		}
	}
	return count
}

func (c *Cluster) withinLimits(j *job) bool {
	return c.MaxJobs == 0 || c.countRunning(j.owner) < c.MaxJobs
}

func (c *Cluster) limitsOf(user string) []bridge.Limit {
	if c.MaxJobs == 0 {
		return nil
	}
	return []bridge.Limit{{
		Name: "MaxJobs of " + user, Most: float64(c.MaxJobs), Used: float64(c.countRunning(user)), Shared: true,
		Need: func(int, int32, time.Duration) float64 { return 1 },
	}}
}
