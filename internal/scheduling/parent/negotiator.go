package parent

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/calibration"
)

// A negotiator agrees a start for each workflow, moves it, and keeps it until all its parts are ready.
// Nothing that it does can start a piece.
type negotiator struct {
	*registry
	attempts attempts

	inbound inbound
	order   siteOrder
	pacer   pacer
	crowd   crowd
	broods  broods
	bounds  *calibration.Calibrator

	polls     map[uint64]*poll
	inquiries map[uint64]*inquiry
	lastPoll  uint64

	// bookings has the unfinished ones by account.
	bookings map[string][]*workflow
	// applied has those that are applying, and some that have been accepted since.
	applied []*workflow
}

// attempts are the ways in which a workflow leaves the negotiator's hands.
type attempts interface {
	openGate(w *workflow)
	giveUp(w *workflow, why string)
	finish(w *workflow, state tuttiv1.State, reason string, exitCode int32)
	failBooking(w *workflow, why string)
}

func newNegotiator(g *registry) *negotiator {
	n := &negotiator{
		registry:  g,
		order:     siteOrder{agreed: map[uint64]bool{}},
		pacer:     pacer{separate: map[laneKey]*lane{}},
		crowd:     crowd{},
		broods:    broods{},
		polls:     map[uint64]*poll{},
		inquiries: map[uint64]*inquiry{},
		bookings:  map[string][]*workflow{},
	}
	n.bounds = calibration.New(n.waits)
	return n
}

// admit is told of each workflow that becomes live.
func (n *negotiator) admit(w *workflow) {
	if w.spec.Book {
		n.bookings[w.spec.Account] = append(n.bookings[w.spec.Account], w)
		n.applied = append(n.applied, w)
	}
}

// forget is told of each workflow that is no longer live.
func (n *negotiator) forget(w *workflow) {
	if w.spec.Book {
		same := func(other *workflow) bool { return other == w }
		n.bookings[w.spec.Account], n.applied = slices.DeleteFunc(n.bookings[w.spec.Account], same), slices.DeleteFunc(n.applied, same)
		n.wakeWaiters(w)
	}
	n.freeSlot(w)
	n.broods.leave(w)
	n.crowd.reseat(w, seat{})
}
