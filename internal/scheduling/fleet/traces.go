package fleet

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A trace is what a job has outside its runs: berths, stage-ins that may be running, and the epilogs that are awaited.
type trace struct {
	job      uint64
	berths   []*Berth
	stageIns []*stageIn
	epilogs  map[int32]bool
	// saved has the nodes of those epilogs that a new leader would know of.
	saved []int32
	// offered has those that its berths and runs have been told that they may take back.
	offered []int32
	// unplaced is the limit of a stage-in that may be on any node, or zero.
	unplaced time.Duration
	// held has the berths that wait to stage in.
	held  []*Berth
	timer timers.Timer
	due   bool
}

func (f *Fleet) traceOf(job uint64) *trace {
	if f.traces[job] == nil {
		f.traces[job] = &trace{job: job, epilogs: map[int32]bool{}}
	}
	return f.traces[job]
}

// StagesAstray reports whether a stage-in that a job no longer wants may be running.
func (f *Fleet) StagesAstray(job uint64) bool {
	t := f.traces[job]
	if t == nil {
		return false
	}
	return t.unplaced > 0 || slices.ContainsFunc(t.stageIns, func(st *stageIn) bool {
		for n := range st.running { //nolint:gocritic // any will do
			if !f.wants(st, n) {
				return true
			}
		}
		return false
	})
}

// Lingers reports whether that is so, or a node that the job has left is yet to end its epilog. Until
// neither is, the job does not start again, and has not ended for those that wait for it.
func (f *Fleet) Lingers(job uint64) bool {
	return f.OwesEpilogs(job) && !f.underWay(job) || f.StagesAstray(job)
}

// AnyLingers reports whether that is so of any of some jobs.
func (f *Fleet) AnyLingers(among func(job uint64) bool) bool {
	for job := range f.traces { //nolint:gocritic // any will do
		if among(job) && f.Lingers(job) {
			return true
		}
	}
	return false
}

// TakeLeft returns the jobs that may have ceased to linger since the last call.
func (f *Fleet) TakeLeft() (jobs []uint64) {
	jobs, f.left = f.left, nil
	return jobs
}

// AnyLeft reports whether there are any.
func (f *Fleet) AnyLeft() bool { return f.left != nil }

// hearTraces takes what an agent says of a node. In an inventory, steps may be nil.
func (f *Fleet) hearTraces(p *peer, n int32, steps *wire.NodeSteps, inventory bool) {
	node := &f.pool.nodes[n]
	if crossed := !inventory && steps.GetStep() == prepared; !steps.GetStages() && !crossed {
		f.ruleOutUnplaced(n)
		delete(f.unrecorded, n)
		for _, st := range slices.Clone(node.stageIns) {
			if machine := st.running[n].machine; machine == p.whereabouts() || machine == [2]uint64{} {
				f.stopStaging(st, n)
				f.reviewTraceSoon(f.traces[st.row.Job])
			}
		}
	} else if inventory {
		f.noteUnrecorded(n, steps)
	}
	if node.epilogDue = steps.GetEpilogDue(); steps.GetAfter() != node.after || steps.GetStep() != tidying || inventory && node.epilogDue {
		node.orderedAt = 0
	}
	f.setAfter(n, steps.GetAfter())
}

func (f *Fleet) stopStaging(st *stageIn, n int32) {
	node := &f.pool.nodes[n]
	node.stageIns = slices.DeleteFunc(node.stageIns, func(other *stageIn) bool { return other == st })
	delete(st.running, n)
}

// setAfter notes the job for which a node has yet to end an epilog, or zero.
func (f *Fleet) setAfter(n int32, job uint64) {
	node := &f.pool.nodes[n]
	for _, before := range append(node.mayTidyFor, node.after) {
		if t := f.traces[before]; t != nil {
			delete(t.epilogs, n)
			f.reviewTraceSoon(t)
		}
	}
	if node.after, node.mayTidyFor = job, nil; job != 0 {
		f.traceOf(job).epilogs[n] = true
		f.epilogHost.OwesEpilogs(job, true)
		f.reviewTraceSoon(f.traces[job])
	}
}

