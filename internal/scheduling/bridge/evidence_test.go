package bridge

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

const (
	completed   = wire.Outcome_OUTCOME_COMPLETED
	nodeFailure = wire.Outcome_OUTCOME_NODE_FAILURE
	killedAlone = wire.Outcome_OUTCOME_KILLED_ALONE
)

// wantFate checks what becomes of the workflow, if its other piece had some outcome.
func (f *flown) wantFate(want jobspec.Fate, noRequeue bool, partner wire.Outcome) {
	f.Helper()
	runs := []*wire.RunStatus{f.piece(), {Started: int64(at(75)), Outcome: partner}}
	if got := jobspec.Decide(noRequeue, jobspec.Attempt{Outcome: f.piece().Outcome, Runs: runs, Work: runs}); got.Fate != want || f.piece().Ended == 0 {
		f.Errorf("the verdict is %+v, want %v; the piece is %v", got, want, f.piece())
	}
}

// leaveReceipt has Slurm forget the piece's job, of whose end the reaper may have left a copy.
func (f *flown) leaveReceipt(end *Job, findings *wire.Findings) {
	share := &wire.ShareState{Phase: wire.ShareState_PHASE_ENDED, Ran: true, Outcome: nodeFailure, Stopped: int64(30 * time.Second), Ended: int64(30 * time.Second)}
	f.silent = true
	*f.slurm.job(f.pilot) = Job{ID: f.pilot + 100, Label: "1000-1-1-0-end", User: "ann", Pilot: end, Receipt: &wire.PilotReceipt{Swept: true, Share: share, Findings: findings}}
}

func TestAnEndThatSlurmHasForgottenRunsAgainOnlyOnEvidence(t *testing.T) {
	const timeout = wire.Outcome_OUTCOME_TIMEOUT
	for story, test := range map[string]struct {
		end      *Job
		findings *wire.Findings
		want     jobspec.Fate
	}{
		"a SIGTERM that no reaper saw":     {nil, nil, jobspec.InDoubt},
		"a node that the pilot saw fail":   {nil, &wire.Findings{Explained: true}, jobspec.RunsAgain},
		"a cancel":                         {&Job{Verdict: wire.Outcome_OUTCOME_CANCELLED}, nil, jobspec.Stands},
		"a shutdown of its first node":     {&Job{ExitCode: 75}, nil, jobspec.RunsAgain},
		"a signal that killed its shell":   {&Job{ExitCode: 160, Killed: true}, nil, jobspec.InDoubt},
		"a wait for a dead node":           {&Job{Verdict: timeout, End: at(75 + 70)}, nil, jobspec.RunsAgain},
		"a limit that an admin shortened":  {&Job{Verdict: timeout, Start: at(-200), End: at(100), Limit: 4 * time.Minute}, nil, jobspec.Stands},
		"an end that a resume had brought": {&Job{Verdict: timeout, Start: at(-200), End: at(100), Limit: 5 * time.Minute}, nil, jobspec.RunsAgain},
	} {
		t.Run(story, func(t *testing.T) {
			f := started(t)
			f.pass(70)
			f.leaveReceipt(test.end, test.findings)
			f.pass(3)
			f.wantFate(test.want, false, killedAlone)
		})
	}
}

// loseFirstNode has Slurm give the pilot's node up.
func (f *flown) loseFirstNode() {
	j := f.slurm.job(f.pilot)
	f.silent, f.slurm.state.Nodes[0].Down = true, true
	j.State, j.Verdict, j.End = Over, nodeFailure, f.env.Time
}

func TestAPieceOnANodeThatSlurmGaveUpIsFencedAndMayYetComplete(t *testing.T) {
	f := started(t)
	f.loseFirstNode()
	f.pass(20)
	if piece := f.piece(); piece.Unheard != "n0" || core.Time(piece.Fence) < at(75).Add(2*core.LeaseStep+core.KillGrace) {
		t.Fatalf("the piece is %v", piece)
	}
	f.wantFate(jobspec.RunsAgain, false, completed)
	f.wantFate(jobspec.InDoubt, true, killedAlone)
	f.changeLeader()
	if f.pass(100); f.piece().Fence != 0 || f.piece().Unheard == "" {
		t.Fatalf("past its fence the piece is %v", f.piece())
	}
	// Its first calls come while it is still asking Slurm about its script's end.
	f.silent = false
	f.pass(2)
	f.endScript(completed, 0)
	f.pass(2)
	f.wantEnd(completed, "its pilot was heard")
	f.wantFate(jobspec.Stands, true, completed)
}

func TestAFenceEndsOnceItsNodeIsBackOrDead(t *testing.T) {
	for story, lift := range map[string]func(*flown){
		"back": func(f *flown) { f.slurm.state.Nodes[0].Down = false },
		"dead": func(f *flown) { coretest.Call(f.Bridge, "", &tuttiv1.DrainRequest{Nodes: "n0", Dead: true}) },
	} {
		f := started(t)
		f.loseFirstNode()
		f.pass(12)
		lift(f)
		if f.pass(12); f.piece().Fence != 0 || f.piece().Unheard != "" {
			t.Errorf("with its node %s the piece is %v", story, f.piece())
		}
	}
}

func TestANodeThatFailedWhileTheBridgeWasAwayMayHaveCompletedItsPiece(t *testing.T) {
	f := started(t)
	f.slurm.away = true
	f.loseFirstNode()
	f.pass(60)
	f.slurm.away = false
	f.pass(5)
	f.wantFate(jobspec.InDoubt, false, completed)
	f.wantFate(jobspec.RunsAgain, false, killedAlone)
}

func TestASilenceBeforeAPartnersFailureIsALossOnlyIfSlurmShowsOne(t *testing.T) {
	for down, want := range map[bool]jobspec.Fate{true: jobspec.RunsAgain, false: jobspec.InDoubt} {
		f := started(t)
		f.silent, f.slurm.state.Nodes[0].Down = true, down
		f.pass(8)
		f.say(&wire.ToChild{Body: &wire.ToChild_Release{Release: &wire.Release{Job: 1000, Attempt: 1, Outcome: wire.Outcome_OUTCOME_FAILED}}})
		f.pass(20)
		f.wantFate(want, false, wire.Outcome_OUTCOME_FAILED)
	}
}

func TestASilentPieceThatMayNotRunAgainIsNotGivenUpWithinItsLimit(t *testing.T) {
	for noRequeue, want := range map[bool]wire.Outcome{true: completed, false: nodeFailure} {
		f := started(t)
		part := f.book.find(1000, 1).row.Part
		part.NoRequeue, part.Limit, f.slurm.job(f.pilot).End = noRequeue, int64(time.Hour), at(4000)
		f.silent = true
		f.pass(1800)
		if stopped := f.piece().Outcome != 0 || f.slurm.job(f.pilot).State != Running; stopped == noRequeue {
			t.Fatalf("with no_requeue %v the piece is %v", noRequeue, f.piece())
		}
		if f.silent = false; noRequeue {
			f.endScript(completed, 0)
		}
		f.pass(20)
		f.wantEnd(want, "a silence of half an hour")
	}
}
