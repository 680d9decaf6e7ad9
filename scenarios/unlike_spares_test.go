package scenarios

import (
	"fmt"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// The audit judges the room that is kept for them.
func TestALongPieceIsPreparedWithSparesOnTwoKindsOfNode(t *testing.T) {
	t.Parallel()
	const kind = "[[cluster.nodes]]\nnames = '%s'\ncpus = %d\nmemory = '1G'\n"
	config, err := site.Parse("kinds.toml", fmt.Appendf(nil, "name = 'kinds'\n[[cluster]]\nname = 'a'\n"+kind+kind+"[[cluster]]\nname = 'b'\n"+kind, "a[1-2]", 1, "a[3-14]", 2, "b1", 1))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{}, &trace.Line{At: -1, Prologs: trace.Prologs{Prolog: "a[1-14]", Takes: []float64{100, 100}}})
	s.send(1, job("w", "wes", 20*hour, on("a", 7), on("b", 1)))
	for i := range 3 {
		s.send(float64(10*i+10), job(fmt.Sprint("small", i), "ann", 1, on("a", 1)))
	}
	s.finish(200).wantStart("w", 100, 110)
}
