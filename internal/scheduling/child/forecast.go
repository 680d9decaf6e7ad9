package child

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/planner"
)

const (
	// A queue of up to smallQueue entries is cheap to plan, so its estimates are
	// never stale. A longer one is planned at most once in refreshEvery, and for
	// at most a fifth of the time, while anyone has asked within interestFor.
	smallQueue   = 1000
	refreshEvery = 500 * time.Millisecond
	interestFor  = 30 * time.Second
	// settlePatience is how long after a leader starts questions wait for its agents.
	settlePatience = 400 * time.Millisecond
)

// A forecast is a plan of the whole queue. It is made in the background, and
// never changes afterwards.
type forecast struct {
	at      core.Time
	version uint64
	// capacity is the nodes of each class that were up.
	capacity []int32
	drained  bool
	calendar *calendar
	slots    map[uint64]planner.Slot
}

func (f *forecast) has(e *planner.Entry) (ok bool) {
	if f != nil {
		_, ok = f.slots[e.ID]
	}
	return ok
}

// A forecaster keeps a recent forecast for as long as clients want estimates.
type forecaster struct {
	latest  *forecast
	period  time.Duration
	running bool
	asked   core.Time
	// waiting wants a forecast that begins after now.
	waiting []func(outlook)
	// patienceEnds is when they go without, if agents are still awaited.
	patienceEnds core.Time
	timer        timers.Timer
}

// usableForecast returns the latest forecast, if it is recent enough to show.
func (c *Child) usableForecast() *forecast {
	f, now := &c.forecaster, c.env.Now()
	f.asked = now
	if f.latest == nil || f.latest.version == c.planner.Version() {
		return f.latest
	}
	if len(f.latest.slots) > smallQueue && now.Sub(f.latest.at) <= 2*f.period {
		return f.latest
	}
	return nil
}

func (c *Child) newForecast(now core.Time) *forecast {
	return &forecast{
		at: now, version: c.planner.Version(), capacity: slices.Clone(c.lots.ByClass(c.planner.Capacity())), drained: c.fleet.AnyDrained(), calendar: c.calendar,
	}
}

func (c *Child) refreshForecast(now core.Time) {
	f := &c.forecaster
	if f.running {
		return
	}
	if len(f.waiting) == 0 {
		if f.latest == nil || f.latest.version == c.planner.Version() || len(f.latest.slots) <= smallQueue || now.Sub(f.asked) > interestFor {
			return
		}
		if due := f.latest.at.Add(f.period); now < due {
			c.timers.Set(&f.timer, due, func() {})
			return
		}
	}
	next, waiting, planAll := c.newForecast(now), f.waiting, c.snapshot(int64(now))
	f.running, f.waiting = true, nil
	c.env.Background(func() { next.slots = planAll(nil) }, func() {
		f.latest, f.running = next, false
		f.period = max(refreshEvery, 5*c.env.Now().Sub(now))
		for _, use := range waiting {
			use(outlook{now: next.at, forecast: next})
		}
	})
}

// forgoForecast stands for refreshForecast while it is not known which nodes are up.
func (c *Child) forgoForecast(now core.Time) {
	f := &c.forecaster
	if now < f.patienceEnds {
		c.timers.Set(&f.timer, f.patienceEnds, func() {})
		return
	}
	waiting := f.waiting
	f.waiting = nil
	for _, use := range waiting {
		use(outlook{now: now})
	}
}

// snapshot copies the plan's inputs. The function that it returns may run on any
// goroutine, and plans as far as the entry stop, or to the end.
func (c *Child) snapshot(now int64) func(stop *planner.Entry) map[uint64]planner.Slot {
	snapshot, size := c.planner.Snapshot(now), c.planner.Tree.Len()
	return func(stop *planner.Entry) map[uint64]planner.Slot {
		if stop != nil {
			size = 1
		}
		slots := make(map[uint64]planner.Slot, size)
		for e, slot := range snapshot.Plan() {
			if stop == nil || e == stop {
				slots[e.ID] = slot
			}
			if e == stop {
				break
			}
		}
		return slots
	}
}
