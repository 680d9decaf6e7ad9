package child

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/calibration"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/forecast"
	"tutti/internal/scheduling/plan"
	"tutti/internal/scheduling/planner"
)

// conditions are the cluster at one moment, as forecasts need it. They never change, so any
// goroutine may forecast from them.
type conditions struct {
	now     core.Time
	model   *forecast.Model
	stretch calibration.Stretch
	cluster forecast.Cluster
	// capacity is the nodes of each class that are up.
	capacity []int32
	// portion is the mean part of a machine that a node is. The work in the queue counts machines.
	portion float64
	// open has only the maintenance windows taken, and is nil if there are none.
	open *plan.Timeline
}

func (c *Child) conditions() *conditions {
	now, capacity := c.env.Now(), c.planner.Capacity()
	up := planner.Total(capacity)
	k := &conditions{
		portion: c.cluster.MeanPortion(), now: now, model: c.forecaster.Model(), stretch: c.forecaster.Bounds.Stretch, capacity: slices.Clone(c.lots.ByClass(capacity)),
		cluster: forecast.Cluster{
			Nodes: float64(up), Idle: float64(max(0, up-planner.Total(c.occupancy.busy))),
			Left: c.occupancy.workLeft(now), Use: c.forecaster.Use(),
		},
	}
	if len(c.closed) > 0 {
		k.open = plan.NewDividedTimeline(capacity, c.lots)
		for _, window := range c.closed {
			k.open.Reserve(window.From, window.Until, window.Take)
		}
	}
	return k
}

// A place is where an entry stands in the queue.
type place struct {
	fairshare.Ahead
	priority int64
}

// situationOf is for an entry that the nodes which are up can serve.
func (k *conditions) situationOf(e *planner.Entry, at place, rehearsed map[uint64]float64) *forecast.Situation {
	var share float64
	for _, need := range e.Needs {
		var eligible int32
		for _, class := range need.Classes {
			eligible += k.capacity[class]
		}
		share += float64(need.Nodes) / float64(eligible)
	}
	s := &forecast.Situation{
		Cluster: k.cluster, Nodes: float64(e.Nodes), Eligible: float64(e.Nodes) / share, Limit: limitOf(e),
		LeadTime: max(0, core.Time(e.NotBefore).Sub(k.now).Seconds()), Priority: at.priority, Part: e.IsPart(),
		Ahead: float64(at.Work) / k.portion, Own: float64(at.Own) / k.portion, Alike: float64(at.Alike) / k.portion, Rehearsed: forecast.NotRehearsed,
	}
	if wait, ok := rehearsed[e.ID]; ok {
		s.Rehearsed = wait
	}
	return s
}

// limitOf returns an entry's limit in whole seconds. It cannot go by the cost, since a part that
// is only planned, or is an alternative, has none.
func limitOf(e *planner.Entry) float64 { return math.Ceil(e.Limit().Seconds()) }

// A prospect is when an entry is likely to start, and by when nine in ten such do. It is zero
// if there is no telling.
type prospect struct{ likely, latest core.Time }

func (k *conditions) prospectOf(e *planner.Entry, s *forecast.Situation) prospect {
	startFrom := func(from core.Time) core.Time {
		at, ok := max(int64(from), e.NotBefore), true
		if k.open != nil {
			at, ok = k.open.Earliest(e.Needs, at, at+int64(planner.PlanningLimit), e.Length)
		}
		if !ok {
			return 0
		}
		return core.Time(e.StartFor(at, int64(k.now)))
	}
	median, bound := k.model.Waits(s)
	likely, latest := k.now.Add(core.DurationOf(median)), k.now.Add(core.DurationOf(bound))
	if !e.IsPart() {
		latest = k.stretch.Latest(likely, latest)
	}
	if p := (prospect{startFrom(likely), startFrom(latest)}); p.latest != 0 {
		return p
	}
	return prospect{}
}

func (p prospect) shown() *tuttiv1.Forecast {
	if p.likely == 0 {
		return nil
	}
	return &tuttiv1.Forecast{Likely: p.likely.Seconds(), Latest: p.latest.Seconds()}
}

