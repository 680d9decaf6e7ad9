package bridge

import (
	"testing"
	"time"

	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

func TestABridgesOwnOutageIsNoSilenceOfItsPilots(t *testing.T) {
	for story, outage := range map[string]func(*flown){
		"paused":                 func(f *flown) { f.env.Time = f.env.Time.Add(5 * time.Minute) },
		"cut off from all":       func(f *flown) { f.slurm.away = true; f.Disconnected(parent); f.pass(900); f.Connected(parent) },
		"from all but Slurm":     func(f *flown) { f.Disconnected(parent); f.pass(300); f.Connected(parent) },
		"from its whole cluster": func(f *flown) { f.slurm.away = true; f.pass(300) },
	} {
		t.Run(story, func(t *testing.T) {
			f := started(t)
			f.silent = true
			outage(f)
			f.slurm.away = false
			if f.pass(60); f.piece().Outcome != 0 {
				t.Fatalf("the piece is %v", f.piece())
			}
			f.pass(int(f.site.Policy.NodeTimeout.Seconds()))
			f.wantEnd(nodeFailure, "a silence that was its own")
		})
	}
}

func TestAClusterThatStaysSilentIsGivenUpAtItsFence(t *testing.T) {
	f := started(t)
	f.silent, f.slurm.away = true, true
	if f.pass(int(pilot.FenceTime.Seconds()) + 1); f.piece().Outcome != nodeFailure {
		t.Errorf("the piece is %v", f.piece())
	}
}

func TestASilentPilotIsLeftItsGrace(t *testing.T) {
	f := started(t)
	f.book.find(1000, 1).row.Tasks[0].Grace = new(int64(time.Minute))
	f.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_REQUEUED}}})
	f.silent = true
	f.pass(58)
	f.wantDone("")
	f.pass(10)
	f.wantEnd(wire.Outcome_OUTCOME_REQUEUED, "its grace")
}

func TestABridgeThatCannotReachSlurmDoesNotCallOffAGuard(t *testing.T) {
	f := atGate(t)
	for _, away := range []bool{false, true, false} {
		f.slurm.away = away
		f.pass(7)
		answer := coretest.Call(f.Bridge, "", &wire.PilotCall{})
		if f.pass(1); (answer.Response == nil) != away {
			t.Errorf("with Slurm away %v, the guard got %v", away, answer)
		}
	}
}
