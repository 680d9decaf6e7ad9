package bridge

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// The pilot enforces its piece's limit, and Slurm's end for the job is kept just behind that. Slurm tells a script
// its time left by a limit of whole minutes, so that is rounded down. But a resume reckons the end from it
// too, so it is rounded up just before it runs out. Any other limit is an admin's, or the owner's.

// roundingTime is how long Slurm's side may take to be ready for that.
const roundingTime = 20 * time.Second

// lastEnd is the first whole second at which the limit and the grace of every piece are surely over.
func (h *hold) lastEnd() core.Time { return ceil(h.start().Add(h.limit() + tailOf(h.row.Part))) }

// tailOf returns how long after its limit a part may still be running.
func tailOf(part *wire.Part) time.Duration { return tail + jobspec.ExtraGrace(part.Grace) }

// Prolong is never sent, since Slurm may have planned on the end that it was given.
func (b *book) Prolong(*wire.Prolong) {}

// limitUpTo returns the longest limit of Slurm's that does not take a running job past some end, or else the shortest.
func (j *Job) limitUpTo(end core.Time) time.Duration {
	return max(time.Minute, end.Sub(j.Start).Truncate(time.Minute))
}

// LimitFor returns the limit that goes with an end, and whether that is rounded down.
func (j *Job) LimitFor(end, now core.Time) (_ time.Duration, short bool) {
	if down := j.limitUpTo(end); j.Start.Add(down) < end && j.Start.Add(down) > now.Add(roundingTime) {
		return down, true
	}
	return wholeMinutes(end.Sub(j.Start)), false
}

// gaveLimit reports whether a pilot's job has a limit that the bridge gives.
func (h *hold) gaveLimit(j *Job) bool {
	down := j.limitUpTo(h.lastEnd())
	return j.Limit == wholeMinutes(h.limit()) || j.Limit == down || j.Limit == down+time.Minute
}

// endsTooSoon reports whether the wait at the gate would eat into the piece's limit.
func (p *piece) endsTooSoon(j *Job) bool { return j.End < p.hold.lastEnd() }

// endsTooLate reports whether Slurm would tell the script of time that it does not have, as when its start was brought forward.
func (p *piece) endsTooLate(j *Job) bool {
	h := p.hold
	asked := j.End == core.Time(h.row.Committed.Reservation.Until) || h.gaveLimit(j)
	return asked && j.End > h.lastEnd() && h.near() && h.env.Now() < h.start().Add(h.limit())
}

// trimDue is when the start stops waiting for Slurm to shorten its pilots' jobs.
func (h *hold) trimDue() core.Time { return h.start().Add(-callGap / 4) }

// awaitsTrim reports whether a script that asked Slurm in its first moment would be told of too much time.
func (h *hold) awaitsTrim() bool {
	return h.env.Now() < h.trimDue() && slices.ContainsFunc(h.pieces, func(p *piece) bool { return p.job() != nil && p.endsTooLate(p.job()) })
}

// adjustLimit returns the errand, if one is needed, that gives a running pilot its right end.
func (p *piece) adjustLimit(j *Job) []errand {
	switch h := p.hold; {
	case j.Suspended:
	case p.endsTooSoon(j) && (h.row.Phase == launched || h.gaveLimit(j)):
		// After go this only repairs a crash of Slurm, or a suspension.
		end := core.Time(h.row.Committed.Reservation.Until)
		return []errand{{name: "prolong " + j.Label, do: func(s Slurm) error { return s.Prolong(j, end) }}}
	case p.endsTooLate(j):
		end := h.lastEnd()
		return []errand{{name: "trim " + j.Label, do: func(s Slurm) error { return s.Prolong(j, end) }, pause: refusalPause}}
	}
	return nil
}
