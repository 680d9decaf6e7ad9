package parent

import (
	"cmp"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// A booking is a workflow that is to start at its begin time. It is accepted when that start
// is first promised, which takes every cluster's saved hold. Until then any obstacle ends it.
// Once it has had go, or has missed its start, it is like any workflow, but must start within its booked time.

const (
	// bookingPatience is how long the children have to accept a booking.
	bookingPatience = 5 * time.Second
	// notBooked starts the reason of a booking that was refused.
	notBooked = "not booked: "
	// heldBooking starts the reason of one that is in doubt.
	heldBooking = "it may have completed, so it is held: a booking cannot run again, so end it with tutti settle, or cancel it; "
)

func (w *workflow) bookedStart() core.Time { return core.TimeOf(w.spec.Begin) }

func (w *workflow) bookedEnd() core.Time { return w.bookedStart().Add(w.limit()) }

// booked reports whether w will take no start but its begin time.
func (w *workflow) booked() bool { return w.spec.Book && !w.row.Retries }

func (w *workflow) accepted() bool {
	return w.spec.Book && (w.row.Accepted || w.row.Acknowledged != 0)
}

// applying reports whether w is a booking that is yet to be accepted or refused.
func (w *workflow) applying() bool { return w.spec.Book && !w.accepted() }

// booked returns the node-seconds that count against an account's allowance.
func (n *negotiator) booked(account string) float64 {
	_, booked := n.reservations.of(account)
	for _, w := range n.bookings[account] {
		booked += jobspec.NodeSeconds(w.spec)
	}
	return booked
}

// mayBook returns what keeps a checked booking from being submitted, or nil.
func (n *negotiator) mayBook(spec *tuttiv1.JobSpec) error {
	if err := jobspec.MayBook(n.site, spec, n.booked(spec.Account), n.env.Now()); err != nil {
		return err
	}
	if !n.crowd.fits(len(spec.Pieces), core.TimeOf(spec.Begin)) {
		return connect.NewError(connect.CodeFailedPrecondition, notBooked+"the schedulers have as many starts at that time as they can make, so begin a few seconds later")
	}
	return n.cannotAsk(closedLink(n.splitParts(0, spec, spec.Pieces, 0)), notBooked)
}

// cannotAsk returns the refusal for a closed link, or nil for none.
func (g *registry) cannotAsk(l *link, refused string) error {
	switch {
	case l == nil:
		return nil
	case g.env.Now() < l.expected:
		// It may only be electing a leader, so the client should try again.
		return connect.NewError(connect.CodeUnavailable, refused+l.outOfReach())
	}
	return connect.NewError(connect.CodeFailedPrecondition, refused+l.outOfReach())
}

// lapsed returns why a booking that has no promise must end. If it need not, it is woken when it must.
func (n *negotiator) lapsed(w *workflow) string {
	switch {
	case w.applying() && n.reached(w, w.submitted.Add(bookingPatience)):
		return notBooked + "its clusters did not agree to it in time"
	case !w.accepted() || w.bookedInDoubt() || !n.reached(w, w.bookedStart()):
		return ""
	case w.row.Retries && (n.fencedLoss(w.id) != nil || !n.reached(w, w.bookedEnd())):
		return ""
	case w.row.Retries && w.hasLostARun():
		return "it lost its run, and could not start again within its booked time"
	case w.hasLostARun() && w.row.NodeSeconds > 0:
		return "its run was given up, and a booking cannot run again"
	}
	return "it missed its booked start: " + cmp.Or(w.row.Ticket.GetLastTry(), w.row.Reason)
}

func (w *workflow) hasLostARun() bool { return jobspec.Restarts(w.row.Attempt, w.row.FalseStarts) > 0 }

// retryIfMissed lets a booking that has never been launched take any start in what is left of its booked time.
func (n *negotiator) retryIfMissed(w *workflow) {
	hadItsTry := w.hasLostARun() || w.row.Ticket.GetLastTry() != ""
	if !w.booked() || !w.accepted() || w.bookedInDoubt() || hadItsTry || !n.reached(w, w.bookedStart()) || n.reached(w, w.bookedEnd()) {
		return
	}
	n.dropRound(w)
	w.row.Accepted, w.row.Retries = true, true
	n.save(w)
	n.keepBooking(w)
	w.hasten()
}

// failBooking ends one that has lapsed. If it was released from a doubt, it keeps the record of its run.
func (r *runner) failBooking(w *workflow, why string) {
	if loss := r.lossOf(w.id, w.row.Ticket.GetDoubted()); loss != nil && w.spec.NoRequeue {
		r.finishAs(w, loss, tuttiv1.State_STATE_FAILED, r.attemptOf(w, loss).Loss+jobspec.NotRequeued, 0)
	} else if loss != nil {
		r.finishAs(w, loss, tuttiv1.State_STATE_FAILED, why, 0)
	} else {
		r.finish(w, tuttiv1.State_STATE_FAILED, why, 0)
	}
}

// bookedInDoubt reports whether w is a booking that ran, and may have completed. Nothing else holds one.
func (w *workflow) bookedInDoubt() bool { return w.spec.Book && !w.eligible() }

// mayChangeBooking refuses all but releasing or settling one that is in doubt.
func (w *workflow) mayChangeBooking(request *tuttiv1.UpdateRequest) error {
	if w.bookedInDoubt() && (request.Settle != 0 || request.Held != nil && !*request.Held) && request.Priority == nil && request.Limit == nil {
		return nil
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "job %d is a booking, which cannot be changed or held: cancel it, and book again", w.id)
}

// refuseIfLate ends a booking whose start was decided, if its clusters have not confirmed that in time.
func (n *negotiator) refuseIfLate(w *workflow) {
	if !w.applying() {
		return
	}
	if why := n.lapsed(w); why != "" {
		n.attempts.finish(w, tuttiv1.State_STATE_FAILED, why, 0)
	}
}

// bookedStart returns a booking's start, if every quote has it. Holds that were sent since are not counted
// against the quotes, as for other workflows: they may be on other nodes, and a booking has no later start to try.
func (pl *poll) bookedStart(now core.Time) (core.Time, bool) {
	part := pl.bids[0].part.wire
	start := core.Time(part.Begin)
	return start, part.Booked && start >= now && every(pl.bids, func(b bid) bool { return b.estimate() == start })
}

// missesBooking says why quotes do not give a booking its start. It is empty if they do, and for other workflows.
func (pl *poll) missesBooking(o outlook) string {
	part := pl.bids[0].part.wire
	late := o.start.Sub(core.Time(part.Begin))
	if !part.Booked || o.firm && late == 0 {
		return ""
	}
	where, why := "its clusters have", "they are out of service, or go to running, promised or higher-priority jobs"
	for _, b := range pl.bids {
		if !b.quote.Turn {
			where = b.part.name() + " has"
		}
	}
	if late > 0 {
		why += "; the first room is about " + units.FormatDuration((late + time.Minute - 1).Truncate(time.Minute)) + " later"
	}
	return where + " too few nodes free from that time until its limit; " + why
}

// refusalOf returns the error for a booking that was refused, and nil for any other job.
func refusalOf(s *tuttiv1.Summary) error {
	if s.GetState() == tuttiv1.State_STATE_FAILED && strings.HasPrefix(s.Reason, notBooked) {
		return connect.NewError(connect.CodeFailedPrecondition, s.Reason)
	}
	return nil
}

// rankAsAccepted puts the parts of an accepted booking that has lost its holds ahead of all others, until it has had its start.
func (w *workflow) rankAsAccepted() {
	if w.row.Retries {
		w.asked = proto.CloneOf(w.asked)
		w.spec, w.asked.FixedStart = w.asked, false
		for _, pt := range w.parts {
			pt.wire = proto.CloneOf(pt.wire)
			pt.wire.Priority, pt.wire.Booked, pt.wire.FixedStart, pt.wire.WasBooked = int64(w.spec.Priority), false, false, true
		}
	} else if w.row.Accepted {
		for _, pt := range w.parts {
			pt.wire = proto.CloneOf(pt.wire)
			pt.wire.Priority = core.KeptPriority
		}
	}
}

// keepBooking tells the children in reach that an accepted booking still wants its start.
func (g *registry) keepBooking(w *workflow) {
	if w.row.Accepted {
		w.rankAsAccepted()
		for _, pt := range w.parts {
			g.sendWatch(pt)
		}
	}
}
