package fleet

import (
	"maps"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A stray is a share that an agent has and the ledger does not, or has written
// off. Its nodes are out of use until the agent says that it has ended.
type stray struct {
	job   uint64
	nodes []int32
	going bool
	label *wire.StartLabel
}

// reconcile compares the ledger with an agent's inventory, and repeats the
// orders that the agent has missed.
func (f *Fleet) reconcile(p *peer, inventory *wire.FromAgent) {
	p.misplaced, f.warnings = inventory.Greeting.Layout != agent.Layout(f.cluster, p.number), nil
	if p.misplaced {
		if p.state != silent {
			f.silence(p)
		}
		return
	}
	returned := p.state == silent
	f.welcome(p)
	f.findOld(p, inventory)
	p.incarnation, p.strays, p.reach = inventory.Greeting.Incarnation, nil, inventory.Reach
	p.machine, p.place = inventory.Greeting.Machine, inventory.Greeting.Place
	p.host, p.keepsProgress = inventory.Greeting.Host, inventory.Greeting.Progress != nil
	if p.unconfined != inventory.Greeting.Unconfined {
		p.unconfined, f.unconfined = inventory.Greeting.Unconfined, nil
	}
	if p.noCgroup != inventory.Greeting.NoCgroup {
		p.noCgroup, f.noCgroup = inventory.Greeting.NoCgroup, nil
	}
	for _, n := range f.cluster.Agents[p.number-1].Nodes {
		f.pool.nodes[n].down, f.pool.nodes[n].stray = false, false
		f.pool.update(int32(n))
	}
	f.markDown(p, inventory.Down, true)
	f.hearTroubles(p, inventory.Troubles)
	f.hearSteps(p, inventory)
	if len(f.nodesOf(p, IsUnfit)) > 0 { // The last session or leader may have taken a check with it.
		f.sendCheck(p, nil)
	}

	// Strays come first, so that nothing below can pick their nodes.
	states := make(map[uint64]*wire.ShareState, len(inventory.Shares))
	for _, state := range inventory.Shares {
		if state.Phase == wire.ShareState_PHASE_ENDED {
			continue // The agent is about to forget it.
		}
		states[state.Share] = state
		if s := f.shareOn(p, state.Share); s == nil || s.row.Kept {
			f.disown(p, state.Share, state.Job, state.Nodes, state.Phase != wire.ShareState_PHASE_UNSPECIFIED)
			s := p.strays[state.Share]
			s.label = state.Label
			p.strays[state.Share] = s
		}
	}
	f.killDoubles(p)
	shares := f.sharesOn(p)
	for _, s := range shares {
		s.asked = 0 // The inventory answers no order to arm.
		f.dropInquiry(s)
	}
	f.hearReport(p, inventory.Shares)
	f.reconcileLost(p, states)
	for _, s := range shares {
		if s.run.Status.Silence != nil {
			f.reviewSoon(s.run)
		}
		if f.shares[s.row.Id] != s || s.row.Kept || s.inquiry != nil && states[s.row.Id] == nil {
			continue
		}
		if !s.counted {
			f.count(s, true)
		}
		if returned {
			f.notify(s.run) // Take may have changed.
		}
		if state := states[s.row.Id]; state != nil {
			f.resume(s, state.Phase)
		} else {
			f.restore(s)
		}
		f.progress(s.run)
	}
}

// resume picks up a share that its agent has, and that has not ended.
func (f *Fleet) resume(s *share, phase wire.ShareState_Phase) {
	if s.row.InTouch != nil {
		s.row.InTouch = nil
		f.saveShare(s)
	}
	switch r := s.run; {
	case r.decided():
		f.sendStop(s)
		f.sendSignals(s)
	case s.hasLeft():
		f.stopIfLeft(s)
		f.sendSignals(s)
	case phase != wire.ShareState_PHASE_UNSPECIFIED:
		f.sendLease(s)
		f.sendSignals(s)
		f.sendCues(s)
		if s.row.Lead {
			f.sendRoster(r)
			f.sendPlaces(r)
		}
	case s.row.Window == nil:
		f.sendArm(s)
	case r.Going:
		f.sendStart(s)
	default:
		f.setArmed(s, true)
		f.vet(s)
	}
}

// neverOrdered is asked of a share that its agent does not have. An agent forgets an end
// only after the ledger has, so if it is the same process, no order reached it.
func (s *share) neverOrdered() bool {
	return !s.mayStart() || !s.started && s.row.Window.Incarnation == s.agent.incarnation
}

// leftBehind reports whether a share was given to a machine that its agent's has replaced, or a script's
// share to a copy of its agent elsewhere. The agent knows nothing of what runs there.
func (s *share) leftBehind() bool {
	w, p := s.row.Window, s.agent
	return s.mayStart() && (w.Machine != anyMachine && w.Machine != p.machine || s.run.row.Scripted && w.Place != 0 && w.Place != p.place)
}

// mayOutlive reports whether a share's loss was inferred from a copy of its record, away from where it runs.
func (s *share) mayOutlive(end *wire.ShareState) bool {
	return end.Inferred && jobspec.Lost(end.Outcome) && s.leftBehind()
}

// giveUpLeftBehind treats a share that was left behind like one on a silent machine.
func (f *Fleet) giveUpLeftBehind(s *share) {
	f.giveUp(s, f.surelyStopped(s), s.failure("the machine of "+f.hostList(s.row.Nodes)+" was replaced"))
	f.reviewLost(s.run) // The run must not end without its fence.
	f.reviewSoon(s.run)
}

// restore deals with a share that its agent does not have.
func (f *Fleet) restore(s *share) {
	switch r := s.run; {
	case s.leftBehind():
		f.giveUpLeftBehind(s)
	case f.mayOrderAgain(s):
		f.orderAgain(s)
	case f.missedRestart(s):
		f.afterLooks(s, f.restartAfresh)
	case !s.neverOrdered():
		f.afterLooks(s, f.lose)
	case f.restoreUnordered(s):
	case r.decided():
		f.retire(s)
		f.noteUnordered(s)
		f.charge(s, 0)
		f.keep(s)
	case s.mayStart():
		f.sendStart(s)
	default:
		s.row.Window = nil
		f.saveShare(s)
		f.setArmed(s, false)
		f.sendArm(s)
		f.reviewSoon(r)
	}
}

// disown keeps a stray's nodes out of use. One that is only armed is disarmed.
// One of this epoch that is going is left to its limit or lease, unless its job runs again.
func (f *Fleet) disown(p *peer, id, job uint64, nodes []int32, going bool) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n int32) bool { return !f.hosts(p.number, n) })
	if p.strays == nil {
		p.strays = map[uint64]stray{}
	}
	p.strays[id] = stray{job: job, nodes: nodes, going: going}
	f.markStray(nodes, true)
	if !going {
		f.sendKill(p, id, wire.Outcome_OUTCOME_KILLED_ALONE)
	}
}

