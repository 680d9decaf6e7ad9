package audit

import (
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
)

// checkRoom holds the room that a pass kept, beside its reserved starts, to what the record shows. Room that
// is made up can push a higher job back and let a lower one seem to fit, and room that is forgotten can be given away.
func (r *roll) checkRoom(pass *wire.Pass) error {
	// Nodes that are absent, silent or fenced are kept in ways that a record does not show.
	if r.faults.during(-never, r.now+lag, down|cut|silent|nodeLost, nil) || len(r.Upkeep) > 0 && r.Upkeep[0].Sent <= r.now+lag {
		return nil
	}
	kept, lastLot, mixed := map[uint64]float64{}, map[uint64]int{}, map[uint64]bool{}
	for _, span := range pass.Spans {
		for lot, nodes := range span.Take {
			if last, has := lastLot[span.Job]; nodes > 0 {
				lastLot[span.Job], mixed[span.Job] = lot, mixed[span.Job] || has && last != lot
			}
			kept[span.Job] += float64(nodes) * max(0, time.Duration(span.Until-max(span.From, pass.Now)).Seconds())
		}
	}
	if len(kept) == 1 && kept[0] > 0 {
		return nil // The record does not say whose its spans are.
	}
	for _, e := range pass.Entries {
		if e.Start >= 0 && kept[e.Job] > 0 {
			return fmt.Errorf("room is kept for job %d beside its reserved start", e.Job)
		}
	}
	for _, j := range r.live {
		if j.usesFrom > r.now+lag && kept[j.number] == 0 || j.uncoupled || j.chooses() || j.number == 0 {
			continue
		}
		least, most := r.roomOf(j.job)
		if mixed[j.number] {
			most += r.roomOfUnlikeSpares(j.job)
		}
		if kept[j.number] < least || kept[j.number] > most {
			return fmt.Errorf("%.0f node-seconds are kept for %q, which should have from %.0f to %.0f", kept[j.number], j.id, max(0, least), most)
		}
	}
	return nil
}

// roomOf bounds the node-seconds from now on that a job has by a run, a hold or a joint start.
func (r *roll) roomOf(j *job) (least, most float64) {
	nodes := j.nodesOn(r.cluster)
	shortest, longest := j.limits(nil)
	machine := r.spareMachine(r.cluster, j)
	spares := max(1+nodes/256, machine) * (armAhead + window)
	if margin := r.margins[r.cluster]; margin > 0 {
		spares += max(3*nodes+4*float64(len(j.submit.Pieces)), machine) * (margin + padding)
	}
	if j.mayEvict() {
		// It keeps its nodes while its partners' are prepared.
		for _, want := range j.wants() {
			spares += nodes * (r.margins[want.cluster] + window)
		}
	}
	for _, a := range slices.Backward(j.attempts) {
		waitsAgain := j.workflow && a.lastEnd <= r.now && (a.preemptedAt() != never || j.recalledBy(a, r.now))
		if a.firstStart <= r.now+lag && a.lastEnd >= r.now-lag && !waitsAgain {
			if a.lastStart < r.now && a.firstEnd > r.now+lag {
				least = nodes * (a.firstStart + shortest - r.now)
			}
			if j.yieldsBy(a, r.now+lag) {
				least = min(least, nodes*(min(a.firstEnd, r.closed)-lag-r.now))
			}
			return least, nodes*(max(0, a.lastStart+longest-r.now)+padding) + spares
		}
	}
	if !j.workflow && (len(j.chores) == 0 || j.turn() > r.now+lag) {
		return 0, 0
	}
	if slices.ContainsFunc(j.holds, func(h *record.Hold) bool {
		return h.Cluster == r.cluster && or(h.Committed, never) < r.now-blur && or(h.Released, never) > r.now+blur && h.From > r.now
	}) {
		least = nodes * shortest
	}
	return least, nodes*(longest+padding) + spares
}

// roomOfUnlikeSpares is for a job that is being prepared on several kinds of node. Any of its spares may be the one
// that stays, so each is kept for as long as the job.
func (r *roll) roomOfUnlikeSpares(j *job) float64 {
	named := map[uint32][]string{}
	var spares float64
	for _, c := range j.chores {
		if a := j.attempt(c.Attempt); c.Cluster == r.cluster && c.Start <= r.now+lag && (a == nil || a.firstStart >= r.now-blur) {
			named[c.Attempt] = slices.Compact(slices.Sorted(slices.Values(append(named[c.Attempt], expand(c.Nodes)...))))
			spares = max(spares, float64(len(named[c.Attempt]))-j.nodesOn(r.cluster))
		}
	}
	return spares * (j.longest() + padding)
}
