package clock

import (
	"errors"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// bootWait is how long a clock waits for more answers before it guesses.
const bootWait = 300 * time.Millisecond

// ErrUnchecked says why a scheduler has not started.
var ErrUnchecked = errors.New("its machines have booted, and nothing says that their clocks are right. Have them synchronised, " +
	"or check `date` and run `tutti confirm-clock` on most of one scheduler's machines")

// warrant returns what vouches for this replica's own guess.
func (c *Clock) warrant() wire.Warrant {
	if c.beforeBoot == nil || c.Warrant == nil {
		return wire.Warrant_WARRANT_CONFIRMED
	}
	return c.Warrant()
}

// Unchecked reports whether the clock is not Ready for want of anything that vouches for its group's wall clocks.
func (c *Clock) Unchecked() bool {
	return !c.Ready() && c.unchecked && c.World.Mono().Sub(c.startedAt) > askGap
}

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
	if warrant == wire.Warrant_WARRANT_UNSPECIFIED {
		h.unchecked++
		return
	}
	h.mates.add(guess, origin)
	if warrant == wire.Warrant_WARRANT_SYNCHRONISED && !origin.GetFloored() {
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

// guess finds a time for a group in which no one remembers it. No time is kept anywhere
// unless a kernel or an admin has vouched for it, so another group's will do in place of its own.
func (c *Clock) guess(now core.Time) {
	if c.vouched == wire.Warrant_WARRANT_UNSPECIFIED {
		// Until then, the wall clock may yet be set.
		c.vouched = c.warrant()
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
	if c.unchecked {
		h.mates = guesses{sound: h.kept}
	}
	if h.mates.count() == 0 {
		return
	}
	to := max(median(h.mates.best()), c.floor.Sub(now))
	_, synchronised := majority(h.synchronised, size)
	c.adopt(to, &wire.Origin{Trust: guessed, Floored: len(h.mates.sound) == 0, Synchronised: synchronised, Since: int64(now.Add(to))}, now)
}
