package parent

import (
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// extendLeases raises the leases of a workflow that has started everywhere.
//
// No piece is granted more than core.LeaseStep beyond the shortest lease that
// any piece is known to hold. So wherever a cut falls, the pieces die within
// that time of each other.
func (r *runner) extendLeases(w *workflow, runs []*wire.RunStatus) {
	shortest, whole := w.leases(runs)
	grant := min(shortest+core.LeaseStep, whole)
	if r.env.Faultless() || w.ordinary() || evicts(w.spec) && len(runs) == 1 {
		grant = whole
	}
	next := beatAfter(r.env.Now())
	sent := 0
	for _, pt := range w.parts {
		lacks := slices.ContainsFunc(pt.pieces, func(i int) bool { return leaseOf(runs[i], whole) < grant })
		if !pt.link.open || !lacks || pt.sentLease >= grant {
			continue
		}
		if !r.reached(w, w.nextExtend) {
			return
		}
		pt.sentLease, sent = grant, sent+len(pt.pieces)
		extend := &wire.Extend{Job: w.id, Attempt: w.row.Attempt, Lease: int64(grant)}
		r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Extend{Extend: extend}})
	}
	if sent > 0 {
		next = r.beats.book(next, sent)
	}
	w.nextExtend = max(w.nextExtend, core.Time(next)*core.Time(leasePeriod))
}

// leases returns the shortest that any piece is known to hold, and the one that would last to the end.
func (w *workflow) leases(runs []*wire.RunStatus) (shortest, whole time.Duration) {
	whole = core.StartWindow + w.limit() + core.KillGrace + jobspec.ExtraGrace(jobspec.GraceOf(w.spec))
	shortest = whole
	for _, run := range runs {
		shortest = min(shortest, leaseOf(run, whole))
	}
	return shortest, whole
}

// leasedAhead reports whether a workflow would outlast the outage that one of its age should: ten minutes after
// two, with some to spare. Leases stop growing at the limit, so they fall short just after that is raised.
func (w *workflow) leasedAhead(now core.Time) bool {
	const pace, mature = 6, 2 * time.Minute
	shortest, whole := w.leases(w.runs())
	age := now.Sub(core.Time(w.row.ShownStart))
	return shortest >= min(whole, age+pace*min(age, mature))
}

// All workflows share one beat, so that their extensions travel together. A beat takes piecesInBeat, or the leases
// of a crowd would leave no time for the starts behind it. None waits for over beatsAhead, so a lease
// still grows seven times as fast as the clock.
const (
	piecesInBeat = 2048
	beatsAhead   = 13
)

// beats has the pieces that are booked for each of the next beats, at its number modulo beatsAhead.
type beats [beatsAhead]beat

type beat struct {
	number int64
	pieces int
}

func beatAfter(t core.Time) int64 { return int64(t)/int64(leasePeriod) + 1 }

// book returns the number of the first beat that has room, or else of the emptiest.
func (all *beats) book(first int64, pieces int) int64 {
	var best *beat
	for n := first; n < first+beatsAhead && (best == nil || best.pieces >= piecesInBeat); n++ {
		b := &all[n%beatsAhead]
		if b.number != n {
			*b = beat{number: n}
		}
		if best == nil || b.pieces < best.pieces {
			best = b
		}
	}
	best.pieces += pieces
	return best.number
}

// passOnStart has the pieces of a hetjob that started before its script count their limits from that.
func (r *runner) passOnStart(w *workflow, runs []*wire.RunStatus) {
	if !r.task(w, 0).Script.GetHetjob() {
		return
	}
	started := runs[0].GetStarted()
	early := func(piece int) bool {
		return !notStarted(runs[piece]) && jobspec.HeadStart(core.Time(runs[piece].Started), core.Time(started)) > 0
	}
	for _, pt := range w.parts {
		if pt.link.open && !pt.toldStart && slices.ContainsFunc(pt.pieces, early) {
			pt.toldStart = true
			extend := &wire.Extend{Job: w.id, Attempt: w.row.Attempt, ScriptStarted: started}
			r.send(pt.link, &wire.ToChild{Body: &wire.ToChild_Extend{Extend: extend}})
		}
	}
}

// leaseOf returns the lease that a started piece is known to hold. Run is nil
// if a new leader has not yet heard from the piece's cluster.
func leaseOf(run *wire.RunStatus, whole time.Duration) time.Duration {
	if run.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED || run.GetOutcome() == wire.Outcome_OUTCOME_TIMEOUT || wasCancelled(run) {
		return whole
	}
	return max(core.LeaseStep, time.Duration(run.GetLease()))
}
