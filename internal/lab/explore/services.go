package explore

import (
	"fmt"

	"tutti/internal/lab/trace"
)

// serviceSeeds is a bit of the seed. With it, workflows gain services and needs, and have single pieces cancelled.
const serviceSeeds = 1 << 36

// addServices leaves each workflow a piece that is no service, and time for its waits unless it is to run out.
func addServices(t *trace.Trace, d dice) *trace.Trace {
	lines := t.Lines
	for _, job := range t.Lines {
		if len(job.Pieces) < 2 {
			continue
		}
		work, order := d.IntN(len(job.Pieces)), d.Perm(len(job.Pieces))
		for rank, i := range order {
			piece := &job.Pieces[i]
			piece.Name, piece.Service = fmt.Sprint("p", i), i != work && d.chance(0.6)
			for _, earlier := range order[:rank] {
				if d.chance(0.6) {
					piece.Needs = append(piece.Needs, fmt.Sprint("p", earlier))
					job.Pieces[earlier].ReadyAfter = min(*job.Runtime, 60) * pick(d, 0, d.scale(0.01, 0.9))
				}
			}
		}
		if *job.Runtime <= job.Limit {
			job.Limit += 2**job.Runtime + d.seconds(10, 60)
			for i := range job.Pieces {
				job.Pieces[i].Limit = 0
				for n := range job.Pieces[i].Or {
					job.Pieces[i].Or[n].Limit = 0
				}
			}
		}
		for range pick(d, 0, 0, 1, 3) {
			if job.Tasks == 0 {
				lines = append(lines, &trace.Line{At: max(job.At, 0) + d.seconds(0.1, 20), Cancel: job.ID, Piece: new(d.IntN(len(job.Pieces)))})
			}
		}
	}
	return inOrder(lines, t.Stop)
}
