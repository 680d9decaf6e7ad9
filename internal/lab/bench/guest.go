package bench

import (
	"context"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/trace"
)

// A Guest adds jobs and faults of its own to a run, and they go in the record
// like the trace's. It is valid until Options.Alongside returns.
type Guest struct {
	player *player
	inject func(*trace.Line)
}

// Client returns an admin's client. Its calls are not recorded.
func (g *Guest) Client() *client.Client { return g.player.client().first() }

// Submit sends spec, whose name must be the line's id, and records it as the
// line. It sets the line's time to now.
func (g *Guest) Submit(ctx context.Context, l *trace.Line, spec *tuttiv1.JobSpec) (*tuttiv1.Summary, error) {
	l.At = g.elapsed()
	job, e := exchange(ctx, g.player, changeWait, spec, g.Client().Submit)
	g.player.submitted(l, e, job)
	return job, e.Err
}

// Inject starts a fault or node failure in the background. It sets the line's time to now.
func (g *Guest) Inject(l *trace.Line) {
	l.At = g.elapsed()
	g.inject(l)
}

func (g *Guest) elapsed() float64 { return g.player.now().Sub(g.player.zero).Seconds() }
