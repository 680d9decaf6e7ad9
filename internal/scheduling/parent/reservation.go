package parent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// The parent owns the reservations, and sends each cluster all of its own whenever one changes. So nothing is left
// behind on a cluster, whatever fails or is restored. One is granted once every cluster has saved its first slot in full.

const (
	// The clusters plan the slots of the next slotsAhead, but at least two and at most mostSlots.
	slotsAhead = 8 * 24 * time.Hour
	mostSlots  = 32
	// reservationsEach bounds an account's.
	reservationsEach = 16
	notReserved      = "not reserved: "
)

// errAsking says that a call has to wait for the clusters.
var errAsking = errors.New("the clusters have yet to answer")

type reservations struct {
	// list is oldest first.
	list []*reservation
	// tenants counts the live workflows that name each.
	tenants map[string]int32
}

type reservation struct {
	*rows.ParentReservation
	jobspec.Slots
	// The clusters have been sent the slots in [first, end).
	first, end int64
	// timer ends the first of those or, before it is granted, the callers' wait.
	timer   timers.Timer
	callers []*core.Call
}

// reserved is what a link's session has carried about reservations.
type reserved struct {
	number uint64
	lacks  *wire.Lacks
}

func (all *reservations) load(value []byte) error {
	row := &rows.ParentReservation{}
	err := proto.Unmarshal(value, row)
	all.list = append(all.list, &reservation{ParentReservation: row, Slots: jobspec.SlotsOf(row.Spec)})
	return err
}

// named returns nil if there is none.
func (all *reservations) named(name string) *reservation {
	if i := slices.IndexFunc(all.list, func(r *reservation) bool { return r.Spec.Name == name }); i >= 0 {
		return all.list[i]
	}
	return nil
}

// of returns how many an account has, and what they count against its allowance.
func (all *reservations) of(account string) (count int, nodeSeconds float64) {
	for _, r := range all.list {
		if r.Spec.Account == account {
			count, nodeSeconds = count+1, nodeSeconds+r.NodeSeconds()
		}
	}
	return count, nodeSeconds
}

func (r *reservation) key() core.Key { return core.NumberKey(reservationTable, r.Number) }

func (r *reservation) piecesOn(l *link) []*tuttiv1.Piece {
	return slices.DeleteFunc(slices.Clone(r.Spec.Pieces), func(piece *tuttiv1.Piece) bool { return piece.Cluster != l.cluster.Name })
}

func (g *registry) linksOf(r *reservation) []*link {
	return slices.DeleteFunc(slices.Clone(g.links), func(l *link) bool { return len(r.piecesOn(l)) == 0 })
}

func (p *Parent) reserve(call *core.Call, request *tuttiv1.ReserveRequest) (err error) {
	switch change := request.Change.(type) {
	case *tuttiv1.ReserveRequest_Add:
		err = jobspec.ChangeOnce(p.env, call, request.Key, func() error { return p.addReservation(call, proto.CloneOf(change.Add), request.Key) })
	case *tuttiv1.ReserveRequest_Remove:
		err = jobspec.ChangeOnce(p.env, call, request.Key, func() error { return p.removeReservation(call, change.Remove) })
	}
	if err == nil {
		p.env.Reply(call, p.listReservations(), nil)
	} else if !errors.Is(err, errAsking) {
		return err
	}
	return nil
}

func (p *Parent) addReservation(call *core.Call, spec *tuttiv1.Reservation, key string) error {
	if err := jobspec.CheckReservation(p.site, spec, call.User, call.Admin); err != nil {
		return err
	}
	all := &p.reservations
	spec.Slots, spec.Jobs = nil, 0
	switch r := all.named(spec.Name); {
	case r == nil:
	case r.Key != key || !proto.Equal(r.Spec, spec):
		return connect.Errorf(connect.CodeAlreadyExists, "there is a reservation %q already", spec.Name)
	case r.Granted:
		return nil
	default:
		r.callers = append(r.callers, call)
		return errAsking
	}
	row := &rows.ParentReservation{Spec: spec, Number: 1, Key: key}
	if n := len(all.list); n > 0 {
		row.Number += all.list[n-1].Number
	}
	r := &reservation{ParentReservation: row, Slots: jobspec.SlotsOf(spec), callers: []*core.Call{call}}
	if err := jobspec.MayReserve(p.site, spec, p.agreeing.booked(spec.Account), p.env.Now()); err != nil {
		return err
	} else if count, _ := all.of(spec.Account); count >= reservationsEach {
		return connect.Errorf(connect.CodeFailedPrecondition, "%san account may have %d reservations", notReserved, reservationsEach)
	}
	for _, l := range p.linksOf(r) {
		if !l.open {
			return p.cannotAsk(l, notReserved)
		}
	}
	all.list = append(all.list, r)
	p.env.Put(r.key(), row)
	p.followSlots(r)
	return errAsking
}