// buryTraces takes a machine that runs nothing.
func (f *Fleet) buryTraces(p *peer) {
	for _, n := range f.cluster.Agents[p.number-1].Nodes {
		f.hearTraces(p, int32(n), nil, true)
	}
}

func (f *Fleet) startTraces() {
	for _, job := range slices.Sorted(maps.Keys(f.traces)) {
		f.epilogHost.OwesEpilogs(job, f.OwesEpilogs(job))
		f.reviewTraceSoon(f.traces[job])
	}
}

// reviewTraceSoon has a wide one rest first, as a run does.
func (f *Fleet) reviewTraceSoon(t *trace) {
	if !t.due {
		t.due = true
		f.timers.Set(&t.timer, f.env.Now().Add(t.rest()), func() { f.reviewTrace(t) })
	}
}

func (t *trace) rest() time.Duration {
	size := len(t.epilogs)
	for _, st := range t.stageIns {
		size += len(st.running)
	}
	return time.Duration(max(0, size-manyShares)) * restPerShare
}

// reviewTrace drops what has surely stopped.
func (f *Fleet) reviewTrace(t *trace) {
	now, next := f.env.Now(), core.Never
	passed := func(at core.Time) bool {
		if at > now {
			next = min(next, at)
		}
		return at <= now
	}
	t.due = false
	maps.DeleteFunc(t.epilogs, func(n int32, _ bool) bool { return passed(f.epilogAwaited(n)) })
	t.stageIns = slices.DeleteFunc(t.stageIns, func(st *stageIn) bool {
		for n, g := range st.running { //nolint:gocritic // each is dropped by itself
			if passed(f.stageInStopped(g)) {
				f.stopStaging(st, n)
			}
		}
		over := len(st.running) == 0 && f.berths[st.row.Berth] == nil
		if over {
			f.env.Delete(st.key())
		}
		return over
	})
	if t.unplaced > 0 && (len(f.unsearched) == 0 || passed(f.surelyAfter(f.ledSince, t.unplaced+core.KillGrace))) {
		t.unplaced = 0
		f.env.Delete(unplacedKey(t.job))
	}
	next = min(next, f.orderEpilogs(t))
	f.saveEpilogs(t)
	f.epilogHost.OwesEpilogs(t.job, len(t.epilogs) > 0)
	f.timers.Stop(&t.timer)
	if next != core.Never {
		f.timers.Set(&t.timer, next.Add(t.rest()), func() { f.reviewTrace(t) })
	}
	if len(t.berths)+len(t.stageIns)+len(t.epilogs) == 0 && t.unplaced == 0 {
		delete(f.traces, t.job)
	}
	if !f.StagesAstray(t.job) {
		for _, b := range t.held {
			b.changed()
		}
		t.held, f.left = nil, append(f.left, t.job)
	}
}

func (f *Fleet) saveEpilogs(t *trace) {
	due := slices.DeleteFunc(slices.Sorted(maps.Keys(t.epilogs)), func(n int32) bool {
		node := &f.pool.nodes[n]
		return node.step != used && node.step != tidying && node.mayTidyFor == nil
	})
	switch key := core.NumberKey(stagingTable, t.job, 0); {
	case slices.Equal(due, t.saved):
	case len(due) == 0:
		f.env.Delete(key)
	default:
		f.env.Put(key, &rows.FleetStaging{Job: t.job, Tidying: due})
	}
	t.saved = due
}

func (f *Fleet) loadEpilogs(row *rows.FleetStaging) {
	t := f.traceOf(row.Job)
	t.saved = row.Tidying
	for _, n := range row.Tidying {
		t.epilogs[n] = true
		f.pool.nodes[n].mayTidyFor = append(f.pool.nodes[n].mayTidyFor, row.Job)
	}
}

// stageInStopped returns when one has surely ended, or is frozen.
func (f *Fleet) stageInStopped(g grant) core.Time {
	switch {
	case f.env.Faultless():
		return core.Never
	case g.at == 0:
		return f.surelyAfter(f.ledSince, LongestUnheardStageIn)
	}
	return f.surelyAfter(g.at, stageFence)
}
