package fleet

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A share is frozen at its fence, a deadline on its machine's own clock. The invariants:
//  1. A renewal reaches a fixed time past a reading that the agent sent.
//  2. Before it is sent, a saved row gives a time by which that reading had come.
//  3. Only the shares of a run that has started are renewed, and none that is given up.
//
// So any leader can tell when a silent share has surely stopped.
const (
	// usualFence outlasts a ten-minute outage that begins just before a renewal is due.
	usualFence = 12 * time.Minute
	// A report is answered with a renewal if the last is renewEvery old. With a reading at
	// least each clockRefresh, none is ever as old as oldestRenewal.
	renewEvery    = 20 * time.Second
	oldestRenewal = agent.OldestRenewal
	// renewAhead is how far ahead the saved time is put, which makes the writes few.
	renewAhead = 30 * time.Second
	// firstMargin is by how much the first fence outlasts the node timeout. It is short so
	// that a job sent to a machine that had just died need not wait for the usual one.
	firstMargin = 15 * time.Second
	// overtimeStep rounds overtime up, so that shares that thaw one by one seldom raise it.
	overtimeStep = 5 * time.Second
)

// fence returns how far a renewal reaches.
func (f *Fleet) fence() time.Duration { return fenceFor(f.nodeTimeout) }

func fenceFor(nodeTimeout time.Duration) time.Duration {
	return max(usualFence, nodeTimeout+oldestRenewal)
}

// LongestUnheard returns for how long any script can go on once its scheduler has stopped.
func LongestUnheard(nodeTimeout time.Duration) time.Duration {
	fence := fenceFor(nodeTimeout)
	return core.ArmAhead + fence + slackFor(fence)
}

// surelyEnded returns when a share that hears no more will have ended, unless it is frozen first.
func (f *Fleet) surelyEnded(s *share) core.Time {
	r := s.run
	life := core.StartDeadline + time.Duration(r.row.Task.Limit) + r.extraGrace()
	if s.row.Recruit != nil {
		life += core.StartDeadline // Its limit counts from the run's last start, and then from its own.
	}
	if s.mayStandBy() && life+r.Overtime() >= time.Duration(r.row.Fence)-oldestRenewal {
		life += oldestRenewal // With its limit so near its fence, it outwaits a script that may be frozen.
	}
	if lease := time.Duration(r.lease); r.leased() && (lease < life || r.Status.Started == 0) {
		life = lease
	}
	return f.surelyAfter(core.Time(r.row.Start), life+r.Overtime()).Add(core.KillGrace)
}

// surelyStopped returns when it will have ended, or be frozen.
func (f *Fleet) surelyStopped(s *share) core.Time {
	r := s.run
	start, dead := core.Time(r.row.Start), f.surelyEnded(s)
	switch {
	case r.row.Fence == 0:
		return dead
	case r.Status.Started == 0:
		return min(dead, f.surelyAfter(start, time.Duration(r.row.FirstFence)))
	}
	return min(dead, f.surelyAfter(max(s.start(), s.agent.renewed), time.Duration(r.row.Fence)))
}

// mayStandBy reports whether the share may be running the tasks of another's script. An ended run no longer knows of a hetjob.
func (s *share) mayStandBy() bool {
	r := s.run
	return r.row.Scripted && (!s.row.Lead || r.ID.Piece > 0 && (r.script == nil || r.script.Hetjob))
}

// surelyAfter returns a time by which an agent will have seen d pass since t, and acted on it.
func (f *Fleet) surelyAfter(t core.Time, d time.Duration) core.Time {
	// However site time has jumped, what came before that had happened just after it.
	return max(t, f.env.SteadySince().Add(core.ArmAhead)).Add(d + slackFor(d))
}

// slackFor covers a slow clock on the agent, and the time that a signal takes.
func slackFor(d time.Duration) time.Duration { return time.Second + d/100 }

// renewable reports whether the share should go on, if only for a long grace, and may need a renewal for that.
func (s *share) renewable() bool {
	r := s.run
	outlastsFirst := r.longestLife() >= time.Duration(r.row.FirstFence) || s.row.Turn > 0
	goesOn := !r.decided() || r.extraGrace() > 0
	return r.row.Fence != 0 && (outlastsFirst || s.headStart() > 0) && r.Status.Started != 0 && goesOn && !s.row.Kept
}

// longestLife returns for how long after its start a share of the run may have processes, unless it is frozen.
func (r *Run) longestLife() time.Duration {
	return core.StartDeadline + time.Duration(r.row.Task.Limit) + core.KillGrace + r.extraGrace()
}

