package bridge

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

// A job that Slurm ends looks to its pilot like a script that failed or a node that was shut
// down, and Slurm hides its reason until the job is over. So the invariants are:
//  1. Such an outcome, or one for a silent pilot, is provisional until Slurm shows that the job
//     was still running afterwards, or that it is over. It stops the partners, and ends nothing.
//  2. The bridge cancels a job only once its outcome is settled. So any verdict of Slurm's that
//     it sees before that is not its own doing.
//  3. A loss rests on evidence that the site caused it. An end that somebody may have meant has two readings.

// settled reports whether the piece has an outcome that Slurm can no longer change.
func (p *piece) settled() bool {
	return p.row.Status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED && !p.row.Provisional
}

// endedByItself reports whether the pilot has told of an end in which neither Slurm nor the bridge had a hand.
func (p *piece) endedByItself() bool {
	ending := p.row.Ending
	return ending.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED ||
		p.settled() && pilot.ByItself(ending.GetOutcome()) && ending.ScriptEnded < p.row.GivenUp
}

// redeemed reports whether a piece that was given up has turned out to have come to its own end.
func (p *piece) redeemed() bool {
	if p.row.Ending != nil {
		return p.endedByItself() && p.row.Status.ScriptEnded == 0
	}
	j := p.job()
	return j.exited() && j.ExitCode == 0 && p.row.Status.Outcome != wire.Outcome_OUTCOME_COMPLETED
}

// ranOn reports whether Slurm had yet to end the piece's job, after its ending was told or its pilot given up.
func (p *piece) ranOn() bool {
	j := p.job()
	return j != nil && j.State < Completing && p.hold.viewed > p.scansBefore
}

// verdict returns how a piece ended by all that is known, or nil, and whether that is settled.
func (b *book) verdict(p *piece) (_ *wire.RunStatus, settled bool) {
	h, j, ending, slurms := p.hold, p.job(), p.row.Ending, p.slurmsVerdict()
	again := !p.settled() && ending != nil && (p.row.Status.Wish != 0 || ending.Outcome == wire.Outcome_OUTCOME_REQUEUED)
	switch {
	case again && slurms.GetOutcome() == wire.Outcome_OUTCOME_CANCELLED:
		return slurms, true
	case again && j != nil && j.State == Completing:
		return ending, false // A cancel in its grace goes before any request for another run.
	case ending != nil && (!mayBeSlurms(ending.Outcome) || p.endedByItself()):
		return ending, true
	case p.overstayed() && ending == nil:
		return lost("its Slurm job fell silent"), p.gone() && b.reached(h, p.heard.Add(goneAfter))
	case slurms != nil && !p.overstayed():
		slurms.ExitCode = ending.GetExitCode()
		return slurms, true
	case ending != nil:
		return b.verdictOnEnding(p)
	case j != nil && j.State == Over:
		verdict := &wire.RunStatus{Detail: fmt.Sprintf("its Slurm job %d ended with no word to the bridge", j.ID)}
		verdict.Outcome, verdict.ExitCode = pilot.OutcomeOf(j.ExitCode)
		if j.ExitCode == pilot.ExitUnclear {
			verdict.Basis = twoReadings
		}
		return verdict, true
	case p.row.GivenUp != 0:
		return p.row.Status, p.gone() || p.ranOn()
	case p.gone() && b.reached(h, p.heard.Add(callGap)):
		// A pilot that still calls will tell of its own end, whatever Slurm lists.
		return lost("Slurm no longer knows its job"), true
	case p.kill() != 0 && b.reached(h, b.waitFor(p)):
		return p.giveUp(&wire.RunStatus{Outcome: p.kill(), Released: true, Stopped: int64(p.lastRunning())}), false
	case b.reached(h, b.waitFor(p)):
		return p.giveUp(lost("its Slurm job has stopped calling the bridge")), false
	case p.latest.GetMissing() != "" && p.kill() == 0 && fellShort(p.latest.Share.GetOutcome()):
		// The pilot keeps its ending back until it knows what has become of that node.
		return &wire.RunStatus{Outcome: p.latest.Share.Outcome, ExitCode: p.latest.Share.ExitCode}, false
	case j != nil && j.State == Completing && p.isCutShort(j):
		// Slurm may take all of KillWait over it, and its partners are to have their grace meanwhile.
		return &wire.RunStatus{Outcome: cmp.Or(j.Likely, wire.Outcome_OUTCOME_NODE_FAILURE), Detail: fmt.Sprintf("Slurm is ending its job %d", j.ID)}, false
	}
	return nil, false
}

