package jobspec

import (
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

// maxBookingDays is how far ahead a start may be booked.
const maxBookingDays = 366

// checkBooking refuses a booking whose start or nodes could not be settled at once.
func checkBooking(s *site.Site, spec *tuttiv1.JobSpec) error {
	switch {
	case !spec.Book:
		return nil
	case spec.Begin == 0:
		return errors.New("a booking needs a begin time, which is its start")
	case spec.Array != nil:
		return errors.New("a booking cannot be an array: book each task by itself, or all their nodes as one job")
	case len(spec.After) > 0 || spec.Held:
		return errors.New("a booking starts at its begin time, so it cannot wait for other jobs or be held")
	case HasChoice(spec.Pieces):
		return errors.New("a booking cannot have alternatives or a range of nodes: give each piece one cluster and one count")
	}
	for _, piece := range spec.Pieces {
		if c := s.Cluster(piece.Cluster); c != nil && c.Slurm != nil {
			return fmt.Errorf("%s keeps its own Slurm, so a start cannot be booked there: ask its admin for a reservation, or submit with a begin time and no booking", c.Name)
		}
	}
	return nil
}

// MayBook refuses a checked booking unless its account, which has so many node-seconds booked, may add it.
func MayBook(s *site.Site, spec *tuttiv1.JobSpec, booked float64, now core.Time) error {
	if err := mayBookAtAll(s, spec.Account); err != nil {
		return err
	}
	switch leadTime := core.TimeOf(spec.Begin).Sub(now); {
	case leadTime <= 0:
		return connect.NewError(connect.CodeInvalidArgument, "a booking's begin time must be ahead, and this one has passed")
	case leadTime > maxBookingDays*24*time.Hour:
		return connect.Errorf(connect.CodeInvalidArgument, "a booking's begin time must be in the next %d days", maxBookingDays)
	}
	return withinAllowance(s.Account(spec.Account), booked, NodeSeconds(spec), "submitted")
}

func mayBookAtAll(s *site.Site, name string) error {
	switch account := s.Account(name); {
	case account == nil:
		return denied("a booking or a reservation needs an account to which an admin has given booking_node_hours, and this one has none")
	case account.BookingNodeHours == 0:
		return denied("the account %q may not book a start or reserve nodes: an admin has given it no booking_node_hours", name)
	}
	return nil
}

func withinAllowance(account *site.Account, booked, more float64, done string) error {
	const hour = 3600
	if booked+more > float64(account.BookingNodeHours)*hour {
		return connect.Errorf(connect.CodeFailedPrecondition,
			"the account %q has %.6g node-hours booked, and %.6g more would pass its allowance of %d (booking_node_hours); nothing was %s",
			account.Name, booked/hour, more/hour, account.BookingNodeHours, done)
	}
	return nil
}

// NodeSeconds returns what a job without a choice uses if it runs to its limits. Unlike hours, these add up exactly.
func NodeSeconds(spec *tuttiv1.JobSpec) (seconds float64) {
	for _, piece := range spec.Pieces {
		seconds += float64(piece.Nodes) * (LimitOf(spec, piece) + piece.PrepareLimit)
	}
	return seconds
}

// AsBooked returns a copy of a booking with all that booking implies, and any other spec itself.
func AsBooked(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	if spec.Book {
		spec = proto.CloneOf(spec)
		spec.Priority, spec.FixedStart = max(spec.Priority, core.BookingPriority), true
	}
	return spec
}
