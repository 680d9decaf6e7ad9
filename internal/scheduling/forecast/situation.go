package forecast

import "math"

// A Cluster is what a forecast needs to know of a cluster as a whole.
type Cluster struct {
	// Nodes are up, and Idle of them run nothing.
	Nodes, Idle float64
	// Left is the node-seconds that runs may still use.
	Left float64
	// Use is the fraction of its limit that a run has lately used.
	Use float64
}

// A Situation is where a queued job stands. It says nothing of the jobs behind it, nor of how
// long it has waited. So what is learned of jobs as they arrive holds for the whole queue.
type Situation struct {
	Cluster Cluster
	// The job needs Nodes of the Eligible ones that are up, for up to Limit seconds.
	Nodes, Eligible, Limit float64
	// LeadTime is the seconds until its begin time. Its wait counts from then.
	LeadTime float64
	Priority int64
	// Part is set for a workflow's part, which also waits for its partners.
	Part bool

	// Ahead is the node-seconds that rank ahead of it. Own is its owner's part of that, and
	// Alike the part of that in jobs that are about as short, or shorter.
	Ahead, Own, Alike float64
	// Rehearsed is its wait in a rehearsal, or NotRehearsed.
	Rehearsed float64
}

// NotRehearsed is the wait of a job that no rehearsal reached.
const NotRehearsed = -1

// The weights in the guess from the work ahead. journal/forecasts.md says how they were found.
const (
	// overtaking allows for the jobs that will arrive and go first.
	overtaking = 1.5
	// A job is short enough for backfill if its limit is under this fraction of what runs have left.
	backfillFraction = 0.2
	// sharing slows an owner's run of jobs, for the turns that other owners take.
	sharing = 4
)

// left is the mean of the seconds for which each node may yet be busy.
func (c Cluster) left() float64 { return max(1, c.Left/c.Nodes) }

// length is the job's limit as a multiple of what backfill can easily place.
func (s *Situation) length() float64 { return s.Limit / (backfillFraction * s.Cluster.left()) }

// others is the seconds that the cluster needs for the work ahead that is not alike.
func (s *Situation) others() float64 {
	return s.Cluster.Use * max(0, s.Ahead-s.Alike) / s.Cluster.Nodes
}

// byWorkAhead guesses at the wait from now, and says how much of it is for the owner's like
// jobs. Short jobs pass the rest of the queue by backfill, but not those.
func (s *Situation) byWorkAhead() (wait, alike float64) {
	others, own := s.others(), s.Cluster.Use*s.Alike/s.Eligible
	alike = own + sharing*math.Sqrt(own*others)
	long := min(1, s.length())
	draining := s.Cluster.Use * s.Cluster.left() * s.Nodes / s.Eligible
	return alike + overtaking*others*long*long*long*long + draining, alike
}

// alikeFraction is the part of the wait that is for the owner's like jobs.
func (s *Situation) alikeFraction() float64 {
	wait, alike := s.byWorkAhead()
	return alike / (wait + 1)
}

// guess is the first guess at the wait, in seconds.
func (s *Situation) guess() float64 {
	if s.Rehearsed != NotRehearsed {
		return s.Rehearsed
	}
	wait, _ := s.byWorkAhead()
	return max(0, wait-s.LeadTime)
}

const inputCount = 16

// inputs are a situation as the model takes it: on scales that put most values within ±2,
// whatever the size of the cluster.
type inputs [inputCount]float32

func (s *Situation) inputs() (in inputs) {
	c := &s.Cluster
	span := func(seconds float64) float64 { return math.Log1p(seconds/blur) / 4 }
	var rehearsed, part, alikeFraction float64
	if s.Part {
		part = 1
	}
	if s.Rehearsed != NotRehearsed {
		rehearsed = 1
	} else {
		alikeFraction = s.alikeFraction()
	}
	for i, value := range [inputCount]float64{
		span(s.guess()) - 1, rehearsed, alikeFraction,
		part, float64(max(-1, min(s.Priority, 1))), span(s.LeadTime),
		math.Log(s.Nodes) / 3, math.Log(s.Nodes/s.Eligible)/4 + 1, math.Log(s.Eligible / c.Nodes), math.Log1p(c.Idle/s.Nodes) / 3,
		span(s.Limit) - 1, max(-1, min(math.Log(s.length())/2, 1)), span(c.left()) - 1,
		span(s.Ahead/c.Nodes) - 1, span(10*s.Own/c.Nodes) - 0.5, span(30*s.Alike/c.Nodes) - 0.5,
	} {
		in[i] = float32(value)
	}
	return in
}
