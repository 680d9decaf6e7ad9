package child

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/forecast"
	"tutti/internal/scheduling/planner"
)

const (
	// A queue of up to smallQueue entries is cheap to plan, so its estimates are
	// never stale. A longer one is planned at most once in refreshEvery, and for
	// at most a fifth of the time, while anyone has asked within interestFor.
	smallQueue   = 1000
	refreshEvery = 500 * time.Millisecond
	interestFor  = 30 * time.Second
	// No plan is shown once it is oldestPlan old, however long the next one takes.
	oldestPlan = 5 * time.Second
	// planLooks keeps a plan to a second or two. Only a long queue of jobs that span many kinds needs more.
	planLooks = 4 << 20
	// settlePatience is how long after a leader starts questions wait for its agents.
	settlePatience = fleet.NewsPatience
	// A question goes without estimates once it has waited planPatience for a plan.
	planPatience = 3 * time.Second
)

// A fullPlan is a plan of the whole queue. It is made in the background, and
// never changes afterwards.
type fullPlan struct {
	*conditions
	version uint64
	absent  absences
	// lacksParts is set while a new leader holds jobs back for workflows that it has yet to be told of.
	lacksParts bool
	calendar   *calendar
	slots      map[uint64]slot
	// slotEnds is the planner's.
	slotEnds map[int64]string
	// rehearsed has the waits of the entries that a rehearsal reached.
	rehearsed map[uint64]float64
}

// A slot is an entry's reserved start, NoRoom or Unplanned, and how many entries it is behind.
type slot struct {
	start  int64
	behind int32
	place
}

// roughStart stands in for the reserved start of an entry that the plan had no time for.
func (p *fullPlan) roughStart(e *planner.Entry, at place) int64 {
	if !e.Possible(p.capacity) {
		return planner.NoRoom
	}
	start := max(int64(afterWork(p.now, float64(at.Work)/p.portion+p.cluster.Left, p.cluster.Nodes)), e.NotBefore)
	if p.open == nil {
		return start
	}
	if start, ok := p.open.Earliest(e.Needs, start, start+int64(planner.PlanningLimit), e.Length); ok {
		return start
	}
	return planner.NoRoom
}

// An estimator keeps a recent plan for as long as clients want estimates.
type estimator struct {
	latest  *fullPlan
	period  time.Duration
	running bool
	asked   core.Time
	// waiting wants a plan that begins after now.
	waiting []func(outlook)
	// patienceEnds is when they go without, if agents are still awaited.
	patienceEnds core.Time
	timer        timers.Timer
}

// usablePlan returns the latest plan, if it is recent enough to show. Jobs that come and go
// move the others' starts a little, but a change to the nodes may move them all by days.
func (c *Child) usablePlan() *fullPlan {
	s, now := &c.estimator, c.env.Now()
	s.asked = now
	switch p := s.latest; {
	case p == nil || now.Sub(p.now) > oldestPlan:
		return nil
	case p.version == c.planner.Version():
		return p
	case len(p.slots) <= smallQueue || now.Sub(p.now) > 2*s.period:
		return nil
	case p.calendar != c.calendar || !slices.Equal(p.capacity, c.lots.ByClass(c.planner.Capacity())):
		return nil
	}
	return s.latest
}

// newPlan copies the plan's inputs. The function that it returns may run on any goroutine,
// and gives the plan its slots: those of the whole queue, or only those of the entries that are wanted by then.
func (c *Child) newPlan(now core.Time, wanted map[*planner.Entry]bool) (*fullPlan, func()) {
	p := &fullPlan{conditions: c.conditions(), version: c.planner.Version(), absent: c.absences(), calendar: c.calendar, slotEnds: c.planner.SlotEnds()}
	p.now, p.lacksParts = now, c.planner.LacksParts() || c.link.awaiting.Pending()
	var rehearsal *forecast.Rehearsal
	if front := c.front(); len(front) > 0 {
		rehearsal = c.rehearsalOf(front)
	}
	snapshot, size := c.planner.Snapshot(int64(now)), c.planner.Tree.Len()
	return p, func() {
		if wanted != nil {
			size = len(wanted)
		}
		if rehearsal != nil {
			p.rehearsed = rehearsal.Play()
		}
		p.slots = make(map[uint64]slot, size)
		var tally fairshare.Tally[*planner.Entry]
		for e, s := range snapshot.Plan(planLooks) {
			if at := (place{tally.Next(snapshot.Item()), snapshot.Item().Priority}); wanted == nil || wanted[e] {
				p.slots[e.ID] = slot{s.Start, s.Ahead, at}
			}
			if wanted != nil && len(p.slots) == size {
				break
			}
		}
	}
}

// awaitPlan calls use once, with the next plan or with none.
func (c *Child) awaitPlan(use func(outlook)) {
	patience := &timers.Timer{}
	c.after(patience, planPatience, func() { use(outlook{now: c.env.Now()}) })
	c.estimator.waiting = append(c.estimator.waiting, func(o outlook) {
		if patience.Pending() {
			c.timers.Stop(patience)
			use(o)
		}
	})
}

func (c *Child) refreshPlan(now core.Time) {
	s := &c.estimator
	if s.running {
		return
	}
	if len(s.waiting) == 0 {
		if !c.worthPlanningAhead(now) {
			return
		}
		if due := s.latest.now.Add(s.period); now < due {
			c.timers.Set(&s.timer, due, func() {})
			return
		}
	}
	next, fill := c.newPlan(now, nil)
	waiting := s.waiting
	s.running, s.waiting = true, nil
	c.env.Background(fill, func() {
		s.latest, s.running = next, false
		s.period = max(refreshEvery, 5*c.env.Now().Sub(now))
		for _, use := range waiting {
			use(outlook{now: next.now, plan: next})
		}
	})
}

// worthPlanningAhead reports whether the next question would be spared a wait by a new plan.
func (c *Child) worthPlanningAhead(now core.Time) bool {
	s := &c.estimator
	return s.latest != nil && s.latest.version != c.planner.Version() && len(s.latest.slots) > smallQueue &&
		now.Sub(s.asked) <= interestFor && s.period < oldestPlan
}

// forgoPlan stands for refreshPlan while it is not known which nodes are up.
func (c *Child) forgoPlan(now core.Time) {
	s := &c.estimator
	if now < s.patienceEnds {
		c.timers.Set(&s.timer, s.patienceEnds, func() {})
		return
	}
	waiting := s.waiting
	s.waiting = nil
	for _, use := range waiting {
		use(outlook{now: now})
	}
}
