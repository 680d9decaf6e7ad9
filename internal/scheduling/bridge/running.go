package bridge

import (
	"slices"

	"tutti/internal/contract/wire"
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
		if !p.settled() || p.redeemed() {
			b.judge(p)
		}
		if p.settled() {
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

// exited reports whether a job, which may be nil, is over because its script came to its end.
func (j *Job) exited() bool {
	return j != nil && j.State == Over && j.Verdict == 0 && j.ExitCode <= 128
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
			if ending == nil && status.Released && fellShort(status.Outcome) {
				// A pilot that was alive when its job was cancelled would have left a receipt. So it was
				// lost at its last word, which may be why its partner failed.
				status.Outcome, status.Released, status.CostsTry = wire.Outcome_OUTCOME_NODE_FAILURE, false, true
				status.Detail = "its Slurm job fell silent"
			}
		} else if ending == nil && (status.Outcome == wire.Outcome_OUTCOME_NODE_FAILURE || status.Outcome == wire.Outcome_OUTCOME_KILLED_ALONE) {
			status.Outcome, status.Untold = wire.Outcome_OUTCOME_NODE_FAILURE, true
		}
	default:
		return
	}
	charge(p.row, p.hold.row.Part.Pieces[p.index].Nodes)
	p.hold.save()
}
