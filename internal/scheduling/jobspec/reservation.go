package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/plan"
	"tutti/internal/text/units"
)

// mostShifts is enough for a century of summer times.
const mostShifts = 256

func checkReservationName(name string) error {
	const first = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
	if len(name) > 64 || strings.IndexAny(name, first) != 0 || strings.Trim(name, first+"._-") != "" {
		return fmt.Errorf("a reservation's name is a letter or digit, and up to 63 more of those or of . _ and -, not %.80q", name)
	}
	return nil
}

// checkReserved refuses a job that could not run in any reservation.
func checkReserved(spec *tuttiv1.JobSpec) error {
	switch {
	case spec.Reservation == "":
		return nil
	case spec.Book || spec.Urgent || spec.Preemptible:
		return errors.New("a job in a reservation has its nodes already, so it cannot be booked, urgent or preemptible")
	case HasChoice(spec.Pieces):
		return errors.New("a job in a reservation cannot have alternatives or a range of nodes: give each piece one cluster and one count")
	}
	return checkReservationName(spec.Reservation)
}

// CheckReservation is Check for a reservation, and fills in its user and account likewise.
func CheckReservation(s *site.Site, r *tuttiv1.Reservation, user string, admin bool) error {
	err := cmp.Or(checkReservationName(r.Name), CheckUser(r.User), checkWord("the account", r.Account), checkSlots(r), checkReservedPieces(s, r.Pieces))
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if !admin {
		if err := permit(s, &tuttiv1.JobSpec{User: r.User, Account: r.Account}, user); err != nil {
			return err
		}
	}
	r.User = cmp.Or(r.User, user)
	r.Account = cmp.Or(r.Account, s.HomeAccount(r.User))
	return nil
}

func checkSlots(r *tuttiv1.Reservation) error {
	year := (maxBookingDays * units.Day).Seconds()
	switch {
	case !within(r.Begin, 1, latestBegin):
		return fmt.Errorf("a reservation must begin from 1970 to 2100, in seconds since the Unix epoch, not %.15g", r.Begin)
	case !within(r.Length, 1, year):
		return fmt.Errorf("a reservation must last from 1 s to %d days, not %.12g seconds", maxBookingDays, r.Length)
	case r.Period == 0 && (r.Times > 1 || len(r.Shifts) > 0):
		return errors.New("a reservation needs a period to come more than once")
	case r.Period != 0 && !within(r.Period, r.Length, year):
		return fmt.Errorf("a reservation's period must be from its length to %d days, not %.12g seconds", maxBookingDays, r.Period)
	case r.Begin+float64(r.Times)*r.Period > latestBegin:
		return errors.New("a reservation's last slot must be before the year 2100")
	case len(r.Shifts) > mostShifts:
		return fmt.Errorf("a reservation has at most %d shifts", mostShifts)
	}
	var last uint32
	for _, shift := range r.Shifts {
		if shift.GetSlot() <= last || !within(shift.By, -r.Period/4, r.Period/4) {
			return errors.New("a reservation's shifts must be in order from its second slot on, and by at most a quarter of its period")
		}
		last = shift.Slot
	}
	return nil
}

func checkReservedPieces(s *site.Site, pieces []*tuttiv1.Piece) error {
	if n := len(pieces); n == 0 || n > MaxPieces {
		return fmt.Errorf("a reservation needs from 1 to %d pieces, not %d", MaxPieces, n)
	}
	for i, p := range pieces {
		if err := checkPiece(p); err != nil {
			return inPiece(pieces, i, err)
		}
		nodes := &tuttiv1.Piece{Cluster: p.Cluster, Nodes: p.Nodes, Cpus: p.Cpus, Memory: p.Memory, Gpus: p.Gpus, GpuType: p.GpuType, Storage: p.Storage, Features: p.Features}
		switch c := s.Cluster(p.Cluster); {
		case !proto.Equal(p, nodes):
			return errors.New("a reservation's piece has only one cluster, one count of nodes and their kind")
		case Remote(p):
			return fmt.Errorf("%.80q is a partner's cluster, whose nodes only its own site can reserve", p.Cluster)
		case c != nil && c.Slurm != nil:
			return fmt.Errorf("%s keeps its own Slurm, so its nodes cannot be reserved from here: ask its admin", c.Name)
		}
	}
	return checkChoices(s, pieces)
}

