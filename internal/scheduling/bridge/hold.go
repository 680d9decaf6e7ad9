package bridge

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/uplink"
)

type (
	claim       = rows.BridgeHold_Claim
	reservation = rows.BridgeHold_Reservation
)

const (
	placed   = rows.BridgeHold_PHASE_PLACED
	launched = rows.BridgeHold_PHASE_LAUNCHED
	going    = rows.BridgeHold_PHASE_GOING
	ended    = rows.BridgeHold_PHASE_ENDED
)

// A hold is one attempt of a workflow on this cluster, from its first tentative claim
// until the parent has heard of its end.
type hold struct {
	*shared
	id  uplink.Attempt
	row *rows.BridgeHold
	// pieces match row.Pieces.
	pieces []*piece
	// abandoned match row.Abandoned.
	abandoned []*piece

	// owesHeld is set while the parent waits to hear of the tentative claim.
	owesHeld bool
	// seen has, by number, since when each reservation is known to have stood in Slurm.
	seen map[uint32]core.Time
	// test is that of its newest reservation. After a move has failed one, it tries no other until staysUntil.
	test       rankTest
	staysUntil core.Time
	lookout    lookout
	matches    [2]match
	// refused has Slurm's last reason for not making each.
	refused map[uint32]error
	// lease and signals are not saved, since the parent repeats them in each session.
	lease   int64
	signals *wire.SignalPart
	places  []*wire.Place
	// leaving has the pieces whose last bytes are waited for no more. Each session repeats that.
	leaving []*piece
	// evictsFor is the revision for which the parent has let it preempt. Each session repeats that too.
	evictsFor uint32
	// fallback is that of the last commit, until the parent settles it.
	fallback *wire.Fallback
	// reported is what the parent last heard.
	reported *wire.Report
	// savedAt is when its row last changed.
	savedAt core.Time
	// timer fires the next step at due.
	timer timers.Timer
	due   core.Time
}

func (h *hold) key() core.Key { return core.NumberKey(tableHolds, h.id.Job, uint64(h.id.Number)) }

func (h *hold) save() {
	h.env.Put(h.key(), h.row)
	h.changed, h.savedAt = true, h.env.Now()
}

// owns reports whether a label is of any attempt of a workflow. What an earlier one has in
// Slurm is on its way out.
func owns(job uint64, label string) bool { return strings.HasPrefix(label, labelPrefix(job)) }

func (h *hold) owns(label string) bool { return owns(h.id.Job, label) }

func (h *hold) label(r *reservation) string {
	return fmt.Sprint(h.id.Job, "-", h.id.Number, "-", h.state.Era+uint64(r.Number))
}

func (h *hold) start() core.Time { return core.Time(h.row.Committed.GetStart()) }

func (h *hold) limit() time.Duration { return time.Duration(h.row.Part.Limit) }

// nodeTimeout is how long a node of a running piece may be silent. Giving it up serves only a next attempt,
// so a piece that has none is left to Slurm's own judgement of its nodes.
func (h *hold) nodeTimeout() time.Duration {
	if h.row.Part.NoRequeue {
		return max(h.site.Policy.NodeTimeout, h.limit()+tailOf(h.row.Part))
	}
	return h.site.Policy.NodeTimeout
}

func sizeOf(spec *wire.Part) (nodes int32) {
	for _, piece := range spec.Pieces {
		nodes += piece.Nodes
	}
	return nodes
}

// reservations returns those that Slurm should have.
func (h *hold) reservations() []*reservation {
	var all []*reservation
	if h.queued() || h.row.Phase == going && !slices.ContainsFunc(h.pieces, func(p *piece) bool { return !p.swept() }) {
		return nil
	}
	for _, b := range []*claim{h.row.Committed, h.row.Tentative} {
		if b != nil && h.row.Phase != ended && (all == nil || all[0].Number != b.Reservation.Number) {
			all = append(all, b.Reservation)
		}
	}
	return all
}

// stands reports whether Slurm has a reservation of the hold's. A hold that was dropped before its
// commit leaves no row, so one with its label may still be there for other nodes or another time.
func (h *hold) stands(r *reservation) bool {
	// Every look at any part asks this of every hold, so the answer is kept until the next scan.
	m := &h.matches[r.Number%2]
	if m.viewed != h.viewed || m.of != r {
		found := h.view.reservations[h.label(r)]
		if *m = (match{viewed: h.viewed, of: r, named: found != nil}); m.named {
			nodes, _ := h.view.find(r.Nodes...)
			slices.Sort(nodes)
			m.same = found.Until == core.Time(r.Until) && slices.Equal(nodes, slices.Sorted(slices.Values(found.Nodes)))
		}
	}
	return m.same || m.named && h.row.Phase != placed
}

