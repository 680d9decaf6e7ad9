package clock

import (
	"errors"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	doubtful     = wire.Warrant_WARRANT_UNSPECIFIED
	plausible    = wire.Warrant_WARRANT_PLAUSIBLE
	confirmed    = wire.Warrant_WARRANT_CONFIRMED
	synchronised = wire.Warrant_WARRANT_SYNCHRONISED
)

const (
	// longestOutage bounds how far ahead wall clocks can put site time unaided, even if they are all wrong alike.
	longestOutage = 24 * time.Hour
	// serverWait is how long a machine that had a time server waits for it after a boot.
	serverWait = 10 * time.Minute
	// roughly is how close plausible clocks must be to agree. With no time server they part by a second or two a day.
	roughly = time.Minute
)

// ErrUnchecked says why a scheduler has not started.
var ErrUnchecked = errors.New("its machines have booted, and nothing shows that their clocks are right. Start the other schedulers or the time server, " +
	"or check `date` and run `tutti confirm-clock --dir FOLDER` on most of this one's machines")

// Vouchers are what can speak for a machine's wall clock.
type Vouchers interface {
	// Synchronised reports whether the kernel follows a time server. It never waits.
	Synchronised() bool
	// Confirmed reports whether an admin has said, since the boot, that the clock is right.
	Confirmed() bool
}

// standsAlone reports whether a guess with this warrant needs no other group's.
func standsAlone(w wire.Warrant) bool { return w == confirmed || w == synchronised }

// guessAfterBoot takes the wall clock, less the error that it last had. A time that
// was never agreed gains nothing by a boot: the group goes back to its own guess,
// and one that was known to be wrong still is. A clock that its kernel vouches for is taken as it is.
func (c *Clock) guessAfterBoot(now core.Time) {
	saved := c.beforeBoot
	// The clock is read afterwards, since it may be set at any moment.
	c.vouched = c.askVouchers()
	guess, floored := c.World.Wall()+core.Time(saved.Site-saved.Wall), false
	if saved.Origin.GetTrust() == agreed {
		c.agreedFloor = c.floor
	} else {
		guess, floored = guess-core.Time(saved.Origin.GetMoved()), saved.Origin.GetFloored()
	}
	switch {
	case c.vouched == synchronised:
		guess, floored = c.World.Wall(), false
	case c.vouched == confirmed || saved.Synchronised && now.Sub(c.startedAt) < serverWait:
	case !floored && c.fitsOutage(guess.Sub(now)):
		c.vouched = plausible
	case c.fitsOutage(c.World.Wall().Sub(now)):
		c.vouched, guess, floored = plausible, c.World.Wall(), false // The boot may have mended it.
	}
	c.offset.set(max(guess, c.floor).Sub(now))
	c.origin = &wire.Origin{Floored: floored || guess < c.floor}
}

// fitsOutage reports whether, by a time, this process started after the checkpoint and not too long after.
func (c *Clock) fitsOutage(offset time.Duration) bool {
	outage := c.startedAt.Add(offset).Sub(c.floor)
	return outage >= 0 && outage < longestOutage
}

func (c *Clock) askVouchers() wire.Warrant {
	switch {
	case c.Vouchers != nil && c.Vouchers.Synchronised():
		return synchronised
	case c.Vouchers == nil || c.Vouchers.Confirmed():
		return confirmed
	}
	return doubtful
}

// Unchecked reports whether the clock is not Ready for want of anything that vouches for its group's wall clocks.
func (c *Clock) Unchecked() bool {
	return !c.Ready() && c.unchecked && c.World.Mono().Sub(c.startedAt) > askGap
}
