package child

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/agent"
)

const stagingTable = 'r'

// stagingNodes returns those that the saved rows have as told to stage in.
func (s *stage) stagingNodes() (nodes []int32) {
	for key, value := range s.host.disk {
		if row := (&rows.FleetStaging{}); key.Table() == stagingTable && proto.Unmarshal(value, row) == nil {
			nodes = append(nodes, row.Nodes...)
		}
	}
	return nodes
}

// stageInOutOfReach has a job staging in on one of two nodes, whose agent is then away.
func stageInOutOfReach(t *testing.T) (s *stage, id uint64, node int32) {
	s = newStage(t, 2, 1)
	s.pass(time.Minute)
	id = s.submit(1, func(int) *tuttiv1.JobSpec {
		script := &tuttiv1.Script{Text: "true", Prepare: "true", Dir: "/"}
		return &tuttiv1.JobSpec{User: "ann", Limit: 3600, Pieces: []*tuttiv1.Piece{{Cluster: "a", Nodes: 1, PrepareLimit: 600, Script: script}}}
	})
	s.pass(5 * time.Second)
	node = s.stagingNodes()[0]
	s.disconnect(s.agents[node : node+1])
	return s, id, node
}

// asFormat6 removes what that did not save.
func (s *stage) asFormat6() {
	maps.DeleteFunc(s.host.disk, func(key core.Key, _ []byte) bool { return key.Table() == stagingTable })
	s.host.disk[CounterKey], _ = proto.Marshal(&rows.ChildState{Jobs: s.state.Jobs, Layouts: s.state.Layouts})
}

// upgradeWhileStaging gives the rows of format 6 for such a job to a new leader.
func upgradeWhileStaging(t *testing.T) (s *stage, stagesAgain func() bool, away []*stageAgent) {
	s, id, first := stageInOutOfReach(t)
	away = s.agents[first : first+1]
	s.asFormat6()
	for range 2 { // The second leader finds no sign of the upgrade.
		s.load(s.site)
		s.batch(s.Start)
		s.connect(s.agents[1-first : 2-first])
		s.pass(2 * time.Minute)
	}
	stagesAgain = func() bool { return s.stagingNodes() != nil || s.jobs.get(id) == nil }
	if stagesAgain() {
		t.Fatal("a second stage-in runs beside the first")
	}
	return s, stagesAgain, away
}

func TestAStageInFromBeforeAnUpgradeIsAwaitedForItsLimit(t *testing.T) {
	s, stagesAgain, _ := upgradeWhileStaging(t)
	if s.pass(10 * time.Minute); !stagesAgain() {
		t.Error("the job still waits")
	}
}

func TestAStageInFromBeforeAnUpgradeIsAwaitedUntilEveryNodeIsHeard(t *testing.T) {
	s, stagesAgain, away := upgradeWhileStaging(t)
	away[0].Agent = agent.New(away[0].env, s.cluster, away[0].peer.Agent, nil)
	s.connect(away)
	if s.pass(10 * time.Second); !stagesAgain() {
		t.Error("the job still waits")
	}
}

func TestKnownAStageInThatWasGivenUpBeforeAnUpgradeIsForgotten(t *testing.T) {
	stagesTwice := func(upgrade bool) bool {
		s, id, first := stageInOutOfReach(t)
		s.ask(&tuttiv1.UpdateRequest{Id: id, Held: new(true)})
		if s.pass(time.Second); upgrade {
			s.asFormat6()
		}
		s.load(s.site)
		s.batch(s.Start)
		s.connect(s.agents[1-first : 2-first])
		s.ask(&tuttiv1.UpdateRequest{Id: id, Held: new(false)})
		s.pass(15 * time.Second)
		return slices.Contains(s.stagingNodes(), 1-first)
	}
	if stagesTwice(false) {
		t.Fatal("so is one of the present format")
	}
	var wrong error
	if stagesTwice(true) {
		wrong = errors.New("a second stage-in runs beside the first")
	}
	knownbug.Expect(t, "T30-9", wrong)
}

func TestAnUpgradeAwaitsARemovedNodeOnlyIfItMayHaveStagedIn(t *testing.T) {
	for _, longGone := range []bool{false, true} {
		s, id, first := stageInOutOfReach(t)
		s.cluster.Nodes[first].Removed, s.cluster.Layouts = true, append(s.cluster.Layouts, "another")
		if longGone {
			s.state.Layouts = int32(len(s.cluster.Layouts))
		}
		s.asFormat6()
		stagesAgain := func() bool { return s.stagingNodes() != nil || s.jobs.get(id) == nil }
		for range 2 {
			s.load(s.site)
			s.batch(s.Start)
			s.connect(s.agents[1-first : 2-first])
			if s.pass(2 * time.Minute); stagesAgain() != longGone {
				t.Fatalf("removed long before: %v, stages in again: %v", longGone, stagesAgain())
			}
		}
		if s.pass(10 * time.Minute); !stagesAgain() {
			t.Error("the job still waits")
		}
	}
}
