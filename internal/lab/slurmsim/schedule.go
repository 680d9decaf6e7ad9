package slurmsim

import (
	"cmp"
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
)

// everyJob goes through those that the controller lists.
func (c *Cluster) everyJob(yield func(*job) bool) {
	for i := range c.jobs {
		if !yield(&c.jobs[i]) {
			return
		}
	}
	for _, j := range c.queue {
		if !yield(j) {
			return
		}
	}
}

// bySerial returns a job that is not in the queue, or nil.
func (c *Cluster) bySerial(serial int) *job {
	for i := range c.jobs {
		if c.jobs[i].serial == serial {
			return &c.jobs[i]
		}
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

func (c *Cluster) nodesInService() nodeSet {
	nodes := newNodeSet(c.Nodes)
	for n, down := range c.down {
		if !down {
			nodes.add(int32(n))
		}
	}
	nodes.remove(slices.Collect(maps.Keys(c.drained))...)
	return nodes
}

// dropReserved takes out of a set the nodes that are reserved within some time, and reports whether any reservation is.
func (c *Cluster) dropReserved(nodes nodeSet, from, until core.Time) (found bool) {
	for i := range c.reservations {
		if r := &c.reservations[i]; r.From < until && from < r.Until {
			nodes.remove(r.Nodes...)
			found = true
		}
	}
	return found
}

// mayStart reports whether a job of the queue waits only for nodes.
func (c *Cluster) mayStart(j *job) bool {
	return j.State == bridge.Queued && j.Eligible <= c.now() && c.withinLimits(j)
}

// scheduleIfDue runs the main scheduler over the whole queue each sched_interval. It runs over the front of the queue
// once a node has said that a job is gone, and at most each batch_sched_delay for anything else.
func (c *Cluster) scheduleIfDue() {
	now, conf := c.Clock.Now(), &c.Conf.MainScheduler
	depth := conf.QueueDepth
	switch {
	case now < c.lockedUntil || now < c.scheduled.Add(conf.MinInterval):
		return
	case c.now() >= c.scheduledAll.Add(conf.SchedInterval):
		depth, c.scheduledAll, c.scheduledBatch, c.batchWaits = len(c.queue), c.now(), c.now(), false
	case c.batchWaits && c.now() >= c.scheduledBatch.Add(conf.BatchDelay):
		c.scheduledBatch, c.batchWaits = c.now(), false
	case !c.nodesFreed:
		return
	}
	c.scheduled, c.nodesFreed = now, false
	c.startReserved()
	c.startInOrder(depth)
}

// noteFreedNodes calls for the main scheduler. Only a node that had something left to kill or to run says that it
// is done, and has that run at once.
func (c *Cluster) noteFreedNodes(said bool) {
	if said && !c.Conf.Defer {
		c.nodesFreed = true
	} else {
		c.batchWaits = true
	}
}

// noteBegunReservations calls for the main scheduler, if one has begun since the last look.
func (c *Cluster) noteBegunReservations() {
	for i := range c.reservations {
		if r := &c.reservations[i]; !r.begun && r.From <= c.now() {
			r.begun, c.batchWaits = true, true
		}
	}
}

// startReserved starts the jobs of reservations, which come before all others.
func (c *Cluster) startReserved() {
	for i := range c.jobs {
		j := &c.jobs[i]
		if j.State != bridge.Deferred {
			continue
		}
		switch r := c.reservationNamed(j.reservation); {
		case r == nil:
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
}

// startInOrder starts jobs until one finds its nodes busy. It passes one for which too few are in service and unreserved.
func (c *Cluster) startInOrder(depth int) {
	inService, busy := c.nodesInService(), newNodeSet(c.Nodes)
	for i := range c.jobs {
		if j := &c.jobs[i]; j.State == bridge.Running || j.State == bridge.Completing {
			busy.add(j.Nodes...)
		}
	}
	for i := 0; i < len(c.queue) && depth > 0; i++ {
		j := c.queue[i]
		if !c.mayStart(j) {
			continue
		}
		depth--
		free := slices.Clone(inService)
		free.keep(j.usable)
		if c.dropReserved(free, c.now(), c.now().Add(j.Limit)); free.count() < j.Size {
			continue
		}
		nodes := c.share(j, free)
		if free.drop(busy); nodes == nil && free.count() < j.Size {
			return
		} else if nodes == nil {
			nodes = c.choose(free, j.Size)
		}
		busy.add(nodes...)
		c.startQueued(j, nodes)
		i--
	}
}

// dequeue takes a job out of the queue, and returns its new place in memory.
func (c *Cluster) dequeue(j *job) *job {
	i, _ := slices.BinarySearchFunc(c.queue, j, byRank)
	c.queue, c.jobs = slices.Delete(c.queue, i, i+1), append(c.jobs, *j)
	j.State = bridge.Over // A pass of backfill may still have it.
	return &c.jobs[len(c.jobs)-1]
}

func (c *Cluster) startQueued(j *job, nodes []int32) { c.start(c.dequeue(j), nodes) }

func (c *Cluster) mayStartOn(j *job, r *reservation, n int32) bool {
	now := c.now()
	if now < r.From || now >= r.Until || c.down[n] || c.drained[n] {
		return false
	}
	for i := range c.jobs {
		if other := &c.jobs[i]; (other.State == bridge.Running || other.State == bridge.Completing) && slices.Contains(other.Nodes, n) {
			return false
		}
	}
	return r.Overlap || !slices.ContainsFunc(c.reservations, func(other reservation) bool {
		return other.name != r.name && other.From < now.Add(j.Limit) && now < other.Until && slices.Contains(other.Nodes, n)
	})
}

func (c *Cluster) start(j *job, nodes []int32) {
	j.State, j.Nodes, j.Start, j.End = bridge.Running, nodes, c.now(), c.now().Add(j.Limit)
	j.First, j.Address, j.Usable = c.nodeName(nodes[0]), c.nodeName(nodes[0]), nil
	c.show(j)
	t := &task{serial: j.serial, nodes: nodes}
	c.tasks = append(c.tasks, t)
	t.stop = c.afterProlog(t, j.program)(func(code int32) {
		if !t.exited {
			t.exited, t.code = true, code
			c.Clock.After(leaveTime, c.attend)
		}
	})
}

// show follows a job's start or end.
func (c *Cluster) show(j *job) {
	if c.changes.jobs++; j.watch != nil {
		j.watch(&j.Job)
	}
}

// attend does what is due, but for the controller's periodic work.
func (c *Cluster) attend() {
	if c.Up() {
		c.collect()
		c.scheduleIfDue()
	}
}

// collect notes the ends of the programs that have exited.
func (c *Cluster) collect() {
	c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool {
		if !t.exited || c.isTidying(t) {
			return false
		}
		if j := c.bySerial(t.serial); j != nil && j.State >= bridge.Running {
			if j.State == bridge.Running {
				j.End = c.now()
			}
			j.State, j.ExitCode = bridge.Over, t.code
			c.charge(j, j.End)
			c.show(j)
			c.endorse(j.Job)
			c.noteFreedNodes(j.Verdict != 0 || t.tidied != 0)
		}
		return true
	})
	// No scan shows another's job that is over.
	for i := len(c.jobs) - 1; i >= 0; i-- {
		if j := &c.jobs[i]; j.State == bridge.Over && (j.Label == "" || c.now() > j.End.Add(c.MinJobAge)) {
			c.jobs = slices.Delete(c.jobs, i, i+1)
		}
	}
}

// end has Slurm end a job for its own reasons.
func (c *Cluster) end(j *job, verdict wire.Outcome) {
	if j.State >= bridge.Completing {
		return
	}
	if j.State == bridge.Queued {
		j = c.dequeue(j)
	}
	j.End, j.Verdict = c.now(), verdict
	t := c.taskOf(j)
	if t == nil {
		j.State, j.Nodes = bridge.Over, nil
		c.show(j)
		return
	}
	j.State = bridge.Completing
	if t.headless {
		// Its other nodes come free. It stays on the dead one until the controller misses that.
		j.Nodes = t.nodes[:1]
		c.noteFreedNodes(true)
		return
	}
	t.stop(false)
	c.Clock.After(c.Conf.KillWait, func() { c.kill(t) })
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
		if r := c.reservationNamed(j.reservation); j.State == bridge.Running && (j.End.Add(c.Conf.OverTimeLimit) <= c.now() || r != nil && r.Until < c.now()) {
			c.end(j, wire.Outcome_OUTCOME_TIMEOUT)
		}
	}
}

func (c *Cluster) inUse(r *reservation) bool {
	for i := range c.jobs {
		if j := &c.jobs[i]; j.reservation == r.name && j.State < bridge.Completing {
			return true
		}
	}
	return false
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
	for _, j := range slices.Clone(c.queue) {
		if j.Label != "" {
			c.end(j, wire.Outcome_OUTCOME_CANCELLED)
		}
	}
	had := len(c.reservations)
	c.reservations = slices.DeleteFunc(c.reservations, func(r reservation) bool { return r.Label != "" && !c.inUse(&r) })
	c.batchWaits = c.batchWaits || len(c.reservations) < had
}