// renewAgent renews an agent's shares, if that is due. An idle agent is sent nothing.
func (f *Fleet) renewAgent(p *peer) {
	if p.state != present || p.heard < p.renewDue || f.env.Faultless() {
		return
	}
	p.renewDue = p.heard.Add(renewEvery)
	var renewals []*wire.Renewal
	for _, s := range f.sharesOn(p) {
		// A frozen one waits for its overtime, without which it might thaw only to time out.
		if s.renewable() && !s.frozen {
			renewals = append(renewals, f.renewal(s))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(p.strays)) {
		if p.strays[id].going && p.lost[id] == nil && f.shares[id] == nil && (p.old[id] == nil || p.old[id].frozenAt == 0) {
			renewals = append(renewals, &wire.Renewal{Share: id, Fence: int64(p.reading().Add(f.fence())), Turn: unturned})
			f.saveHearing() // A leader that has been deposed may only be ignorant of the share, and must not get this out.
		}
	}
	f.sendRenewals(p, renewals...)
}

func (f *Fleet) renewShare(s *share) {
	if s.renewable() && s.agent.state == present {
		f.sendRenewals(s.agent, f.renewal(s))
	}
}

// renewal returns one that must be sent in this batch, and sees to invariant 2.
func (f *Fleet) renewal(s *share) *wire.Renewal {
	p, row := s.agent, s.run.row
	p.renewed = max(p.renewed, p.heard)
	if saved := f.hearing.row; int64(p.renewed) > saved.Renewed {
		saved.Renewed = int64(p.renewed.Add(renewAhead))
		f.saveHearing()
	}
	overtime := row.Overtime - s.row.Recruit.GetRegained() + int64(s.headStart())
	return &wire.Renewal{Share: s.row.Id, Fence: int64(p.reading()) + row.Fence, Overtime: overtime, Turn: f.nextTurn(s)}
}

// reading returns the agent's clock in its latest report.
func (p *peer) reading() core.Time { return p.heard.Add(p.offset) }

func (f *Fleet) sendRenewals(p *peer, renewals ...*wire.Renewal) {
	if len(renewals) > 0 {
		f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Renew{Renew: &wire.RenewFences{Renewals: renewals}}})
	}
}

// noteStart follows the start of a run's last share, and replaces their first fences.
func (f *Fleet) noteStart(r *Run) {
	f.revise(r).Started = int64(r.lastStart)
	f.renewAll(r)
}

func (f *Fleet) renewAll(r *Run) {
	f.forShares(r, brisk, func(s *share) {
		if s.frozen {
			f.thawSoon(r)
		} else {
			f.renewShare(s)
		}
	})
}

// hearFrozen notes whether a share is frozen, and for how long it has been.
func (f *Fleet) hearFrozen(s *share, state *wire.ShareState) {
	r, frozen := s.run, int64(agent.FrozenFor(state, s.agent.reading()))
	s.frozen = state.FrozenAt != 0
	if frozen > s.row.Frozen {
		s.row.Frozen = frozen
		f.saveShare(s)
	}
	if frozen += s.row.Recruit.GetFrozen(); frozen > r.row.Frozen {
		r.row.FrozenFrom = int64(f.siteTime(s.agent, cmp.Or(core.Time(state.Ended), s.agent.reading()))) - frozen
		r.row.Frozen, f.revise(r).Frozen = frozen, frozen
	}
	if s.frozen || frozen > r.row.Overtime {
		f.thawSoon(r)
	}
}

func (r *Run) scriptFrozen() bool { return r.script != nil && r.lead != nil && r.lead.frozen }

// thawsLater reports whether the script must stay frozen, since its limit would run while it waited for frozen tasks.
func (r *Run) thawsLater() bool {
	return r.scriptFrozen() && slices.ContainsFunc(r.shares, func(s *share) bool {
		return s != r.lead && !s.row.Kept && !s.row.Stopped && (s.frozen || s.agent.state != present)
	})
}

func (f *Fleet) thawSoon(r *Run) {
	if !r.thawing {
		r.thawing, f.thawing = true, append(f.thawing, r)
	}
}

// Overtime returns how far past its limit the run may go on, for time that it spent frozen.
func (r *Run) Overtime() time.Duration { return time.Duration(r.row.Overtime) }

// Thaw lets frozen runs go on. allow says how much of the overtime that one wants it may have.
func (f *Fleet) Thaw(allow func(r *Run, wanted time.Duration) time.Duration) {
	thawing := f.thawing
	f.thawing = nil
	for _, r := range thawing {
		r.thawing = false
		if r.decided() {
			continue
		}
		wanted := time.Duration(r.row.Frozen).Truncate(overtimeStep) + overtimeStep
		if r.script != nil && r.size() > 1 {
			// The script may stay frozen, unheard, for as long as its agent may be silent, and the nodes that
			// stand by must outwait it. The script itself makes up only the time that it was frozen.
			wanted += f.nodeTimeout
		}
		allowed := int64(allow(r, wanted))
		raised := allowed > r.row.Overtime
		if raised {
			r.row.Overtime = allowed
			f.save(r)
			f.notify(r)
		}
		later := r.thawsLater()
		f.forShares(r, urgent, func(s *share) {
			if (raised || s.frozen) && (s != r.lead || !later) {
				f.renewShare(s)
			}
		})
	}
}
