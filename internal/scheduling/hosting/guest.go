package hosting

import (
	"maps"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

const mostCandidates = jobspec.MaxCombinations

// A guest is a partner's workflow on one cluster. It lasts from the first mention of it until its home has withdrawn it and
// has had the child forget its attempts. One that has run, or that its home sets aside, keeps its id, its place and its record until its workflow has finished.
type guest struct {
	*link
	row *rows.Guest
	// unsaved counts the changes to the row that are not yet on disk.
	unsaved int
	// counts is what it adds to its home's use, and leaves to the part of that which is leaving.
	counts, leaves use

	// ways has its part and its candidates, by their ids here, while the child may have them in its queue.
	ways     map[uint64]*way
	attempts map[uint32]*attempt
	// withdrawn is set while the home wants nothing more of its own part, and final once it never will.
	withdrawn, final bool
	// queued is set if its own part had a place when it was withdrawn.
	queued bool
	// mentioned is set once the link's present opening has shown what the home wants of it.
	mentioned bool
	// excess is set if a lowered quota has no room for it.
	excess bool
	// billed is set while the history is known to have its latest charges.
	billed bool
}

// A way is a part as the child has been told of it.
type way struct {
	part *wire.Part
	// asked is the id of the last ask. Quote is its answer, if the turn had come, until a hold uses it or it expires.
	asked   uint64
	quote   *wire.Quote
	expires core.Time
	// tier is that of its last openings.
	tier int64
}

// An attempt is one that the child may know.
type attempt struct {
	// tentative and committed are revisions, or zero.
	tentative, committed uint32
	doubt                core.Time
	// named is set once it has had nodes, and went once it has had go.
	released, named, went bool
	// overhead is that of its last hold's quote.
	overhead time.Duration
	// report is the child's last, or nil.
	report *wire.Report
}

func (a *attempt) ended() bool { return a.report.GetPhase() == wire.Phase_PHASE_ENDED }

// awaitsMachine reports whether one that it lost has yet to be heard, which may be for ever.
func (a *attempt) awaitsMachine() bool {
	return slices.ContainsFunc(a.report.GetPieces(), func(run *wire.RunStatus) bool { return run.Unheard != "" })
}

// binds reports whether the attempt has a claim that it has not been told to give up, or may be running, if only in its grace.
func (a *attempt) binds() bool { return (!a.released || a.went) && !a.ended() }

func (g *guest) attemptNumbers() []uint32 { return slices.Sorted(maps.Keys(g.attempts)) }

// bound returns the number of the attempt that binds, or 0. There is at most one.
func (g *guest) bound() uint32 {
	for _, number := range g.attemptNumbers() {
		if g.attempts[number].binds() {
			return number
		}
	}
	return 0
}

func (g *guest) save() {
	g.env.Put(core.NumberKey(Table, g.row.Id), g.row)
	g.unsaved++
	g.env.WhenSaved(func() {
		g.unsaved--
		g.flush()
	})
}

// follow takes the child's report.
func (g *guest) follow(report *wire.Report) {
	if a := g.attempts[report.Attempt]; a != nil {
		if report.Phase == wire.Phase_PHASE_ENDED && a.report != nil && !a.ended() {
			g.linger(a, report)
		}
		if !a.ended() && cameToItsEnd(report) {
			// The child does not queue it again, so the home must if it is to run again.
			g.withdrawn = true
			delete(g.ways, g.row.Id)
		}
		a.report, a.committed = report, max(a.committed, report.Revision)
		a.named, a.went = a.named || report.Progress != "", a.went || report.Phase == wire.Phase_PHASE_GOING
	}
	if report.Phase == wire.Phase_PHASE_ENDED {
		g.charge(report)
	}
	g.noteUnderway(report)
	g.reckon()
}

// leave takes the home's word that it wants no start for the guest's own part, for now or for good.
func (g *guest) leave(final bool) {
	g.queued, g.withdrawn, g.final = g.queued || !g.withdrawn, true, g.final || final
	g.withdraw(g.row.Id)
}

func (g *guest) withdraw(id uint64) {
	delete(g.ways, id)
	g.pass(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: id}}})
	g.reckon()
}

func (g *guest) dropCandidates() {
	for _, id := range slices.Sorted(maps.Keys(g.ways)) {
		if id != g.row.Id {
			g.withdraw(id)
		}
	}
}

// dequeue takes the guest out of the child's queue. It has the same place there when it is next watched.
func (g *guest) dequeue() {
	g.dropCandidates()
	g.withdraw(g.row.Id)
}

