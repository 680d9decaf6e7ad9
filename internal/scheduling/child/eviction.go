package child

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/planner"
)

// evictor is the child as a planner.Evictor.
type evictor struct{ *Child }

func (c evictor) Preemptible() []uint64 {
	jobs := slices.AppendSeq(slices.Collect(maps.Keys(c.occupancy.preemptible)), maps.Keys(c.preparer.waiting))
	slices.Sort(jobs)
	return slices.Compact(jobs)
}

func (c evictor) Staging() (jobs []uint64) {
	for _, p := range c.preparer.open { //nolint:gocritic // into a set
		if p.isVictim() {
			jobs = append(jobs, p.run.Job)
		}
	}
	return jobs
}

func (c evictor) VictimsOf(job uint64, now int64) (victims []planner.Victim) {
	tail := c.planner.LongestTail()
	v := planner.Victim{GoodUntil: int64(core.Never)}
	for _, o := range c.occupancy.preemptible[job] {
		takes := o.run.Grace() + tail
		if last := int64(min(o.until.Add(-takes)-1, o.run.PreemptibleUntil())); now <= last && planner.Total(o.take) > 0 {
			v.Spans = append(v.Spans, planner.Span{Job: job, From: now + int64(takes), Until: int64(o.until), Take: slices.Clone(o.take)})
			v.Work, v.GoodUntil = o.work(o.run.AllNodes()), min(v.GoodUntil, last)
		}
	}
	if c.addWaiting(&v, job, now); v.Spans != nil {
		v.Loss = v.Work.LostAt(now)
		victims = append(victims, v)
	}
	if p, gone := c.stagingVictim(job), core.Time(now).Add(core.KillGrace+tail); p != nil && gone < p.until {
		span := planner.Span{Job: job, From: int64(gone), Until: int64(p.until), Take: slices.Clone(p.census.Own)}
		victims = append(victims, planner.Victim{Spans: []planner.Span{span}, Loss: float64(p.want) * p.staged(core.Time(now)).Seconds()})
	}
	return victims
}

// stagingVictim returns a job's preparation if that is a victim, or else nil.
func (c evictor) stagingVictim(id uint64) *preparation {
	if j := c.jobs.get(id); j != nil && j.row.Preparation != nil {
		if p := c.preparer.open[j.row.Preparation.Berth]; p != nil && p.isVictim() {
			return p
		}
	}
	return nil
}

// isVictim marks the stage-in of an ordinary job that is preemptible. A workflow's belongs to a promise, which stands.
func (p *preparation) isVictim() bool { return p.preemptible && p.census.Staging > 0 }

// staged returns for how long a stage-in has run.
func (p *preparation) staged(now core.Time) time.Duration {
	return max(time.Second, p.stageSpent+now.Sub(p.chargedUntil))
}

// preemptStageIn queues a job again if it is such a victim, and returns how many nodes it had.
func (c evictor) preemptStageIn(id, urgent uint64, payer *wire.Payer) int32 {
	j, p, now := c.jobs.get(id), c.stagingVictim(id), c.env.Now()
	if p == nil {
		return 0
	}
	lost := &wire.RunStatus{Outcome: wire.Outcome_OUTCOME_PREEMPTED, Started: int64(now.Add(-p.staged(now))), Stopped: int64(now)}
	c.book.countEmptied(p.want, float64(p.want)*c.cluster.Portion(p.piece)*p.staged(now).Seconds(), payer)
	// The queue must not change under the planner, so its next review does that.
	p.preemptible, p.reviewed = false, func() {
		c.lobby.Forfeit(id, j.spec, lost)
		c.queueAgain(c.jobs.get(id), fmt.Sprintf("its prepare command was preempted (for job %d)", urgent))
	}
	c.after(&p.telling, 0, p.reviewed)
	c.planner.VictimsChanged()
	return p.want
}

// forfeit returns the seconds for which each of a run's nodes will have worked in vain, if it is told now.
func (o *occupant) forfeit(now core.Time) float64 { return o.work(1).LostAt(int64(now)) }

func (o *occupant) work(nodes int32) planner.Work {
	return planner.Work{Nodes: nodes, Since: o.run.Status.Started, Grace: o.run.Grace()}
}

