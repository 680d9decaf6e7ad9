package report

import (
	"fmt"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// promptWithin is how soon a replacement should be running, in seconds.
const promptWithin = 300

// Losses is what node failures cost the jobs that ask to outlive them.
type Losses struct {
	// Nodes counts those that failed under such jobs, and Outlived those of them in attempts that were not requeued.
	Nodes    int `json:"nodes"`
	Outlived int `json:"outlived"`
	// Replacement is from each failure to its replacement's start, and Prompt the share that took at most promptWithin.
	Replacement Spread  `json:"replacement"`
	Prompt      float64 `json:"prompt"`
	// Unreplaced counts those that had none by their attempt's end, although it lasted longer than that.
	Unreplaced int `json:"unreplaced"`
	// Wasted is the share of those jobs' node-seconds that went to attempts which were requeued.
	Wasted float64 `json:"wasted"`
}

// losses returns nil if no job has an on_node_loss. With "requeue" it counts, for comparison.
func (r *run) losses() *Losses {
	var l Losses
	var delays []float64
	var work, wasted float64
	failures := r.failures()
	for _, j := range r.jobs {
		if !slices.ContainsFunc(j.Pieces, func(p trace.Piece) bool { return p.OnNodeLoss != "" }) {
			continue
		}
		for _, line := range j.runs {
			used, last := float64(line.Count)*max(0, r.end(line)-line.Start), r.lastOf(j, line.Attempt)
			requeued := last.Outcome == record.NodeFailure || last.Outcome == record.KilledAlone
			if work += used; requeued {
				wasted += used
			}
			if line.Outcome != record.NodeFailure && line.Frozen == nil {
				continue
			}
			for node, at := range failures.under(line, r.end(line)) {
				if l.Nodes++; !requeued {
					l.Outlived++
				}
				if i := slices.IndexFunc(j.runs, func(other *record.Run) bool {
					return other.Replaces == node && other.Attempt == line.Attempt && other.Start >= at
				}); i >= 0 {
					delays = append(delays, j.runs[i].Start-at)
				} else if r.end(last) > at+promptWithin && trace.OnNodeLoss(j.Pieces, line.Piece, line.Cluster) == trace.Replace {
					l.Unreplaced++
				}
			}
		}
	}
	if work == 0 {
		return nil
	}
	l.Replacement, l.Wasted = spreadOf(delays), wasted/work
	l.Prompt = share(len(slices.DeleteFunc(delays, func(d float64) bool { return d > promptWithin })), l.Replacement.Count+l.Unreplaced)
	return &l
}

// lastOf returns the run that shows how an attempt ended: one that came to its own end if there is any, and else the last.
func (r *run) lastOf(j *job, attempt uint32) (last *record.Run) {
	ownEnd := func(line *record.Run) bool {
		return line.Outcome != record.NodeFailure && line.Outcome != record.KilledAlone
	}
	followed := slices.ContainsFunc(j.runs, func(line *record.Run) bool { return line.Attempt > attempt })
	for _, line := range j.runs {
		wanted := ownEnd(line) != followed
		if line.Attempt == attempt && (last == nil || wanted && (ownEnd(last) == followed || r.end(line) > r.end(last))) {
			last = line
		}
	}
	return last
}

// failures has, by node, the times at which it failed or its agent was struck.
type failures map[string][]float64

func (r *run) failures() failures {
	all := failures{}
	for _, f := range r.Faults {
		list := f.Nodes
		if list == "" {
			list = f.NodeDown
		}
		nodes, _ := hostlist.Expand(list) // The trace has been checked.
		for _, node := range nodes {
			all[node] = append(all[node], f.At)
		}
	}
	return all
}

// under returns the last failure of each of a run's nodes between its start and an end.
func (all failures) under(line *record.Run, end float64) map[string]float64 {
	const blur = 1
	found := map[string]float64{}
	nodes, _ := hostlist.Expand(line.Nodes) // The builder wrote it.
	for _, node := range nodes {
		for _, at := range all[node] {
			if line.Start <= at && at <= end+blur {
				found[node] = at
			}
		}
	}
	return found
}

func (l *Losses) facts() []string {
	if l == nil {
		return nil
	}
	facts := []string{fmt.Sprintf("Jobs with on_node_loss lost %d nodes, outlived %d, and threw away %s of their work.", l.Nodes, l.Outlived, percent(l.Wasted, 2))}
	if s := l.Replacement; s.Count > 0 {
		facts = append(facts, fmt.Sprintf("Replacements: %d, and %d never came. %s ran within %d s of the loss: p50 %v, p95 %v, max %v.",
			s.Count, l.Unreplaced, percent(l.Prompt, 1), promptWithin, s.P50, s.P95, s.Max))
	}
	return facts
}
