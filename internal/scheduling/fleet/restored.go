package fleet

import (
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Restore returns what a row of a backup becomes, if it is kept.
func Restore(key core.Key, value []byte, now core.Time) ([]byte, error) {
	row, err := RunOf(key, value)
	if err != nil || row == nil {
		return value, err
	}
	for _, v := range row.Vacancies {
		v.Restored = true
	}
	if row.Scripted {
		row.Restored = true
		skipSignals(row, row.Status, now)
	}
	return proto.Marshal(row)
}

// renewVacancies begins the waits of a backup's again, since they may have been filled.
func (f *Fleet) renewVacancies() {
	for _, r := range f.loaded {
		for _, v := range r.row.Vacancies {
			if v.Restored {
				v.Restored, v.Due = false, max(v.Due, int64(f.env.Now().Add(mendPatience)))
				f.save(r)
			}
		}
	}
}

// AwaitsOrder reports whether a row is a replacement's that had yet to be told to start. A restore drops it: if it did, it is found.
func AwaitsOrder(key core.Key, value []byte) bool {
	row := &rows.FleetShare{}
	return key.Table() == shareTable && proto.Unmarshal(value, row) == nil && (&share{row: row}).waitsToReplace()
}

// A run is taken to have had no more signals than signalsAtOnce, and signalsEachSecond since its start.
const signalsAtOnce, signalsEachSecond = 1 << 16, 64

// skipSignals numbers a run's next signal past any that a restore has lost. Its watchdogs would take it for a repeat.
func skipSignals(row *rows.FleetRun, status *wire.RunStatus, now core.Time) {
	most := signalsAtOnce + signalsEachSecond*max(0, now.Sub(core.Time(row.Start)).Seconds())
	row.Signals = &wire.Signals{Count: max(row.Signals.GetCount(), uint32(min(most, math.MaxUint32-signalsAtOnce)))}
	status.Signals = row.Signals.Count
}

// hearRestored takes an agent's account of any share.
func (f *Fleet) hearRestored(s *share, state *wire.ShareState) {
	if r := s.run; r.row.Restored && s.row.Lead && state.Phase == wire.ShareState_PHASE_RUNNING && state.Stopped == 0 {
		r.row.Restored = false
		f.save(r)
	}
}

// refuseRestart ends a restored run whose script would start again. Its job is then held, like any other of the backup's.
func (f *Fleet) refuseRestart(r *Run) {
	if r.row.Restored && r.row.RestartBy != 0 {
		addLoss(r.row.Losses, &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: int64(f.env.Now()), Detail: "its script was gone after a restore"})
		f.judge(r)
	}
}

// StrayJobs returns, in order, those that are a job or an array's tasks, and of which KillStrays would find anything.
func (f *Fleet) StrayJobs(id uint64) []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(f.strayOn)), func(job uint64) bool {
		return job != id && f.strayTasks[job] != id || !slices.ContainsFunc(f.strayOn[job], func(p *peer) bool { return len(p.straysOf(job)) > 0 })
	})
}

// ArrayOfStray returns that of which a stray's job is a task, or zero.
func (f *Fleet) ArrayOfStray(job uint64) uint64 { return f.strayTasks[job] }

// Outgrown returns the run of a share whose agent enforces a longer limit than the ledger has, and that limit. Otherwise it returns nil.
func (f *Fleet) Outgrown(agent int, state *wire.ShareState) (*Run, time.Duration) {
	if state.Limit == 0 || state.Phase == wire.ShareState_PHASE_ENDED {
		return nil, 0
	}
	s := f.shareOn(&f.agents[agent-1], state.Share)
	if s == nil || s.run.decided() {
		return nil, 0
	}
	more := time.Duration(state.Limit - s.limitDue())
	if more <= 0 || s.row.Recruit != nil && more <= core.StartDeadline { // Leaders may differ a little on when the run began.
		return nil, 0
	}
	return s.run, time.Duration(s.run.row.Task.Limit) + more
}

// GiveWay frees the nodes of a find that other runs only keep. The lost scheduler had, or it would not have started that there.
func (f *Fleet) GiveWay(find *Find) {
	for _, found := range find.inOrder() {
		for _, n := range found.state.Nodes {
			if s := f.pool.nodes[n].share; s != nil && s.row.Kept && !s.run.releasing {
				r := s.run
				f.retire(s)
				r.kept = slices.DeleteFunc(r.kept, func(other *share) bool { return other == s })
				f.notify(r)
				f.progress(r)
			}
		}
	}
	f.finish()
}

// unknownNode stands in the vacancy of a node that an adopted run had lost. An adopted recruit replaces nextLostNode
// until its run has a vacancy.
const unknownNode, nextLostNode = -1, -2

func (f *Fleet) lostName(node int32) string {
	if node == unknownNode || node == nextLostNode {
		return "a lost node"
	}
	return f.cluster.Nodes[node].Name
}

// adoptVacancies has an adopted run that replaces its lost nodes wait for so many. Some of those may be known.
func (f *Fleet) adoptVacancies(r *Run, missing int32, known []int32) {
	if !r.replaces() || missing == 0 {
		return
	}
	now := f.env.Now()
	changes := f.tellOf(r, now, "was found short of nodes after a restore")
	changes.Loss = &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: r.row.Start, Detail: "it had lost a node before a restore"}
	changes.FeltUntil = int64(core.Never)
	for _, node := range append(known, slices.Repeat([]int32{unknownNode}, int(missing))...)[:missing] {
		r.row.Vacancies = append(r.row.Vacancies, &rows.FleetVacancy{Node: node, Due: int64(now.Add(mendPatience))})
	}
	f.announceSoon(r)
}

