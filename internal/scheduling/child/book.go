package child

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/plan"
	"tutti/internal/scheduling/planner"
	"tutti/internal/scheduling/uplink"
)

// The book is the uplink.Book. It saves the holds, and takes them through their phases as the
// parent orders. The planner finds them room.
type book struct {
	env       core.SchedulerEnv
	timers    *timers.Queue
	clock     *clockCheck
	fleet     *fleet.Fleet
	planner   *planner.Planner
	occupancy *occupancy
	preparer  *preparer
	link      *uplink.Link
	state     *rows.ChildState
	// These are the child's.
	whyNotLonger func(*occupant, time.Duration) string

	holds   map[uplink.Attempt]*hold
	weights holdWeights
	// fallbacks has the holds that keep one, by job.
	fallbacks map[uint64]*hold
	// arming lists the holds that are due to be armed, and armMore is set while some wait for a batch.
	arming  list.List
	armMore timers.Timer
	// changed lists the holds that the parent is yet to hear about.
	changed []*hold
}

// find returns a hold, or nil.
func (b *book) find(job uint64, attempt uint32) *hold {
	return b.holds[uplink.Attempt{Job: job, Number: attempt}]
}

func (b *book) of(room *planner.Hold) *hold { return b.find(room.Row.Part.Job, room.Row.Attempt) }

func (b *book) add(row *rows.ChildHold) *hold {
	h := &hold{id: uplink.Attempt{Job: row.Part.Job, Number: row.Attempt}, Hold: planner.Hold{Row: row}}
	b.holds[h.id] = h
	b.weigh(h)
	if h.mayMove() || row.Phase == armed {
		b.link.Tie(h.id, func(reason string) { b.giveUp(h, reason) })
	}
	if row.Phase == placed {
		b.planner.AddHold(&h.Hold)
	}
	return h
}

// restore takes up saved holds, whose claims count by the present lots.
func (b *book) restore(saved []*rows.ChildHold) {
	for _, row := range saved {
		if row.Restored {
			b.planner.Requeue(&planner.Hold{Row: row})
			b.env.Delete(holdKey(row.Part.Job, row.Attempt))
			continue
		}
		h := b.add(row)
		if row.Phase == preparing {
			b.planner.Arm(&h.Hold)
		}
		if row.Berth != 0 && !h.over() {
			b.followBerths(h, nil)
		}
		if h.mayMove() {
			b.lay(h)
		} else {
			for _, task := range row.Tasks {
				b.followPiece(h, b.fleet.Run(h.runID(task)))
			}
		}
		b.closeBerths(h)
		if row.Phase == ended {
			b.preparer.noteLingering(h)
		}
		b.layFallback(h)
	}
}

// lay makes the plan and the timers agree with the hold's claims.
func (b *book) lay(h *hold) {
	b.stopWaiting(h)
	if h.Row.Phase == preparing {
		b.layBerths(h)
		return
	}
	b.planner.Lay(&h.Hold)
	if h.Row.Committed != nil {
		b.timers.Set(&h.arm, h.namedFrom(), func() { h.inLine = b.arming.PushBack(h) })
	}
}

// stopWaiting ends a placed hold's wait for its lead time.
func (b *book) stopWaiting(h *hold) {
	b.timers.Stop(&h.arm)
	if h.inLine != nil {
		b.arming.Remove(h.inLine)
		h.inLine = nil
	}
}

// Hold does not wait for the disk to answer. The report that follows does.
func (b *book) Hold(m *wire.Hold) {
	held := &wire.Held{Job: m.Part.Job, Attempt: m.Attempt, Revision: m.Revision, Ok: b.place(m)}
	b.link.Advise(&wire.ToParent{Body: &wire.ToParent_Held{Held: held}})
}

// place makes a tentative claim, if the nodes are free at exactly that time. Like a
// committed one, it lasts until the parent ends it or has been gone too long.
func (b *book) place(m *wire.Hold) bool {
	now, h := b.env.Now(), b.find(m.Part.Job, m.Attempt)
	var moving *planner.Hold
	switch {
	case h == nil && (len(m.Tasks) != len(m.Part.Pieces) || !b.affords(m)):
		return false
	case h != nil && (!h.mayMove() || h.Row.Tentative != nil || m.Start >= h.Row.Committed.Start):
		return false
	case h != nil && h.Row.Phase == placed:
		moving = &h.Hold
	}
	var claim *planner.Claim
	switch {
	case m.FallsBack && b.tooLateToPrepare(m):
	case m.FallsBack:
		claim = b.fallBack(m)
	case h != nil && moving == nil:
		claim = b.claimEarlier(h, m)
	default:
		claim = b.planner.Choose(m.Part, moving, m.Start)
	}
	if claim.GetTake() == nil || core.Time(m.Start).Add(core.ArmAhead) < now {
		if moving != nil {
			b.planner.MoveFailed(moving)
		}
		return false
	}
	termsOfEviction(claim, h, m)
	if h == nil {
		h = b.add(&rows.ChildHold{Part: m.Part, Attempt: m.Attempt, Tasks: m.Tasks})
	}
	claim.Revision, claim.Placed, h.Row.Tentative = m.Revision, int64(now), claim
	b.lay(h)
	b.save(h)
	b.report(h)
	b.witness(h, h.Row.Tentative, &wire.Witness{Kind: wire.Witness_KIND_HOLD_PLACED})
	return true
}

