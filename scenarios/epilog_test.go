package scenarios

import (
	"fmt"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// withARareKind has one node, a3, that jobs get only when the others are taken.
func withARareKind(t *testing.T, programs *trace.Line) *stage {
	t.Parallel()
	const cluster = "[[cluster.nodes]]\nnames = 'a[1-2]'\ncpus = 1\nmemory = '1G'\n[[cluster.nodes]]\nnames = 'a3'\ncpus = 2\nmemory = '9G'\n"
	config, err := site.Parse("kinds.toml", []byte("name = 'kinds'\n[[cluster]]\nname = 'a'\n"+cluster))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{}, programs)
}

func TestAKindOfNodeThatIsNeverUsedKeepsNoJobAtThePrologsLimit(t *testing.T) {
	s := withARareKind(t, prolog("a[1-3]", 30, 30))
	for i := range 8 {
		s.send(float64(40*i), job(fmt.Sprint("lesson", i), "tom", 1, on("a", 1)))
	}
	s.fitsBeforeAWindow(6 * minute)
	s.finish(9 * minute)
}

func TestAKindOfNodeThatIsNeverUsedKeepsNoJobAtTheEpilogsLimit(t *testing.T) {
	s := withARareKind(t, &trace.Line{Prologs: trace.Prologs{Prolog: "a[1-3]", Epilog: []float64{1, 1}}})
	s.send(0, job("lesson", "tom", 1, on("a", 1)))
	s.fitsBeforeAWindow(minute) // No trace has an epilog without a prolog, so the audit would expect one.
}

// fitsBeforeAWindow books one at some time, and wants a short job to run three minutes ahead of it.
func (s *stage) fitsBeforeAWindow(at float64) {
	s.RunUntil(at)
	zero := s.Zero().Seconds()
	ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: &tuttiv1.Window{Name: "m", From: zero + 10*minute, Until: zero + hour}})
	short := job("short", "tom", 10, on("a", 1))
	short.Limit = minute
	s.send(7*minute, short)
	s.wantAt(8*minute, "short", completed)
}
