package clock

import (
	"slices"
	"time"

	"tutti/internal/core"
	"tutti/internal/wire"
)

const (
	// agreement is how close two clocks must be to vote together.
	agreement = core.MaxClockError / 2
	// far is the distance from the reference beyond which a clock slews briskly.
	far = 50 * time.Millisecond
	// lost is the distance from a firm reference at which even an agreed clock steps.
	lost = 5 * time.Second
	// lean is how far the reference may be from the majority, toward wall time.
	// Site time moves by up to this much in two rounds of questions.
	lean = 1500 * time.Microsecond
	// bootWait is how long a clock waits for more answers before it guesses.
	bootWait = 300 * time.Millisecond
	// tieWait is how long the parent waits for a majority before it offers its guess.
	tieWait = 5 * time.Second
)

// A reference is a time to keep, as an offset from the monotonic clock.
type reference struct {
	offset, doubt time.Duration
	basis         wire.Reference_Basis
}

// steer acts on the readings.
func (c *Clock) steer(now core.Time) {
	if mate := c.betterMate(now); mate != nil {
		c.adopt(mate.site, mate.stamp.Trust, now)
	}
	switch {
	case !c.Ready():
		c.guess(now)
	case c.leading():
		if ref, ok := c.reference(now); ok {
			c.follow(ref, now)
		}
	case c.leader != 0:
		if r := c.sources[c.Addr.Group][c.leader-1].fresh(now); r != nil && r.stamp.Leading && r.stamp.Trust >= c.trust {
			c.adopt(r.site, r.stamp.Trust, now)
		}
	}
}

// betterMate returns the most trusted reading in the group, if it is more
// trusted than this clock.
func (c *Clock) betterMate(now core.Time) *reading {
	var best *reading
	trust := c.trust
	for _, s := range c.sources[c.Addr.Group] {
		if r := s.fresh(now); r != nil && r.stamp.Trust > trust {
			best, trust = r, r.stamp.Trust
		}
	}
	return best
}

// adopt takes a time. A serving leader keeps its own if that is close enough.
func (c *Clock) adopt(to time.Duration, trust wire.Stamp_Trust, now core.Time) {
	jump := (to - c.offset.at(now)).Abs() > agreement
	serving := c.leading() && c.Ready()
	if jump || !serving {
		c.offset.set(to)
	}
	if jump || trust != c.trust {
		c.stepped = c.stepped || serving && jump
		c.trust = trust
		c.changed()
	}
}

// guess finds a time for a group in which no one remembers it.
func (c *Clock) guess(now core.Time) {
	var mates, others []time.Duration
	silent := 0
	for group, sources := range c.sources {
		for _, s := range sources {
			switch r := s.fresh(now); {
			case s.addr == c.Addr:
				mates = append(mates, c.offset.at(now))
			case r == nil:
				silent++
			case group == c.Addr.Group:
				mates = append(mates, r.site)
			case r.stamp.Trust == agreed:
				others = append(others, r.site)
			}
		}
	}
	if to, ok := majority(others, max(len(others), 2)); ok {
		c.adopt(to, agreed, now)
		return
	}
	size := len(c.sources[c.Addr.Group])
	if 2*len(mates) <= size {
		return
	}
	if waited := c.startedAt.Add(bootWait); silent > 0 && now < waited {
		c.askAt = min(c.askAt, waited)
		return
	}
	c.adopt(max(median(mates), c.floor.Sub(now)), guessed, now)
}

// reference returns the time that this leader should keep.
func (c *Clock) reference(now core.Time) (reference, bool) {
	if c.Addr.Group == core.ParentGroup {
		return c.findReference(now)
	}
	r := c.leaderOf(core.ParentGroup, now)
	if r == nil || r.stamp.Reference == nil {
		return reference{}, false
	}
	return reference{time.Duration(r.stamp.Reference.Offset), r.doubt(now), r.stamp.Reference.Basis}, true
}

// findReference polls the groups, on the parent's leader. A time that has been
// agreed outvotes any number of guesses.
func (c *Clock) findReference(now core.Time) (reference, bool) {
	own := c.offset.at(now)
	all := []time.Duration{own}
	var trusted, walls []time.Duration
	if c.trust == agreed {
		trusted = append(trusted, own)
	}
	if wall, ok := c.groupWall(now); ok {
		walls = append(walls, wall)
	}
	groups := len(c.sources)
	for group := 1; group < groups; group++ {
		r := c.leaderOf(group, now)
		if r == nil {
			continue
		}
		all = append(all, r.site)
		if r.stamp.Trust == agreed {
			trusted = append(trusted, r.site)
		}
		if wall := r.stamp.GroupWall; wall != nil {
			walls = append(walls, r.site+time.Duration(*wall-r.stamp.Site))
		}
	}
	ref := reference{basis: wire.Reference_BASIS_FIRM}
	var ok bool
	if ref.offset, ok = majority(trusted, groups); !ok {
		ref.basis = wire.Reference_BASIS_LIKELY
		if ref.offset, ok = majority(trusted, len(trusted)); !ok {
			ref.offset, ok = majority(all, groups)
		}
	}
	if ok || len(all) == 1 {
		c.untiedAt = now
	}
	if !ok {
		return reference{offset: own}, now.Sub(c.untiedAt) >= tieWait
	}
	if wall, ok := majority(walls, groups); ok {
		ref.offset += min(max(wall-ref.offset, -lean), lean)
	}
	return ref, true
}

func (c *Clock) follow(ref reference, now core.Time) {
	distance := (ref.offset - c.offset.at(now)).Abs() - ref.doubt
	trust := c.trust
	if ref.basis != wire.Reference_BASIS_UNSPECIFIED {
		trust = agreed
	}
	firm := ref.basis == wire.Reference_BASIS_FIRM
	if c.trust == guessed || firm && distance > lost {
		c.adopt(ref.offset, trust, now)
	}
	// With no majority, an agreed clock still gives way to the parent's, but
	// gently: otherwise a site of two groups could stay apart for ever.
	if firm && distance > far {
		c.offset.slew(ref.offset, briskly, now)
	} else {
		c.offset.slew(ref.offset, gently, now)
	}
}

// groupWall returns the wall time that most of the group's replicas agree on.
func (c *Clock) groupWall(now core.Time) (time.Duration, bool) {
	walls := []time.Duration{c.World.Wall().Sub(c.World.Mono())}
	sources := c.sources[c.Addr.Group]
	for _, s := range sources {
		if r := s.fresh(now); r != nil {
			walls = append(walls, r.wall)
		}
	}
	return majority(walls, len(sources))
}

// majority returns the median of the votes that agree with each other, if they
// are more than half of the voters. It sorts the votes.
func majority(votes []time.Duration, voters int) (time.Duration, bool) {
	slices.Sort(votes)
	end := 0
	for first, vote := range votes {
		for end < len(votes) && votes[end]-vote <= agreement {
			end++
		}
		if 2*(end-first) > voters {
			return median(votes[first:end]), true
		}
	}
	return 0, false
}

// median takes the earlier of two middle values, so that one fast clock gains nothing.
func median(votes []time.Duration) time.Duration {
	slices.Sort(votes)
	return votes[(len(votes)-1)/2]
}
