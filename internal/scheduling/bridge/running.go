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
		if p.delivering() {
			b.exiting[p.key()] = b.env.Now().Add(exitTime)
			b.reached(h, b.env.Now().Add(busyPeriod))
		} else if p.settled() {
			b.awaitEmptyNodes(p)
		}
	}
	if !slices.ContainsFunc(h.pieces, func(p *piece) bool { return p.row.Status.Ended == 0 }) {
		h.row.Phase = ended
		h.save()
	}
}

// delivering reports whether a piece that has completed needs its pilot for a while, to get its last bytes to another site.
func (p *piece) delivering() bool {
	may := p.latest.GetDelivering() || p.latest == nil && len(p.hold.row.Meeting.GetSites()) > 0
	return may && p.row.Ending.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED && p.row.Status.Ended == 0 && p.kill() == 0 && !p.leaves() &&
		!p.gone() && p.silence() < p.hold.site.Policy.NodeTimeout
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

// awaitEmptyNodes ends a piece once its nodes are empty, or are out of Slurm's reach. Slurm may give a job up
// whose first node the bridge still hears, so the pilot must have fallen silent too.
func (b *book) awaitEmptyNodes(p *piece) {
	switch ending := p.row.Ending; {
	case ending.GetEnded() != 0:
		p.end(ending.Ended)
	case p.gone() && (ending != nil || p.job().exited() || b.reached(p.hold, p.heard.Add(goneAfter))):
		at := int64(b.env.Now())
		if j := p.job(); j != nil {
			at = min(at, max(int64(j.End), p.row.Status.Started))
		}
		p.end(at)
	}
}

func (p *piece) end(at int64) {
	first := p.row.Status.Ended == 0
	p.row.Status.Ended, p.row.Status.ScriptEnded = at, p.row.Ending.GetScriptEnded()
	p.weigh()
	p.fence(first)
	charge(p.row, p.hold.row.Part.Pieces[p.index].Nodes)
	p.hold.save()
}
