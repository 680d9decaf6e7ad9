package bridge

import (
	"slices"
	"strings"

	"tutti/internal/contract/core"
)

// twinSuffix makes a twin's label from its reservation's.
const twinSuffix = "-twin"

// toMake returns a reservation as Slurm is asked for it.
func (h *hold) toMake(r *reservation) Reservation {
	return Reservation{
		Label: h.label(r), Names: strings.Join(r.Nodes, ","), Overlap: r.Overlap, OverJobs: h.row.Part.Evicts,
		From: max(core.Time(r.From), floor(h.env.Now())), Until: core.Time(r.Until),
	}
}

func reserve(h *hold, r *reservation) errand {
	user, made := h.row.Part.User, h.toMake(r)
	e := errand{
		name: "reserve " + made.Label,
		do:   func(s Slurm) error { return s.Reserve(made, user) },
		done: func(err error) { h.refused[r.Number] = err },
	}
	if r == h.untested() && h.canAwaitLull(made.From) && (h.row.Kept == 0 || h.batchDue) {
		e.urgency = nextLull // Its start has not been promised yet. A move cannot wait for a lull that has yet to begin.
	}
	return e
}

// twin returns the errand, if one is needed, that keeps admins' reservations off a hold that has moved. Slurm lets
// any of those have the nodes of one that was made to overlap, so a plain one stands beside it until a pilot runs.
func twin(h *hold, wanted map[jobKey]bool) []errand {
	r := h.row.Committed.GetReservation()
	if !r.GetOverlap() || h.row.Phase >= going || !h.stands(r) {
		return nil
	}
	user, made := h.row.Part.User, h.toMake(r)
	made.Label, made.Overlap = made.Label+twinSuffix, false
	wanted[jobKey{label: made.Label}] = true
	nodes, _ := h.view.find(r.Nodes...)
	// The twin itself is in the way, once it stands.
	inTheWay := func(c occupancy) bool { return c.label != h.label(r) && c.from < made.Until && made.From < c.until }
	if slices.ContainsFunc(nodes, func(n int32) bool { return slices.ContainsFunc(h.view.occupancies[n], inTheWay) }) {
		return nil
	}
	return []errand{{name: "reserve " + made.Label, do: func(s Slurm) error { return s.Reserve(made, user) }, pause: saveTime, urgency: nextLull}}
}

// narrow returns the errand, if one is needed, that frees the nodes which pieces have given back, or have left before their siblings.
func narrow(h *hold, r *reservation) []errand {
	var kept []int32
	for _, p := range h.pieces {
		switch j := p.job(); {
		case p.row.Status.Ended != 0 && p.gone():
		case j != nil && j.State == Running && len(p.row.Shrinks) > 0:
			kept = append(kept, j.Nodes...)
		default:
			nodes, all := h.view.find(p.row.Status.Nodes)
			if !all {
				return nil
			}
			kept = append(kept, nodes...)
		}
	}
	label := h.label(r)
	if len(kept) == 0 || len(kept) >= len(h.view.reservations[label].Nodes) {
		return nil
	}
	slices.Sort(kept)
	names := h.view.names(kept)
	return []errand{{name: "narrow " + label, do: func(s Slurm) error { return s.Narrow(label, names) }, pause: refusalPause}}
}
