package fleet

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// A run is charged share by share, for as long as each ran on its agent's monotonic
// clock. The run's start and end cannot give that: its shares may start or end far
// apart or not at all, and site time may be put right in between.

// charge adds a share that has just been retired to what its run has used.
func (f *Fleet) charge(s *share, lasted time.Duration) {
	r := s.run
	if lasted == 0 && s.mayStart() && !r.row.Scripted && !r.Status.Partial {
		f.revise(r).Partial = true
	}
	used := r.row.NodeSeconds
	if r.row.Scripted && s.row.Lead && !s.hasLeft() {
		r.row.ScriptLasted = max(r.row.ScriptLasted, int64(lasted))
		for _, kept := range r.kept {
			kept.chargeUpTo(kept.leastCharge())
		}
	}
	s.chargeUpTo(max(int64(lasted), s.leastCharge()))
	if r.row.NodeSeconds != used || s.hasLeft() {
		f.save(r)
	}
}

// leastCharge is the script's time, since a script may use any of its run's nodes whose machine is there.
func (s *share) leastCharge() int64 {
	if s.row.Vanished {
		return 0
	}
	return s.scriptTime()
}

// chargeEnd is charge for a share whose agent has given an account of its end. Nobody pays for a
// slow kill, or for a node that went on standing by for a script that had ended.
func (f *Fleet) chargeEnd(s *share, end *wire.ShareState, lasted time.Duration) {
	r := s.run
	s.row.Vanished = end.Ran && end.Inferred && s.row.Window.GetIncarnation() != s.agent.incarnation
	s.row.Grace = int64(core.KillGrace)
	if end.Stopped != 0 {
		grace := max(0, end.Ended-end.Stopped)
		s.row.Grace = min(grace, s.row.Grace+int64(r.extraGrace()))
		lasted = max(0, lasted-time.Duration(grace-s.row.Grace))
	} else if s.row.GivenUp != 0 {
		s.row.Grace = 0 // It outlasted the script for its silence, and no grace is known of.
	}
	if end.HeldUp != 0 {
		// Its watchdog saw the exit only on waking.
		lasted = min(lasted, time.Duration(r.row.Task.Limit+s.row.Grace))
	}
	script := r.row.Scripted && s.row.Lead
	if r.row.Scripted && !script {
		r.row.Graces += float64(len(s.row.Nodes)) * time.Duration(s.row.Grace).Seconds()
	}
	if !script && r.Status.ScriptEnded != 0 {
		lasted = min(lasted, time.Duration(s.scriptTime()+s.row.Grace))
	}
	f.charge(s, s.chargeable(lasted))
	if script && end.Ran {
		for _, kept := range r.kept {
			kept.setCharge(min(kept.row.Charged, kept.scriptTime()+kept.row.Grace))
		}
		f.save(r)
	}
}

// chargeFarewell follows the charge of a share that was stopped for its script to start again. The
// run keeps its other nodes throughout that script's grace, however soon their own shares end.
func (s *share) chargeFarewell(end *wire.ShareState) {
	row := s.run.row
	if s.row.Leave != restarted || !end.Ran || end.Stopped == 0 {
		return
	}
	row.Farewell = cmp.Or(row.Farewell, &rows.FleetFarewell{})
	bill, nodes := row.Farewell, float64(len(s.row.Nodes))
	grace := min(time.Duration(end.Ended-end.Stopped), core.KillGrace+s.run.extraGrace()).Seconds()
	if s.row.Lead {
		bill.Grace = grace
	} else {
		bill.Nodes, bill.Paid = bill.Nodes+nodes, bill.Paid+nodes*grace
	}
	owed := max(0, bill.Nodes*bill.Grace-bill.Paid)
	bill.Paid, row.FormerSeconds = bill.Paid+owed, row.FormerSeconds+owed
}

// noteWait comes before an ended share's nodes are freed. Late word may yet show that the script lasted until now.
func (f *Fleet) noteWait(s *share) {
	if r := s.run; r.row.Scripted && r.Status.ScriptEnded == 0 && !s.row.Lead && !s.hasLeft() && !s.row.Vanished {
		had := f.env.Now().Sub(max(s.start(), core.Time(r.Status.Started)))
		r.row.Waited += float64(len(s.row.Nodes)) * max(0, had-time.Duration(s.row.Charged)).Seconds()
		r.row.Waiters += int32(len(s.row.Nodes))
		r.row.WaitersPaid += float64(len(s.row.Nodes))*time.Duration(s.row.Charged).Seconds() + s.lagSeconds()
		f.save(r)
	}
}

