package bridge

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/pilot"
)

// stepGoing follows the pieces to their ends. Their pilots mostly tell of those, and Slurm
// does for a pilot that cannot.
func (b *book) stepGoing(h *hold) {
	for _, p := range h.pieces {
		b.reached(h, p.unknownFrom())
		if p.row.Status.Ended != 0 {
			continue
		}
		p.readReceipt()
		// A piece that was given up for its silence may turn out to have completed.
		if outcome := p.row.Status.Outcome; outcome == wire.Outcome_OUTCOME_UNSPECIFIED || outcome != wire.Outcome_OUTCOME_COMPLETED && p.completed() {
			b.judge(p)
		}
		if p.row.Status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED {
			b.awaitEmptyNodes(p)
		}
	}
	if !slices.ContainsFunc(h.pieces, func(p *piece) bool { return p.row.Status.Ended == 0 }) {
		h.row.Phase, h.row.Tasks = ended, nil
		h.save()
	}
}

// gone reports whether Slurm has said that the piece's job is over, or knows nothing of it.
func (p *piece) gone() bool {
	j := p.job()
	return j != nil && j.State == Over || j == nil && p.hold.fresh()
}

// completed reports whether the pilot has said so, by word or else by its exit code.
func (p *piece) completed() bool {
	if ending := p.row.Ending; ending != nil {
		return ending.Outcome == wire.Outcome_OUTCOME_COMPLETED
	}
	j := p.job()
	return j.exited() && j.ExitCode == 0
}

// exited reports whether a job, which may be nil, is over because its script came to its end.
func (j *Job) exited() bool {
	return j != nil && j.State == Over && j.Verdict == 0 && j.ExitCode <= 128
}

// judge settles how a piece ended, if that is known.
func (b *book) judge(p *piece) {
	h, j, ending := p.hold, p.job(), p.row.Ending
	verdict := &wire.RunStatus{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE}
	switch {
	case ending != nil && (h.row.Kill != 0 || !mayBeSlurms(ending.Outcome)):
		verdict = ending
	case j != nil && j.Verdict != wire.Outcome_OUTCOME_UNSPECIFIED:
		verdict.Outcome, verdict.ExitCode = cmp.Or(h.row.Kill, j.Verdict), ending.GetExitCode()
		verdict.Detail = fmt.Sprintf("Slurm ended its job %d (%s)", j.ID, j.Reason)
	case ending != nil:
		if !p.gone() && !b.reached(h, core.Time(ending.ScriptEnded).Add(exitTime)) {
			return
		}
		verdict = ending
	case j != nil && j.State == Over:
		verdict.Outcome, verdict.ExitCode = pilot.OutcomeOf(j.ExitCode)
		verdict.Detail = fmt.Sprintf("its Slurm job %d ended with no word to the bridge", j.ID)
	case p.gone():
		// Slurm may have forgotten a job that is over, or lost one that still runs and can say so.
		if p.latest == nil && !b.reached(h, p.heard.Add(callGap)) {
			return
		}
		verdict.Detail = "Slurm no longer knows its job"
	case h.row.Kill != 0 && b.reached(h, p.heard.Add(exitTime)):
		verdict.Outcome = h.row.Kill
	case b.reached(h, p.heard.Add(b.site.Policy.NodeTimeout)):
		verdict.Detail = "its Slurm job has stopped calling the bridge"
	default:
		return
	}
	status := p.row.Status
	status.Outcome, status.ExitCode, status.Detail = verdict.Outcome, verdict.ExitCode, verdict.Detail
	status.ScriptEnded, status.ScriptUnstarted = ending.GetScriptEnded(), ending.GetScriptUnstarted()
	if ending != nil {
		b.exiting[p.key()] = b.env.Now().Add(exitTime)
	}
	status.CostsTry = verdict.CostsTry || verdict.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE && (ending != nil || !j.exited())
	if status.Started == 0 && ending == nil && j.exited() && pilot.Ran(j.ExitCode) {
		status.Started = int64(h.start())
	}
	h.save()
}

// mayBeSlurms reports whether a pilot would give an outcome if Slurm had killed its script.
func mayBeSlurms(outcome wire.Outcome) bool {
	return outcome == wire.Outcome_OUTCOME_FAILED || outcome == wire.Outcome_OUTCOME_NODE_FAILURE
}

// awaitEmptyNodes ends a piece once nothing of it can be running. Slurm may give a job up
// whose first node is only out of its reach, so the pilot must have fallen silent too.
func (b *book) awaitEmptyNodes(p *piece) {
	status, ending := p.row.Status, p.row.Ending
	switch {
	case ending.GetEnded() != 0:
		status.Ended = ending.Ended
	case p.gone() && (ending != nil || p.job().exited() || b.reached(p.hold, p.heard.Add(goneAfter))):
		status.Ended = int64(b.env.Now())
		if j := p.job(); j != nil {
			status.Ended = min(status.Ended, max(int64(j.End), status.Started))
		} else if ending == nil && (status.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE || status.Outcome == wire.Outcome_OUTCOME_KILLED_ALONE) {
			status.Outcome, status.Untold = wire.Outcome_OUTCOME_NODE_FAILURE, true
		}
	default:
		return
	}
	status.NodeSeconds = new(0.0)
	if status.Started != 0 {
		*status.NodeSeconds = float64(p.hold.row.Part.Pieces[p.index].Nodes) * core.Time(status.Ended).Sub(core.Time(status.Started)).Seconds()
	}
	p.hold.save()
}