// chargeForEmptying comes before a run is preempted, and reports whether anything is left to stop.
func (b *book) chargeForEmptying(o *occupant, payer *wire.Payer) bool {
	if o == nil || o.run.Status.GetStarted() == 0 || o.run.Status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED {
		return false
	}
	b.countEmptied(o.nodes, o.machines()*o.forfeit(b.env.Now()), payer)
	return true
}

func (b *book) countEmptied(nodes int32, nodeSeconds float64, payer *wire.Payer) {
	b.occupancy.spend(b.planner.Tree.Member(payer.Account, payer.User), nodeSeconds)
	b.state.Emptied += int64(nodes)
	b.env.Put(CounterKey, b.state)
}

// Clear stops the victims' runs on this cluster. The parent stops a workflow's other parts, and names the payer to their clusters.
func (c evictor) Clear(room *planner.Hold, take []int32, victims []planner.Victim) {
	h, part := c.book.of(room), room.Row.Part
	payer := &wire.Payer{Account: part.Account, User: part.User}
	for _, v := range victims {
		h.Row.Emptied += c.preemptStageIn(v.Job(), part.Job, payer)
		for _, o := range slices.Clone(c.occupancy.preemptible[v.Job()]) {
			if !c.book.chargeForEmptying(o, payer) {
				continue
			}
			if victim := c.book.find(o.run.ID.Job, o.run.ID.Attempt); victim != nil && victim.Row.Payer == nil {
				if far := o.run.FarNodes(); far > 0 {
					c.book.countEmptied(0, float64(far)*o.forfeit(c.env.Now()), payer)
				}
				victim.Row.Payer, victim.preemptedAt = payer, c.env.Now()
				c.book.save(victim)
			}
			h.Row.Emptied += o.nodes
			c.fleet.Preempt(o.run, fmt.Sprint("for job ", part.Job))
			c.occupancy.followPreemptible(o)
		}
		h.Row.Emptied += c.preemptWaiting(v.Job(), payer)
	}
	h.Row.Committed.Take, h.Row.Committed.Cleared = take, true
	c.planner.LayCleared(room)
	c.book.layFallback(h)
	c.book.save(h)
	c.book.report(h)
}

// followPreemptible takes any change to a run. The plan has a preemptible one's nodes back at the end of its grace, once it has been told to stop.
func (y *occupancy) followPreemptible(o *occupant) {
	if !o.run.Preemptible() {
		return
	}
	job, told := o.run.ID.Job, o.run.ToldAt()
	i := slices.Index(y.preemptible[job], o)
	y.planner.RunChanged(job)
	if y.planner.VictimsChanged(); i < 0 || told == 0 && o.run.Status.Ended == 0 {
		return
	}
	if y.preemptible[job] = slices.Delete(y.preemptible[job], i, i+1); len(y.preemptible[job]) == 0 {
		delete(y.preemptible, job)
	}
	if gone := told.Add(o.run.Grace() + y.planner.LongestTail()); o.run.Status.Ended == 0 && gone < o.until {
		y.shift(o, gone.Sub(o.until))
	}
}

// addPreemptible takes any run that has just been counted in the plan.
func (y *occupancy) addPreemptible(o *occupant) {
	if o.run.Preemptible() {
		y.preemptible[o.run.ID.Job] = append(y.preemptible[o.run.ID.Job], o)
		y.followPreemptible(o)
	}
}

// rateOf returns the share of a run's node-seconds that counts against its owner.
func (y *occupancy) rateOf(run *fleet.Run) float64 {
	if run.Preemptible() {
		return y.preemptibleRate
	}
	return 1
}

// termsOfEviction completes a new claim. h is the hold that moves to it, or nil. One that has its victims keeps them.
func termsOfEviction(claim *planner.Claim, h *hold, m *wire.Hold) {
	claim.ClearBy, claim.Cleared = m.ClearBy, false
	if h != nil && (h.Row.Committed.ClearBy != 0 || h.Row.Emptied > 0) {
		claim.ClearBy, claim.Cleared = cmp.Or(h.Row.Committed.ClearBy, m.ClearBy), h.Row.Committed.Cleared
	}
}

// countInVain follows the giving up of a hold.
func (b *book) countInVain(h *hold) {
	if h.Row.Emptied > 0 {
		b.state.EmptiedInVain += int64(h.Row.Emptied)
		b.env.Put(CounterKey, b.state)
	}
}
