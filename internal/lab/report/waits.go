package report

import (
	"fmt"

	"tutti/internal/lab/trace"
)

// A Wait is how long one kind and size of job waited. A job that has not started
// counts with its wait so far, and a workflow waits for its slowest piece.
type Wait struct {
	// Kind is "workflows" or "ordinary".
	Kind string `json:"kind"`
	// Size is "all", a range of the nodes in all pieces together, "in ensembles", or
	// "new" for jobs due after zero. A backlog that never starts waits equally long in
	// any run, and so pulls the other rows' ratios toward 1.
	Size      string `json:"size"`
	Unstarted int    `json:"unstarted"`
	Wait      Spread `json:"wait"`

	Uncoupled *Spread `json:"uncoupled,omitempty"`
	// MeanRatio and P95Ratio are Wait over Uncoupled, or 0 if that is 0.
	MeanRatio float64 `json:"mean_ratio,omitempty"`
	P95Ratio  float64 `json:"p95_ratio,omitempty"`
}

func (w *Wait) compare(uncoupled Spread) {
	w.Uncoupled, w.MeanRatio, w.P95Ratio = &uncoupled, share(w.Wait.Mean, uncoupled.Mean), share(w.Wait.P95, uncoupled.P95)
}

// A group is the jobs in one row of each kind.
type group struct {
	name string
	has  func(*job) bool
}

var groups = []group{
	{"all", func(*job) bool { return true }},
	between(1, 3), between(4, 31), between(32, trace.WideNodes-1), atLeast(trace.WideNodes), atLeast(2 * trace.WideNodes),
	{"new", func(j *job) bool { return j.Due >= 0 }},
	{"in ensembles", func(j *job) bool { return j.inEnsemble }},
}

func between(least, most int) group {
	return group{fmt.Sprintf("%d-%d", least, most), func(j *job) bool { return least <= j.nodes && j.nodes <= most }}
}

func atLeast(nodes int) group {
	return group{fmt.Sprintf("%d+", nodes), func(j *job) bool { return j.nodes >= nodes }}
}

// waits always returns the same rows, so that two runs' rows line up.
func (r *run) waits() (rows []Wait) {
	for _, kind := range []string{"workflows", "ordinary"} {
		for _, g := range groups {
			row := Wait{Kind: kind, Size: g.name}
			var waits []float64
			for _, j := range r.jobs {
				if j.coupled() != (kind == "workflows") || !g.has(j) || j.eligible() >= min(r.stop, j.cancelled) {
					continue
				}
				waits = append(waits, max(0, r.waitEnd(j)-j.eligible()))
				if r.waitEnd(j) == r.stop {
					row.Unstarted++
				}
			}
			row.Wait = spreadOf(waits)
			rows = append(rows, row)
		}
	}
	return rows
}

// queued counts, at the end of each step, the jobs that are due and still wait.
func (r *run) queued() []int {
	counts := make([]int, steps+1)
	for _, j := range r.jobs {
		if from, until := max(j.Due, 0), min(j.started(), j.cancelled); from < until {
			counts[r.step(from)]++
			counts[r.step(until)]--
		}
	}
	for i := 1; i < steps; i++ {
		counts[i] += counts[i-1]
	}
	return counts[:steps]
}
