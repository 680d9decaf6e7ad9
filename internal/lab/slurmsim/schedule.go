package slurmsim

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
)

// backfillDepth is how many jobs a pass plans.
const backfillDepth = 500

func (c *Cluster) bySerial(serial int) *job {
	if i := slices.IndexFunc(c.jobs, func(j job) bool { return j.serial == serial }); i >= 0 {
		return &c.jobs[i]
	}
	return nil
}

func (c *Cluster) taskOf(j *job) *task {
	if i := slices.IndexFunc(c.tasks, func(t *task) bool { return t.serial == j.serial }); i >= 0 {
		return c.tasks[i]
	}
	return nil
}

func (c *Cluster) reservationNamed(name string) *reservation {
	if i := slices.IndexFunc(c.reservations, func(r reservation) bool { return r.name == name }); i >= 0 {
		return &c.reservations[i]
	}
	return nil
}

// A use is a time in which some nodes are taken.
type use struct {
	from, until core.Time
	nodes       []int32
}

func (c *Cluster) running() (all []use) {
	for _, j := range c.jobs {
		if j.State == bridge.Running || j.State == bridge.Completing {
			all = append(all, use{0, max(j.End, c.now().Add(time.Second)), j.Nodes})
		}
	}
	return all
}

func (c *Cluster) reserved() (all []use) {
	for _, r := range c.reservations {
		all = append(all, use{r.From, r.Until, r.Nodes})
	}
	return all
}

// fit returns the first nodes on which a job could run from a time on, or nil.
func (c *Cluster) fit(j *job, from core.Time, uses []use) (nodes []int32) {
	taken := slices.Clone(c.down)
	for _, u := range uses {
		for _, n := range u.nodes {
			taken[n] = taken[n] || u.from < from.Add(j.Limit) && from < u.until
		}
	}
	for n := range taken {
		if !taken[n] && !c.drained[int32(n)] {
			nodes = append(nodes, int32(n))
			if len(nodes) == j.Size {
				return nodes
			}
		}
	}
	return nil
}

func (c *Cluster) queue() (queue []*job) {
	for i := range c.jobs {
		if c.jobs[i].State == bridge.Queued {
			queue = append(queue, &c.jobs[i])
		}
	}
	slices.SortStableFunc(queue, func(a, b *job) int { return cmp.Compare(b.Priority, a.Priority) })
	return queue
}

// startInOrder is the main scheduler. It starts the jobs of reservations, and then the others
// until one does not fit.
func (c *Cluster) startInOrder() {
	for i := range c.jobs {
		j := &c.jobs[i]
		switch r := c.reservationNamed(j.reservation); {
		case j.State != bridge.Deferred || r == nil:
		case c.withinLimits(j):
			if free := slices.DeleteFunc(slices.Clone(j.named), func(n int32) bool { return !c.mayStartOn(j, r, n) }); len(free) >= j.Size {
				c.start(j, free[:j.Size])
			} else {
				c.preemptFor(j, r)
			}
		case c.OnLimit != nil && r.From <= c.now():
			c.OnLimit(j.Label)
		}
	}
	for _, j := range c.queue() {
		if !c.withinLimits(j) {
			continue
		}
		nodes := c.share(j)
		if nodes == nil {
			nodes = c.fit(j, c.now(), append(c.running(), c.reserved()...))
		}
		if nodes == nil {
			return
		}
		c.start(j, nodes)
	}
}

func (c *Cluster) mayStartOn(j *job, r *reservation, n int32) bool {
	now := c.now()
	meets := func(nodes []int32) bool { return slices.Contains(nodes, n) }
	return r.From <= now && now < r.Until && !c.down[n] && !c.drained[n] &&
		!slices.ContainsFunc(c.jobs, func(other job) bool {
			return (other.State == bridge.Running || other.State == bridge.Completing) && meets(other.Nodes)
		}) &&
		!slices.ContainsFunc(c.reservations, func(other reservation) bool {
			return !r.Overlap && other.name != r.name && other.From < now.Add(j.Limit) && now < other.Until && meets(other.Nodes)
		})
}

func (c *Cluster) backfill() {
	var plans []use
	queue := c.queue()
	for _, j := range queue[:min(len(queue), backfillDepth)] {
		if !c.withinLimits(j) {
			j.Start, j.Nodes = 0, nil
			continue
		}
		j.Start, j.Nodes = c.plan(j, plans)
		if j.Start == c.now() {
			c.start(j, j.Nodes)
		} else if j.Nodes != nil {
			plans = append(plans, use{j.Start, j.Start.Add(j.Limit), j.Nodes})
		}
	}
}

