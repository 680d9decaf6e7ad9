package report

import (
	"slices"
	"sort"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// Latency covers what was due after zero. Each request counts from when it was
// due, and as infinite if it was refused or not answered.
type Latency struct {
	// Workflows is every submission of one. Promised and Waiting are by answer.
	Workflows Spread `json:"workflows"`
	Promised  Spread `json:"promised"`
	Waiting   Spread `json:"waiting"`
	// Beside is other users' workflows while an ensemble was being submitted, and
	// Avoiding is those of them that share no cluster with it.
	Ensemble Spread `json:"ensemble"`
	Beside   Spread `json:"beside_ensemble"`
	Avoiding Spread `json:"avoiding_ensemble"`
	Ordinary Spread `json:"ordinary"`
	Cancel   Spread `json:"cancel"`
	Status   Spread `json:"status"`
	Listing  Spread `json:"listing"`
	// Lag is how late the driver sent submissions. It is part of the figures above.
	Lag Spread `json:"driver_lag"`

	// Skew is from an attempt's first agent starting to its last, and Late is
	// from T to its last.
	Skew Spread `json:"start_skew"`
	Late Spread `json:"start_after_t"`
	// ToRunning is from due to all pieces running, for workflows that were
	// answered with an immediate start.
	ToRunning Spread `json:"submit_to_running"`
	// Handover is from the last end on an ordinary job's nodes to its start, if it
	// was already queued. It includes time for which the plan kept nodes idle.
	Handover Spread `json:"end_to_next_start"`
	// Reaction counts those starts from the last end anywhere on the cluster.
	Reaction Spread `json:"any_end_to_start"`
}

func took(due, replied float64, answer string) float64 {
	if answer == record.Refused || answer == record.Unknown {
		return never
	}
	return replied - due
}

func (r *run) latency() Latency {
	var l Latency
	samples := map[*Spread][]float64{}
	add := func(s *Spread, due, value float64) {
		if due >= 0 {
			samples[s] = append(samples[s], value)
		}
	}
	for _, s := range r.Submits {
		value := took(s.Due, s.Replied, s.Answer)
		add(&l.Lag, s.Due, *s.Sent-s.Due)
		if len(s.Pieces) == 1 {
			add(&l.Ordinary, s.Due, value)
			continue
		}
		add(&l.Workflows, s.Due, value)
		switch s.Answer {
		case record.Promised:
			add(&l.Promised, s.Due, value)
		case record.Waiting:
			add(&l.Waiting, s.Due, value)
		}
		during := func(e ensemble) bool { return e.covers(s.Due) }
		if r.inEnsemble(&s) {
			add(&l.Ensemble, s.Due, value)
		} else if slices.ContainsFunc(r.ensembles, during) {
			add(&l.Beside, s.Due, value)
			if !slices.ContainsFunc(r.ensembles, func(e ensemble) bool { return during(e) && meet(e.pieces, s.Pieces) }) {
				add(&l.Avoiding, s.Due, value)
			}
		}
	}
	for _, c := range r.Cancels {
		add(&l.Cancel, c.Due, took(c.Due, c.Replied, c.Answer))
	}
	for _, q := range r.Queries {
		if q.ID != "" {
			add(&l.Status, q.Due, took(q.Due, q.Replied, q.Answer))
		} else {
			add(&l.Listing, q.Due, took(q.Due, q.Replied, q.Answer))
		}
	}
	for _, j := range r.jobs {
		r.jointStarts(j, &l, add)
	}
	r.handovers(&l, add)
	for s, values := range samples {
		*s = spreadOf(values)
	}
	return l
}

type adder func(s *Spread, at, value float64)

// meet reports whether two workflows share a cluster.
func meet(a, b []trace.Piece) bool {
	return slices.ContainsFunc(a, func(x trace.Piece) bool {
		return slices.ContainsFunc(b, func(y trace.Piece) bool { return x.Cluster == y.Cluster })
	})
}

func (r *run) jointStarts(j *job, l *Latency, add adder) {
	running := never
	for i, p := range j.promises {
		if i+1 < len(j.promises) && j.promises[i+1].Attempt == p.Attempt {
			continue
		}
		first, last, nodes := never, -never, 0
		for _, line := range j.runs {
			if line.Attempt == p.Attempt && line.Replaces == "" {
				first, last, nodes = min(first, line.Start), max(last, line.Start), nodes+line.Count
				if line.LastStart != nil {
					last = max(last, *line.LastStart)
				}
			}
		}
		if nodes >= j.nodes {
			running = min(running, last)
			add(&l.Skew, first, last-first)
			add(&l.Late, first, last-p.Start)
		}
	}
	immediate := j.Start != nil && j.Begin == nil && *j.Start <= j.Replied+core.ArmAhead.Seconds()
	if immediate && (running != never || *j.Start+core.StartWindow.Seconds() < min(r.stop, j.cancelled)) {
		add(&l.ToRunning, j.Due, running-j.Due)
	}
}

// handovers relies on run lines being in order of start.
func (r *run) handovers(l *Latency, add adder) {
	ends := map[string][]float64{}
	for _, line := range r.Runs {
		if line.End != nil {
			ends[line.Cluster] = append(ends[line.Cluster], *line.End)
		}
	}
	for _, times := range ends {
		slices.Sort(times)
	}
	freed := map[string]float64{}
	for i, line := range r.Runs {
		last := -never
		// The builder has already expanded this list.
		nodes, _ := hostlist.Expand(line.Nodes)
		for _, node := range nodes {
			if end, used := freed[node]; used {
				last = max(last, end)
			}
			freed[node] = r.end(&r.Runs[i])
		}
		j := r.byID[line.ID]
		if j == nil || j.coupled() || line.Attempt > 1 || line.Replaces != "" || last < max(j.eligible(), j.Replied) || last > line.Start || line.Start >= r.stop {
			continue
		}
		times := ends[line.Cluster]
		latest := times[sort.Search(len(times), func(k int) bool { return times[k] > line.Start })-1]
		add(&l.Handover, last, line.Start-last)
		add(&l.Reaction, last, line.Start-latest)
	}
}
