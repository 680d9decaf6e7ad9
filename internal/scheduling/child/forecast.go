package child

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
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
	slots    map[uint64]slot
}

func (f *forecast) has(e *entry) (ok bool) {
	if f != nil {
		_, ok = f.slots[e.ID]
	}
	return ok
}

// A slot is an entry's reserved start, or noRoom, and its place in the queue.
type slot struct {
	start int64
	ahead int32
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
	if f.latest == nil || f.latest.version == c.version {
		return f.latest
	}
	if len(f.latest.slots) > smallQueue && now.Sub(f.latest.at) <= 2*f.period {
		return f.latest
	}
	return nil
}

func (c *Child) newForecast(now core.Time) *forecast {
	return &forecast{
		at: now, version: c.version, capacity: slices.Clone(c.lots.ByClass(c.capacity)), drained: c.fleet.AnyDrained(), calendar: c.calendar,
	}
}

func (c *Child) refreshForecast(now core.Time) {
	f := &c.forecaster
	if f.running {
		return
	}
	if len(f.waiting) == 0 {
		if f.latest == nil || f.latest.version == c.version || len(f.latest.slots) <= smallQueue || now.Sub(f.asked) > interestFor {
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
func (c *Child) snapshot(now int64) func(stop *entry) map[uint64]slot {
	size, last := c.jobs.count+len(c.parts), now+int64(planningLimit)
	line, walk := &plan.Pass{}, &fairshare.Walk[*entry]{}
	c.beginPlan(line, now, nil)
	walk.Reset(c.tree)
	walk.Detach()
	reserving := make(map[*part]bool, len(c.parts))
	for _, pt := range c.parts { //nolint:gocritic // it fills a map
		reserving[pt] = pt.inLine()
	}
	return func(stop *entry) map[uint64]slot {
		if stop != nil {
			size = 1
		}
		slots := make(map[uint64]slot, size)
		var ahead int32
		var take []int32
		for item := walk.Next(); item != nil; item = walk.Next() {
			e, s := item.Value, slot{noRoom, ahead}
			if e.part == nil || reserving[e.part] {
				placed := reserveEarliest(line, &e.request, now, last, take)
				s.start, take = placed.from, placed.take
				ahead++
			} else if at, ok := line.Find(e.needs, max(now, e.notBefore), last, e.length); ok {
				s.start = at
			}
			if stop == nil || e == stop {
				slots[e.ID] = s
			}
			if e == stop {
				break
			}
		}
		return slots
	}
}

// reserveEarliest reserves r's earliest start up to last. If there is none, the
// span is from noRoom and takes nothing. It reuses take's memory.
func reserveEarliest(line *plan.Pass, r *request, now, last int64, take []int32) span {
	at, ok := line.Find(r.needs, max(now, r.notBefore), last, r.length)
	if !ok {
		return span{from: noRoom, take: take[:0]}
	}
	s := span{from: at, until: at + r.length}
	s.take, _ = line.Take(r.needs, at, r.length, take)
	s.reserve(&line.Timeline)
	return s
}
