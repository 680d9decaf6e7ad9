package child

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/planner"
)

const (
	// maxRough is how many entries that no plan has get a rough estimate in one
	// answer. Beyond it, the answer waits for a new plan.
	maxRough = 64
	// Planning longQueue entries takes too long for a small answer to wait.
	longQueue = 50_000
)

// An outlook gives estimates and reasons, on any goroutine.
type outlook struct {
	now   core.Time
	plan  *fullPlan
	rough map[uint64]estimate
}

// An estimate is an entry's reserved start, or zero, why it waits, and its forecast.
type estimate struct {
	start  core.Time
	reason string
	prospect
}

// withEstimates calls use with an outlook for queued entries: at once if a recent
// plan or a few rough estimates will do, and otherwise in a later batch.
func (c *Child) withEstimates(entries []*planner.Entry, use func(outlook)) {
	s := &c.estimator
	o := outlook{now: c.env.Now(), plan: c.usablePlan()}
	var unplanned []*planner.Entry
	for _, e := range entries {
		if o.plan != nil && e.Since <= o.plan.version {
			continue
		}
		// A rough estimate takes no account of admin priority, or of agents that have yet to report.
		if o.plan == nil && (c.planner.Tree.Len() < longQueue || !c.fleet.Settled()) || len(unplanned) == maxRough || e.Priority != 0 {
			c.awaitPlan(use)
			return
		}
		unplanned = append(unplanned, e)
	}
	o.rough = c.roughEstimates(unplanned)
	if s.latest == nil && !s.running && len(s.waiting) == 0 {
		s.waiting = append(s.waiting, func(outlook) {})
	}
	use(o)
}

// answerEstimates tells the parent about those of its waiting workflows that are queued here.
func (c *Child) answerEstimates(m *wire.AskEstimates) {
	var entries []*planner.Entry
	answer := &wire.Estimates{Id: m.Id}
	for _, job := range m.Jobs {
		if e := c.planner.Part(job); e != nil && e.WhyCapped() != "" {
			answer.Quotes = append(answer.Quotes, &wire.Quote{Job: job, Reason: e.WhyCapped()})
		} else if c.book.weights.lacks(job, c.env.Now()) {
			answer.Quotes = append(answer.Quotes, &wire.Quote{Job: job, Reason: lobby.LacksMemory})
		} else if e != nil {
			entries = append(entries, e)
		}
	}
	c.estimateParts(entries, answer, c.link.session)
}

// estimateParts adds to an answer, and sends it once it is whole. The parent cannot wait for a
// long queue to be planned, so there it takes few enough entries at a time for rough estimates.
func (c *Child) estimateParts(entries []*planner.Entry, answer *wire.Estimates, session uint64) {
	count := len(entries)
	if c.planner.Tree.Len() >= longQueue {
		count = min(count, maxRough)
	}
	c.withEstimates(entries[:count], func(o outlook) {
		c.env.Background(func() {
			for _, e := range entries[:count] {
				est := o.of(e)
				answer.Quotes = append(answer.Quotes, &wire.Quote{
					Job: e.ID, Estimate: int64(est.start), Reason: est.reason, Likely: int64(est.likely), Latest: int64(est.latest),
				})
			}
		}, func() {
			if count < len(entries) {
				c.estimateParts(entries[count:], answer, session)
			} else {
				c.link.adviseIn(session, &wire.ToParent{Body: &wire.ToParent_Estimates{Estimates: answer}})
			}
		})
	})
}

func (o outlook) of(e *planner.Entry) estimate {
	est, rough := o.rough[e.ID]
	if !rough {
		est.start, est.reason = o.spanOf(e)
		est.prospect = o.prospectOf(e, est.start)
	}
	if est.start != 0 {
		est.start = core.Time(e.StartFor(int64(est.start), int64(o.now)))
	}
	return est
}

// prospectOf forecasts for an entry that the plan would give nodes from a time on.
func (o outlook) prospectOf(e *planner.Entry, from core.Time) prospect {
	if from <= o.now {
		return prospect{from, from}
	}
	p := o.plan
	found := p.prospectOf(e, p.situationOf(e, p.slots[e.ID].place, p.rehearsed))
	if found.likely == 0 {
		return found
	}
	return prospect{max(found.likely, o.now), max(found.latest, o.now)}
}

