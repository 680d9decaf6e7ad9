package explore

import (
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// breaksMoves picks the seeds in which a move meets an outage that holds survive. Other faults
// aimed at a move seldom take a whole group, and are seldom over before the old start.
func breaksMoves(seed uint64) bool { return seed&8192 != 0 && seed%8 == 3 }

// drawMove has a workflow move from far off, while long jobs wait for whatever it lets go.
func (r *run) drawMove(d dice) []*trace.Line {
	early := &trace.Line{At: -1, ID: "early", User: users[0], Priority: 4, Limit: 45, Runtime: new(d.seconds(2, 5))}
	mover := &trace.Line{At: -1, ID: "mover", User: users[1], Priority: 4, Limit: 5, Runtime: new(1.0)}
	lines := []*trace.Line{early, mover}
	for _, cluster := range r.site.Clusters {
		mover.Pieces = append(mover.Pieces, trace.Piece{Cluster: cluster.Name, Nodes: int32(len(cluster.Nodes))})
		one := []trace.Piece{{Cluster: cluster.Name, Nodes: 1}}
		lines = append(lines, &trace.Line{At: 1, ID: "taker-" + cluster.Name, User: users[2], Limit: 90, Runtime: new(60.0), Pieces: one})
	}
	early.Pieces = []trace.Piece{mover.Pieces[0]}
	return lines
}

// planBrokenMove lays one such outage in wait.
func (r *run) planBrokenMove(d dice) {
	r.sim.On(sim.Move, func(seen sim.Sighting) {
		outage := &trace.Line{
			Fault: pick(d, trace.Kill, trace.Pause, trace.Isolate), For: d.seconds(4, 12),
			Target: r.site.GroupName(pick(d, seen.From, seen.To).Group), Who: trace.AllReplicas,
		}
		r.sim.At(r.sim.Now()+d.scale(0.001, 0.02), func() {
			if r.sim.Now() < r.trace.Stop {
				r.sim.Inject(outage)
			}
		})
	})
}
