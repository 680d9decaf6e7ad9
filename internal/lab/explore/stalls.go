package explore

import (
	"io"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// playStall stalls the disks of one group, whose heartbeats go on, as a workflow is agreed or runs.
func (r *run) playStall(seed uint64, log io.Writer) (*record.Record, error) {
	if err := r.prepare(r.drawPair(1, 2), r.drawPolled, log); err != nil {
		return nil, err
	}
	group := r.IntN(len(r.site.Clusters) + 1)
	return r.play(sim.Options{Seed: seed, Full: true, Log: log}, func() {
		stall := &trace.Line{Fault: sim.SlowDisk, Target: r.site.GroupName(group), Who: trace.AllReplicas, For: 50, By: pick(r.dice, 6, 15, 50, 50.0)}
		step := pick(r.dice, sim.Quote, sim.Hold, sim.Commit, sim.Started, sim.Started)
		r.sim.On(step, func(sim.Sighting) {
			r.aimed[step]++
			r.sim.At(r.sim.Now()+pick(r.dice, 0, 0, r.scale(0.001, 3)), func() { r.sim.Inject(stall) })
		})
	})
}

func (r *run) drawPolled() *trace.Trace {
	job := &trace.Line{ID: "polled", User: users[0], Begin: new(pick(r.dice, 5, 100.0)), Limit: 60, Runtime: new(r.seconds(4, 18))}
	for _, cluster := range r.site.Clusters {
		job.Pieces = append(job.Pieces, trace.Piece{Cluster: cluster.Name, Nodes: int32(r.between(1, len(cluster.Nodes)))})
	}
	lines := []*trace.Line{job}
	for i := range 30 {
		lines = append(lines, &trace.Line{At: float64(5*i) + r.seconds(1, 5), Status: job.ID})
	}
	return inOrder(lines, 160)
}