func (b *book) Commit(m *wire.Commit) (found bool) {
	h := b.find(m.Job, m.Attempt)
	if h == nil {
		return false
	}
	if h.Row.AfterEpilogs != m.AfterEpilogs {
		h.Row.AfterEpilogs = m.AfterEpilogs
		b.save(h)
	}
	if row := h.Row; row.Tentative.GetRevision() == m.Revision {
		b.dropFallback(m.Job)
		b.keepFallback(h, m.Fallback)
		b.witnessRelease(h, row.Committed, "it moved")
		row.Committed, row.Tentative = row.Tentative, nil
		if len(m.Tasks) > 0 {
			row.Tasks = m.Tasks
		}
		b.planner.SetHope(&h.Hold, m.Hope)
		b.lay(h)
		b.layFallback(h)
		b.save(h)
		b.witness(h, row.Committed, &wire.Witness{Kind: wire.Witness_KIND_HOLD_COMMITTED})
	} else if m.Evict {
		b.planner.LetEvict(&h.Hold, m.Revision)
		b.save(h)
	} else if m.Hope != nil {
		b.planner.SetHope(&h.Hold, m.Hope)
		b.planner.Replan()
		b.save(h)
	}
	b.report(h)
	return true
}

func (b *book) Abort(m *wire.Abort) {
	if h := b.find(m.Job, m.Attempt); h != nil && h.Row.Tentative.GetRevision() == m.Revision {
		b.dropTentative(h)
	}
}

func (b *book) dropTentative(h *hold) {
	b.witnessRelease(h, h.Row.Tentative, "it was aborted")
	h.Row.Tentative = nil
	if h.Row.Committed == nil {
		b.stopWaiting(h)
		b.planner.Unbook(&h.Hold)
		b.delete(h)
		return
	}
	b.lay(h)
	if h.Row.Phase == placed {
		b.planner.MoveFailed(&h.Hold)
	}
	b.save(h)
}

func (b *book) Rank(m *wire.Rank) {
	h := b.find(m.Job, m.Attempt)
	if room := b.planner.Rank(m); room != nil {
		h = b.of(room)
	}
	if h == nil || h.Row.Part.Priority == m.Priority {
		return
	}
	h.Row.Part = proto.CloneOf(h.Row.Part)
	h.Row.Part.Priority = m.Priority
	b.save(h)
	if h.Row.Phase == placed {
		b.lay(h)
	}
}

// rebook follows an admin's taking nodes away. A hold that is left without room
// negotiates again. heirs leads from the lots that the holds took to the present ones.
func (b *book) rebook(heirs plan.Lots, why string) {
	b.planner.Rebook(heirs, b.fleet.InService(),
		func(room *planner.Hold) { b.save(b.of(room)) },
		func(room *planner.Hold) { b.giveUp(b.of(room), why) })
}

// report has the parent told of a hold's state at the end of this batch.
func (b *book) report(h *hold) {
	if !h.unreported {
		h.unreported = true
		b.changed = append(b.changed, h)
	}
}

// sendReports describes each hold that has changed since the last call.
func (b *book) sendReports() {
	for _, h := range b.changed {
		if h.unreported {
			h.unreported = false
			b.link.Report(h.describe())
		}
	}
	clear(b.changed)
	b.changed = b.changed[:0]
}

func (b *book) Inventory() (reports []*wire.Report) {
	for _, id := range slices.SortedFunc(maps.Keys(b.holds), uplink.Attempt.Compare) {
		reports = append(reports, b.holds[id].describe())
	}
	return reports
}

func (b *book) save(h *hold) {
	b.env.Put(h.key(), h.Row)
	if b.holds[h.id] == h {
		b.weigh(h)
	}
}

func (b *book) delete(h *hold) {
	h.unreported = false
	b.link.Untie(h.id)
	b.timers.Stop(&h.hearing)
	delete(b.holds, h.id)
	b.weights.set(h, 0)
	b.env.Delete(h.key())
}

func (b *book) witness(h *hold, claim *planner.Claim, w *wire.Witness) {
	if claim != nil && b.env.Witnessing() {
		s := h.SpanOf(claim)
		w.Job, w.Attempt, w.Revision = h.id.Job, h.id.Number, claim.Revision
		w.Count, w.From, w.Until = planner.Total(claim.Take), max(s.From, claim.Placed), s.Until
		b.env.Witness(w)
	}
}

func (b *book) witnessRelease(h *hold, claim *planner.Claim, why string) {
	b.witness(h, claim, &wire.Witness{Kind: wire.Witness_KIND_HOLD_RELEASED, Reason: why})
}
