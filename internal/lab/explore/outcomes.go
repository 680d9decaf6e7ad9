package explore

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// playOutcome has one job that needs every node, and silences that lose nothing. So each report of an
// attempt comes before the next attempt can start, and no order or delay of them may change its outcome.
func (r *run) playOutcome(seed uint64, log io.Writer) (*record.Record, error) {
	if err := r.prepare(r.drawPair(1, 3), r.drawWholeJob, log); err != nil {
		return nil, err
	}
	// killed has when each attempt first had a share killed. A record merges ends that are under a second apart.
	killed := map[uint32]float64{}
	witness := func(w *wire.Witness) {
		if _, known := killed[w.Attempt]; !known && w.Kind == wire.Witness_KIND_RUN_ENDED && w.Outcome == wire.Outcome_OUTCOME_KILLED_ALONE {
			killed[w.Attempt] = core.Time(w.At).Sub(r.sim.Zero()).Seconds()
		}
	}
	played, err := r.play(sim.Options{Seed: seed, Full: true, Log: log, Witness: witness}, func() {
		for range r.between(1, 3) {
			step, lag := pick(r.dice, sim.Go, sim.AgentGo, sim.AgentGo, sim.Started), pick(r.dice, 0, r.scale(0.001, 3), r.seconds(0, 20))
			r.sim.On(step, func(seen sim.Sighting) {
				r.aimed[step]++
				r.sim.At(r.sim.Now()+lag, func() { r.silenceSome(seen) })
			})
		}
	})
	if played == nil {
		return nil, err
	}
	return played, errors.Join(err, checkOutcomes(played, r.trace.Lines[0], killed))
}

func (r *run) drawWholeJob() *trace.Trace {
	job := &trace.Line{ID: "whole", User: users[0], Begin: new(5.0), Exit: pick[int32](r.dice, 0, 0, 1), NoRequeue: r.chance(0.1)}
	job.Runtime = new(pick(r.dice, r.seconds(0.1, 3), r.seconds(3, 19), r.seconds(19, 45)))
	job.Limit = pick(r.dice, 60, 60, 3600, max(1, *job.Runtime-2))
	for _, cluster := range r.site.Clusters[:pick(r.dice, 1, 2, 2, 2)] {
		job.Pieces = append(job.Pieces, trace.Piece{Cluster: cluster.Name, Nodes: int32(len(cluster.Nodes))})
	}
	return &trace.Trace{Lines: []*trace.Line{job}, Stop: 60}
}

// silenceSome strikes some agents, a whole scheduler or a leader, often for longer than a lease or the node timeout.
func (r *run) silenceSome(seen sim.Sighting) {
	group := pick(r.dice, seen.To.Group, r.IntN(len(r.site.Clusters)+1))
	line := trace.Line{Target: r.site.GroupName(group), For: pick(r.dice, r.seconds(1, 20), r.seconds(20, 32), r.seconds(32, 70))}
	if group == core.ParentGroup || r.chance(0.4) {
		line.Fault, line.Who = pick(r.dice, trace.Kill, trace.Pause, trace.Isolate), pick(r.dice, trace.AllReplicas, trace.AllReplicas, trace.Leader)
		r.sim.Inject(&line)
		return
	}
	agents := len(r.site.Group(group).Agents)
	line.Fault, line.Who = pick(r.dice, sim.Mute, sim.Mute, trace.Isolate, trace.Pause), trace.OneAgent
	for _, agent := range r.Perm(agents)[:r.between(1, agents)] {
		each := line
		each.For += r.seconds(0, 2)
		r.sim.Strike(&each, core.Addr{Peer: core.Peer{Group: group, Agent: agent + 1}})
	}
}

// checkOutcomes refuses any attempt after one that had all its nodes and came to its own end.
func checkOutcomes(played *record.Record, job *trace.Line, killed map[uint32]float64) error {
	wanted, own := 0, ownEnd(job)
	for _, piece := range job.Pieces {
		wanted += int(piece.Nodes)
	}
	for _, some := range played.Runs {
		nodes, began, ownAt, otherAt := 0, math.Inf(1), math.Inf(1), math.Inf(1)
		for _, run := range played.Runs {
			if run.Attempt != some.Attempt || run.End == nil {
				continue
			}
			began = min(began, run.Start)
			if nodes += len(expand(run.Nodes)); run.Outcome == own {
				ownAt = min(ownAt, *run.End)
			} else {
				otherAt = min(otherAt, *run.End)
			}
		}
		// A failure or a timeout needs only to come first.
		if nodes < wanted || ownAt+1 > otherAt || own == record.Completed && !math.IsInf(otherAt, 1) {
			continue
		}
		// By the job's own length, no script can have ended yet. So this kill was no answer to one that had, however slow to clear.
		if at, ok := killed[some.Attempt]; ok && at < began+min(*job.Runtime, job.Limit) {
			continue
		}
		if slices.ContainsFunc(played.Runs, func(run record.Run) bool { return run.Attempt > some.Attempt }) {
			return fmt.Errorf("attempt %d of %s was %s at %.3f with all of its nodes, and it ran again", some.Attempt, job.ID, own, ownAt)
		}
	}
	return nil
}