// spanOf returns the time from which the plan would give an entry nodes, or zero, and why it waits.
func (o outlook) spanOf(e *planner.Entry) (core.Time, string) {
	if o.plan == nil {
		return 0, "queued"
	}
	s, ok := o.plan.slots[e.ID]
	if s.start == planner.Unplanned {
		s.start = o.plan.roughStart(e, s.place)
	}
	start := max(o.now, core.Time(s.start))
	switch closed := o.plan.calendar.reasonToWaitUntil(s.start); {
	case !ok:
		return o.now, "starting"
	case s.start == planner.NoRoom && o.plan.calendar.margin == anyError:
		return 0, unsureReason
	case s.start == planner.NoRoom && e.Possible(o.plan.capacity) && o.plan.slotEnds[s.start] != "":
		return 0, "the slots of reservations leave no gap that is long enough: " + nodesBusy
	case s.start == planner.NoRoom && e.Possible(o.plan.capacity):
		return 0, "over a century of work ranks ahead of it"
	case s.start == planner.NoRoom:
		return 0, o.plan.absent.reasonFor(e, o.plan.capacity)
	case s.start == e.NotBefore:
		return start, beginReason
	case e.IsPart() && start == o.now:
		return start, "its turn has come"
	case o.plan.lacksParts && start == o.now:
		return start, "a new leader waits for the parent to name the workflows that may rank ahead of it"
	case closed != "":
		return start, closed
	case o.plan.slotEnds[s.start] != "":
		return start, "reservation " + o.plan.slotEnds[s.start] + ": " + nodesBusy
	case s.behind == 0:
		return start, "first in line, and " + nodesBusy
	case s.behind == 1:
		return start, "1 job ranks ahead of it"
	}
	return start, strconv.Itoa(int(s.behind)) + " jobs rank ahead of it"
}

const (
	beginReason = "its begin time has not come"
	nodesBusy   = "waiting for nodes to come free"
	nodesDown   = "too many nodes are down"
)

// absences has what is known of the nodes that a plan leaves out.
type absences struct {
	drained bool
	// overdue is the preparer's.
	overdue []int32
}

func (c *Child) absences() absences { return absences{c.fleet.AnyDrained(), c.preparer.overdue} }

// reasonFor says why an entry does not fit in a plan's capacity, which is by class.
func (a absences) reasonFor(e *planner.Entry, capacity []int32) string {
	sound := slices.Clone(capacity)
	for class, nodes := range a.overdue {
		sound[class] += nodes
	}
	if e.Possible(sound) {
		return "an earlier job's prologs or epilogs have yet to end: " + nodesBusy
	}
	if a.drained {
		return fmt.Sprintf("%s or drained to find %d", nodesDown, e.Nodes)
	}
	return fmt.Sprintf("%s to find %d", nodesDown, e.Nodes)
}

func (c *Child) roughEstimates(entries []*planner.Entry) map[uint64]estimate {
	if len(entries) == 0 {
		return nil
	}
	estimates, k, rehearsed := map[uint64]estimate{}, c.conditions(), c.rehearse(entries...)
	for _, e := range entries {
		var est estimate
		est.start, est.reason = c.roughEstimate(e)
		if s := c.situationNow(k, e, rehearsed); s != nil {
			est.prospect = k.prospectOf(e, s)
		}
		estimates[e.ID] = est
	}
	return estimates
}

// afterWork returns when so many nodes will have done some node-seconds of work.
func afterWork(now core.Time, work, nodes float64) core.Time {
	return now.Add(core.DurationOf(min(work/nodes, planner.PlanningLimit.Seconds())))
}

// roughEstimate takes the cluster to work through everything that ranks ahead of
// a queued entry with no node idle. It costs microseconds however long the queue.
func (c *Child) roughEstimate(e *planner.Entry) (core.Time, string) {
	// A listing may ask some batches after it saw the entry in the queue.
	if !e.Queued() {
		return 0, "queued"
	}
	if capacity := c.lots.ByClass(c.planner.Capacity()); !e.Possible(capacity) {
		return 0, c.absences().reasonFor(e, capacity)
	}
	now, ahead := c.env.Now(), e.WorkAhead()
	start := afterWork(now, ahead/c.cluster.MeanPortion()+c.occupancy.workLeft(now), float64(planner.Total(c.planner.Capacity())))
	closed := ""
	if len(c.windows) > 0 {
		// Starts that are over a century away stay as they are.
		if at, ok := c.planner.AfterRuns(e, int64(start), int64(now)); ok && at > e.NotBefore {
			start, closed = core.Time(at), c.reasonToWaitUntil(at)
		}
	}
	switch {
	case closed != "":
		return start, closed
	case core.Time(e.NotBefore) > min(start, now.Add(c.site.Policy.Horizon)):
		return max(start, core.Time(e.NotBefore)), beginReason
	case ahead == 0:
		return start, nodesBusy
	}
	return start, fmt.Sprintf("about %.0f node-hours of work rank ahead of it", math.Ceil(ahead/time.Hour.Seconds()))
}
