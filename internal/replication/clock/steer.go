package clock

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// far is the distance from the reference beyond which a clock slews briskly.
	far = 50 * time.Millisecond
	// lost is the distance from a firm reference at which even an agreed clock steps.
	lost = 5 * time.Second
)

// A reference is a time to keep, as an offset from the monotonic clock.
type reference struct {
	offset, uncertainty time.Duration
	basis               wire.Reference_Basis
}

// steer acts on the readings.
func (c *Clock) steer(now core.Time) {
	if mate := c.betterMate(now); mate != nil {
		c.adopt(mate.site, c.originFrom(mate, now), now)
	}
	switch {
	case !c.Ready():
		c.guess(now)
	case c.leading():
		if ref, ok := c.reference(now); ok {
			c.follow(ref, now)
		}
	case c.leader != 0:
		r := c.sources[c.Addr.Group][c.leader-1].fresh(now)
		if r != nil && r.stamp.Leading && compare(r.stamp.Origin, c.origin) >= 0 {
			c.adopt(r.site, r.stamp.Origin, now)
		}
	}
	c.inheritSince(now)
	c.recoverSince(now)
}

// keptSince is that of a stamp.
func (c *Clock) keptSince(now core.Time) int64 {
	saved := c.beforeStop
	if saved == nil || c.origin.GetSteps() > 0 || !c.agrees(time.Duration(saved.Site-saved.Mono), now) {
		return 0
	}
	return saved.Origin.GetSince()
}

// recoverSince is for a group that was only stopped, and has found the time that its monotonic clocks had kept.
// Most of it must have, since any leader that served by another time would have left that with one of those.
func (c *Clock) recoverSince(now core.Time) {
	since, kept, mates := c.keptSince(now), 1, c.sources[c.Addr.Group]
	if since == 0 || !c.Ready() || since >= c.origin.Since {
		return
	}
	for _, s := range mates {
		if r := s.fresh(now); s.addr != c.Addr && r != nil && r.stamp.KeptSince != 0 && c.agrees(r.site, now) {
			since, kept = max(since, r.stamp.KeptSince), kept+1
		}
	}
	if 2*kept > len(mates) && since < c.origin.Since {
		c.origin = proto.CloneOf(c.origin)
		c.origin.Since = since
		c.changed()
	}
}

// inheritSince is for a clock that took its time from other groups at a boot. A mate that has
// the same time from earlier shows that the group never lost it.
func (c *Clock) inheritSince(now core.Time) {
	if c.Guessing() || c.origin.Steps > 0 {
		return
	}
	for _, s := range c.sources[c.Addr.Group] {
		r := s.fresh(now)
		if r != nil && compare(r.stamp.Origin, c.origin) == 0 && r.stamp.Origin.Since < c.origin.Since && c.agrees(r.site, now) {
			c.origin = r.stamp.Origin
			c.changed()
		}
	}
}

func (c *Clock) agrees(offset time.Duration, now core.Time) bool {
	return (offset - c.offset.at(now)).Abs() <= agreement
}

func compare(a, b *wire.Origin) int {
	return cmp.Or(cmp.Compare(a.GetTrust(), b.GetTrust()), cmp.Compare(a.GetSteps(), b.GetSteps()))
}

// betterMate returns the reading in the group with the best origin, if that is
// better than this clock's.
func (c *Clock) betterMate(now core.Time) *reading {
	var best *reading
	origin := c.origin
	for _, s := range c.sources[c.Addr.Group] {
		if r := s.fresh(now); r != nil && compare(r.stamp.Origin, origin) > 0 {
			best, origin = r, r.stamp.Origin
		}
	}
	return best
}

// originFrom returns the origin that goes with a better mate's time. The group may have worked by this clock's
// guess, unknown to the mate. Dropping the guess is then a step, which the mate must take up in turn.
func (c *Clock) originFrom(mate *reading, now core.Time) *wire.Origin {
	theirs := mate.stamp.Origin
	if c.origin.GetTrust() != guessed || theirs.Since >= c.origin.Since || c.agrees(mate.site, now) {
		return theirs
	}
	next := proto.CloneOf(theirs)
	next.Steps, next.Since = next.Steps+1, int64(now.Add(mate.site))
	return next
}

// adopt takes a time. A serving leader keeps its own if that is close enough.
func (c *Clock) adopt(to time.Duration, origin *wire.Origin, now core.Time) {
	jump := !c.agrees(to, now)
	serving := c.leading() && c.Ready()
	if jump || !serving {
		c.offset.set(to)
	}
	if jump || compare(origin, c.origin) != 0 {
		c.stepped = c.stepped || serving && jump
		c.origin = origin
		c.changed()
	}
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
	return reference{time.Duration(r.stamp.Reference.Offset), r.uncertainty(now), r.stamp.Reference.Basis}, true
}

func (c *Clock) follow(ref reference, now core.Time) {
	ahead := ref.offset - c.offset.at(now)
	distance := ahead.Abs() - ref.uncertainty
	firm := ref.basis == wire.Reference_BASIS_FIRM
	if c.origin.Trust == guessed || firm && distance > lost {
		next := proto.CloneOf(c.origin)
		if ref.basis != wire.Reference_BASIS_UNSPECIFIED {
			next.Trust = agreed
		}
		if ahead.Abs() > agreement {
			next.Steps++
			next.Synchronised = false
			next.Moved += int64(ahead)
			next.Since = int64(now.Add(ref.offset))
		}
		c.adopt(ref.offset, next, now)
	}
	// An agreed clock gives way even without a majority, but gently: otherwise a
	// site of two groups could stay apart for ever.
	if firm && distance > far {
		c.offset.slew(ref.offset, briskly, now)
	} else {
		c.offset.slew(ref.offset, gently, now)
	}
}
