package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A scheduler that has lost writes begins a new epoch. Whatever an earlier epoch started is old. The invariants:
//  1. Every old share is stopped with its grace, whether or not the ledger has it. None is taken over.
//  2. While the fleet is closed no node is free, since any of them may be in the hands of an old script.
//  3. A frozen share is thawed for its grace only if no later attempt of its job can have begun.

type epochState struct {
	number uint64
	// since is when this leader entered it, and stirred when it last told an old share to thaw or to stop.
	since, stirred core.Time
	// lastOrder is the last that any agent had from an earlier epoch. It is known in full once allHeard is set.
	lastOrder core.Time
	allHeard  bool
	ended     []OldStart
}

// An oldShare has been told to start by an earlier epoch, and its end has not been heard.
type oldShare struct {
	job uint64
	// label is nil if the ledger has the share, and so follows it to its end.
	label *wire.StartLabel
	// frozenAt is in site time, and zero unless the share is frozen.
	frozenAt core.Time
	told     bool
}

// An OldStart is a run of an earlier epoch that the ledger lacks, as the agent with its script tells of its end.
type OldStart struct {
	Job   uint64
	Label *wire.StartLabel
	Run   *wire.RunStatus
}

// EnterEpoch follows Start, and is repeated for each new epoch.
func (f *Fleet) EnterEpoch(number uint64, closed bool) {
	f.epoch = epochState{number: number, since: f.env.Now(), ended: f.epoch.ended}
	if f.SetClosed(closed); number == 0 {
		return
	}
	for i := range f.agents {
		f.outdate(&f.agents[i])
	}
	old := slices.DeleteFunc(slices.Collect(maps.Keys(f.runs)), func(id RunID) bool { return !f.IsOld(id) })
	slices.SortFunc(old, func(a, b RunID) int {
		return cmp.Or(cmp.Compare(a.Job, b.Job), cmp.Compare(a.Attempt, b.Attempt), cmp.Compare(a.Piece, b.Piece))
	})
	for _, id := range old {
		f.Kill(id, wire.Outcome_OUTCOME_REQUEUED)
	}
}

// outdate takes all that an agent in touch has for old. Any other's inventory will show what it has.
func (f *Fleet) outdate(p *peer) {
	if p.cleared = false; p.state != present {
		return
	}
	for _, s := range f.sharesOn(p) {
		if s.mayStart() && !s.row.Kept {
			p.noteOld(s.row.Id, &oldShare{job: s.row.Job})
		}
	}
	for id, s := range p.strays { //nolint:gocritic // each is noted alone
		if s.going {
			p.noteOld(id, &oldShare{job: s.job, label: s.label})
		}
	}
	f.stopAllOld(p)
}

// IsOld reports whether the ledger has a run from an earlier epoch.
func (f *Fleet) IsOld(id RunID) bool {
	return f.runs[id] != nil && f.runs[id].row.Epoch != f.epoch.number
}

// SetClosed says whether all nodes are kept out of use.
func (f *Fleet) SetClosed(closed bool) {
	if closed == f.pool.closed {
		return
	}
	f.pool.closed = closed
	for n := range f.pool.nodes {
		f.pool.update(int32(n))
		f.stir(int32(n))
	}
}

// labelOf returns what a share's agent will tell a later epoch.
func (f *Fleet) labelOf(s *share) *wire.StartLabel {
	r := s.run
	switch {
	case s.row.Lead && !f.env.Faultless():
	case r.row.Epoch == 0:
		return nil
	default:
		return &wire.StartLabel{Epoch: r.row.Epoch}
	}
	task := r.row.Task
	label := &wire.StartLabel{Epoch: r.row.Epoch, Attempt: r.ID.Attempt, Nodes: r.Status.Nodes}
	if !r.leased() {
		label.User, label.Account, label.Name, label.Limit = task.User, task.Account, task.Name, task.Limit
		label.Portion, label.Preemptible = r.Status.Portion, task.Preemptible
		if r.row.Scripted && f.KeyOf != nil {
			label.Key = f.KeyOf(r.ID.Job)
		}
	}
	return label
}

// Lacks reports whether the ledger knows nothing of one of an agent's shares.
func (f *Fleet) Lacks(agent int, share uint64) bool {
	return f.shares[share] == nil && f.agents[agent-1].lost[share] == nil
}

// findOld comes before anything else is made of an inventory.
func (f *Fleet) findOld(p *peer, inventory *wire.FromAgent) {
	for _, last := range inventory.LastOrders {
		if last.Epoch != f.epoch.number {
			f.epoch.lastOrder = max(f.epoch.lastOrder, f.siteTime(p, core.Time(last.At)))
		}
	}
	p.old = nil
	for _, state := range inventory.Shares {
		if state.Phase != wire.ShareState_PHASE_UNSPECIFIED && state.Label.GetEpoch() != f.epoch.number {
			old := &oldShare{job: state.Job, frozenAt: f.frozenAt(p, state), told: p.lost[state.Share] != nil}
			if f.Lacks(p.number, state.Share) {
				old.label = state.Label
			}
			p.noteOld(state.Share, old)
		}
	}
}

