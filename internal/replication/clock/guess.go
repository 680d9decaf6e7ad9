package clock

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// bootWait is how long a clock waits for more answers before it guesses.
const bootWait = 300 * time.Millisecond

// A hearsay is what a clock that has no time has heard, as offsets from its monotonic clock.
type hearsay struct {
	// mates has those guesses in its own group that something vouches for, and synchronised those of them that a kernel does.
	mates        guesses
	synchronised []time.Duration
	// kept has the times of other groups' replicas, and agreed those of them that are.
	kept, agreed      []time.Duration
	unchecked, silent int
}

func (h *hearsay) addMate(guess time.Duration, origin *wire.Origin, warrant wire.Warrant) {
	if !standsAlone(warrant) {
		h.unchecked++
		return
	}
	h.mates.add(guess, origin)
	if warrant == synchronised && !origin.GetFloored() {
		h.synchronised = append(h.synchronised, guess)
	}
}

func (c *Clock) gather(now core.Time) (h hearsay) {
	for group, sources := range c.sources {
		for _, s := range sources {
			switch r := s.fresh(now); {
			case s.addr == c.Addr:
				h.addMate(c.offset.at(now), c.origin, c.vouched)
			case r == nil:
				h.silent++
			case group == c.Addr.Group:
				h.addMate(r.site, r.stamp.Origin, r.stamp.Warrant)
			case r.trust() == agreed:
				h.agreed, h.kept = append(h.agreed, r.site), append(h.kept, r.site)
			case r.trust() == guessed:
				h.kept = append(h.kept, r.site)
			}
		}
	}
	return h
}

// concurring returns the guesses of most of the site's groups, if those roughly agree. A guess allows
// for an error that may have been mended, so failing that, their wall clocks will do.
func (c *Clock) concurring(now core.Time) []time.Duration {
	if most := c.mostGroups(now, c.offset.at(now), func(r *reading) time.Duration { return r.site }); most != nil {
		return most
	}
	if most := c.mostGroups(now, c.World.Wall().Sub(now), func(r *reading) time.Duration { return r.wall }); most != nil && c.fitsOutage(median(most)) {
		return most
	}
	return nil
}

// mostGroups returns the votes of most groups, if they roughly agree. Each is that of most of its replicas.
func (c *Clock) mostGroups(now core.Time, own time.Duration, voteOf func(*reading) time.Duration) []time.Duration {
	var groups []time.Duration
	for group, sources := range c.sources {
		var votes []time.Duration
		size := c.Site.ListedReplicas(group)
		for _, s := range sources {
			if s.reading != nil {
				size = max(size, s.addr.Replica)
			}
			if r := s.fresh(now); s.addr == c.Addr && c.vouched != doubtful {
				votes = append(votes, own)
			} else if r != nil && r.stamp.Warrant != doubtful {
				votes = append(votes, voteOf(r))
			}
		}
		if most := largest(votes, roughly); 2*len(most) > size {
			groups = append(groups, median(most))
		}
	}
	if most := largest(groups, roughly); 2*len(most) > len(c.sources) {
		return most
	}
	return nil
}

// guess finds a time for a group in which no one remembers it. No time is kept anywhere
// unless something has vouched for it, so another group's will do in place of its own.
func (c *Clock) guess(now core.Time) {
	if !standsAlone(c.vouched) {
		// Until then, the wall clock may yet be set.
		c.guessAfterBoot(now)
	}
	h, size := c.gather(now), len(c.sources[c.Addr.Group])
	if to, ok := majority(h.agreed, max(len(h.agreed), 2)); ok {
		c.adopt(to, &wire.Origin{Trust: agreed, Since: int64(now.Add(to))}, now)
		return
	}
	if 2*(h.mates.count()+h.unchecked) <= size {
		return
	}
	if waited := c.startedAt.Add(bootWait); h.silent > 0 && now < waited {
		c.askAt = min(c.askAt, waited)
		return
	}
	c.unchecked = 2*h.mates.count() <= size
	if c.unchecked && h.kept != nil {
		h.mates = guesses{sound: h.kept}
	} else if c.unchecked {
		h.mates = guesses{sound: c.concurring(now)}
	}
	if h.mates.count() == 0 {
		return
	}
	to := max(median(h.mates.best()), c.floor.Sub(now))
	_, served := majority(h.synchronised, size)
	c.adopt(to, &wire.Origin{Trust: guessed, Floored: len(h.mates.sound) == 0, Synchronised: served, Since: int64(now.Add(to))}, now)
}
