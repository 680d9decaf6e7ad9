package parent

import (
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// A tenant is a workflow that names a reservation. It waits for the first slot in which it could end, and then for the next.

// A tenancy is when a tenant may start, in one slot.
type tenancy struct{ first, last core.Time }

func (w *workflow) isTenant() bool { return w.asked.Reservation != "" }

// count follows a workflow's coming, with a sign of 1, and its going.
func (all *reservations) count(w *workflow, sign int32) {
	if name := w.asked.Reservation; name != "" {
		if all.tenants[name] += sign; all.tenants[name] == 0 {
			delete(all.tenants, name)
		}
	}
}

// tenancyOf returns a checked job's next, or what keeps it from having any.
func (g *registry) tenancyOf(spec *tuttiv1.JobSpec) (tenancy, error) {
	r := g.reservations.named(spec.Reservation)
	if r == nil || !r.Granted {
		return tenancy{}, connect.Errorf(connect.CodeFailedPrecondition, "the reservation %q has ended, or does not exist", spec.Reservation)
	}
	if err := jobspec.MayUse(spec, r.Spec); err != nil {
		return tenancy{}, err
	}
	length := core.DurationOf(spec.Limit) + jobspec.ExtraGrace(jobspec.GraceOf(spec))
	n := r.After(max(g.env.Now(), core.TimeOf(spec.Begin)).Add(length) - 1)
	t, why := tenancy{r.Begin(n), r.End(n).Add(-length)}, ""
	switch {
	case n == r.Count() || t.last < t.first:
		why = fmt.Sprintf("no slot of the reservation %q has %s left for it", r.Spec.Name, units.FormatDuration(length))
	case t.first > jobspec.LastStart(spec):
		why = jobspec.MissedDeadline + ": its reservation's next slot is too late"
	default:
		return t, nil
	}
	return tenancy{}, connect.NewError(connect.CodeFailedPrecondition, why)
}

// mayBeTenant is asked only at submission. A tenant whose nodes an edit of the site then takes away waits, like any job.
func (g *registry) mayBeTenant(spec *tuttiv1.JobSpec) error {
	if r := g.reservations.named(spec.Reservation); r != nil && r.Granted {
		if err := jobspec.SitsIn(g.site, spec, r.Spec, r.Classes); err != nil {
			return err
		}
	}
	_, err := g.tenancyOf(spec)
	if lead := jobspec.StageInLead(spec); err == nil && lead > 0 {
		staged := proto.CloneOf(spec)
		staged.Begin = max(spec.Begin, g.env.Now().Add(lead).Seconds())
		if _, err = g.tenancyOf(staged); err != nil {
			return connect.Errorf(connect.CodeFailedPrecondition, "no slot of the reservation %q is left for it after its prepare_limit of %s: shorten that", spec.Reservation, units.FormatDuration(lead))
		}
	}
	return err
}

// lodge has a tenant that has no start wait for its next slot, or fails it if it has none. It reports whether w may ask for a start.
func (p *Parent) lodge(w *workflow) bool {
	if !w.isTenant() {
		return true
	}
	var err error
	if w.tenancy, err = p.tenancyOf(w.spec); err != nil {
		if p.agreeing.dropRound(w); p.env.Guessing() {
			p.wakeAt(w, p.env.Now().Add(retryPause))
		} else {
			p.lobby.FailUnlessInDoubt(w.id, jobspec.Refusal(w.id, err).Error)
		}
		return false
	}
	p.wakeAt(w, w.tenancy.last+1)
	if p.running.applyFence(w) && w.phase != fresh {
		p.agreeing.dropRound(w)
		w.hasten()
	}
	return true
}

// aimTenant tells the clusters of a tenant that has several from when to keep its room. No survey knows of that room, so only quotes can say.
func aimTenant(w *workflow, bids []bid) {
	if !w.isTenant() || len(bids) == 1 {
		return
	}
	var start core.Time
	for _, b := range bids {
		start = max(start, b.estimate())
	}
	for _, b := range bids {
		aims := &b.part.link.aims
		aims.unsent, aims.pressing = append(aims.unsent, &wire.Aim{Job: w.id, Start: int64(start)}), true
	}
}

// lodgeParts is lodge for the parts of a job that is only planned. It returns their last start.
func (g *registry) lodgeParts(spec *tuttiv1.JobSpec, parts []*part) core.Time {
	t, err := g.tenancyOf(spec)
	if err != nil {
		return core.Never
	}
	for _, pt := range parts {
		pt.wire.Begin = max(pt.wire.Begin, int64(t.first))
	}
	return t.last
}

// evicts reports whether a job may have preemptible ones stopped.
func evicts(spec *tuttiv1.JobSpec) bool { return spec.Urgent || spec.Reservation != "" }
