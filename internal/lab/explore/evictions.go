package explore

import (
	"fmt"
	"io"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// evictionSeeds have two clusters full of preemptible jobs, and a row of urgent workflows that each need all of both.
// Other seeds have too few of those to wear a victim out, and seldom a fault between a hold's being saved and its commit.
const evictionSeeds = urgentSeeds | focusedSeeds

func (r *run) playEvictions(seed uint64, log io.Writer) (*record.Record, error) {
	if err := r.prepare(r.drawPair(1, 2)+hurrierAccount, r.drawEvictions, log); err != nil {
		return nil, err
	}
	return r.play(sim.Options{Seed: seed, Full: true, Log: log}, r.planLateCommit)
}

func (r *run) drawEvictions() *trace.Trace {
	const gap = 20
	var lines []*trace.Line
	var all []trace.Piece
	for _, cluster := range r.site.Clusters {
		whole := trace.Piece{Cluster: cluster.Name, Nodes: int32(len(cluster.Nodes))}
		all, lines = append(all, whole), append(lines, &trace.Line{
			At: -1, ID: "victim-" + cluster.Name, User: users[0], Limit: 45, Runtime: new(30.0), Preemptible: true, Grace: new(pick(r.dice, 0, 2, 5.0)), Pieces: []trace.Piece{whole},
		})
	}
	count := r.between(2, 9)
	for i := range count {
		lines = append(lines, &trace.Line{
			At: float64(gap*i) + r.seconds(5, 8), ID: fmt.Sprint("u", i+1), User: hurrier, Account: "shift", Urgent: true, Limit: 2, Runtime: new(1.0), Pieces: all,
		})
	}
	return inOrder(lines, float64(gap*count))
}

// planLateCommit stops a cluster's schedulers just as they have reported a saved hold, on which the start is promised.
func (r *run) planLateCommit() {
	group, waiting := r.between(1, len(r.site.Clusters)), true
	outage := &trace.Line{Fault: pick(r.dice, trace.Pause, trace.Kill), Target: r.site.GroupName(group), Who: pick(r.dice, trace.AllReplicas, trace.Leader), For: r.seconds(0.5, 12)}
	r.sim.Watch(func(seen sim.Sighting) bool {
		if waiting && seen.From.Group == group && seen.Message.GetToParent().GetReport().GetLasting() {
			waiting = false
			r.sim.At(r.sim.Now(), func() { r.sim.Inject(outage) })
		}
		return false
	})
}
