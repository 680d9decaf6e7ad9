package forecast

import (
	"cmp"
	"math"
	"slices"
)

// A Run is a job's nodes, and its limit and runtime in seconds.
type Run struct{ Nodes, Limit, Lasted float32 }

// Habits are an owner's or a cluster's last runs, the latest first. They are replaced and never changed.
type Habits []Run

const habitRuns = 32

// With returns the habits after another run.
func (h Habits) With(run Run) Habits { return append(Habits{run}, h[:min(len(h), habitRuns-1)]...) }

// Pack returns the habits as a row has them.
func (h Habits) Pack() []float32 {
	packed := make([]float32, 0, 3*len(h))
	for _, run := range h {
		packed = append(packed, run.Nodes, run.Limit, run.Lasted)
	}
	return packed
}

// Unpack undoes Pack.
func Unpack(packed []float32) (h Habits) {
	for ; len(packed) >= 3 && len(h) < habitRuns; packed = packed[3:] {
		h = append(h, Run{packed[0], packed[1], packed[2]})
	}
	return h
}

// The weights of the votes on a runtime, beside 1 for the owner's last run if that was of the same shape.
// journal/forecasts.md says how they were found.
const (
	// These multiply the weight of a run of another shape, one that ended at once, and one that reached its limit.
	otherShape, endedAtOnce, timedOut = 0.37, 0.6, 1.5
	// Each of the cluster's runs has usualWeight, and half of what is left of the limit has halfWeight.
	usualWeight, halfWeight = 0.005, 0.007
)

// runtime returns how long a job may be expected to run in all, if it has lasted so long already.
// That is a median of the runs that lasted longer, scaled to its limit. Its owner's recent runs of the
// same shape count most, and the cluster's usual ones decide if the owner has none that are alike.
func (h Habits) runtime(job Run, usual Habits) float32 {
	type vote struct{ seconds, weight float32 }
	var buffer [2*habitRuns + 1]vote
	votes, total := append(buffer[:0], vote{(job.Lasted + job.Limit) / 2, halfWeight}), float32(halfWeight)
	add := func(run Run, weight float32) {
		if seconds := min(job.Limit, job.Limit*(run.Lasted/run.Limit)); seconds > job.Lasted {
			votes, total = append(votes, vote{seconds, weight}), total+weight
		}
	}
	for age, run := range h {
		add(run, run.weightFor(job, age))
	}
	for _, run := range usual {
		add(run, usualWeight)
	}
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.seconds, b.seconds) })
	for half := total / 2; len(votes) > 1 && votes[0].weight < half; votes = votes[1:] {
		half -= votes[0].weight
	}
	return votes[0].seconds
}

// wasBrief reports whether the run ended at once, for its limit.
func (r Run) wasBrief() bool { return r.Lasted < min(120, r.Limit/20) }

func (r Run) repeatsMistake(last Run) bool {
	return r.wasBrief() && last.wasBrief() && r.Nodes == last.Nodes && r.Limit == last.Limit
}

// weightFor says how much a run, which has had so many after it, tells of another job of its owner.
func (r Run) weightFor(job Run, age int) float32 {
	limits, nodes := min(r.Limit/job.Limit, job.Limit/r.Limit), min(r.Nodes/job.Nodes, job.Nodes/r.Nodes)
	weight := limits * float32(math.Sqrt(float64(limits*nodes)/float64(age+1)))
	if limits*nodes < 1 {
		weight *= otherShape
	}
	switch {
	case r.wasBrief():
		return weight * endedAtOnce
	case r.Lasted >= 0.99*r.Limit:
		return weight * timedOut
	}
	return weight
}
