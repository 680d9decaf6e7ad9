package explore

import (
	"io"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// playChores holds, releases and cancels the tasks of an array while one of them awaits its fence. Such
// a task is live to some of a scheduler and finished to the rest, and what is saved of it must suit every leader.
func (r *run) playChores(seed uint64, log io.Writer) (*record.Record, error) {
	if err := r.prepare(r.drawPair(2, 2), r.drawChores, log); err != nil {
		return nil, err
	}
	return r.play(sim.Options{Seed: seed, Full: true, Log: log}, func() {})
}

func (r *run) drawChores() *trace.Trace {
	array := &trace.Line{ID: "array", User: users[0], Limit: 3600, Runtime: new(r.seconds(15, 40))}
	array.Tasks, array.Throttle = 3, pick[int32](r.dice, 1, 1, 1, 0)
	for _, cluster := range r.site.Clusters[:r.between(1, 2)] {
		array.Pieces = append(array.Pieces, trace.Piece{Cluster: cluster.Name, Nodes: 1})
	}
	lines := []*trace.Line{array, {At: r.seconds(5, 12), NodeDown: r.site.Clusters[0].Nodes[0].Name, How: pick(r.dice, trace.Isolate, trace.Pause), For: 130}}
	at, held := 48.0, false
	for range r.between(2, 5) {
		at += r.scale(0.1, 8)
		line := &trace.Line{At: at, Task: pick(r.dice, new(0), new(0), new(0), new(0), new(1), nil)}
		if r.chance(0.3) && !held {
			line.Cancel = array.ID
		} else {
			held = !held
			line.Update, line.Held = array.ID, new(held)
		}
		lines = append(lines, line)
	}
	leaderLost := &trace.Line{At: r.seconds(45, 130), Fault: trace.Kill, For: 5, Who: trace.Leader, Target: r.site.GroupName(array.Group(r.site))}
	return inOrder(append(lines, leaderLost), 150)
}
