package fleet

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// Silence counts against an agent only while a leader could have heard it. A group that has
// no leader, is paused or is cut off hears nobody, and must not blame them all.
const (
	hearingTick, blindSpot = core.HearingTick, core.BlindSpot
	waveGap, leastWave     = core.WaveGap, core.LeastWave
	// reconnect is how long an agent may take to be heard, once it can be.
	reconnect = 3 * time.Second
	// Up to mostLags agents that have been quiet for over leastLag are dated by themselves, so that they do not date the others.
	leastLag, mostLags = time.Second, 64
)

// hearingKey names the FleetSilence row of no agent.
var hearingKey = core.NumberKey(silenceTable, 0)

// hearing is a group's record of whether it could hear its agents.
type hearing struct {
	// row is saved, if at all, for as long as there are runs.
	row   *rows.FleetSilence
	saved bool
	// inReach counts the agents that are present, and unlinked is set while the parent is not.
	inReach  int
	unlinked bool
	// heardBy is when the agents will have had time to find this leader.
	heardBy core.Time
	// wave is the latest.
	wave *wave
}

// A wave is agents that fell silent together.
type wave struct {
	// silent counts those that still are. The latest was found at last.
	silent int
	last   core.Time
	// suspected is when they were last most of the cluster.
	suspected core.Time
}

// SetLinked tells the fleet whether its scheduler is in touch with the parent.
func (f *Fleet) SetLinked(linked bool) {
	f.keepWatch()
	f.hearing.unlinked = !linked
}

// keepWatch brings the record of hearing up to date. It comes before any change to who is in touch.
func (f *Fleet) keepWatch() {
	v, now := &f.hearing, f.env.Now()
	if now.Sub(core.Time(v.row.Watched)) > blindSpot {
		v.row.Deaf = int64(now)
	}
	if v.unlinked && v.inReach == 0 {
		v.heardBy = now.Add(reconnect)
	} else {
		v.row.Watched = int64(now)
	}
}

// startHearing takes up an earlier leader's record, whose clock may have been ahead of this one's.
func (f *Fleet) startHearing() {
	v, now := &f.hearing, f.env.Now()
	for _, lag := range v.row.Lags {
		if i := int(lag.Agent) - 1; i < len(f.agents) && f.agents[i].state != silent {
			f.agents[i].lostAt -= core.Time(lag.By)
		}
	}
	var quiet []*peer
	for i := range f.agents {
		p := &f.agents[i]
		p.foundSilent, p.renewed = min(p.foundSilent, now), min(p.renewed, now.Add(renewAhead))
		if p.state == silent {
			quiet = append(quiet, p)
		}
	}
	slices.SortStableFunc(quiet, func(a, b *peer) int { return cmp.Compare(a.foundSilent, b.foundSilent) })
	for _, p := range quiet {
		v.join(p)
	}
	v.row.Deaf, v.row.Renewed = min(v.row.Deaf, int64(now)), min(v.row.Renewed, int64(now.Add(renewAhead)))
	v.heardBy = now.Add(reconnect)
	f.keepWatch()
	if !f.env.Faultless() {
		f.timers.Set(&f.hearingTimer, now.Add(hearingTick), f.tick)
	}
}

// tick saves the record of hearing, and a time at which the agents that are not silent were all alive.
// If they die together with this leader, the next takes that for their last word.
func (f *Fleet) tick() {
	v, now := &f.hearing, f.env.Now()
	f.keepWatch()
	f.timers.Set(&f.hearingTimer, now.Add(hearingTick), f.tick)
	if len(f.shares) == 0 {
		return
	}
	if !f.Settled() {
		f.saveHearing()
		return
	}
	since, quiet := now, []*peer(nil)
	f.forAgents(urgent, func(p *peer) {
		switch heard := f.lastHeardFrom(p); {
		case p.state != present:
		case now.Sub(heard) > leastLag && len(quiet) < mostLags:
			quiet = append(quiet, p)
		default:
			since = min(since, heard)
		}
	}, func() {
		if len(f.shares) == 0 {
			return
		}
		v.row.Since = int64(since)
		v.row.Lags = make([]*rows.FleetSilence_Lag, 0, len(quiet))
		for _, p := range quiet {
			v.row.Lags = append(v.row.Lags, &rows.FleetSilence_Lag{Agent: int32(p.number), By: int64(max(0, since-f.lastHeardFrom(p)))})
		}
		f.saveHearing()
	})
}

// Checkpoint brings that time up to date, since it is all that a restored run can be charged by.
func (f *Fleet) Checkpoint() { f.tick() }

func (f *Fleet) saveHearing() {
	row := f.hearing.row
	f.hearing.saved = true
	f.env.Put(hearingKey, &rows.FleetSilence{
		Since: row.Since, Lags: row.Lags, Renewed: row.Renewed, Watched: row.Watched, Deaf: row.Deaf, Steady: int64(f.env.SteadySince()),
	})
}

func (f *Fleet) dropHearing() {
	if f.hearing.saved && len(f.runs) == 0 {
		f.hearing.saved, f.hearing.row.Renewed = false, 0
		f.env.Delete(hearingKey)
	}
}

// join adds an agent that has fallen silent to the latest wave, or begins one.
func (v *hearing) join(p *peer) {
	if p.lostAt == 0 {
		return // It has never been heard.
	}
	if v.wave == nil || p.foundSilent.Sub(v.wave.last) > waveGap {
		v.wave = &wave{}
	}
	p.wave = v.wave
	p.wave.silent, p.wave.last = p.wave.silent+1, p.foundSilent
}

// weigh notes whether a wave, which may be nil, is most of a large cluster.
func (f *Fleet) weigh(w *wave) {
	if w != nil && w.silent >= leastWave && w.silent > f.hearing.inReach+f.awaited {
		w.suspected = f.env.Now()
	}
}

// waitFor returns until when a silent agent is waited for, as things stand.
func (f *Fleet) waitFor(p *peer) core.Time {
	f.keepWatch()
	f.weigh(p.wave)
	timeout := f.nodeTimeout + reconnect
	due := max(p.foundSilent, core.Time(f.hearing.row.Deaf)).Add(timeout)
	if p.wave != nil && p.wave.suspected != 0 {
		// The fault is likelier this side of the network. Past the fence, waiting saves no work.
		due = max(due, min(p.wave.suspected.Add(timeout), p.foundSilent.Add(f.fence())))
	}
	return max(due, f.hearing.heardBy)
}