// isCutShort reports whether a job that Slurm is ending has a script in its grace, or a pilot that was killed.
func (p *piece) isCutShort(j *Job) bool {
	inGrace := p.latest.GetKill() == wire.Outcome_OUTCOME_NODE_FAILURE && p.latest.Share.GetOutcome() == p.latest.Kill
	return inGrace || !pilot.Ran(j.ExitCode) && p.kill() == 0 && p.silence() >= callGap
}

func fellShort(outcome wire.Outcome) bool {
	return outcome == wire.Outcome_OUTCOME_FAILED || outcome == wire.Outcome_OUTCOME_TIMEOUT
}

// giveUp notes that a verdict is for the pilot's silence.
func (p *piece) giveUp(verdict *wire.RunStatus) *wire.RunStatus {
	p.row.GivenUp, p.scansBefore = int64(p.hold.env.Now()), p.hold.scans
	p.hold.save()
	return verdict
}

// releasedPatience is how long the end of a script that the bridge has stopped waits for Slurm. Its pilot
// has no later signal to tell of, so that is over before the piece would be unknown.
const releasedPatience = core.SilenceShown - 3*pilot.CallPeriod

// verdictOnEnding is verdict for an ending that may be Slurm's doing, though Slurm has not said so.
func (b *book) verdictOnEnding(p *piece) (_ *wire.RunStatus, settled bool) {
	ending, patience := p.row.Ending, exitTime
	if ending.Released {
		patience = releasedPatience
	}
	switch {
	case p.gone() && p.slurmsRecord() == nil && ending.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE && !p.row.Explained:
		return unclear("its Slurm job was told to stop, and Slurm has forgotten whether by scancel"), true
	case p.gone() || p.ranOn():
		return ending, true
	case !b.reached(p.hold, p.told.Add(patience)):
		b.hurry = b.hurry || b.fresh() && b.viewed <= p.scansBefore && b.scans == b.viewed
		return nil, false
	}
	// With the controller away, a pilot that has had no signal by now shows the same.
	spared := p.spoke > p.told.Add(callGap) && p.latest.GetKill() != wire.Outcome_OUTCOME_NODE_FAILURE
	return ending, spared && ending.Outcome == wire.Outcome_OUTCOME_FAILED && !p.hold.fresh()
}

// judge saves how a piece ended, if anything is known of that.
func (b *book) judge(p *piece) {
	verdict, settled := b.verdict(p)
	if verdict == nil {
		return
	}
	h, j, ending, status, before := p.hold, p.job(), p.row.Ending, p.row.Status, proto.CloneOf(p.row)
	status.Outcome, status.ExitCode, status.Detail, status.Basis = verdict.Outcome, verdict.ExitCode, verdict.Detail, verdict.Basis
	status.FailedInDoubt = verdict.FailedInDoubt
	status.ScriptEnded, status.ScriptUnstarted = ending.GetScriptEnded(), ending.GetScriptUnstarted()
	status.HeldUp, status.WholePieces, status.CutFrom = ending.GetHeldUp(), ending.GetWholePieces(), ending.GetCutFrom()
	status.Stopped, status.Released = cmp.Or(ending.GetStopped(), verdict.Stopped), verdict.Released
	if verdict.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE {
		status.Stopped = 0 // Slurm and the pilot notice that only some time after it has happened.
	}
	status.CostsTry = verdict.CostsTry || verdict.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE && (ending != nil || !j.exited())
	if status.Started == 0 && ending == nil && j.exited() && pilot.Ran(j.ExitCode) {
		status.Started = int64(h.start())
	}
	p.row.Provisional = !settled
	switch {
	case ending != nil:
		b.exiting[p.key()] = b.env.Now().Add(exitTime)
	case p.slurmsVerdict() != nil:
		p.row.GivenUp = 0
	}
	if !proto.Equal(before, p.row) {
		h.save()
	}
}

// mayBeSlurms reports whether a pilot would give an outcome if Slurm had killed its script.
func mayBeSlurms(outcome wire.Outcome) bool {
	return outcome == wire.Outcome_OUTCOME_FAILED || outcome == wire.Outcome_OUTCOME_NODE_FAILURE
}

// mayLeave reports whether a pilot that has told of its end can exit. Until Slurm has been
// asked, that would hide whether the job was still running.
func (p *piece) mayLeave() bool {
	j := p.job()
	return p.hold.row.Phase != going || p.row.Status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED || j != nil && j.State >= Completing
}

// swept reports whether nothing of the piece is left on any node.
func (p *piece) swept() bool { return p.row.Status.Ended != 0 || p.row.Ending.GetEnded() != 0 }