// killDoubles kills those of an agent's strays whose jobs have runs, as after a second copy of the
// agent has denied them. For the others, that is left to their jobs' next runs.
func (f *Fleet) killDoubles(p *peer) {
	for _, id := range slices.Sorted(maps.Keys(p.strays)) {
		switch s := p.strays[id]; {
		case !s.going || p.lost[id] != nil:
		case f.hasRun(s.job):
			f.killStray(p, id)
		case !slices.Contains(f.strayOn[s.job], p):
			f.strayOn[s.job] = append(f.strayOn[s.job], p)
		}
	}
}

// killStray leaves an old share its grace, for as long as nothing can start beside it.
func (f *Fleet) killStray(p *peer, id uint64) {
	if p.old[id] != nil && f.pool.closed {
		return
	}
	order := &wire.KillShare{Share: id, Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, AtOnce: true}
	f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: order}})
}

// KillStrays is for a job that has finished, or a workflow that waits and whose next run may be on other clusters.
func (f *Fleet) KillStrays(job uint64) {
	for _, p := range f.strayOn[job] {
		for _, id := range p.straysOf(job) {
			f.killStray(p, id)
		}
	}
}

// straysOf returns a job's in order, but for those that were written off.
func (p *peer) straysOf(job uint64) (ids []uint64) {
	for id, s := range p.strays { //nolint:gocritic // sorted below
		if s.job == job && p.lost[id] == nil {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

func (f *Fleet) hasRun(job uint64) bool { return f.runsByJob[job] != nil }

func (f *Fleet) addRun(r *Run) {
	f.unlist(f.runs[r.ID])
	f.runs[r.ID], f.runsByJob[r.ID.Job] = r, append(f.runsByJob[r.ID.Job], r)
}

func (f *Fleet) dropStray(p *peer, id uint64) {
	if s, ok := p.strays[id]; ok {
		delete(p.strays, id)
		f.markStray(s.nodes, false)
		f.dropHearing()
	}
}

func (f *Fleet) markStray(nodes []int32, stray bool) {
	for _, n := range nodes {
		f.pool.nodes[n].stray = stray
		f.pool.update(n)
		f.stir(n)
	}
	f.warnings = nil
}
