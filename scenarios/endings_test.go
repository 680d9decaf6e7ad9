package scenarios

import (
	"testing"

	"tutti/internal/lab/sim"
)

// That piece's nodes wait a moment for the other's, and no longer have a victim on them.
func TestAnUrgentJobIsNotQuotedBehindAPieceThatHasJustEnded(t *testing.T) {
	s := onShift(t, sim.Options{})
	p, u := job("p", "pat", hour, on("a", 4), on("a", 4)), hurried("u", on("a", 8))
	p.Preemptible, p.Runtime, u.FixedStart = true, new(20.0), true
	p.Pieces[0].Name, p.Pieces[0].ReadyAfter, p.Pieces[1].Needs = "first", 15, []string{"first"}
	s.send(0, p)
	s.send(20.5, u)
	s.finish(60).wantStart("u", 20, 31)
}
