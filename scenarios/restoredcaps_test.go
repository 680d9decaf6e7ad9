package scenarios

import (
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// withLostRun has a job of two machines fill its account's cap until 310 s, and a restore at 50 s lose it. Another comes at 70 s.
func withLostRun(t *testing.T, lost *trace.Line, sent float64) *stage {
	t.Parallel()
	const nodes = "[[cluster.nodes]]\ncpus = 1\nmemory = '1G'\nnames = "
	config, err := site.Parse("stage.toml", []byte("name = 'stage'\n[[account]]\nname = 'beam'\nusers = ['bea', 'bo']\nmax_nodes = 3\n"+
		"[[cluster]]\nname = 'a'\nnodes_per_agent = 1\n"+nodes+"'a[1-8]'\n[[cluster]]\nname = 'b'\n"+nodes+"'b[1-8]'\n"))
	if err != nil {
		t.Fatal(err)
	}
	s := stageOf(t, config, sim.Options{Full: true})
	s.restore("a", 5, 40, 50)
	s.send(sent, notBefore(10, lost))
	s.send(70, job("next", "bo", 1000, on("a", 2)))
	return s
}

func TestARunThatARestoreHasLostCountsAgainstItsCap(t *testing.T) {
	s := withLostRun(t, job("lost", "bea", 300, on("a", 2)), 10)
	s.send(70, job("other", "zed", 1000, on("a", 2)))
	s.send(100, fault(trace.Kill, "a", trace.Leader, 5))
	s.wantAt(305, "next", pending)
	s.wantAt(305, "other", running)
	s.wantAt(315, "next", running)
}

func TestARunThatIsFoundAfterARestoreCountsOnce(t *testing.T) {
	s := withLostRun(t, job("found", "bea", 300, on("a", 2)), 2)
	s.send(60, job("narrow", "bo", 20, on("a", 1)))
	s.wantAt(65, "found", running)
	s.wantAt(65, "narrow", running)
	s.wantAt(305, "next", pending)
	s.wantAt(315, "next", running)
}

func TestALostRunOnADeadMachineCountsUntilTheNodeTimeout(t *testing.T) {
	s := withLostRun(t, job("lost", "bea", 300, on("a", 2)), 10)
	s.RunUntil(20)
	node := s.nodeOf("lost", 0)
	s.RunUntil(100)
	s.silence(trace.Die, node, 0)
	s.wantAt(215, "next", pending)
	s.wantAt(235, "next", running)
}

func TestAWindowListsARunThatARestoreHasLost(t *testing.T) {
	s := withLostRun(t, job("lost", "bea", 300, on("a", 2)), 10)
	s.RunUntil(60)
	zero := s.Zero().Seconds()
	for _, c := range []struct {
		name, nodes string
		from        float64
		want        []uint64
	}{{"after it", "a[1-8]", 400, nil}, {"beside it", "a8", 200, nil}, {"in it", "a[1-8]", 200, []uint64{s.Number("lost")}}} {
		window := &tuttiv1.Window{Name: strings.ReplaceAll(c.name, " ", "-"), Nodes: c.nodes, From: zero + c.from, Until: zero + hour}
		if got := ask[*tuttiv1.MaintainResponse](s, "a", &tuttiv1.MaintainRequest{Window: window}).Overlapping; !slices.Equal(got, c.want) {
			t.Errorf("a window %s lists %v", c.name, got)
		}
	}
}
