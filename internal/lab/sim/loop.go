package sim

import (
	"fmt"
	"runtime/debug"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// maxRounds bounds the batches at one instant. More means that the code under
// test would spin for ever.
const maxRounds = 1_000_000

// A loop is virtual time. At each instant it fires the events that are due, and
// then advances every actor that they touched.
type loop struct {
	now            core.Time
	events         timers.Queue
	touched, spare []*actor
	// instant makes every delay zero.
	instant bool
	rounds  int
	// err is the first failure. It stops the loop.
	err error
}

// An actor is something that has an Advance.
type actor struct {
	name string
	// advance returns the true time at which it is next due.
	advance func() core.Time
	touched bool
	alarm   timers.Timer
	wake    func()
}

func (l *loop) newActor(name string, advance func() core.Time) *actor {
	a := &actor{name: name, advance: advance}
	a.wake = func() {
		if !a.touched {
			a.touched = true
			l.touched = append(l.touched, a)
		}
	}
	return a
}

func (l *loop) at(t core.Time, event func()) { l.events.Set(new(timers.Timer), max(t, l.now), event) }

// delay runs event after the time that a network or disk takes.
func (l *loop) delay(d time.Duration, event func()) {
	if l.instant {
		d = 0
	}
	l.at(l.now.Add(d), event)
}

func (l *loop) fail(format string, args ...any) {
	if l.err == nil {
		l.err = fmt.Errorf(format, args...)
	}
}

// run goes on until done, which may be nil, or else until the given time. It
// reports whether done was met.
func (l *loop) run(until core.Time, done func() bool) bool {
	defer func() {
		if cause := recover(); cause != nil {
			l.fail("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	for l.err == nil {
		for len(l.touched) > 0 && l.err == nil {
			l.advanceTouched()
		}
		if done != nil && done() {
			return true
		}
		next := l.events.Next()
		if next > until {
			l.now, l.rounds = max(l.now, until), 0
			break
		}
		if next > l.now {
			l.now, l.rounds = next, 0
		}
		l.events.Run(l.now)
	}
	return false
}

func (l *loop) advanceTouched() {
	// An actor may touch others, which then wait for the next round.
	touched := l.touched
	l.touched = l.spare[:0]
	l.spare = touched
	for _, a := range touched {
		a.touched = false
		l.rounds++
		if l.rounds > maxRounds {
			l.fail("%s keeps working while no time passes", a.name)
			break
		}
		if due := a.advance(); due == core.Never {
			l.events.Stop(&a.alarm)
		} else {
			l.events.Set(&a.alarm, due, a.wake)
		}
	}
}
