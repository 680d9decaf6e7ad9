package scenarios

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// twoSites makes cluster b a partner's, whose parent is the group south.
const twoSites, south = `
[[facility]]
name = 'north'
clusters = ['a', 'c']
[[facility]]
name = 'south'
clusters = ['b']
round_trip = '45ms'
`, 4

// stageAnd has clusters of four nodes on one agent, and more of the site file.
func stageAnd(t *testing.T, more string) *stage {
	text := "name = 'stage'\n"
	for _, name := range groups[1:] {
		text += fmt.Sprintf("[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 4\n[[cluster.nodes]]\nnames = '%[1]s[1-4]'\ncpus = 1\nmemory = '1G'\n", name)
	}
	config, err := site.Parse("stage.toml", []byte(text+more))
	if err != nil {
		t.Fatal(err)
	}
	return stageOf(t, config, sim.Options{Full: true, OtherUsers: []string{"ann", "bob"}, Ahead: map[string]time.Duration{"south": 3 * time.Minute}})
}

// startUnheard has a script that may use b or c sent to b's machine, which is then cut off for some seconds.
func (s *stage) startUnheard(seconds float64) (id uint64) {
	s.send(0, job("filler", "bob", 12, on("c", 4)))
	s.RunUntil(10)
	s.On(sim.AgentGo, func(sim.Sighting) {
		s.Strike(fault(trace.Isolate, "b", trace.OneAgent, seconds), core.Addr{Peer: core.Peer{Group: 2, Agent: 1}})
	})
	scripted := func(cluster string, or ...*tuttiv1.Piece) *tuttiv1.Piece {
		return &tuttiv1.Piece{Cluster: cluster, Nodes: 1, Script: &tuttiv1.Script{Text: "true", Dir: "/"}, Or: or}
	}
	spec := &tuttiv1.JobSpec{User: "ann", Limit: 600, NoRequeue: true, Pieces: []*tuttiv1.Piece{scripted("b", scripted("c"))}}
	return ask[*tuttiv1.SubmitResponse](s, parent, &tuttiv1.SubmitRequest{Spec: spec}).Job.Id
}

func (s *stage) wantListed(id uint64, state tuttiv1.State, reason string) {
	s.t.Helper()
	got := ask[*tuttiv1.ListResponse](s, parent, &tuttiv1.ListRequest{Ids: []uint64{id}, Partial: true}).Jobs[0]
	if got.State != state || !strings.Contains(got.Reason, reason) {
		s.t.Fatalf("at %.1f, want it to be %v with %q, got %v", s.Now(), state, reason, got)
	}
}

func TestNoAlternativeStartsBehindARestoredClustersFence(t *testing.T) {
	for name, more := range map[string]string{"at home": "", "at a partner": twoSites} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stageAnd(t, more)
			s.restore("b", 5, 15, 20)
			id := s.startUnheard(290)
			s.RunUntil(40)
			ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: id, Held: new(false), Rerun: true})
			s.RunUntil(50)
			s.wantListed(id, tuttiv1.State_STATE_WAITING, "since the restore")
			s.Inject(fault(trace.Kill, "b", trace.AllReplicas, 100))
			s.Strike(fault(trace.Kill, parent, trace.Leader, 5), s.Pick(core.ParentGroup, trace.Leader)...)
			s.RunUntil(290)
			s.wantListed(id, tuttiv1.State_STATE_WAITING, "since the restore")
			s.RunUntil(320)
			s.wantListed(id, tuttiv1.State_STATE_COMPLETED, "")
		})
	}
}

func TestAGuestThatItsHostsParentHasLostRunsAgainOnlyOnceItHasStopped(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, twoSites)
	s.At(5, func() { s.BackUp(south, func(b *sim.Backup) { s.At(12, func() { s.Restore(b, 1) }) }) })
	id := s.startUnheard(15)
	s.RunUntil(17)
	if _, err := sim.Ask[*tuttiv1.PartnersResponse](s.Sim, south, &tuttiv1.PartnersRequest{Name: "north", Change: &tuttiv1.PartnersRequest_Resume{Resume: true}}); err != nil {
		t.Fatal(err)
	}
	s.RunUntil(20)
	ask[*tuttiv1.UpdateResponse](s, parent, &tuttiv1.UpdateRequest{Id: id, Held: new(false), Rerun: true})
	s.RunUntil(24)
	s.wantListed(id, tuttiv1.State_STATE_WAITING, "since the restore")
	s.RunUntil(35)
	s.wantListed(id, tuttiv1.State_STATE_COMPLETED, "")
}

func TestAGuestThatItsHostsParentHasLostIsCharged(t *testing.T) {
	t.Parallel()
	s := stageAnd(t, twoSites)
	s.At(5, func() { s.BackUp(south, func(b *sim.Backup) { s.At(30, func() { s.Restore(b, 10) }) }) })
	s.send(10, job("w", "ann", 100, on("a", 1), on("b", 2)))
	s.RunUntil(60)
	// A record leaves guests out, so the host is asked in its own terms.
	var past *tuttiv1.HistoryResponse
	leader, _ := s.Leader(south)
	s.CallReplica(leader, "admin", &tuttiv1.HistoryRequest{}, func(response proto.Message, _ error) { past, _ = response.(*tuttiv1.HistoryResponse) })
	s.RunUntil(61)
	if jobs := past.GetJobs(); len(jobs) != 1 || jobs[0].NodeSeconds < 58 || jobs[0].NodeSeconds > 62 {
		t.Errorf("it had two nodes from 10 s to 40 s, and the host has %v", jobs)
	}
}