// MayReserve refuses a checked reservation unless its account, which has so many node-seconds booked, may add it.
func MayReserve(s *site.Site, r *tuttiv1.Reservation, booked float64, now core.Time) error {
	if err := mayBookAtAll(s, r.Account); err != nil {
		return err
	}
	switch slots := SlotsOf(r); {
	case slots.End(0) <= now:
		return connect.NewError(connect.CodeInvalidArgument, "a reservation's first slot must not have ended")
	case slots.Begin(0).Sub(now) > maxBookingDays*units.Day:
		return connect.Errorf(connect.CodeInvalidArgument, "a reservation must begin in the next %d days", maxBookingDays)
	default:
		return withinAllowance(s.Account(r.Account), booked, slots.NodeSeconds(), "reserved")
	}
}

// MayUse refuses a checked job that is not the reservation's account's.
func MayUse(spec *tuttiv1.JobSpec, r *tuttiv1.Reservation) error {
	if spec.Account != r.Account {
		return denied("the reservation %q is for jobs of the account %q", r.Name, r.Account)
	}
	return nil
}

// SitsIn refuses one for which some of the reservation's nodes might not do, too. had is by piece, as for ReservedClasses.
func SitsIn(s *site.Site, spec *tuttiv1.JobSpec, r *tuttiv1.Reservation, had []int32) error {
	if err := MayUse(spec, r); err != nil {
		return err
	}
	needs, counts := make([]plan.Need, len(spec.Pieces)), make([]int32, len(r.Pieces))
	own := make([][]int32, len(r.Pieces))
	for i, piece := range spec.Pieces {
		cluster := s.Cluster(piece.Cluster)
		needs[i].Nodes = piece.Nodes
		for k, kept := range r.Pieces {
			unfit := func(class int32) bool { return !slices.Contains(cluster.Matching(piece), class) }
			if counts[k] = kept.Nodes; kept.Cluster != piece.Cluster {
				continue
			} else if own[k] == nil {
				own[k], _ = ReservedClasses(cluster, kept, had[k])
			}
			if !slices.ContainsFunc(own[k], unfit) {
				needs[i].Classes = append(needs[i].Classes, int32(k))
			}
		}
	}
	if !plan.Enough(needs, counts) {
		return connect.Errorf(connect.CodeFailedPrecondition, "the reservation %q has %s, and the job asks for more nodes, or for a kind that those are not sure to be",
			r.Name, Where(&tuttiv1.JobSpec{Pieces: r.Pieces}))
	}
	return nil
}

// ReservedClasses divides the classes that suit a reservation's piece, given how many its cluster had when it was made. Its own are
// those that are as good as one of these. If they have too few nodes, less memory, storage or CPUs will do. If there is none, any will.
func ReservedClasses(cluster *site.Cluster, piece *tuttiv1.Piece, had int32) (own, others []int32) {
	need := cluster.Need(piece)
	first := slices.DeleteFunc(slices.Clone(cluster.Classes[:min(int(had), len(cluster.Classes))]), func(c site.Class) bool { return !c.Meets(&need) })
	for range 2 {
		nodes := 0
		own, others = nil, nil
		for _, class := range cluster.Matching(piece) {
			if c := &cluster.Classes[class]; slices.ContainsFunc(first, func(old site.Class) bool { return c.Meets(&old) }) {
				own, nodes = append(own, class), nodes+c.Count
			} else {
				others = append(others, class)
			}
		}
		if nodes >= int(piece.Nodes) {
			break
		}
		for i := range first {
			first[i].CPUs, first[i].Memory, first[i].Storage = 0, 0, 0
		}
	}
	if own == nil {
		return others, nil
	}
	return own, others
}
