package clock

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// agreement is how close two clocks must be to vote together.
	agreement = core.MaxClockError / 2
	// lean is how far the reference may be from the majority, toward wall time.
	// Site time moves by up to this much in two rounds of questions.
	lean = 1500 * time.Microsecond
	// Without a majority, the commonest vote wins after tieWait, or after
	// absentWait if some group has not voted. Until then, workflows wait.
	tieWait    = 5 * time.Second
	absentWait = 2 * time.Minute
	// Once every group's wall clock has said for unanimousWait that site time is a
	// few seconds out, the reference leans far enough to be followed briskly.
	unanimousWait = time.Minute
)

// guesses holds votes, with those that are known to be wrong set apart.
type guesses struct{ sound, floored []time.Duration }

func (g *guesses) add(vote time.Duration, origin *wire.Origin) {
	if origin.GetFloored() && origin.Trust != agreed {
		g.floored = append(g.floored, vote)
	} else {
		g.sound = append(g.sound, vote)
	}
}

func (g *guesses) count() int { return len(g.sound) + len(g.floored) }

func (g *guesses) best() []time.Duration {
	if len(g.sound) > 0 {
		return g.sound
	}
	return g.floored
}

// A ballot holds the groups' votes, as offsets from the monotonic clock.
type ballot struct {
	// all holds one for each group that was heard, and agreed those whose time has been.
	all           guesses
	agreed, walls []time.Duration
}

func (b *ballot) add(site time.Duration, origin *wire.Origin) {
	if origin.Trust == agreed {
		b.agreed = append(b.agreed, site)
	} else {
		site -= time.Duration(origin.Moved)
	}
	b.all.add(site, origin)
}

func (c *Clock) poll(now core.Time) (b ballot) {
	b.add(c.offset.at(now), c.origin)
	if wall, ok := c.groupWall(now); ok {
		b.walls = append(b.walls, wall)
	}
	for _, cluster := range c.Site.Clusters {
		if r := c.leaderOf(cluster.Group, now); r != nil {
			b.add(r.site, r.stamp.Origin)
			if wall := r.stamp.GroupWall; wall != nil {
				b.walls = append(b.walls, r.site+time.Duration(*wall-r.stamp.Site))
			}
		}
	}
	return b
}

// findReference counts the votes, on the parent's leader. A time that has been
// agreed outvotes any number of guesses.
func (c *Clock) findReference(now core.Time) (reference, bool) {
	b, groups := c.poll(now), len(c.sources)
	ref := reference{basis: wire.Reference_BASIS_FIRM}
	var ok bool
	if ref.offset, ok = majority(b.agreed, groups); !ok {
		ref.basis = wire.Reference_BASIS_LIKELY
		if ref.offset, ok = majority(b.agreed, len(b.agreed)); !ok {
			ref.offset, ok = majority(b.all.sound, groups)
		}
	}
	wall, wallsAgree := majority(b.walls, groups)
	if !ok && wallsAgree && len(b.agreed) == 0 && now.Add(wall) >= c.floor && c.startedAt.Add(wall) >= c.agreedFloor {
		// A guess allows for the error that its wall clock had, which may have been mended.
		ref.offset, ok = wall, true
	}
	if ok || b.all.count() == 1 {
		c.untiedAt = now
	}
	if !ok {
		// Guesses that are known to be wrong can be a majority, but not an agreed time.
		most, tied := largest(b.all.best(), agreement), now.Sub(c.untiedAt)
		return reference{offset: median(most)}, 2*len(most) > groups || tied >= absentWait || tied >= tieWait && b.all.count() == groups
	}
	if len(largest(b.walls, agreement)) < groups || (wall-ref.offset).Abs() < agreement {
		c.wallsSplitAt = now
	}
	if wallsAgree {
		most := lean
		if now.Sub(c.wallsSplitAt) >= unanimousWait && (wall-ref.offset).Abs() <= lost {
			most = 2 * far
		}
		ref.offset += min(max(wall-ref.offset, -most), most)
	}
	return ref, true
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
// are more than half of the voters.
func majority(votes []time.Duration, voters int) (time.Duration, bool) {
	if most := largest(votes, agreement); 2*len(most) > voters {
		return median(most), true
	}
	return 0, false
}

// largest returns the most votes that agree with each other. Like median, it
// sorts them, and settles a tie for the earlier, so that a fast clock gains nothing.
func largest(votes []time.Duration, within time.Duration) (most []time.Duration) {
	slices.Sort(votes)
	end := 0
	for first, vote := range votes {
		for end < len(votes) && votes[end]-vote <= within {
			end++
		}
		if end-first > len(most) {
			most = votes[first:end]
		}
	}
	return most
}

func median(votes []time.Duration) time.Duration {
	slices.Sort(votes)
	return votes[(len(votes)-1)/2]
}
