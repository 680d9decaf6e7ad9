package hosting

import (
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/wire"
)

// A guest that has nothing here may yet run again, and only its home knows. Where that word may never come, the host writes the
// guest off: it enters the history as it stands. That decides nothing for the home, which still gets its attempts' reports.
// If its workflow does come back, that is as a new guest, in the old one's place in the queue.

// forsakenAfter is how long a home may be away before its guests that have run are written off.
const forsakenAfter = 30 * time.Minute

var errNotYetForgotten = fmt.Errorf("%w: its last run there has yet to be closed", errNoRoomYet)

// over reports whether the guest has its final state.
func (g *guest) over() bool { return g.row.WrittenOff != "" || g.finished() }

// writeOff does nothing while anything of the guest may be held or running.
func (g *guest) writeOff(why string) {
	unsettled := func(a *attempt) bool { return !a.ended() || a.awaitsMachine() }
	if !g.counted || g.over() || g.row.Archived || g.row.Dismissed != "" || slices.ContainsFunc(sorted(g.attempts), unsettled) {
		return
	}
	g.dropCandidates()
	g.leave(false)
	g.row.WrittenOff = why
	g.archive()
	g.save()
	g.parent.GuestEnded(g.finalJob().Summary)
}

func (g *guest) writeOffIfForsaken() {
	if g.hasRun() && g.presence != present && g.env.Now() >= g.lostAt.Add(forsakenAfter) {
		g.writeOff("cancelled, since its home has long been out of reach")
	}
}

// succeed returns the guest that takes the place of one which was written off.
func (g *guest) succeed(part *wire.Part) *guest {
	g.leave(true)
	g.closeIfOver()
	next := g.newGuest(g.row.HomeUser, part)
	next.row.Part.Submitted = g.row.Part.Submitted
	next.save()
	return next
}
