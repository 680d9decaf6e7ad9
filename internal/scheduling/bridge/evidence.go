package bridge

import (
	"cmp"
	"fmt"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// The bridge does not decide what becomes of a workflow. It says what each loss rests on, for [jobspec.Decide].

const twoReadings = wire.Basis_BASIS_TWO_READINGS

func lost(detail string) *wire.RunStatus {
	return &wire.RunStatus{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, Detail: detail}
}

func unclear(detail string) *wire.RunStatus {
	status := lost(detail)
	status.Basis = twoReadings
	return status
}

// slurmsRecord returns the piece's job, or else the copy of its end that is on its receipt, or nil.
func (p *piece) slurmsRecord() *Job {
	if receipt := p.hold.ownJob(p.receiptKey()); p.job() == nil && receipt != nil {
		return receipt.Pilot
	}
	return p.job()
}

// slurmsVerdict returns how the piece's job was ended from outside, or nil.
func (p *piece) slurmsVerdict() *wire.RunStatus {
	switch j := p.slurmsRecord(); {
	case j == nil:
	case j.Killed && !p.row.Explained:
		return unclear(fmt.Sprintf("the batch script of its Slurm job %d died of signal %d, which may be from scancel, or for lack of memory", j.ID, j.ExitCode-128))
	case j.Verdict == wire.Outcome_OUTCOME_TIMEOUT && p.gaveLimit(j) && j.End < p.limitEnd() && j.End >= j.Start.Add(j.Limit):
		// An earlier end is for a budget that is spent, and another run would fare no better.
		return lost(fmt.Sprintf("Slurm ended its job %d within the piece's limit, as it does after a suspension", j.ID))
	case j.Verdict != wire.Outcome_OUTCOME_UNSPECIFIED:
		return &wire.RunStatus{Outcome: j.Verdict, Detail: fmt.Sprintf("Slurm ended its job %d (%s)", j.ID, j.Reason)}
	}
	return nil
}

// overstayed reports whether Slurm's limit ended the piece's job only after the piece's own had
// passed. That did nothing to the script: its pilot was dead, or waited for a silent node or for Slurm.
func (p *piece) overstayed() bool {
	j := p.slurmsRecord()
	return j != nil && j.Verdict == wire.Outcome_OUTCOME_TIMEOUT && j.End > p.limitEnd().Add(core.StartDeadline)
}

// noteSilence saves that the pilot has just stopped calling, though Slurm answers.
func (p *piece) noteSilence() {
	h := p.hold
	if h.row.Phase == going && p.latest != nil && p.row.Ending == nil && !p.row.FellSilent &&
		h.fresh() && h.view.at >= p.heard.Add(callGap) && p.silence() < goneAfter {
		p.row.FellSilent = true
		h.save()
	}
}

// weigh says what the outcome of a piece that has ended rests on.
func (p *piece) weigh() {
	status, ending, j := p.row.Status, p.row.Ending, p.job()
	switch {
	case ending != nil:
		status.Basis = max(status.Basis, ending.Basis)
		status.Untold = status.Outcome == wire.Outcome_OUTCOME_COMPLETED && status.Basis == twoReadings
		if jobspec.Lost(status.Outcome) {
			status.ExitedWithZero = ending.ExitedWithZero
		}
	case !j.exited():
		p.weighSilence()
	}
}

// weighSilence is weigh for a pilot that has left no word.
func (p *piece) weighSilence() {
	status, j := p.row.Status, p.job()
	first := status.Nodes
	if j != nil {
		first = cmp.Or(j.First, first)
	}
	// A service that fell silent before it was told to finish may have been missed.
	if status.Released && (fellShort(status.Outcome) || status.Outcome == wire.Outcome_OUTCOME_COMPLETED && p.row.FellSilent) {
		// If its node was lost, that may be why its partner failed. If it was only out of the bridge's reach, the failure stands.
		status.Outcome, status.Released, status.CostsTry, status.Detail = wire.Outcome_OUTCOME_NODE_FAILURE, false, true, "its Slurm job fell silent"
		if !p.hold.view.anyOut(first) {
			status.Basis, status.Detail = twoReadings, "its Slurm job fell silent before its partner ended, and Slurm shows no failed node"
		}
	}
	if !jobspec.Lost(status.Outcome) {
		return
	}
	// A pilot that fell silent before the bridge's eyes had not finished then. Of any other, nothing is known.
	status.Basis, status.Untold = max(status.Basis, wire.Basis_BASIS_SILENCE), j == nil || !p.row.FellSilent
	if j == nil {
		status.Outcome = wire.Outcome_OUTCOME_NODE_FAILURE
		if !p.row.FellSilent {
			status.Basis = twoReadings
		}
	}
}
