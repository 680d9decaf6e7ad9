package fleet

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A window is placed as if the agent's clock reading had taken no time to
// arrive. So it can never be late, and is early by at most the round trip.
const (
	// goodTrip is the longest round trip that is accepted at the first try.
	goodTrip = 400 * time.Millisecond
	// worstTrip is the longest that ever is. A start that is this early is still
	// inside core.ArmAhead, so a slow disk or link need not stop every workflow.
	worstTrip = 3 * goodTrip
	// armingRetry is how often a run that is short of nodes looks for spares.
	armingRetry = 100 * time.Millisecond
)

// openWindow fixes a share's window for good, from its agent's latest reading.
func (f *Fleet) openWindow(s *share) {
	opens := core.Time(s.run.row.Start).Add(s.agent.offset)
	s.row.Window = &wire.Window{
		Incarnation: s.agent.incarnation, Machine: s.agent.machine, Place: s.agent.place,
		Opens: int64(opens), Closes: int64(opens.Add(jobspec.StartDeadline(s.run.row.Task))),
	}
	f.chooseArbiters(s)
	f.saveShare(s)
}

func (f *Fleet) setArmed(s *share, armed bool) {
	switch {
	case armed && !s.armed:
		s.run.unarmed--
	case !armed && s.armed:
		s.run.unarmed++
	}
	s.armed = armed
}

// heardArmed takes an agent's answer to an order to arm.
func (f *Fleet) heardArmed(s *share, port int32) {
	r := s.run
	if s.row.Window != nil || s.asked == 0 || r.decided() {
		return
	}
	s.tries++
	switch trip := f.env.Now().Sub(s.asked); {
	case r.leased() && r.inherited && !f.env.InStep(core.ParentGroup):
		// The parent may have sent Go on the strength of the last leader's clock.
		s.asked = 0 // The next review asks again.
	case r.leased() && trip > min(time.Duration(s.tries)*goodTrip, worstTrip):
		f.sendArm(s)
	default:
		if s.row.Lead && port != r.Status.Port {
			f.revise(r).Port = port
		}
		f.openWindow(s)
		f.setArmed(s, true)
		if r.Going {
			f.sendStart(s)
		}
	}
}

// passGate keeps Ready true to the shares, and passes Go on once both are there.
func (f *Fleet) passGate(r *Run) {
	if ready := r.unarmed == 0 && r.vetting == 0; ready != r.Ready {
		r.Ready = ready
		f.notify(r)
	}
	switch {
	case !r.Ready || r.row.Meeting == nil:
	case f.env.Now() >= r.deadline():
		f.miss(r, "the start came too late")
	case leadMoved(r):
		f.miss(r, lostLead)
	default:
		r.Going, r.row.Going = true, true
		f.save(r)
		f.notify(r)
		f.startAll(r)
	}
}

func (f *Fleet) startAll(r *Run) {
	f.forShares(r, urgent, func(s *share) {
		if !r.decided() {
			f.sendStart(s)
		}
	})
}

const lostLead = "the node at which its partners were to meet it was lost"

// leadMoved reports whether partners would look for the run's script in the wrong place.
func leadMoved(r *Run) bool {
	leads := r.row.Meeting.GetLeads()
	return r.row.Scripted && int(r.ID.Piece) < len(leads) && leads[r.ID.Piece] != r.Status.Lead
}

// reviewArming swaps the shares whose agents have dropped or stalled, and
// returns when to look again.
func (f *Fleet) reviewArming(r *Run) core.Time {
	now := f.env.Now()
	switch {
	case r.decided() || r.Going && r.unarmed == 0 || r.changed():
		return core.Never
	case now >= r.deadline() && r.unarmed == 0:
		f.miss(r, "no go came in time")
		return core.Never
	case now >= r.deadline():
		f.miss(r, "some of its nodes could not be armed in time")
		return core.Never
	case r.unarmed == 0:
		return r.deadline()
	}
	var stalled, unasked []*share
	for _, s := range r.shares {
		switch {
		case s.armed || s.agent.state == awaited:
		case s.agent.state == silent || s.asked != 0 && now.Sub(s.asked) >= worstTrip:
			stalled = append(stalled, s)
		case s.asked == 0 && !r.asking:
			unasked = append(unasked, s)
		}
	}
	if unasked != nil {
		f.armAll(r, unasked)
	}
	if r.leased() && f.swapStalled(stalled) == f.slice {
		return now
	}
	return min(now.Add(armingRetry), r.deadline())
}

// swapStalled replaces as many shares as it can, up to a slice, on agents that are not stalled.
func (f *Fleet) swapStalled(stalled []*share) (swapped int) {
	for _, s := range stalled {
		f.pool.setOpen(s.agent.number, false)
	}
	for _, s := range stalled {
		if swapped < f.slice && f.canReplace(s) {
			f.disown(s.agent, s.row.Id, s.row.Job, s.row.Nodes, false)
			f.retire(s)
			f.replace(s)
			swapped++
		}
	}
	for _, s := range stalled {
		f.pool.setOpen(s.agent.number, s.agent.state == present)
	}
	f.effort.steps += swapped
	return swapped
}

// swapEnded replaces a retired share that never started, if there is time and room.
// A window that has closed by its agent's clock shows that there is no time,
// whatever this leader's clock says.
func (f *Fleet) swapEnded(s *share, end *wire.ShareState) bool {
	r := s.run
	closed := s.row.Window != nil && end.Ended >= s.row.Window.Closes
	if !r.leased() || closed || end.CostsTry || end.Detail == agent.PortTaken || f.env.Now() >= r.deadline() || !f.canReplace(s) {
		return false
	}
	if !s.row.Lead && (s.endpoint != nil || end.Endpoint != nil) {
		f.revise(r).Swaps++ // The script's roster is out of date, even if the same node is taken again.
	}
	f.replace(s)
	f.reviewSoon(r)
	return true
}

func (f *Fleet) canReplace(s *share) bool {
	defer f.hide(s.run.row.Task.Exclude)()
	return f.covers(s.run.ID, f.byLot(s))
}

// replace has the run renamed before the batch ends, and so before the new shares can be armed.
func (f *Fleet) replace(old *share) {
	r := old.run
	defer f.hide(r.row.Task.Exclude)()
	for _, s := range f.place(r, f.byLot(old), old.agent.number, old.row.Lead) {
		f.sendArm(s)
	}
	if !r.renamed {
		r.renamed, f.renamed = true, append(f.renamed, r)
	}
}

func (f *Fleet) rename(r *Run) {
	r.renamed = false
	if r.Status.Ended != 0 {
		return
	}
	f.name(r, f.revise(r))
	if leadMoved(r) && !r.decided() {
		f.miss(r, lostLead)
	}
	f.sendRoster(r)
}
