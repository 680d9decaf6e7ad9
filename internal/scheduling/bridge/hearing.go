package bridge

import (
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/pilot"
)

// redialTime is how long a pilot may take to be heard, once it can be. It tries the replicas in turn.
const redialTime = 10 * pilot.CallPeriod

// hearing is a leader's record of whether it could hear its pilots. A new leader counts every silence afresh, so it is not saved.
type hearing struct {
	// awake is when it last ran, called when any pilot last called, and watched when it was last in touch with anyone.
	awake, called, watched core.Time
	// deaf is when its last long outage ended, and heardBy when the pilots will have found it after the last of any length.
	deaf, heardBy core.Time
	// lostCluster is when it last heard neither Slurm nor any pilot.
	lostCluster core.Time
}

// keepWatch brings that record up to date, and returns when it next must. It comes before any change to who is in touch.
func (b *book) keepWatch() core.Time {
	v, now := &b.hearing, b.env.Now()
	noPilot := now.Sub(v.called) >= callGap
	if now.Sub(v.watched) > core.BlindSpot {
		v.deaf = now
	}
	cutOff := noPilot && !b.link.Up()
	if cutOff || now.Sub(v.awake) > core.HearingTick+pilot.CallPeriod {
		v.heardBy = now.Add(redialTime)
	}
	if !cutOff {
		v.watched = now
	}
	if noPilot && !b.fresh() {
		v.lostCluster = now
	}
	v.awake = now
	if len(b.pilots) == 0 {
		return core.Never
	}
	return now.Add(core.HearingTick)
}

// waitFor returns until when a piece's silent pilot is waited for, as things stand.
func (b *book) waitFor(p *piece) core.Time {
	v, timeout := &b.hearing, p.hold.nodeTimeout()
	if kill := p.kill(); kill != 0 {
		// It may be saving its work, which a cancel of its job would cut short.
		return max(p.heard.Add(exitTime+jobspec.ExtraGrace(jobspec.Grace(p.task(), kill, true))), v.heardBy)
	}
	if p.silence() >= callGap && b.inWave(p) {
		p.suspected = b.env.Now()
	}
	// While the fault is likelier this side of the network, it waits until the fence. Past that, waiting saves no work.
	doubted := min(max(p.suspected, v.lostCluster).Add(timeout), p.heard.Add(pilot.FenceTime))
	if b.unprivileged() {
		// A login may stay closed for hours, while the pilot hears from Slurm that it goes on.
		doubted = max(doubted, v.lostCluster.Add(timeout))
	}
	return max(max(p.heard, v.deaf).Add(timeout), doubted, v.heardBy)
}

// inWave reports whether most of many pilots fell silent together with one.
func (b *book) inWave(p *piece) bool {
	var together, inReach int
	for _, other := range b.pilots { //nolint:gocritic // a count
		if other.hold.row.Phase != going || other.row.Ending != nil {
			continue
		}
		if other.silence() < callGap {
			inReach++
		} else if other.heard.Sub(p.heard).Abs() <= core.WaveGap {
			together++
		}
	}
	return together >= core.LeastWave && together > inReach
}