// situationNow returns where an entry stands, or nil if it is not queued or has too few nodes up.
// It does not walk the queue.
func (c *Child) situationNow(k *conditions, e *planner.Entry, rehearsed map[uint64]float64) *forecast.Situation {
	if !e.Queued() || !e.Possible(k.capacity) {
		return nil
	}
	return k.situationOf(e, place{e.Ahead(), e.Priority}, rehearsed)
}

// An arrival is an ordinary job that has joined the queue in this batch.
type arrival struct {
	job *job
	// call, if it is set, is the submission, which awaits summary.
	call    *core.Call
	summary *tuttiv1.Summary
	// retry is set if the job came earlier, under the same key. It teaches the model nothing new.
	retry bool
}

func (f *forecaster) arrive(j *job) {
	if j.queued() {
		f.arrivals = append(f.arrivals, arrival{job: j})
	}
}

// unanswered returns the last arrival, if it is that job's and has no call yet.
func (f *forecaster) unanswered(id uint64) *arrival {
	if last := len(f.arrivals) - 1; last >= 0 && f.arrivals[last].job.ID == id && f.arrivals[last].call == nil {
		return &f.arrivals[last]
	}
	return nil
}

// forecastArrivals ends a batch. It answers the submissions, and learns from some of the jobs that wait.
func (c *Child) forecastArrivals() {
	f := &c.forecaster
	if len(f.arrivals) > 0 {
		var waiting []*planner.Entry
		for _, a := range f.arrivals[:min(len(f.arrivals), forecast.MaxQueued)] {
			if a.job.queued() {
				waiting = append(waiting, &a.job.Entry)
			}
		}
		k, rehearsed := c.conditions(), c.rehearse(waiting...)
		for _, a := range f.arrivals {
			c.forecastArrival(k, a, rehearsed)
		}
		clear(f.arrivals)
		f.arrivals = f.arrivals[:0]
	}
	f.known = c.planner.Version()
	f.Advance()
}

func (c *Child) forecastArrival(k *conditions, a arrival, rehearsed map[uint64]float64) {
	e, running := &a.job.Entry, a.job.row.Until != 0
	capped := e.WhyCapped()
	waits := !running && c.fleet.Settled() && capped == ""
	follow := waits && !a.retry && c.forecaster.Wants()
	var s *forecast.Situation
	if follow || waits && a.call != nil {
		s = c.situationNow(k, e, rehearsed)
	}
	if follow && s != nil {
		c.forecaster.Follow(e.ID, s)
		p := k.prospectOf(e, s)
		c.forecaster.Bounds.Told(e.ID, p.likely, p.latest, k.now)
	}
	if a.call == nil {
		return
	}
	c.env.ReplyLater(a.call, func() proto.Message {
		switch {
		case running:
			a.summary.Forecast = prospect{k.now, k.now}.shown()
		case capped != "":
			a.summary.Cause, a.summary.Reason = tuttiv1.Cause_CAUSE_CAPPED, capped
		case s != nil:
			a.summary.Forecast = k.prospectOf(e, s).shown()
		}
		return &tuttiv1.SubmitResponse{Job: a.summary}
	})
}

// forecastQuote adds a forecast to the quote for a waiting part, unless its start is near.
func (c *Child) forecastQuote(q *wire.Quote, e *planner.Entry) {
	near := q.Turn && core.Time(q.Estimate) <= c.env.Now().Add(c.site.Policy.Horizon)
	if q.Estimate == 0 || near || e.Held || e.Unwatched() && e.Since <= c.forecaster.known {
		return
	}
	k := c.conditions()
	s := c.situationNow(k, e, c.rehearse(e))
	if s == nil {
		return
	}
	if arrived := e.Since > c.forecaster.known; arrived && !q.Turn && e.Cost > 0 && c.forecaster.Wants() {
		c.forecaster.Follow(e.ID, s)
	}
	p := k.prospectOf(e, s)
	q.Likely, q.Latest = int64(p.likely), int64(p.latest)
}
