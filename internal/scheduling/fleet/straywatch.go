package fleet

import (
	"maps"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// watchedStrays has, by share, those of an agent's strays that count as running.
type watchedStrays struct {
	shares  map[uint64]*watchedStray
	silence timers.Timer
	// spared has those that are left their grace.
	spared []uint64
}

// A watchedStray may run until some time, and has what to call when it no longer counts.
type watchedStray struct {
	until core.Time
	end   func()
}

// WatchStray follows Receive, for a share in an inventory. It calls begin if that is an ordinary job's, and the ledger has no trace of it.
// What begin returns is called once: when the share ends or is adopted, at the agent's next inventory, or when that has been silent for the node timeout.
func (f *Fleet) WatchStray(agent int, state *wire.ShareState, begin func(nodes int32, until core.Time) (end func())) {
	p, id, origin := &f.agents[agent-1], state.Share, state.Origin
	s := p.strays[id]
	if !s.going || origin.GetUser() == "" || p.state != present || p.lost[id] != nil || f.shares[id] != nil || p.watched.shares[id] != nil {
		return
	}
	if p.watched.shares == nil {
		p.watched.shares = map[uint64]*watchedStray{}
	}
	start := f.siteTime(p, core.Time(origin.Window.GetOpens()))
	until := start.Add((&foundShare{p, state}).lateBy() + time.Duration(max(origin.Limit, state.Limit)))
	p.watched.shares[id] = &watchedStray{until, begin(int32(len(s.nodes)), until)}
}

// StraysReaching returns the job of each watched stray that may have one of some nodes at a time, or has it now if that has passed.
func (f *Fleet) StraysReaching(nodes []int32, at core.Time) (jobs []uint64) {
	named := make([]bool, len(f.cluster.Nodes))
	for _, n := range nodes {
		named[n] = true
	}
	for i := range f.agents {
		p := &f.agents[i]
		for id, watched := range p.watched.shares { //nolint:gocritic // sorted below
			if s := p.strays[id]; max(watched.until, f.env.Now()) >= at && slices.ContainsFunc(s.nodes, func(n int32) bool { return named[n] }) {
				jobs = append(jobs, s.job)
			}
		}
	}
	slices.Sort(jobs)
	return jobs
}

func (w *watchedStrays) end(id uint64) {
	if s := w.shares[id]; s != nil {
		delete(w.shares, id)
		s.end()
	}
}

func (f *Fleet) unwatchStrays(p *peer) {
	f.timers.Stop(&p.watched.silence)
	p.watched.spared = nil
	for _, id := range slices.Sorted(maps.Keys(p.watched.shares)) {
		p.watched.end(id)
	}
}

// outwaitStrays gives up on those of an agent that has fallen silent as late as on its runs.
func (f *Fleet) outwaitStrays(p *peer) {
	if len(p.watched.shares) > 0 {
		f.timers.Set(&p.watched.silence, f.env.Now().Add(f.nodeTimeout), func() { f.unwatchStrays(p) })
	}
}
