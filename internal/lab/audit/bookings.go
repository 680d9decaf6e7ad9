package audit

import (
	"slices"

	"tutti/internal/lab/record"
)

func (j *job) isBooking() bool { return j.submit != nil && j.submit.Book && j.submit.Begin != nil }

// keepsBooking reports whether the job is a booking that had been held nodes by a time.
func (j *job) keepsBooking(by float64) bool {
	return j.isBooking() && slices.ContainsFunc(j.holds, func(h *record.Hold) bool { return h.Placed <= by })
}

// missedBooking reports whether the job is a booking whose start had come by a time, with no run.
func (j *job) missedBooking(by float64) bool {
	return j.isBooking() && *j.submit.Begin <= by+blur && len(j.attempts) == 0
}

func (h *history) bookingsOn(cluster string) (bookings []*job) {
	for _, j := range h.jobs {
		if j.isBooking() && j.nodesOn(cluster) > 0 {
			bookings = append(bookings, j)
		}
	}
	return bookings
}

// endUnheard reports whether a fault may keep a cluster from knowing that a booking was cancelled.
func (h *history) endUnheard(j *job, now float64) bool {
	return j.cancelSent() <= now && now <= *j.submit.Begin+window && h.faults.during(now-lag, now, down|cut, j.groups())
}
