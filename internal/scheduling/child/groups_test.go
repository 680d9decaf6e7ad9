package child

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// An informed keeps the last roster that its script is sent.
type informed struct {
	endless
	roster *wire.Roster
}

func (*informed) Reserve(uint64, string) int32    { return 0 }
func (*informed) Release(uint64)                  {}
func (s *informed) Introduce(roster *wire.Roster) { s.roster = roster }

func TestARepeatedGoReachesTheScript(t *testing.T) {
	r, script := newRig(t), &informed{}
	r.agent = agent.New(r.agentHost, r.site.Group(1), 1, script)
	r.lead(r.site)
	task := &wire.Task{Limit: int64(time.Minute), Script: &tuttiv1.Script{Text: "true", Hetjob: true}}
	hold := &wire.Hold{Part: r.partOf(1000, "w", 1, time.Minute), Attempt: 1, Revision: 1, Start: at(10), Tasks: []*wire.Task{task}}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Hold{Hold: hold}})
	r.tell(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: 1000, Attempt: 1, Revision: 1}}})
	r.until(9)
	for _, other := range []string{"x1", "x2"} {
		meeting := &wire.Meeting{Groups: []*wire.NodeList{{}, {Names: other}}}
		r.tell(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 1, Meeting: meeting}}})
		r.wantPhase(wire.Phase_PHASE_GOING)
	}
	if groups := script.roster.GetGroups(); len(groups) != 2 || groups[1].Names != "x2" {
		t.Errorf("the script was sent %v", script.roster)
	}
}
