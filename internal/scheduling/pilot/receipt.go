package pilot

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// ReceiptSuffix makes a receipt's name from that of its pilot's job.
	ReceiptSuffix = "-end"
	// SaveTime is how long Slurm may take to save a change. A crash loses a younger one.
	SaveTime = 6 * time.Second

	// receiptAfter is how long a bridge must have been silent. It outlasts a change of leader.
	receiptAfter = 3 * time.Second
	receiptPause = time.Second
	// maxDetail keeps a receipt within what Slurm takes as a comment.
	maxDetail = 100
)

// A Filing is what came of one try at leaving a receipt.
type Filing uint8

const (
	// NoAnswer means that the controller is out of reach.
	NoAnswer Filing = iota
	// Made means that Slurm has just taken the receipt.
	Made
	// Found means that it had it already.
	Found
	// Taken means that it has been cancelled, as the bridge does once it has read it.
	Taken
	// Refused means that Slurm will not have it.
	Refused
)

// A receipt is the pilot's progress in leaving one.
type receipt struct {
	// due is when the next try may begin, or core.Never during one.
	due core.Time
	// saved is when Slurm will have saved it, or zero.
	saved core.Time
	// filed is set once no more tries are needed, and kept if the bridge is then sure to see it.
	filed, kept bool
	// asked is set if the bridge has the ending, and wants a receipt for the reaper to write on.
	asked bool
}

// owesReceipt reports whether the bridge may never hear of the end in any other way.
func (p *Pilot) owesReceipt() bool {
	return p.next.Share.GetPhase() == wire.ShareState_PHASE_ENDED && (p.next.Alerted || p.opens != 0) &&
		(!p.dismissed || p.receipt.asked) && !p.receipt.filed
}

func (p *Pilot) advanceReceipt() (next core.Time) {
	if !p.owesReceipt() {
		return core.Never
	}
	due := p.receipt.due
	if !p.receipt.asked {
		due = max(due, p.answered.Add(receiptAfter))
	}
	if p.env.Now() < due {
		return due
	}
	p.receipt.due = core.Never
	end := p.next.Share
	detail, opens := []rune(end.Detail), cmp.Or(int64(p.opens), end.Ended)
	p.env.File(&wire.PilotReceipt{Attempt: p.attempt, Swept: p.env.Swept(), Findings: p.next.Findings, Share: &wire.ShareState{
		Phase: end.Phase, Outcome: end.Outcome, ExitCode: end.ExitCode, Detail: string(detail[:min(len(detail), maxDetail)]), CostsTry: end.CostsTry,
		Ran: end.Ran, Started: max(0, end.Started-opens), Ended: max(0, end.Ended-opens), Stopped: max(0, end.Stopped-opens), Killed: end.Killed,
		HeldUp: end.HeldUp, WholePieces: end.WholePieces, CutFrom: end.CutFrom, Wish: end.Wish,
		Ready: end.Ready, ReadyAt: max(0, end.ReadyAt-opens), Begun: end.Begun, BegunAt: max(0, end.BegunAt-opens),
		Output: end.Output, Error: end.Error, Files: end.Files,
	}})
	return core.Never
}

// Filed takes the result of an Env.File. Advance must follow.
func (p *Pilot) Filed(result Filing) {
	r, now := &p.receipt, p.env.Now()
	r.due = now.Add(receiptPause)
	switch {
	case result == NoAnswer:
		r.saved = 0
	case result == Refused:
		r.filed = true
	case result == Taken:
		r.filed, r.kept = true, true
	case result == Made || r.saved == 0:
		r.saved = now.Add(SaveTime)
		// An attempt that was stopped runs again anyway, so its nodes do not wait for the disk.
		r.filed = r.asked || !ByItself(p.next.Share.Outcome)
	default:
		r.filed, r.kept = now >= r.saved, now >= r.saved
	}
}

// ByItself reports whether a piece with this outcome came to its end unharmed by the site.
func ByItself(outcome wire.Outcome) bool {
	return outcome == wire.Outcome_OUTCOME_COMPLETED || outcome == wire.Outcome_OUTCOME_FAILED || outcome == wire.Outcome_OUTCOME_TIMEOUT
}
