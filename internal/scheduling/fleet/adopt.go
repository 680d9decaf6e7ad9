package fleet

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Supersede ends a run of which a later start has been found. No scheduler orders one while a share of the last may be running.
// It also ends one that is Starting.
func (f *Fleet) Supersede(r *Run) {
	for _, s := range slices.Clone(r.shares) {
		if s.row.Kept {
			continue
		}
		f.dropInquiry(s)
		f.retire(s)
		f.charge(s, s.lastedInTouch())
	}
	for _, s := range slices.Clone(r.lost) {
		f.dropLost(s)
	}
	if !r.decided() {
		r.row.Stop = &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: int64(f.env.Now()), Ordered: true}
	}
	f.discount(r)
	r.superseded = true
	f.judge(r)
	f.stopShares(r)
	f.progress(r)
	f.finish()
}

// Starting returns the rank of a start that a backup's run had yet to make, or to hear of, or else zero.
func (r *Run) Starting() uint64 {
	switch {
	case r.decided():
		return 0
	case r.Status.Started == 0:
		return r.Rank()
	case !r.row.Restored || r.row.RestartBy == 0:
		return 0
	case r.lead != nil && r.lead.joining() && r.lead.mayStart():
		return r.Rank()
	}
	return r.Rank() + 1
}

// Outdate says that a start has been found after a job's attempts up to one. It is no double of those that were lost.
func (f *Fleet) Outdate(job uint64, last uint32) {
	for attempt := last; attempt > 0 && f.hasRun(job); attempt-- {
		if r := f.runs[RunID{Job: job, Attempt: attempt}]; r != nil && r.Status.Ended != 0 {
			f.discount(r)
			r.superseded = true
		}
	}
}

// MayAdopt reports whether a find has started, with its script if it has one, on machines that are in touch and nodes that no other run has.
func (f *Fleet) MayAdopt(find *Find, scripted bool) bool {
	taken, leads := map[int32]bool{}, 0
	for _, s := range find.inOrder() {
		for _, n := range s.state.Nodes {
			if taken[n] || f.pool.nodes[n].share != nil {
				return false
			}
			taken[n] = true
		}
		if s.state.Origin.Lead {
			leads++
		}
		if !s.state.Ran || s.agent.state != present {
			return false
		}
	}
	return f.runs[find.ID] == nil && (leads == 1 || !scripted)
}

// Span returns when a find's attempt was launched, and the limit that its machines enforce.
func (f *Fleet) Span(find *Find) (start core.Time, limit time.Duration) {
	start = f.env.Now()
	for _, s := range find.inOrder() {
		origin := s.state.Origin
		start = min(start, f.siteTime(s.agent, core.Time(origin.Window.Opens)))
		limit = max(limit, (s.lateBy() + time.Duration(max(origin.Limit, s.state.Limit))).Round(time.Second))
	}
	return start, limit
}

// lateBy returns how long after its run's launch a recruit was told to start.
func (s *foundShare) lateBy() time.Duration {
	if origin := s.state.Origin; origin.Recruit {
		return time.Duration(origin.Window.Closes-origin.Window.Opens) - core.StartDeadline
	}
	return 0
}

// Adopt enters in the ledger a find of which MayAdopt is true, for a job that asked for so many nodes.
// Follow is given its run before the listener hears of that.
func (f *Fleet) Adopt(find *Find, task *wire.Task, asked int32, follow func(*Run)) {
	start, _ := f.Span(find)
	found := find.inOrder()
	for _, each := range found {
		f.dropStray(each.agent, each.state.Share)
	}
	r := f.newRun(find.ID, task, find.nodes, start)
	r.Ready, r.Going, r.row.Going = true, true, true
	r.row.Fence, r.row.ScriptRestarts = int64(f.fence()), uint32(find.Rank) // Strays are renewed that far.
	for i, each := range found {
		state := each.state
		row := &rows.FleetShare{Id: state.Share, Job: r.ID.Job, Attempt: r.ID.Attempt, Nodes: state.Nodes, Window: state.Origin.Window}
		row.Lead = state.Origin.Lead || i == 0 && !r.row.Scripted
		if state.Origin.Recruit {
			row.Recruit, row.Started, r.lastStart = &rows.FleetRecruit{Start: int64(start.Add(each.lateBy()))}, true, start
		}
		s := f.enrol(r, row)
		f.setArmed(s, true)
		if row.Lead {
			r.lead = s
		}
		r.row.Prolonged = r.row.Prolonged || state.Limit != 0
	}
	r.row.Lost = slices.Sorted(maps.Keys(find.lost))
	lost := f.adoptNumbers(r, found)
	f.name(r, r.Status)
	r.row.Meeting = f.ownMeeting(r)
	if r.row.Scripted {
		skipSignals(r.row, r.Status, f.env.Now())
		f.adoptRestart(r)
	}
	f.adoptVacancies(r, asked-find.nodes, lost)
	for _, s := range r.shares {
		f.saveShare(s)
	}
	f.save(r)
	follow(r)
	for _, each := range found {
		f.hearAll(each.agent, []*wire.ShareState{each.state})
	}
	f.finish()
}

// adoptRestart accounts for the time before an adopted run's script, or any of its recruits, began.
func (f *Fleet) adoptRestart(r *Run) {
	began := r.lead.start()
	if r.lead.row.Recruit != nil {
		r.row.ScriptBegan, r.row.FormerSeconds = int64(began), float64(r.row.Nodes)*began.Sub(core.Time(r.row.Start)).Seconds()
		f.tellOf(r, began, "started its script again, on "+f.hostList(r.lead.row.Nodes[:1]))
	}
	for _, s := range r.shares {
		if s.row.Recruit != nil {
			s.row.Recruit.Lag = int64(max(0, s.start().Sub(began)))
			r.row.Lags += s.lagSeconds()
		}
	}
}