func (p *Parent) removeReservation(call *core.Call, name string) error {
	switch r, jobs := p.reservations.named(name), p.reservations.tenants[name]; {
	case r == nil || !r.Granted:
		return connect.Errorf(connect.CodeNotFound, "there is no reservation %.80q", name)
	case !call.Admin && call.User != r.Spec.User:
		return connect.Errorf(connect.CodePermissionDenied, "only %s or an admin may remove the reservation %q", r.Spec.User, name)
	case jobs > 0:
		return connect.Errorf(connect.CodeFailedPrecondition, "the reservation %q has %s: cancel those first", name, units.Count(int(jobs), "unfinished job"))
	default:
		p.dropReservation(r, "")
		return nil
	}
}

// dropReservation tells any callers why.
func (p *Parent) dropReservation(r *reservation, why string) {
	p.timers.Stop(&r.timer)
	p.env.Delete(r.key())
	p.reservations.list = slices.DeleteFunc(p.reservations.list, func(other *reservation) bool { return other == r })
	p.sendReserve(p.linksOf(r)...)
	for _, call := range r.callers {
		p.env.Reply(call, nil, connect.NewError(connect.CodeFailedPrecondition, notReserved+why))
	}
}

// followSlots sends the clusters a reservation's next slots, and does so again when the first has ended.
func (p *Parent) followSlots(r *reservation) {
	now := p.env.Now()
	r.first = r.After(now)
	if r.first == r.Count() && !p.env.Guessing() {
		p.dropReservation(r, "its time is over")
		return
	}
	if r.Classes == nil {
		r.Classes = make([]int32, len(r.Spec.Pieces))
		for i, piece := range r.Spec.Pieces {
			if cluster := p.site.Cluster(piece.Cluster); cluster != nil {
				r.Classes[i] = int32(len(cluster.Classes))
			}
		}
		p.env.Put(r.key(), r.ParentReservation)
	}
	r.end = min(r.Count(), r.first+mostSlots, max(r.first+2, r.After(now.Add(slotsAhead))))
	p.sendReserve(p.linksOf(r)...)
	switch {
	case !r.Granted:
		p.timers.Set(&r.timer, now.Add(bookingPatience), func() { p.dropReservation(r, "its clusters did not agree to it in time") })
	case p.env.Guessing() && (r.first == r.Count() || r.End(r.first) > now.Add(time.Minute)):
		p.timers.Set(&r.timer, now.Add(time.Minute), func() { p.followSlots(r) })
	default:
		p.timers.Set(&r.timer, r.End(r.first), func() { p.followSlots(r) })
	}
}

func (g *registry) reservedOn(l *link) (list []*wire.Reserved) {
	for _, r := range g.reservations.list {
		own := &wire.Reserved{
			Name: r.Spec.Name, User: r.Spec.User, Account: r.Spec.Account, Pieces: r.piecesOn(l), Length: int64(core.DurationOf(r.Spec.Length)), Granted: r.Granted,
		}
		for n := r.first; n < r.end; n++ {
			own.Begins = append(own.Begins, int64(r.Begin(n)))
		}
		if len(own.Pieces) > 0 {
			if r.Classes != nil {
				own.Classes = r.Classes[slices.Index(r.Spec.Pieces, own.Pieces[0])]
			}
			r.addLater(own)
			list = append(list, own)
		}
	}
	return list
}

