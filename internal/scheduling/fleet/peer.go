package fleet

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

type presence int

const (
	awaited presence = iota // it has yet to report to this leader
	present                 // its session is open, and its inventory has come
	silent
)

// A peer is an agent, as the fleet knows it.
type peer struct {
	number      int
	state       presence
	silentSince core.Time
	// foundSilent is like silentSince, but a new leader does not count it afresh.
	foundSilent core.Time
	wave        *wave // while it is silent, if it was ever heard
	// aliveAt is when it sent its latest report. lostAt is the time of its last word before
	// it last fell silent, to this leader or an earlier one.
	aliveAt, lostAt core.Time
	// welcomedAt is when its inventory last came.
	welcomedAt core.Time
	// No fence of its shares rests on a reading that came after renewed.
	renewed, renewDue core.Time
	// No heartbeat has renewed its short fences after lastBeat, if it is silent. Spells has its arbiters' latest answers, while they are polled.
	lastBeat core.Time
	spells   map[int32]spell
	// reach is nil if it cannot have arbiters.
	reach *wire.Reach
	// misplaced says that its site file gives it other nodes than this one does.
	misplaced     bool
	noCgroup      bool
	keepsProgress bool
	unconfined    string
	host          string
	incarnation   uint64
	machine       uint64
	place         uint64
	// offset is the least by which its clock was ahead of site time, when it was last heard.
	offset time.Duration
	heard  core.Time
	strays map[uint64]stray
	lost   map[uint64]*share

	suspicion suspicion
	// old has its shares from earlier epochs, and cleared is set once it has been heard to have none.
	old     map[uint64]*oldShare
	cleared bool
}

// Connected notes a new session. Nothing changes until the agent's inventory comes.
func (f *Fleet) Connected(int) {}

// Receive takes a report from an agent.
func (f *Fleet) Receive(agent int, report *wire.FromAgent) {
	p := &f.agents[agent-1]
	p.noteAlive(report, f.env.Now(), f.env.SteadySince())
	p.heard = f.env.Now()
	p.offset = core.Time(report.GetClock()).Sub(p.heard)
	switch {
	case report.GetGreeting() != nil:
		f.reconcile(p, report)
	case p.state == present:
		f.markDown(p, report.GetDown(), true)
		f.markDown(p, report.GetUp(), false)
		f.hearTroubles(p, report.GetTroubles())
		f.hearSteps(p, report)
		if answer := report.GetChecked(); answer != nil {
			f.hearChecked(p, answer)
		}
		if knock := report.GetOpened(); knock != nil {
			f.hearOpened(knock)
		}
		if receipt := report.GetReceipt(); receipt != nil {
			f.hearLook(p, receipt)
		}
		if answer := report.GetPolled(); answer != nil {
			f.hearPoll(p, answer)
		}
		f.hearReport(p, report.GetShares())
		if reach := report.GetReach(); reach != nil {
			p.reach = reach
			f.reviewTurns(p)
		}
	}
	f.renewAgent(p)
	f.finish()
}

// Disconnected takes an agent's nodes out of use. Its runs go on.
func (f *Fleet) Disconnected(agent int) {
	if p := &f.agents[agent-1]; p.state == present {
		f.silence(p)
	}
	f.finish()
}

func (f *Fleet) hearAll(p *peer, states []*wire.ShareState) {
	var ended []uint64
	for _, state := range states {
		f.hearOld(p, state)
		s := f.shareOn(p, state.Share)
		if state = f.screen(s, state); state == nil {
			continue
		}
		// An agent that is told to stop a share which it lacks says that this never started.
		heeded := func(s *share) bool { return s != nil && (state.Ran || state.Inferred || !s.lacked()) }
		if heeded(s) && !s.row.Kept {
			f.hear(s, state)
			f.progress(s.run)
		}
		if lost := p.lost[state.Share]; heeded(lost) {
			f.hearLost(lost, state)
		}
		if state.Phase == wire.ShareState_PHASE_ENDED {
			f.dropStray(p, state.Share)
			ended = append(ended, state.Share)
		}
	}
	if len(ended) > 0 {
		f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Forget{Forget: &wire.ForgetShares{Shares: ended}}})
	}
}

// shareOn returns one of the agent's shares, or nil. No agent speaks for another.
func (f *Fleet) shareOn(p *peer, id uint64) *share {
	if s := f.shares[id]; s != nil && s.agent == p {
		return s
	}
	return nil
}

func (f *Fleet) hosts(agent int, node int32) bool {
	return node >= 0 && int(node) < len(f.cluster.Nodes) && f.cluster.Nodes[node].Agent == agent
}

