package audit

import (
	"math"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func (j *job) isReserved() bool { return j.submit != nil && j.submit.Reservation != "" }

func reservedOn(r *record.Reserve, cluster string) (nodes int) {
	for _, piece := range r.Room {
		if piece.Cluster == cluster {
			nodes += int(piece.Nodes)
		}
	}
	return nodes
}

// slotAfter returns when the first slot that ends after a time begins, or never.
func slotAfter(r *record.Reserve, at float64) float64 {
	if at < *r.Begin+r.For {
		return *r.Begin
	}
	if n := 1 + math.Floor((at-*r.Begin-r.For)/r.Every); r.Every > 0 && (r.Times == 0 || n < float64(r.Times)) {
		return *r.Begin + n*r.Every
	}
	return never
}

// checkReservations checks that each has its nodes, and that its jobs have no more than those. It returns how many runs it judged.
func (h *history) checkReservations(v *Verdict) (judged int) {
	for i := range h.Reserves {
		r := &h.Reserves[i]
		again, removed := r.Remove, h.parentForgot(trace.Parent, r.Sent, r.Replied)
		for k, other := range h.Reserves {
			if other.Reserve == r.Reserve && other.Answer != record.Refused && k != i {
				again, removed = again || !other.Remove, min(removed, other.Sent)
			}
		}
		if again {
			continue // The record does not say which of two with one name a job ran in.
		}
		own := slices.DeleteFunc(slices.Clone(h.jobs), func(j *job) bool { return !j.described() || j.submit.Reservation != r.Reserve })
		for _, j := range own {
			judged += len(j.attempts)
			h.checkWithin(v, r, j, own)
			if r.Answer == record.OK {
				h.checkPrompt(v, r, j, own)
			}
		}
		if r.Answer == record.OK && h.Site != nil {
			h.checkKeptFree(v, r, removed)
		}
	}
	return judged
}

// busyAt counts the nodes of a cluster that some jobs have within their limits at a time, by the runs that had started by another.
func busyAt(jobs []*job, cluster string, at, startedBy float64) (nodes int) {
	for _, j := range jobs {
		for _, a := range j.attempts {
			for _, run := range a.runs {
				if run.Cluster == cluster && run.Replaces == "" && run.Start <= startedBy && at < min(endOf(run), run.Start+j.shortest(nil)) {
					nodes += nodesOf(run)
				}
			}
		}
	}
	return nodes
}

func (h *history) checkWithin(v *Verdict, r *record.Reserve, j *job, own []*job) {
	for _, a := range j.attempts {
		if begin := slotAfter(r, a.firstStart+j.longest()-window-clockSlack); r.Answer == record.Refused || a.firstStart < begin-clockSlack {
			v.blame(j, "started at %v, and no slot of %q had room for its limit then", moment(a.firstStart), r.Reserve)
		}
		for _, run := range a.runs {
			if nodes := busyAt(own, run.Cluster, run.Start, run.Start); nodes > reservedOn(r, run.Cluster) && nodes-h.awayUnder(own, run, h.drainedAt(run)) > reservedOn(r, run.Cluster) {
				v.blame(j, "started at %v, with which the jobs of %q had %d nodes of %q", moment(run.Start), r.Reserve, nodes, run.Cluster)
			}
		}
	}
}

// drainedAt lists the nodes that are drained as a run starts. A reservation has others in their place.
func (h *history) drainedAt(next *record.Run) (away []string) {
	for i, u := range h.Upkeep {
		if u.Cluster == next.Cluster && u.Sent <= next.Start && u.Answer != record.Refused {
			back := func(node string) bool { return h.resumed(&h.Upkeep[i], node)+lag < next.Start }
			away = append(away, slices.DeleteFunc(expand(u.Drain), back)...)
		}
	}
	return away
}

// awayUnder counts the nodes that some jobs have as a run starts, and that are silent or otherwise away. A run that is given up may outlive its scheduler's count of it.
func (h *history) awayUnder(jobs []*job, next *record.Run, away []string) (nodes int) {
	for _, o := range h.faults {
		if o.from <= next.Start && next.Start <= o.back+lag && o.does(silent, []string{next.Cluster}) {
			away = append(away, o.nodes...)
		}
	}
	for i := range h.Runs {
		if run := &h.Runs[i]; run != next && run.Start <= next.Start && next.Start < endOf(run) && slices.Contains(jobs, h.byID[run.ID]) {
			nodes += len(slices.DeleteFunc(expand(run.Nodes), func(node string) bool { return !slices.Contains(away, node) }))
		}
	}
	return nodes
}

// checkPrompt checks that a job which has the first slot to itself waits for no more than a grace.
func (h *history) checkPrompt(v *Verdict, r *record.Reserve, j *job, own []*job) {
	due := max(j.submit.Replied, or(j.submit.Begin, -never), *r.Begin) + window
	for _, other := range h.jobs {
		if other.isPreemptible() {
			due = max(due, j.submit.Replied+or(other.submit.Grace, grace)+window+lag)
		}
	}
	rival := func(other *job) bool { return other != j && other.sent() <= due && other.over()+padding >= j.sent() }
	prepared := func(w share) bool { return h.margins[w.cluster] > 0 }
	if j.acknowledged() && !j.gated() && due < min(j.turn(), j.cancelSent(), h.closed, j.lastStart(), *r.Begin+r.For-j.longest()-or(j.submit.Grace, 0)) &&
		!slices.ContainsFunc(own, rival) && !slices.ContainsFunc(j.wants(), prepared) &&
		len(h.Upkeep) == 0 && !h.faults.during(-never, due, down|cut|silent|nodeLost, j.groups()) {
		v.blame(j, "had %q to itself, and had not started by %v", r.Reserve, moment(due))
	}
}

// checkKeptFree checks that no job which cannot be preempted was given a slot's nodes once they were reserved.
func (h *history) checkKeptFree(v *Verdict, r *record.Reserve, removed float64) {
	firm := slices.DeleteFunc(slices.Clone(h.jobs), func(j *job) bool { return !j.described() || j.isPreemptible() || j.isReserved() })
	budget := 20_000_000
	for _, j := range firm {
		if len(j.holds) > 0 && j.holds[0].Placed <= r.Replied {
			continue
		}
		for _, a := range j.attempts {
			for _, run := range a.runs {
				at, kept := max(run.Start, slotAfter(r, run.Start)), reservedOn(r, run.Cluster)
				sentLater := run.Start > r.Replied+window && len(j.chores) == 0 || j.sent() > r.Replied
				if kept == 0 || budget < 0 || !sentLater || run.Start >= removed || at+window >= min(endOf(run), run.Start+j.shortest(nil)) {
					continue
				}
				budget -= len(firm)
				if busyAt(firm, run.Cluster, at+window, run.Start)+kept > h.size(run.Cluster) {
					v.blame(j, "started at %v, and took nodes that %q had reserved for %v", moment(run.Start), r.Reserve, moment(at))
				}
			}
		}
	}
}

// reservedUntil returns when the last slot of a job's reservation ends, or never. pick chooses among several of its name.
func (h *history) reservedUntil(j *job, pick func(a, b float64) float64) float64 {
	until, found := never, false
	for _, r := range h.Reserves {
		if !j.isReserved() || r.Reserve != j.submit.Reservation || r.Remove || r.Answer == record.Refused {
			continue
		}
		end := lastEnd(&r)
		if !found {
			until, found = end, true
		}
		until = pick(until, end)
	}
	return until
}

// mayHaveBorrowed reports whether a job may have started on reserved nodes, which another could not have.
func (h *history) mayHaveBorrowed(w, other *waiter) bool {
	return h.byID[w.ID].mayBorrow() && !h.byID[other.ID].mayBorrow() && h.keptFrom(h.byID[other.ID], w.Pieces[0].Cluster, w.start-lag, w.start) > 0
}