// plan finds a job's start behind the higher jobs' plans. Like Slurm, it heeds the reservations
// that stand in the way of the time that it tries, and then waits for running jobs with no
// thought for others. So a plan may run into a reservation, though no job starts into one.
func (c *Cluster) plan(j *job, plans []use) (core.Time, []int32) {
	tries := []core.Time{c.now()}
	for _, u := range slices.Concat(plans, c.reserved()) {
		tries = append(tries, max(u.until, c.now()))
	}
	slices.Sort(tries)
	for _, try := range slices.Compact(tries) {
		uses, starts := c.running(), []core.Time{try}
		for _, u := range uses {
			starts = append(starts, max(u.until, try))
		}
		for _, u := range slices.Concat(plans, c.reserved()) {
			if u.from < try.Add(j.Limit) && try < u.until {
				uses = append(uses, use{0, core.Never, u.nodes})
			}
		}
		slices.Sort(starts)
		for _, at := range starts {
			if nodes := c.fit(j, at, uses); nodes != nil && slices.Equal(nodes, c.fit(j, at, append(uses, plans...))) {
				return at, nodes
			} else if nodes != nil {
				break
			}
		}
	}
	return 0, nil
}

func (c *Cluster) start(j *job, nodes []int32) {
	j.State, j.Nodes, j.Start, j.End = bridge.Running, nodes, c.now(), c.now().Add(j.Limit)
	j.First, j.Address = c.nodeName(nodes[0]), c.nodeName(nodes[0])
	t := &task{serial: j.serial, nodes: nodes}
	c.tasks = append(c.tasks, t)
	t.stop = c.afterProlog(t, j.program)(func(code int32) {
		if !t.exited {
			t.exited, t.code = true, code
		}
	})
}

// collect notes the ends of the programs that have exited.
func (c *Cluster) collect() {
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool {
		if t.exited && c.isTidying(t) {
			return false
		}
		if j := c.bySerial(t.serial); t.exited && j != nil && j.State >= bridge.Running {
			if j.State == bridge.Running {
				j.End = c.now()
			}
			j.State, j.ExitCode = bridge.Over, t.code
			c.endorse(j.Job)
		}
		return t.exited
	})
	c.jobs = slices.DeleteFunc(c.jobs, func(j job) bool { return j.State == bridge.Over && c.now() > j.End.Add(c.MinJobAge) })
}

// end has Slurm end a job for its own reasons.
func (c *Cluster) end(j *job, verdict wire.Outcome) {
	if j.State >= bridge.Completing {
		return
	}
	j.End, j.Verdict = c.now(), verdict
	t := c.taskOf(j)
	if t == nil {
		j.State, j.Nodes = bridge.Over, nil
		return
	}
	j.State = bridge.Completing
	if t.headless {
		// Its other nodes come free. It stays on the dead one until the controller misses that.
		j.Nodes = t.nodes[:1]
		return
	}
	t.stop(false)
	c.Clock.After(killWait, func() { c.kill(t) })
}

func (c *Cluster) kill(t *task) {
	if !t.exited {
		t.exited, t.code = true, 128+9
		t.stop(true)
	}
}

func (c *Cluster) enforceLimits() {
	for i := range c.jobs {
		j := &c.jobs[i]
		if r := c.reservationNamed(j.reservation); j.State == bridge.Running && (j.End <= c.now() || r != nil && r.Until < c.now()) {
			c.end(j, wire.Outcome_OUTCOME_TIMEOUT)
		}
	}
}

func (c *Cluster) inUse(r *reservation) bool {
	return slices.ContainsFunc(c.jobs, func(j job) bool { return j.reservation == r.name && j.State < bridge.Completing })
}

// purge removes the reservations that have ended, and the bridge's that stand empty.
func (c *Cluster) purge() {
	for i := range c.reservations {
		if r := &c.reservations[i]; r.From > c.now() || c.inUse(r) {
			r.idleSince = 0
		} else {
			r.idleSince = cmp.Or(r.idleSince, c.now())
		}
	}
	c.reservations = slices.DeleteFunc(c.reservations, func(r reservation) bool {
		return r.idleSince != 0 && (r.Until <= c.now() || r.Label != "" && r.idleSince < c.now())
	})
}

// endorse copies a pilot's end to its receipt, as slurmcli's reaper does.
func (c *Cluster) endorse(ended bridge.Job) {
	for i := range c.jobs {
		if j := &c.jobs[i]; j.Receipt != nil && j.Label == ended.Label+pilot.ReceiptSuffix {
			j.Pilot = &ended
		}
	}
}

// reap does what slurmcli's reaper does.
func (c *Cluster) reap() {
	for i := range c.jobs {
		if j := &c.jobs[i]; j.Label != "" && j.Receipt == nil && j.State < bridge.Running {
			c.end(j, wire.Outcome_OUTCOME_CANCELLED)
		}
	}
	c.reservations = slices.DeleteFunc(c.reservations, func(r reservation) bool { return r.Label != "" && !c.inUse(&r) })
}