// hostOf returns where an agent runs. The site file no longer says that of one whose nodes have all been removed.
func (f *Fleet) hostOf(p *peer) string {
	if p.host != "" && f.cluster.Vacant(p.number) {
		return p.host
	}
	return f.cluster.Agents[p.number-1].Host
}

func (f *Fleet) markDown(p *peer, nodes []int32, down bool) {
	for _, n := range nodes {
		if f.hosts(p.number, n) {
			f.pool.nodes[n].down = down
			f.pool.update(n)
			f.stir(n)
			f.warnings = nil
		}
	}
}

func (f *Fleet) setPresence(p *peer, state presence) {
	if p.state == present {
		f.hearing.inReach--
	}
	if state == present {
		f.hearing.inReach++
	}
	if p.state == awaited {
		f.awaited--
	}
	p.state, f.warnings = state, nil
	f.pool.setOpen(p.number, state == present)
}

// welcome takes an agent whose inventory has come to be present.
func (f *Fleet) welcome(p *peer) {
	f.keepWatch()
	if p.state == silent {
		f.env.Delete(p.key())
		f.reviewWardsSoon(p)
	}
	if p.wave != nil {
		f.weigh(p.wave)
		p.wave.silent--
	}
	// The last session's renewal may have been lost with it.
	p.wave, p.renewDue, p.welcomedAt, f.welcomedAt = nil, 0, p.heard, p.heard
	f.setPresence(p, present)
}

// lastHeardFrom returns the latest time at which an agent was heard in this term.
func (f *Fleet) lastHeardFrom(p *peer) core.Time {
	return max(p.aliveAt, f.env.LastHeard(core.Peer{Group: f.cluster.Group, Agent: p.number}))
}

func (f *Fleet) silence(p *peer) {
	f.keepWatch()
	if p.state == present {
		p.lostAt = f.lastHeardFrom(p)
	}
	f.setPresence(p, silent)
	p.silentSince, p.foundSilent, p.lastBeat = f.env.Now(), f.env.Now(), f.lastBeatBy()
	f.hearing.join(p)
	f.saveSilence(p)
	f.stirAll(p)
	f.pollSoon(p)
	f.reviewWardsSoon(p)
	for _, s := range f.sharesOn(p) {
		if !s.mayStart() {
			f.setArmed(s, false)
		} else if !s.row.Kept {
			f.showSilent(s, s.vouchedFor())
			f.saveUnrepeatable(s)
		}
		f.reviewSoon(s.run)
	}
}

// settle gives up on the agents that have not reported to this leader.
func (f *Fleet) settle(latest core.Time) {
	if again := min(latest, f.welcomedAt.Add(settlingGap)); len(f.agents) > usualSlice && again > f.env.Now() {
		f.timers.Set(&f.settleTimer, again, func() { f.settle(latest) })
		return
	}
	f.forAgents(urgent, func(p *peer) {
		if p.state == awaited {
			f.silence(p)
		}
	}, nil)
}

// refreshClocks keeps readings of idle agents' clocks fresh, because the window
// of an ordinary launch rests on the latest one. So does each renewal of a fence.
func (f *Fleet) refreshClocks() {
	now := f.env.Now()
	f.forAgents(brisk, func(p *peer) {
		if now.Sub(p.heard) >= clockRefresh/2 {
			f.readClock(p)
		}
	}, nil)
	f.timers.Set(&f.refreshTimer, now.Add(clockRefresh/2), f.refreshClocks)
}

func (f *Fleet) readClock(p *peer) {
	f.send(p, &wire.ToAgent{Body: &wire.ToAgent_ReadClock{ReadClock: &wire.ReadClock{}}})
}

// siteTime converts a past time on an agent's clock.
func (f *Fleet) siteTime(p *peer, t core.Time) core.Time {
	return min(t.Add(-p.offset), f.env.Now())
}

// Clock returns an agent's last reading of its own clock, or nil if it is not in touch or site time has jumped since.
func (f *Fleet) Clock(agent int) *rows.ChildClock {
	if agent > len(f.agents) {
		return nil
	}
	p := &f.agents[agent-1]
	if p.state != present || p.heard < f.env.SteadySince() {
		return nil
	}
	return &rows.ChildClock{Agent: int32(agent), Incarnation: p.incarnation, Reading: int64(p.heard.Add(p.offset)), At: int64(p.heard)}
}

// Agents counts the cluster's agents.
func (f *Fleet) Agents() int { return len(f.agents) }
