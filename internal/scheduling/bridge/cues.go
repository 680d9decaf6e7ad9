package bridge

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Cues saves the parent's orders for single pieces, which their pilots then get.
func (b *book) Cues(m *wire.Cues) {
	h := b.find(m.Job, m.Attempt)
	if h == nil || h.row.Phase != going {
		return
	}
	for _, p := range h.pieces {
		if slices.Contains(m.Leave, p.row.Status.Piece) && !p.leaves() {
			h.leaving = append(h.leaving, p)
		}
		p.unneeded = p.unneeded || jobspec.Dismissal(m, p.row.Status.Piece) != wire.Outcome_OUTCOME_UNSPECIFIED
		if status := p.row.Status; cmp.Or(status.Outcome, p.kill()) == wire.Outcome_OUTCOME_UNSPECIFIED {
			status.Dismissed = jobspec.Dismissal(m, status.Piece)
			status.Waiting = status.Waiting && (status.Dismissed != 0 || !slices.Contains(m.Begin, status.Piece))
		}
	}
	h.save()
	b.wake(h)
}

// kill returns the outcome with which the parent has had the piece stopped, if it has.
func (p *piece) kill() wire.Outcome { return cmp.Or(p.row.Status.Dismissed, p.hold.row.Kill) }

// defersSigterm reports whether the piece may be needed by others that are being stopped with it.
func (p *piece) defersSigterm() bool {
	return p.task().StopOrder > 0 && !p.unneeded && p.row.Status.Dismissed == wire.Outcome_OUTCOME_UNSPECIFIED
}

// lacksCue reports whether the pilot's script may begin, and it has not been told.
func (p *piece) lacksCue() bool { return p.task().Waits && !p.row.Status.Waiting && !p.latest.Cued }

// noteReadiness is like noteStart, for that and for its cue.
func (p *piece) noteReadiness(share *wire.ShareState, offset time.Duration) {
	status := p.row.Status
	if share.GetReady() && !status.Ready {
		status.ReadyAt = p.siteTime(share.ReadyAt, offset)
	}
	if share.GetBegun() && status.BegunAt == 0 {
		status.BegunAt = p.siteTime(share.BegunAt, offset)
	}
	status.Ready, status.LastWords = status.Ready || share.GetReady(), cmp.Or(status.LastWords, short(share.GetLastWords()))
}