// addLater tells of the slots that a message does not list.
func (r *reservation) addLater(m *wire.Reserved) {
	if spec := r.Spec; r.end < r.Count() {
		m.Beyond = int64(r.Begin(r.end))
		m.Schedule = &tuttiv1.Reservation{Begin: spec.Begin, Length: spec.Length, Period: spec.Period, Times: spec.Times, Shifts: spec.Shifts}
	}
}

func (g *registry) sendReserve(links ...*link) {
	for _, l := range links {
		l.reserved.number++
		g.send(l, &wire.ToChild{Body: &wire.ToChild_Reserve{Reserve: &wire.Reserve{Number: l.reserved.number, Reservations: g.reservedOn(l)}}})
	}
}

func (p *Parent) takeLacks(l *link, m *wire.Lacks) {
	if m.Number == 0 {
		p.sendReserve(l)
		return
	}
	l.reserved.lacks = m
	for _, r := range slices.Clone(p.reservations.list) {
		for i, piece := range r.Spec.Pieces {
			if fewer := m.Classes[r.Spec.Name]; piece.Cluster == l.cluster.Name && 0 < fewer && m.Number == l.reserved.number && fewer < r.Classes[i] {
				r.Classes[i] = fewer
				p.env.Put(r.key(), r.ParentReservation)
			}
		}
		links := p.linksOf(r)
		if r.Granted || !every(links, func(l *link) bool { return l.open && l.reserved.lacks.GetNumber() == l.reserved.number }) {
			continue
		}
		if lack := r.lack(r.first, links); lack != "" {
			p.dropReservation(r, lack)
			continue
		}
		callers := r.callers
		r.Granted, r.callers = true, nil
		p.env.Put(r.key(), r.ParentReservation)
		p.followSlots(r)
		for _, call := range callers {
			p.Serve(call)
		}
	}
}

// lack says what its clusters last said that a slot lacks.
func (r *reservation) lack(slot int64, links []*link) string {
	var texts []string
	for _, l := range links {
		for _, lack := range l.reserved.lacks.GetLacks() {
			if lack.Name == r.Spec.Name && core.Time(lack.Begin) == r.Begin(slot) {
				texts = append(texts, fmt.Sprintf("%s is short of %s: %s", l.cluster.Name, units.Count(int(lack.Nodes), "node"), lack.Why))
			}
		}
	}
	return strings.Join(texts, "; ")
}

func (g *registry) listReservations() *tuttiv1.ReserveResponse {
	response := &tuttiv1.ReserveResponse{}
	for _, r := range g.reservations.list {
		if !r.Granted {
			continue
		}
		shown, links, unknown := proto.CloneOf(r.Spec), g.linksOf(r), ""
		if i := slices.IndexFunc(links, func(l *link) bool { return !l.open || l.reserved.lacks == nil }); i >= 0 {
			unknown = "unknown: " + links[i].outOfReach()
		}
		for n := r.first; n < r.end; n++ {
			shown.Slots = append(shown.Slots, &tuttiv1.Reservation_Slot{Begin: r.Begin(n).Seconds(), End: r.End(n).Seconds(), Lack: cmp.Or(r.lack(n, links), unknown)})
		}
		shown.Jobs, response.Reservations = g.reservations.tenants[shown.Name], append(response.Reservations, shown)
	}
	slices.SortFunc(response.Reservations, func(a, b *tuttiv1.Reservation) int { return strings.Compare(a.Name, b.Name) })
	return response
}

// shortSlots returns a warning for each reservation that has one.
func (g *registry) shortSlots() (warnings []string) {
	for _, r := range g.reservations.list {
		for n, links := r.first, g.linksOf(r); n < r.end && r.Granted; n++ {
			if lack := r.lack(n, links); lack != "" {
				when := "now"
				if wait := r.Begin(n).Sub(g.env.Now()).Round(time.Minute); wait > 0 {
					when = "in " + units.FormatDuration(wait)
				}
				warnings = append(warnings, fmt.Sprintf("reservation %s, %s: %s", r.Spec.Name, when, lack))
				break
			}
		}
	}
	return warnings
}
