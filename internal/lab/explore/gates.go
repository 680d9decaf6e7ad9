package explore

import (
	"cmp"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// gatedSeeds is a bit of the seed. With it, the workload gains arrays, dependencies,
// holds and changes of priority.
const gatedSeeds = 128

// addGates has dice of its own, so the rest of the seed is as it would be without it.
func (r *run) addGates(t *trace.Trace, d dice) {
	arrays, dependents, holds := pick(d, 0, 0.2, 0.4), pick(d, 0, 0.3, 0.7), pick(d, 0, 0.2, 0.5)
	priorities, once := pick(d, 0, 0.2, 0.5), pick(d, 0, 0, 0.3)
	var earlier []*trace.Line
	for _, job := range t.Lines {
		if job.Kind() != trace.KindJob {
			continue
		}
		if d.chance(arrays) {
			job.Tasks, job.Throttle = d.between(1, 5), pick[int32](d, 0, 1, 1, 2, 3)
		}
		for p := dependents; job.At >= 0 && len(earlier) > 0 && d.chance(p); p /= 2 {
			after := pick(d, &job.AfterOK, &job.AfterOK, &job.AfterAny, &job.AfterAny, &job.AfterNotOK)
			*after = append(*after, pick(d, earlier...).ID)
		}
		if d.chance(holds / 2) {
			job.Held = new(true)
		}
		job.NoRequeue = d.chance(once)
		earlier = append(earlier, job)
	}
	for _, job := range earlier {
		at := max(job.At, 0)
		for held := !job.StartsHeld(); d.chance(holds) || !held && d.chance(0.7); held = !held {
			at += d.scale(0.001, 15)
			t.Lines = append(t.Lines, &trace.Line{At: at, Update: job.ID, Gates: trace.Gates{Held: new(held)}})
		}
		for d.chance(priorities) {
			t.Lines = append(t.Lines, &trace.Line{At: max(job.At, 0) + d.scale(0.001, 25), Update: job.ID, Priority: int32(d.between(-1, 2))})
		}
	}
	if r.roughness >= oneLoss && d.chance(0.2) {
		t.Lines = slices.Concat(r.drawSlowDeath(d), t.Lines)
	}
	*t = *inOrder(t.Lines, t.Stop)
	for _, line := range t.Lines {
		i := slices.IndexFunc(earlier, func(job *trace.Line) bool { return job.ID == line.Subject() })
		if i >= 0 && earlier[i].Tasks > 0 && (line.Status != "" || d.chance(0.5)) {
			line.Task = new(d.IntN(earlier[i].Tasks))
		}
	}
}

// drawSlowDeath cancels a job that starts first, while some of it is out of reach and
// another waits for it. Chance alone almost never brings the three together.
func (r *run) drawSlowDeath(d dice) []*trace.Line {
	oneNode := func() trace.Piece { return trace.Piece{Cluster: pick(d, r.site.ClusterNames()...), Nodes: 1} }
	doomed := &trace.Line{At: -1, ID: "doomed", User: users[0], Limit: 60, Runtime: new(40.0), Pieces: []trace.Piece{oneNode()}}
	if d.chance(0.7) {
		doomed.Pieces = append(doomed.Pieces, oneNode())
	}
	heir := &trace.Line{ID: "heir", User: users[1], Priority: 2, Limit: 2, Runtime: new(1.0), Pieces: []trace.Piece{oneNode()}}
	heir.AfterAny = []string{doomed.ID}
	cut := &trace.Line{
		At: d.seconds(1, 10), Fault: trace.Isolate, For: d.seconds(2, 30),
		Target: doomed.Pieces[0].Cluster, Who: pick(d, trace.OneAgent, trace.WholeCluster),
	}
	cancel := &trace.Line{At: cut.At + d.scale(0.001, 3), Cancel: doomed.ID}
	if d.chance(0.4) {
		doomed.Tasks, doomed.Throttle, cancel.Task = 2, 1, new(0)
	}
	return []*trace.Line{doomed, heir, cut, cancel}
}

// releaseHeld releases what a healed site still holds, so that everything can finish.
func (r *run) releaseHeld() {
	for group := range r.site.Groups() {
		listing, _ := sim.Ask[*tuttiv1.ListResponse](r.sim, group, &tuttiv1.ListRequest{SkipEstimates: true}) // the next look tries again
		for _, job := range listing.GetJobs() {
			if job.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY && r.hasChains() {
				r.mendChain(job)
			}
			if !jobspec.Held(job.Cause) {
				continue
			}
			r.sim.Name(trace.IDOf(job), cmp.Or(job.ArrayId, job.Id))
			line := &trace.Line{At: r.sim.Now(), Update: trace.IDOf(job), Rerun: true, Gates: trace.Gates{Held: new(false)}}
			if job.ArrayId == 0 && strings.Contains(job.Reason, "may have completed") {
				line.Held, line.Rerun, line.Settle = nil, false, pick(r.dice, record.Completed, record.Failed)
			}
			r.sim.At(r.sim.Now(), func() { r.sim.Send(line) })
		}
	}
}