// dismiss cancels the guest for good, on this site's own word.
func (g *guest) dismiss(reason string) {
	if g.row.Dismissed == "" {
		g.row.Dismissed = reason
		g.save()
		g.evict()
		g.closeIfOver()
	}
}

// evict ends whatever a dismissed guest has, and tells its home.
func (g *guest) evict() {
	for _, number := range g.attemptNumbers() {
		g.attempts[number].released = true
		release := &wire.Release{Job: g.row.Id, Attempt: number, Outcome: wire.Outcome_OUTCOME_CANCELLED}
		g.pass(&wire.ToChild{Body: &wire.ToChild_Release{Release: release}})
	}
	g.dequeue()
	g.tellDismissal()
}

// tellIfParted has a home do without a guest that has completed, since it is about to lose the link for good.
func (g *guest) tellIfParted() {
	if g.partnership.GetState() == tuttiv1.Partner_STATE_ENDED && g.row.Dismissed == "" && !g.active() {
		g.tellDismissal()
	}
}

func (g *guest) tellDismissal() {
	dismissal := &wire.News_Dismissal{Job: g.row.HomeJob, Reason: dismissedByHost}
	g.post(g.env.Send, &wire.News{Body: &wire.News_Dismissal_{Dismissal: dismissal}})
}

// dismissedByHost is all that a home is told. The row's reason may name one of this site's admins.
const dismissedByHost = "its site has cancelled its part there"

// forgetIfGone does for a home whose partnership has ended what that would have done.
func (g *guest) forgetIfGone() {
	if !g.gone() {
		return
	}
	for _, number := range g.attemptNumbers() {
		if g.attempts[number].ended() {
			delete(g.attempts, number)
			g.pass(&wire.ToChild{Body: &wire.ToChild_Forget{Forget: &wire.Forget{Job: g.row.Id, Attempt: number}}})
		}
	}
	g.withdrawn, g.final = true, true
	g.closeIfOver()
}

// active reports whether it may have anything queued, held or running.
func (g *guest) active() bool {
	for _, a := range g.attempts { //nolint:gocritic // any will do
		if !a.ended() {
			return true
		}
	}
	return len(g.ways) > 0 || !g.withdrawn && !g.doorway.has(g.row.HomeJob) && (g.row.Dismissed == "" || !g.counted)
}

func (g *guest) hasRun() bool { return len(g.row.Charges) > 0 }

// lasts reports whether it has anything to keep while it is withdrawn.
func (g *guest) lasts() bool { return g.hasRun() || (g.queued || g.row.Idle) && !g.final }

// finished reports whether nothing more of it will run. An attempt may yet await a silent machine's word, which would correct its charge.
func (g *guest) finished() bool {
	switch {
	case !g.counted || g.active():
		return false
	case g.row.Dismissed != "" && g.row.WrittenOff == "":
		return g.withdrawn || g.row.Archived || g.presence != present // Its home may never be back.
	}
	return g.withdrawn && (g.final || !g.lasts())
}

// closeIfOver ends a guest of which nothing is left. The parent answers any later word of its id, as of any that it does not know.
func (g *guest) closeIfOver() {
	if g.reckon(); g.byID[g.row.Id] != g {
		return
	} else if !g.finished() {
		g.writeOffIfForsaken()
		return
	}
	if len(g.attempts) > 0 || !g.withdrawn {
		if !g.billed && (g.presence != present || slices.ContainsFunc(sorted(g.attempts), (*attempt).awaitsMachine)) && g.archive() {
			g.save()
			g.parent.GuestEnded(g.finalJob().Summary)
		}
		return
	}
	delete(g.guests, g.row.HomeJob)
	delete(g.byID, g.row.Id)
	g.parts -= g.counts.parts
	g.used, g.leaving = g.used.minus(g.counts), g.leaving.minus(g.leaves)
	g.env.Delete(core.NumberKey(Table, g.row.Id))
	g.archive()
	g.parent.GuestEnded(g.finalJob().Summary)
}

// archive enters the guest in the history, or corrects it there, and reports whether it was worth that.
func (g *guest) archive() bool {
	if len(g.row.Charges) == 0 && g.row.Dismissed+g.row.WrittenOff == "" || g.row.WrittenOff != "" && g.row.Archived {
		return false
	}
	g.parent.ArchiveGuest(g.finalJob(), g.row.Archived)
	g.row.Archived, g.billed = true, true
	return true
}
