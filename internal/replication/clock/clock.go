// Package clock keeps site time: a replica's monotonic clock plus an offset.
//
// Followers copy their leader. Leaders slew toward a reference, which the
// parent's leader takes from a majority of groups, and which leans slowly toward
// the wall clocks of a majority of groups. A wall clock sets site time only when
// a whole group has lost its monotonic clocks, and a kernel, an admin or most other wall
// clocks vouch for it. That is only a guess, which is dropped if the other groups disagree.
package clock

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

const (
	asking  = wire.Origin_TRUST_UNSPECIFIED
	guessed = wire.Origin_TRUST_GUESSED
	agreed  = wire.Origin_TRUST_AGREED
)

const (
	checkpointGap = 2 * time.Second
	// savedLife is how long a saved offset is used without asking others.
	savedLife = time.Minute
)

// Config describes the replica that a clock belongs to.
type Config struct {
	Site  *site.Site
	Addr  core.Addr
	World core.World
	// Saved is the latest Checkpoint that reached the disk, or nil.
	Saved []byte
	// If Vouchers is nil, an admin has always confirmed the wall clock.
	Vouchers Vouchers
}

// A Clock is one replica's site time. It sends its own envelopes.
type Clock struct {
	Config
	offset offset
	// origin is replaced, never changed, because stamps point to it.
	origin *wire.Origin
	epoch  uint64
	// floor is the latest time saved before this run, below which it never guesses.
	floor core.Time
	// agreedFloor is floor if that time was agreed. Wall clocks that read earlier at the start are wrong.
	agreedFloor core.Time
	stepped     bool
	leader      int

	// beforeStop is the checkpoint, if that is of this boot but too old to be used without asking others.
	beforeStop *wire.SavedClock

	// beforeBoot is the checkpoint, if the machine has booted since. Vouched is the warrant of this replica's
	// guess, and unchecked is set if most of the group's had none.
	beforeBoot *wire.SavedClock
	vouched    wire.Warrant
	unchecked  bool

	// sources holds the other replicas that this one may ask, by group and
	// then by replica.
	sources [][]*source
	// heard is set when there is a reading that Advance has not acted on.
	heard         bool
	askAt, saveAt core.Time
	askGap        time.Duration
	startedAt     core.Time
	// untiedAt is when the parent's leader last heard a majority, or no other group.
	untiedAt core.Time
	// wallsSplitAt is when the wall clocks last did not all call site time wrong.
	wallsSplitAt core.Time
	// wrongAgents holds the agents whose latest stamp was off.
	wrongAgents map[int]agentError
}

// New returns a replica's clock.
func New(config Config) *Clock {
	world := config.World
	now := world.Mono()
	c := &Clock{Config: config, startedAt: now, vouched: confirmed, sources: newSources(config), wrongAgents: map[int]agentError{}}
	c.offset.set(world.Wall().Sub(now))
	if saved := new(wire.SavedClock); config.Saved != nil && proto.Unmarshal(config.Saved, saved) == nil {
		c.floor = core.Time(saved.Site)
		if saved.Boot == world.Boot() {
			c.offset.set(time.Duration(saved.Site - saved.Mono))
			if now.Sub(core.Time(saved.Mono)) < savedLife {
				c.origin = saved.Origin
			} else {
				c.beforeStop = saved
			}
		} else {
			c.beforeBoot = saved
			c.guessAfterBoot(now)
		}
	}
	c.changed()
	return c
}

// Now returns site time. While this replica leads and is Ready, it never goes
// back or jumps, unless Stepped says so.
func (c *Clock) Now() core.Time {
	now := c.World.Mono()
	return now.Add(c.offset.at(now))
}

// Mono returns the World.Mono time by which Now will have reached t, unless the
// clock is steered meanwhile.
func (c *Clock) Mono(t core.Time) core.Time {
	if t == core.Never {
		return t
	}
	return c.offset.reach(t, c.World.Mono())
}

// SetLeader names the replica that leads the group, or 0 if none is known.
func (c *Clock) SetLeader(replica int) {
	if replica == c.leader {
		return
	}
	c.leader, c.stepped, c.untiedAt, c.wallsSplitAt = replica, false, c.World.Mono(), c.World.Mono()
	c.changed()
}

func (c *Clock) leading() bool { return c.leader == c.Addr.Replica }

// Advance follows each batch, and returns the World.Mono time when it is next due.
func (c *Clock) Advance() core.Time {
	now := c.World.Mono()
	if c.heard || c.askAt <= now {
		c.heard = false
		c.steer(now)
	}
	if c.askAt <= now {
		c.askAround(now)
	}
	return c.askAt
}

// Ready reports whether a scheduler may start. After a machine boots, it is
// false until the clock has heard from most of its group.
func (c *Clock) Ready() bool { return c.origin.GetTrust() != asking }

// Guessing reports whether site time has yet to be agreed with the other groups.
func (c *Clock) Guessing() bool { return c.origin.GetTrust() != agreed }

// Unsure reports whether site time is a guess that no time server is behind.
func (c *Clock) Unsure() bool { return c.Guessing() && !c.origin.GetSynchronised() }

// SteadySince returns the site time from which it has not jumped, nor been lost in a boot.
func (c *Clock) SteadySince() core.Time { return core.Time(c.origin.GetSince()) }

// Stepped reports, once, that site time has jumped while this replica led,
// because most groups showed it to be wrong. The scheduler must be discarded.
func (c *Clock) Stepped() bool {
	stepped := c.stepped
	c.stepped = false
	return stepped
}

// Checkpoint returns state to keep on the local disk, or nil if none is due.
// Losing it in a crash does no harm.
func (c *Clock) Checkpoint() []byte {
	now := c.World.Mono()
	if !c.Ready() || now < c.saveAt {
		return nil
	}
	c.saveAt = now.Add(checkpointGap)
	// A message of numbers always encodes.
	data, _ := proto.Marshal(&wire.SavedClock{
		Boot: c.World.Boot(), Mono: int64(now), Wall: int64(c.World.Wall()),
		Site: int64(now.Add(c.offset.at(now))), Origin: c.origin, Synchronised: c.Vouchers != nil && c.Vouchers.Synchronised(),
	})
	return data
}

// InStep reports whether another group's site time is known to be within
// core.MaxClockError of this one's.
func (c *Clock) InStep(group int) bool {
	if group == c.Addr.Group {
		return true
	}
	now := c.World.Mono()
	r := c.leaderOf(group, now)
	return r != nil && (r.site-c.offset.at(now)).Abs()+r.uncertainty(now) <= core.MaxClockError
}

// changed has the clock tell others of a new role or time, by asking them.
func (c *Clock) changed() {
	c.epoch = c.World.Random()
	c.askAt, c.askGap, c.saveAt = 0, firstAskGap, 0
}
