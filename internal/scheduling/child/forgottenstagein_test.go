package child

import (
	"maps"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/lobby"
)

func TestARestoredJobWaitsForAStageInThatOnlyAnInventoryTellsOf(t *testing.T) {
	s := newStage(t, 2, 1)
	s.pass(time.Minute)
	id := s.submit(1, func(int) *tuttiv1.JobSpec {
		script := &tuttiv1.Script{Text: "true", Prepare: "true", Dir: "/"}
		return &tuttiv1.JobSpec{User: "ann", Limit: 3600, Held: true, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1, PrepareLimit: 600, Script: script}}}
	})
	backup := maps.Clone(s.host.disk)
	backup[lobby.FenceKey], _ = proto.Marshal(&rows.RestoreFence{Last: s.state.Jobs, Span: int64(730 * time.Second)})
	backup[CounterKey], _, _ = Restore(CounterKey, backup[CounterKey], lobby.Restoration{})
	release := &tuttiv1.UpdateRequest{Id: id, Held: new(false)}
	s.ask(release)
	s.pass(5 * time.Second)
	slow := s.agents[s.stagingNodes()[0]:][:1]
	s.host.disk = backup
	s.load(s.site)
	s.lead()
	slow[0].cut = true // Its inventory is on its way, and its stage-in does not stop.
	s.ask(release)
	if s.pass(4 * time.Second); s.stagingNodes() != nil {
		t.Fatal("a second stage-in runs beside the first")
	}
	s.connect(slow)
	if s.pass(time.Second); s.stagingNodes() == nil {
		t.Error("the job still waits")
	}
}