func (p *peer) noteOld(id uint64, old *oldShare) {
	if p.old == nil {
		p.old = map[uint64]*oldShare{}
	}
	p.old[id], p.cleared = old, false
}

func (f *Fleet) frozenAt(p *peer, state *wire.ShareState) core.Time {
	if state.FrozenAt == 0 {
		return 0
	}
	return f.siteTime(p, core.Time(state.FrozenAt))
}

// hearOld takes an agent's account of any share.
func (f *Fleet) hearOld(p *peer, state *wire.ShareState) {
	switch old := p.old[state.Share]; {
	case old == nil:
	case state.Phase != wire.ShareState_PHASE_ENDED:
		old.frozenAt = f.frozenAt(p, state)
		f.stopOld(p, state.Share)
	default:
		delete(p.old, state.Share)
		if old.label.GetAttempt() != 0 && state.Ran {
			f.epoch.ended = append(f.epoch.ended, OldStart{old.job, old.label, f.describeOld(p, old.label, state)})
		}
	}
}

func (f *Fleet) describeOld(p *peer, label *wire.StartLabel, end *wire.ShareState) *wire.RunStatus {
	ended := f.siteTime(p, core.Time(end.Ended))
	if end.Rebooted {
		ended = f.env.Now()
	}
	run := &wire.RunStatus{
		Nodes: label.Nodes, Portion: label.Portion, Started: int64(ended) - max(0, end.Ended-end.Started), Ended: int64(ended),
		Outcome: end.Outcome, ExitCode: end.ExitCode, Wish: end.Wish, Output: end.Output, Error: end.Error,
		ExitedWithZero: end.Output != "" && jobspec.ZeroInGrace(end), // Only a script has an output file.
		ZeroAtDown:     end.Output != "" && jobspec.ZeroAtDown(end),
	}
	run.NodeSeconds = new(jobspec.Machines(jobspec.CountNodes(run), run) * ranFor(end).Seconds())
	return run
}

// TakeOldStarts returns those that have ended since the last call.
func (f *Fleet) TakeOldStarts() (ended []OldStart) {
	ended, f.epoch.ended = f.epoch.ended, nil
	return ended
}

// awaitsThaw reports whether a share must not be told to stop yet, since it is frozen and would then have no grace.
// A later attempt begins only once the last is frozen, and so needs an order that is later than that.
func (f *Fleet) awaitsThaw(p *peer, share uint64) bool {
	old := p.old[share]
	return old != nil && !old.told && f.pool.closed && old.frozenAt > f.epoch.lastOrder
}

func (f *Fleet) stopAllOld(p *peer) {
	for _, id := range slices.Sorted(maps.Keys(p.old)) {
		f.stopOld(p, id)
	}
}

func (f *Fleet) stopOld(p *peer, id uint64) {
	switch old := p.old[id]; {
	case old.told:
	case !f.awaitsThaw(p, id):
		old.told, f.epoch.stirred = true, f.env.Now()
		if s := f.shareOn(p, id); s != nil && s.run.decided() {
			f.sendStop(s)
		} else {
			// Nobody will say when a piece that others need is needed no more, so that goes on for most of its grace.
			f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: &wire.KillShare{Share: id, Outcome: wire.Outcome_OUTCOME_REQUEUED, Deferred: true}}})
		}
	case f.epoch.allHeard:
		f.epoch.stirred = f.env.Now()
		overtime := f.env.Now().Sub(old.frozenAt) + agent.OldestRenewal // Or it might thaw only to time out.
		f.sendRenewals(p, &wire.Renewal{Share: id, Fence: int64(p.reading().Add(f.fence())), Overtime: int64(overtime), Turn: unturned})
	}
}

// FollowOldShares reports whether they have all surely stopped. Lingering is as for Machines, and dead lists, in order, the agents
// that an admin has declared so. No script goes on for longer than unheard with no word, or has a longer grace than grace.
func (f *Fleet) FollowOldShares(lingering, dead []int32, unheard, grace time.Duration) (stopped bool) {
	e, now := &f.epoch, f.env.Now()
	var silent, busy bool
	for i := range f.agents {
		p := &f.agents[i]
		_, isDead := slices.BinarySearch(dead, int32(p.number))
		switch {
		case p.state == present:
			p.cleared = len(p.old) == 0
			busy = busy || !p.cleared
		case !p.cleared && !isDead && f.inUse(p.number, lingering):
			silent = silent || now < max(e.since, p.heard).Add(unheard)
		}
	}
	if !silent && !e.allHeard {
		e.allHeard = true
		for i := range f.agents {
			f.stopAllOld(&f.agents[i])
		}
	}
	// A process that outlasts SIGKILL keeps only its own node.
	return !silent && (!busy || now >= max(e.since, e.stirred).Add(unheard+grace)) && !f.HasForgottenStageIn()
}
