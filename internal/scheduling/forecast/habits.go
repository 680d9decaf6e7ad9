package forecast

import (
	"cmp"
	"slices"
)

// A Run is a job's nodes, and its limit and runtime in seconds.
type Run struct{ Nodes, Limit, Lasted float32 }

// Habits are an owner's last few runs, the latest first. They are replaced and never changed.
type Habits []Run

const habitRuns = 16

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

// runtime returns how long a job may be expected to run in all, if it has lasted so long already.
// That is a median of its owner's runs that lasted longer, scaled to its limit, in which recent
// runs of the same shape count most. Use stands in for an owner who has none.
func (h Habits) runtime(job Run, use float64) float32 {
	type vote struct{ seconds, weight float32 }
	var buffer [habitRuns + 1]vote
	votes := append(buffer[:0], vote{job.Lasted + float32(use)*(job.Limit-job.Lasted), 0.03})
	total, recency := votes[0].weight, float32(1)
	for _, run := range h {
		v := vote{min(job.Limit, run.Lasted*(job.Limit/run.Limit)), recency + 0.02}
		recency *= 0.85
		if run.Limit != job.Limit {
			v.weight *= 0.15 * min(run.Limit/job.Limit, job.Limit/run.Limit)
		}
		if run.Nodes != job.Nodes {
			v.weight *= 0.4
		}
		if v.seconds > job.Lasted {
			votes, total = append(votes, v), total+v.weight
		}
	}
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.seconds, b.seconds) })
	for half := total / 2; len(votes) > 1 && votes[0].weight < half; votes = votes[1:] {
		half -= votes[0].weight
	}
	return votes[0].seconds
}
