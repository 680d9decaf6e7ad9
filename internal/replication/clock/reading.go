package clock

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// While a needed reading is missing, the gap between questions doubles.
	firstAskGap = 25 * time.Millisecond
	askGap      = time.Second
	// readingLife is how long a reading counts without being renewed.
	readingLife = 5 * time.Second
	// maxRoundTrip is the slowest exchange that gives a reading.
	maxRoundTrip = 500 * time.Millisecond
	// parting bounds how fast two site clocks in step move apart.
	parting = gently / 3
)

// A source is another replica, and its latest reading.
type source struct {
	addr    core.Addr
	reading *reading
}

// A reading holds another replica's clocks, as offsets from this one's
// monotonic clock.
type reading struct {
	stamp *wire.Stamp
	// heardAt is when the stamp came.
	heardAt          core.Time
	mono, site, wall time.Duration
	// They were right to within halfTrip at measuredAt.
	halfTrip   time.Duration
	measuredAt core.Time
}

func (r *reading) trust() wire.Origin_Trust { return r.stamp.Origin.GetTrust() }

// uncertainty bounds the error of r.site.
func (r *reading) uncertainty(now core.Time) time.Duration {
	return r.halfTrip + now.Sub(r.measuredAt)/time.Duration(parting)
}

// newSources lists the replica's own group, and the groups that it has links to.
func newSources(config Config) [][]*source {
	self := config.Addr
	sources := make([][]*source, len(config.Site.Clusters)+1)
	for group := range sources {
		if group != self.Group && group != core.ParentGroup && self.Group != core.ParentGroup {
			continue
		}
		for i := range config.Site.Replicas(group) {
			sources[group] = append(sources[group], &source{addr: core.Addr{Peer: core.Peer{Group: group}, Replica: i + 1}})
		}
	}
	return sources
}

// fresh returns the source's reading, or nil if it has none that still counts.
func (s *source) fresh(now core.Time) *reading {
	if s.reading == nil || now.Sub(s.reading.heardAt) > readingLife {
		return nil
	}
	return s.reading
}

// leaderOf returns the latest reading of a ready leader of the group, or nil.
func (c *Clock) leaderOf(group int, now core.Time) *reading {
	var latest *reading
	for _, s := range c.sources[group] {
		r := s.fresh(now)
		if r != nil && r.stamp.Leading && r.trust() != asking && (latest == nil || r.heardAt > latest.heardAt) {
			latest = r
		}
	}
	return latest
}

// Observe takes the stamp of any envelope. It may be nil.
func (c *Clock) Observe(from core.Addr, stamp *wire.Stamp) {
	if stamp == nil {
		return
	}
	now := c.World.Mono()
	if from.Agent != 0 {
		c.checkAgent(from.Agent, core.Time(stamp.Wall), now)
		return
	}
	if from.Group >= len(c.sources) || from.Replica < 1 || from.Replica > len(c.sources[from.Group]) {
		return
	}
	s := c.sources[from.Group][from.Replica-1]
	if q := stamp.Answers; q != nil && q.Boot == c.World.Boot() {
		c.read(s, stamp, core.Time(q.Mono), now)
	}
	if stamp.Asks {
		c.answer(s, stamp, now)
	}
}

func (c *Clock) answer(asker *source, question *wire.Stamp, now core.Time) {
	answer := c.stamp(now)
	answer.Answers = question.Sent
	r := asker.fresh(now)
	// If the asker has news, ask back. Only an opening question is returned, so this ends.
	answer.Asks = question.Answers == nil && (r == nil || r.stamp.Epoch != question.Epoch)
	known := r != nil && r.stamp.Sent.GetBoot() == question.Sent.GetBoot()
	if known && c.Addr.Group == core.ParentGroup && asker.addr.Group != core.ParentGroup && c.leading() && c.Ready() {
		if ref, ok := c.findReference(now); ok {
			answer.Reference = &wire.Reference{Offset: int64(ref.offset - r.mono), Basis: ref.basis}
		}
	}
	c.World.Send(asker.addr, &wire.Envelope{Stamp: answer})
}

func (c *Clock) read(s *source, stamp *wire.Stamp, asked, now core.Time) {
	trip := now.Sub(asked)
	old := s.fresh(now)
	if trip < 0 || trip > maxRoundTrip || old != nil && asked < old.measuredAt.Add(-2*old.halfTrip) {
		return
	}
	middle := asked.Add(trip / 2)
	r := &reading{
		stamp: stamp, heardAt: now, mono: core.Time(stamp.Sent.GetMono()).Sub(middle),
		halfTrip: trip / 2, measuredAt: now,
	}
	// A slow exchange says less than an earlier quick one that it agrees with.
	if old != nil && old.uncertainty(now) < r.halfTrip && (old.mono-r.mono).Abs() <= r.halfTrip {
		r.mono, r.halfTrip, r.measuredAt = old.mono, old.halfTrip, old.measuredAt
	}
	r.site = r.mono + time.Duration(stamp.Site-stamp.Sent.GetMono())
	r.wall = r.site + time.Duration(stamp.Wall-stamp.Site)
	s.reading, c.heard = r, true
}

// askAround questions the replicas that this one's role depends on.
func (c *Clock) askAround(now core.Time) {
	stamp := c.stamp(now)
	stamp.Asks = true
	envelope := &wire.Envelope{Stamp: stamp}
	missing := !c.Ready()
	for group, sources := range c.sources {
		own := group == c.Addr.Group
		if sources == nil || !own && c.Ready() && !c.leading() {
			continue
		}
		// One answer a second is expected, so an older one means a loss or a change.
		leader := c.leaderOf(group, now)
		if leader != nil && now.Sub(leader.heardAt) > askGap*3/2 {
			leader = nil
		}
		everyone := leader == nil || !c.Ready() || own && c.leading() || c.askGap == firstAskGap
		missing = missing || leader == nil && (!own || !c.leading())
		for _, s := range sources {
			if s.addr != c.Addr && (everyone || s.reading == leader) {
				c.World.Send(s.addr, envelope)
			}
		}
	}
	if !missing {
		c.askGap = askGap
	}
	c.askAt = now.Add(c.askGap)
	c.askGap = min(2*c.askGap, askGap)
}

func (c *Clock) stamp(now core.Time) *wire.Stamp {
	stamp := &wire.Stamp{
		Sent: &wire.Moment{Boot: c.World.Boot(), Mono: int64(now)},
		Wall: int64(c.World.Wall()), Site: int64(now.Add(c.offset.at(now))),
		Origin: c.origin, Leading: c.leading(), Epoch: c.epoch, Warrant: c.vouched, KeptSince: c.keptSince(now),
	}
	if c.leading() {
		if wall, ok := c.groupWall(now); ok {
			groupWall := int64(now.Add(wall))
			stamp.GroupWall = &groupWall
		}
	}
	return stamp
}
