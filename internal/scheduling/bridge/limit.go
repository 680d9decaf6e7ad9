package bridge

import (
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// The pilot enforces its piece's limit, and Slurm's end for the job is kept just behind that. Slurm tells a script
// its time left by a limit of whole minutes, so that is rounded down. But a resume reckons the end from it
// too, so it is rounded up just before it runs out. Any other limit is an admin's, or the owner's.

// roundingTime is how long Slurm's side may take to be ready for that.
const roundingTime = 20 * time.Second

// limitOf returns the time limit of one of a part's pieces. The part's own is the longest of those.
func limitOf(spec *wire.Part, piece *tuttiv1.Piece) time.Duration {
	if len(spec.Limits) == 0 {
		return time.Duration(spec.Limit)
	}
	return time.Duration(spec.Limits[slices.Index(spec.Pieces, piece)])
}

func (p *piece) limit() time.Duration {
	return limitOf(p.hold.row.Part, p.hold.row.Part.Pieces[p.index])
}

// limitEnd is when the piece's limit runs out.
func (p *piece) limitEnd() core.Time { return p.hold.start().Add(p.limit()) }

// lastEnd is the first whole second at which its limit and its grace are surely over.
func (p *piece) lastEnd() core.Time { return ceil(p.limitEnd().Add(tailOf(p.hold.row.Part))) }

// reservedEnd is when the reservation would end if it had no longer piece.
func (p *piece) reservedEnd() core.Time {
	return core.Time(p.hold.row.Committed.Reservation.Until).Add(wholeMinutes(p.limit()) - wholeMinutes(p.hold.limit()))
}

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
func (p *piece) gaveLimit(j *Job) bool {
	down := j.limitUpTo(p.lastEnd())
	return j.Limit == wholeMinutes(p.limit()) || j.Limit == down || j.Limit == down+time.Minute
}

// endsTooSoon reports whether the wait at the gate would eat into the piece's limit.
func (p *piece) endsTooSoon(j *Job) bool { return j.End < p.lastEnd() }

// endsTooLate reports whether Slurm would tell the script of time that it does not have, as when its start was brought forward.
func (p *piece) endsTooLate(j *Job) bool {
	h := p.hold
	if h.queued() {
		return j.End > p.lastWholeMinute(j) && h.near() && h.env.Now() < p.limitEnd()
	}
	asked := j.End == p.reservedEnd() || p.gaveLimit(j)
	return asked && j.End > p.lastEnd() && h.near() && h.env.Now() < p.limitEnd()
}

// lastWholeMinute is the first end from lastEnd on that a limit alone can give, which is all that a plain account may set.
func (p *piece) lastWholeMinute(j *Job) core.Time {
	return j.Start.Add(wholeMinutes(p.lastEnd().Sub(j.Start)))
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
	case !h.queued() && (p.endsTooSoon(j) && (h.row.Phase == launched || p.gaveLimit(j)) || h.row.Phase == launched && j.End > p.reservedEnd()):
		// Slurm moves the end by the time that its nodes took to boot. After go this only repairs a crash of Slurm, or a suspension.
		end := p.reservedEnd()
		e := errand{name: "prolong " + j.Label, do: func(s Slurm) error { return s.Prolong(j, end) }}
		if h.row.Phase == launched && p.latest == nil {
			e.urgency = nextVisit // The pilot's first call brings one.
		}
		return []errand{e}
	case p.endsTooLate(j):
		end := p.lastEnd()
		if h.queued() {
			end = p.lastWholeMinute(j)
		}
		return []errand{{name: "trim " + j.Label, do: func(s Slurm) error { return s.Prolong(j, end) }, pause: refusalPause}}
	}
	return nil
}
