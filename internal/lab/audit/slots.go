package audit

import (
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
)

// These bound what reservations take from the plans of all other jobs.

// A plan has the slots of slotsAhead seconds, but at least two and at most mostSlots. Beyond those, the nodes are always taken.
const (
	slotsAhead = 8 * 24 * 3600
	mostSlots  = 32
)

// heardBy returns when every cluster surely knew what the parent did at a time.
func (h *history) heardBy(at float64) float64 {
	return h.faults.deadline(at, lag, down|cut|struck, nil)
}

// goneBy returns when no plan had a reservation any more, because it was refused, removed or over.
func (h *history) goneBy(r *record.Reserve) float64 {
	gone := max(lastEnd(r), r.Replied)
	for _, other := range h.Reserves {
		if other.Remove && other.Reserve == r.Reserve && other.Answer == record.OK && r.Answer == record.OK && other.Sent > r.Replied {
			gone = min(gone, other.Replied)
		}
	}
	if r.Answer == record.Refused {
		gone = r.Replied
	}
	return h.heardBy(gone)
}

// lastEnd returns when a reservation's last slot ends, or never.
func lastEnd(r *record.Reserve) float64 {
	if r.Every > 0 && r.Times == 0 {
		return never
	}
	return *r.Begin + r.For + float64(max(1, r.Times)-1)*r.Every
}

// mayStand returns the reservations that a cluster's plan may have had at some time in [from, until].
func (h *history) mayStand(cluster string, from, until float64) (list []*record.Reserve) {
	for i := range h.Reserves {
		if r := &h.Reserves[i]; !r.Remove && reservedOn(r, cluster) > 0 && r.Sent <= until+lag && h.goneBy(r) >= from {
			list = append(list, r)
		}
	}
	return list
}

// mayBeReserved bounds the nodes that reservations keep before an end, in a cluster's plans of [from, until].
func (h *history) mayBeReserved(cluster string, from, until, end float64) (nodes int) {
	for _, r := range h.mayStand(cluster, from, until) {
		if lead := padding + h.margins[cluster]; slotAfter(r, from-lead) < end+lead || h.listedUntil(r, from) < end+lead {
			nodes += reservedOn(r, cluster)
		}
	}
	return nodes
}

// listedUntil returns how far a plan that is made now surely has a reservation's slots one by one.
func (h *history) listedUntil(r *record.Reserve, now float64) float64 {
	listed := max(2, min(mostSlots, slotsAhead/r.Every-2))
	if h.faults.during(-never, now, down|cut|struck, nil) {
		now = -never // It may not have been sent the next ones.
	}
	first := min(slotAfter(r, now-lag), lastEnd(r))
	if first > max(now, r.Sent)+r.Every {
		listed = 2
	}
	if r.Every == 0 || first+listed*r.Every > lastEnd(r)-blur {
		return never
	}
	return first + listed*r.Every
}

// slotsInTheWay calls block with the length of each slot that a cluster's plan may have now. That is never if they have no end.
func (h *history) slotsInTheWay(cluster string, now float64, block func(length float64)) {
	for _, r := range h.mayStand(cluster, now-jointAge, now) {
		if h.listedUntil(r, now-jointAge) != never {
			block(never)
			continue
		}
		for begin := slotAfter(r, now-jointAge-padding-h.margins[cluster]); begin < lastEnd(r)-blur; begin += max(r.Every, r.For, 1) {
			block(r.For)
		}
	}
}

// keptFrom bounds the nodes that reservations keep from a job that would start at any time in [from, until]. It leaves out
// those that the job may surely have, as a tenant or as a borrower.
func (h *history) keptFrom(j *job, cluster string, from, until float64) int {
	end := until + j.longest() + j.extraGrace() + padding + h.margins[cluster]
	nodes, housed := h.mayBeReserved(cluster, from, until, end), !j.isReserved()
	for _, r := range h.mayStand(cluster, from, until) {
		changed := func(other record.Reserve) bool {
			return other.Reserve == r.Reserve && other.Sent != r.Sent && other.Sent <= until+lag
		}
		switch begin := slotAfter(r, until); {
		case r.Answer != record.OK || h.heardBy(r.Replied) > from || slices.ContainsFunc(h.Reserves, changed):
		case j.submit.Reservation == r.Reserve && begin <= from && end <= begin+r.For:
			nodes, housed = nodes-reservedOn(r, cluster), true
		case j.mayBorrow() && j.turn() > until && begin < end && end+padding+h.margins[cluster] <= h.listedUntil(r, from) && h.heardBy(from-lag) <= from+blur:
			nodes -= reservedOn(r, cluster)
		}
	}
	if !housed {
		return h.size(cluster)
	}
	return nodes
}

func (j *job) mayBorrow() bool {
	return j.isPreemptible() && !j.workflow && j.submit.LongestStageIn() == 0
}

// checkLent holds what a pass lent, and to whom, to what the record shows.
func (r *roll) checkLent(pass *wire.Pass) error {
	for _, e := range pass.Entries {
		// A job that has been preempted enough is so no more.
		if j := r.numbered[e.Job]; j != nil && !e.Part && e.Borrows != j.mayBorrow() && (e.Borrows || j.turn() > r.now) && pass.Lent != nil {
			return fmt.Errorf("job %d is wrongly given, or denied, reservations' idle nodes", e.Job)
		}
	}
	for _, span := range pass.Lent {
		at, nodes := max(span.From, pass.Now), 0
		for _, other := range pass.Lent {
			for i := 0; other.From <= at && at < other.Until && i < len(other.Take); i++ {
				nodes += int(other.Take[i])
			}
		}
		if most := r.mayBeReserved(r.cluster, r.now, r.now, r.now+time.Duration(at-pass.Now).Seconds()); nodes > most {
			return fmt.Errorf("%d nodes are lent, and only %d are reserved", nodes, most)
		}
	}
	return nil
}
