package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

func TestAKindOfNodeThatIsNeverUsedKeepsNoJobAtTheEpilogsLimit(t *testing.T) {
	t.Parallel()
	const cluster = "[[cluster.nodes]]\nnames = 'a[1-2]'\ncpus = 1\nmemory = '1G'\n[[cluster.nodes]]\nnames = 'a3'\ncpus = 2\nmemory = '9G'\n"
	config, err := site.Parse("kinds.toml", []byte("name = 'kinds'\n[[cluster]]\nname = 'a'\n"+cluster))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{}, &trace.Line{Prologs: trace.Prologs{Prolog: "a[1-3]", Epilog: []float64{1, 1}}})
	s.send(0, job("lesson", "tom", 1, on("a", 1)))
	s.RunUntil(minute)
	zero := s.Zero().Seconds()
	ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: &tuttiv1.Window{Name: "m", From: zero + 10*minute, Until: zero + hour}})
	short := job("short", "tom", 10, on("a", 1))
	short.Limit = minute
	s.send(7*minute, short)
	s.wantAt(8*minute, "short", completed) // No trace has an epilog without a prolog, so the audit would expect one.
}