// AdoptRecruits comes before Receive takes an inventory. It enters the shares that have joined the backup's runs since.
func (f *Fleet) AdoptRecruits(agent int, inventory *wire.FromAgent) {
	p := &f.agents[agent-1]
	for _, state := range inventory.Shares {
		if !state.Origin.GetRecruit() || !f.lacks(p, state) {
			continue
		}
		if r, found := f.runs[RunID{Job: state.Job, Attempt: state.Origin.Attempt}], (&foundShare{p, state}); r != nil && f.mayRejoin(r, found) {
			f.rejoin(r, found)
		}
	}
}

// mayRejoin reports whether a recruit is at work beside the run's present script, and the run may have lost a node for it.
func (f *Fleet) mayRejoin(r *Run, found *foundShare) bool {
	state := found.state
	atWork := state.Ran && state.Phase == wire.ShareState_PHASE_RUNNING && state.Stopped == 0 && state.FrozenAt == 0 && !state.Killed
	taken := func(n int32) bool { return f.pool.nodes[n].share != nil }
	unheard := func(s *share) bool { return s.member() && (s.agent.state != present || s.agent == found.agent) }
	return atWork && r.replaces() && !r.over() && r.row.RestartBy == 0 && r.row.ScriptRestarts == state.Origin.Restarts &&
		!slices.ContainsFunc(state.Nodes, taken) && !slices.Contains(r.row.Lost, state.Share) &&
		(f.lostBefore(r, state) != nil || len(r.openVacancies()) > 0 || slices.ContainsFunc(r.shares, unheard))
}

// noteLost adds to the shares that a run has lost. Orders share the old list, so that is left as it is.
func (r *Run) noteLost(shares ...uint64) {
	r.row.Lost = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.row.Lost, shares))))
}

// lostBefore returns the run's shares that a recruit's order knew to be lost, and the ledger does not.
func (f *Fleet) lostBefore(r *Run, recruit *wire.ShareState) (lost []*share) {
	for _, id := range recruit.Origin.Lost {
		if s := f.shares[id]; s != nil && s.run == r && !s.hasLeft() && !s.row.Kept && !s.row.Bundle && (!s.row.Lead || !r.row.Scripted) {
			lost = append(lost, s)
		}
	}
	return lost
}

func (f *Fleet) rejoin(r *Run, found *foundShare) {
	state, start := found.state, r.row.Start+int64(found.lateBy())
	s := f.enrol(r, &rows.FleetShare{
		Id: state.Share, Job: r.ID.Job, Attempt: r.ID.Attempt, Nodes: state.Nodes, Window: state.Origin.Window,
		Started: true, Recruit: &rows.FleetRecruit{Start: start, Replaces: new(int32(nextLostNode))},
	})
	f.setArmed(s, true)
	if r.row.Scripted {
		s.row.Recruit.Lag = max(0, start-max(r.row.Start, r.Status.Started, r.row.ScriptBegan))
		r.row.Nodes += int32(len(s.row.Nodes))
		r.row.Lags += s.lagSeconds()
	}
	for _, old := range f.lostBefore(r, state) {
		if f.outlive(old, &wire.End{At: start, Detail: "it had been lost before a restore"}) {
			f.stopIfLeft(old)
			f.judge(r)
			if old.row.Recruit.GetReplaces() == nextLostNode { // It had no place to leave.
				r.row.Vacancies = slices.DeleteFunc(r.row.Vacancies, func(v *rows.FleetVacancy) bool { return v.Node == old.row.Nodes[0] })
			}
		}
	}
	r.noteLost(state.Origin.Lost...)
	takeNumber(r, state)
	f.tellOf(r, f.env.Now(), "was found on "+f.hostList(s.row.Nodes)+" too, after a restore")
	f.saveShare(s)
	f.save(r)
	f.announceSoon(r)
	f.notify(r)
}

// seatRejoined gives those recruits the run's open vacancies.
func (f *Fleet) seatRejoined(r *Run) {
	for _, s := range r.shares {
		if s.row.Recruit.GetReplaces() != nextLostNode || s.hasLeft() {
			continue
		}
		if open := r.openVacancies(); len(open) > 0 {
			seat := open[max(0, slices.IndexFunc(open, func(v *rows.FleetVacancy) bool {
				return v.Node == s.row.Nodes[0] || !slices.Contains(r.row.Numbered, v.Node)
			}))]
			s.row.Recruit.Replaces = new(seat.Node)
			r.row.Vacancies = slices.DeleteFunc(r.row.Vacancies, func(v *rows.FleetVacancy) bool { return v == seat })
			f.saveShare(s)
			f.save(r)
		}
	}
}

// versionAfter returns the next of a run's versions. Like its signals' numbers, that passes any that a restore has lost.
func (r *Run) versionAfter(last uint32) uint32 {
	if skipped := r.row.Signals.GetCount(); skipped >= signalsAtOnce {
		return max(last+1, skipped)
	}
	return last + 1
}

// putOffRoster does so, and reports it, while agents that have yet to report may have recruits of a restored run. A roster without those would end their steps.
func (f *Fleet) putOffRoster(r *Run) bool {
	unsure := !f.Settled() && r.replaces() && r.row.Signals.GetCount() >= signalsAtOnce
	if unsure {
		f.timers.Set(&r.lateRoster, f.env.Now().Add(recruitPause), func() { f.sendRoster(r) })
	}
	return unsure
}
