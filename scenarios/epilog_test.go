package scenarios

import (
	"testing"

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
	long := job("long", "tom", 15*minute, on("a", 1))
	long.Limit = 15 * minute
	s.send(0, job("lesson", "tom", 1, on("a", 1)))
	s.send(minute, long)
	s.send(2*minute, job("wide", "tom", 10, on("a", 3)))
	short := job("short", "tom", 10, on("a", 1))
	short.Limit = minute
	s.send(7*minute, short)
	s.wantAt(8*minute, "short", completed) // No trace has an epilog without a prolog, so the audit would expect one.
}