// used is what an ended run costs. Nodes that stood by are free unless their script is known to have begun.
func (r *Run) used() float64 {
	row := r.row
	switch {
	case row.Scripted && (r.Status.ScriptUnstarted || !jobspec.Began(r.Status)):
		return 0
	case row.Nodes > 0 && !r.servesHetjob():
		// Its other nodes may have been charged, and freed, before the script's end was heard of, or its machine given up.
		script := max(0, float64(row.Nodes)*time.Duration(row.ScriptLasted).Seconds()-row.Lags)
		// Those that waited owe for no more than their own part of its time. Format 6 did not count them.
		owed := row.Waited
		if row.Waiters > 0 {
			owed = min(owed, max(0, float64(row.Waiters)*time.Duration(row.ScriptLasted).Seconds()-row.WaitersPaid))
		}
		return row.FormerSeconds + max(min(row.NodeSeconds, script+row.Graces), min(row.NodeSeconds+owed, script))
	}
	return row.FormerSeconds + row.NodeSeconds
}

// adoptScript gives a loaded run of formats 1 to 4 what bounds its charge: its script's end if that has been
// charged for, and otherwise the count of its nodes.
func (r *Run) adoptScript() {
	row, status := r.row, r.Status
	switch {
	case !row.Scripted || row.Nodes > 0 || status.ScriptEnded != 0 || r.changed():
	case r.lead != nil || slices.ContainsFunc(r.lost, func(s *share) bool { return s.row.Lead }):
		names, _ := hostlist.Expand(status.Nodes) // The fleet wrote it.
		row.Nodes = int32(len(names))
	case row.ScriptLasted > 0 && !r.leased():
		status.ScriptEnded = max(row.Start, status.Started) + row.ScriptLasted
	}
}

func (s *share) chargeUpTo(lasted int64) { s.setCharge(max(lasted, s.row.Charged)) }

func (s *share) setCharge(lasted int64) {
	sum := &s.run.row.NodeSeconds
	if s.hasLeft() {
		sum = &s.run.row.FormerSeconds
	}
	*sum += float64(len(s.row.Nodes)) * time.Duration(lasted-s.row.Charged).Seconds()
	s.row.Charged = lasted
}

// lasted returns how long a share ran, given its agent's account of its end.
func (s *share) lasted(end *wire.ShareState) time.Duration {
	lasted := ranFor(end)
	if end.Outcome != wire.Outcome_OUTCOME_NOT_STARTED && s.row.Window.GetIncarnation() != s.agent.incarnation {
		// If the machine restarted under the share, the account has no length.
		return max(lasted, s.lastedInTouch())
	}
	return lasted
}

// lastedInTouch returns how long a share is known to have run before its agent was lost.
// Only the agent's own word adds to that, since nobody should pay for a dead machine.
func (s *share) lastedInTouch() time.Duration {
	r := s.run
	if !s.started {
		return 0
	}
	if s.row.InTouch != nil {
		return time.Duration(s.row.GetInTouch()) // Its agent has been back since, without it.
	}
	start := max(r.lastStart, core.Time(r.Status.Started), core.Time(s.row.Recruit.GetStart()))
	frozen := r.row.Frozen
	if !s.frozen {
		frozen = s.row.Frozen // The others may have been frozen before it came, or after it went.
	}
	until := s.agent.lostAt
	if r.delivers() {
		until = min(until, core.Time(r.Status.Stopped)) // The wait for its tunnels is free.
	}
	return min(max(0, until.Sub(start)-time.Duration(frozen)), time.Duration(r.row.Task.Limit+r.row.Task.GetGrace()))
}

// noteAlive dates a report by the agent's own clock, with room for drift, because it may
// have waited for a paused leader. It comes before the report changes heard and offset.
func (p *peer) noteAlive(report *wire.FromAgent, now, steady core.Time) {
	if report.GetGreeting() == nil && p.heard >= steady {
		gap := core.Time(report.GetClock()).Sub(p.heard.Add(p.offset))
		now = min(now, p.aliveAt.Add(gap+gap/100))
	}
	p.aliveAt = now
}