// A match says whether one view has a reservation's label, and whether that is for the same nodes and time.
type match struct {
	viewed      uint64
	of          *reservation
	named, same bool
}

// mayMove reports whether the start could be changed now.
func (h *hold) mayMove() bool {
	row := h.row
	if row.Committed == nil || row.Tentative != nil || row.Part.FixedStart {
		return false
	}
	return row.Phase == placed || h.atGate() && h.mayStartSoon()
}

// mayStartSoon reports whether a scan will have shown that Slurm has saved all the pilots, by a start that is agreed now.
// A crash would kill one that it had not, and lose what became of it.
func (h *hold) mayStartSoon() bool {
	return !slices.ContainsFunc(h.pieces, func(p *piece) bool { return !p.saved() && (p.seen == 0 || h.env.Now() < p.agreeFrom()) })
}

func (p *piece) saved() bool { return p.seen != 0 && p.hold.view.at >= p.seen.Add(saveTime) }

// agreeFrom lets the end of that wait overlap the arming, as far as Slurm's scans are quick.
func (p *piece) agreeFrom() core.Time {
	if overlap := core.ArmAhead - callGap/4 - 2*p.hold.scanTime; overlap > 0 {
		return p.seen.Add(saveTime - overlap)
	}
	return core.Never
}

// awaitsSave reports whether that scan has yet to come, for a start that has left time for it.
func (h *hold) awaitsSave() bool {
	return slices.ContainsFunc(h.pieces, func(p *piece) bool { return !p.saved() && p.seen.Add(saveTime) < h.start() })
}

// watchSaves has a hold woken when a start can be agreed, and Slurm scanned as soon as it has saved each pilot.
func (b *book) watchSaves(h *hold) {
	for _, p := range h.pieces {
		if p.seen == 0 || p.saved() {
			continue
		}
		if at := p.agreeFrom(); at != core.Never {
			b.reached(h, at)
		}
		if b.reached(h, p.seen.Add(saveTime)) && b.fresh() && b.scans == b.viewed {
			b.hurry = true
		}
	}
}

// atGate reports whether every piece could start at once, with Slurm there to serve it.
func (h *hold) atGate() bool {
	return h.row.Phase == launched && h.fresh() && !slices.ContainsFunc(h.pieces, func(p *piece) bool { return !p.atGate() })
}

// near reports whether it is time to tell the parent that the pieces are ready.
func (h *hold) near() bool { return h.env.Now() >= h.start().Add(-core.ArmAhead) }

func (h *hold) alerted() bool {
	return !slices.ContainsFunc(h.pieces, func(p *piece) bool { return !p.latest.GetAlerted() })
}

func (h *hold) describe() *wire.Report {
	row := h.row
	r := &wire.Report{
		Start: int64(h.start()),
		Job:   h.id.Job, Attempt: h.id.Number, Reason: row.Reason, Fatal: row.Fatal, Emptied: row.Emptied,
		Revision: row.Kept, Tentative: row.Tentative.GetRevision(), AfterEpilogs: row.AfterEpilogs,
		// A first hold is not, since the parent would promise it before Slurm had saved it.
		Lasting: row.Tentative != nil && row.Committed != nil && (row.Phase == launched || h.hasPassed(row.Tentative.Reservation)),
	}
	switch {
	case row.Phase == ended:
		r.Phase, r.StageIns, r.Lingers = wire.Phase_PHASE_ENDED, row.StageIns, len(row.Abandoned) > 0
	case row.Phase == going:
		r.Phase = wire.Phase_PHASE_GOING
	case row.Kept != row.Committed.GetRevision():
		// A commit counts only once a crash of Slurm could not undo it.
		r.Phase, r.Tentative = phaseOf(row.Kept), row.Committed.Revision
	case row.Tentative == nil && h.near() && h.atGate() && h.alerted() && !h.awaitsTrim() && !h.awaitsSave():
		r.Phase = wire.Phase_PHASE_READY
	default:
		r.Phase = phaseOf(row.Kept)
	}
	if r.Phase == wire.Phase_PHASE_COMMITTED {
		r.Progress = h.progress()
	}
	if r.Phase >= wire.Phase_PHASE_READY {
		for _, p := range h.pieces {
			r.Pieces = append(r.Pieces, p.describe())
		}
	}
	return r
}

func phaseOf(kept uint32) wire.Phase {
	if kept == 0 {
		return wire.Phase_PHASE_UNSPECIFIED
	}
	return wire.Phase_PHASE_COMMITTED
}
