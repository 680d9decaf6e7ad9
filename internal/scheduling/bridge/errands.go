package bridge

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/core"
)

// refusalPause is the time between tries at a probe, or at narrowing a reservation, if Slurm has refused.
const refusalPause = 30 * time.Second

var pulseKey = jobKey{label: Pulse}

// errands returns the next changes that would bring Slurm into line with the rows.
func (c *clerk) errands() []errand {
	var making []errand
	wanted := map[jobKey]bool{}
	atLimit := map[string]bool{}
	for _, h := range c.book.inOrder() {
		making = append(making, c.errandsFor(h, wanted)...)
		making = append(making, c.book.queueErrands(h, atLimit)...)
	}
	for _, s := range inOrder(c.book.spared) {
		wanted[jobKey{label: s.label}] = true
	}
	crowded := c.book.crowdedOut()
	if errors.Is(c.unreaped, ErrTooManyJobs) {
		crowded[c.sponsoredBy] = true // The job that calls for a reaper needs a place for a moment.
	}
	for _, p := range c.line.wantedProbes() {
		if crowded[p.job.User] || c.view.Unprivileged {
			continue
		}
		wanted[p.job.key()] = true
		if j := c.view.jobs[p.job.key()]; (j == nil || j.State == Over) && c.view.obstacleIn(c.view.partitions[p.job.Partition]) == "" {
			e := submit(p.job, func(err error) { p.submitted(err, c.env.Now()) }, refusalPause)
			e.urgency = nextVisit
			making = append(making, e)
		}
	}
	wanted[pulseKey] = !c.view.Unprivileged && (len(wanted) > 0 || c.view.hasMoreThanPulse())
	if !wanted[pulseKey] {
		c.pulseFailure, c.unreaped = nil, nil
	}

	var all []errand
	if j := c.view.jobs[pulseKey]; wanted[pulseKey] && (j == nil || j.State == Over || c.pulseDue()) {
		all = append(all, c.pulse())
		if j != nil && j.State != Over && c.pulseEnd() < c.pulsedUntil.Add(2*pulsePeriod) {
			all[0].urgency = nextVisit
		}
	}
	// What is unwanted may be in the way of what is wanted.
	all = slices.Concat(all, c.removals(wanted), making)
	return slices.DeleteFunc(all, func(e errand) bool { return c.env.Now() < c.paused[e.name] })
}

// crowdedOut returns the users who have a pilot that Slurm refuses for the number of their jobs. Their probes give way to it.
func (b *book) crowdedOut() map[string]bool {
	users := map[string]bool{}
	for _, h := range b.inOrder() {
		for _, p := range h.pieces {
			if h.row.Phase == launched && p.job() == nil && errors.Is(p.failure, ErrTooManyJobs) {
				users[h.row.Part.User] = true
			}
		}
	}
	return users
}

// pulseEnd returns until when holds are to outlast the bridge. One that has lost the parent will give them
// all up when their lease ends, and its own death must not put that off.
func (c *clerk) pulseEnd() core.Time {
	end := c.env.Now().Add(pulseLife)
	if lease := c.link.LeaseEnd(); lease > c.env.Now() {
		return min(end, lease)
	}
	return end
}

// pulseDue is true at once when the lease no longer cuts the pulse short.
func (c *clerk) pulseDue() bool {
	return c.env.Now() >= c.pulsed.Add(pulseBeat) || c.pulseEnd() >= c.pulsedUntil.Add(pulsePeriod)
}

func (c *clerk) pulse() errand {
	now, end, sponsor := c.env.Now(), c.pulseEnd(), c.sponsor()
	return errand{
		name: Pulse, pause: busyPeriod,
		do: func(s Slurm) error { return s.KeepAlive(end, sponsor) },
		done: func(err error) {
			c.pulseFailure = err
			if err == nil || errors.Is(err, ErrNoReaper) {
				c.unreaped, c.sponsoredBy = err, sponsor.User
			}
			if err == nil {
				c.pulsed, c.pulsedUntil = now, end
			}
		},
	}
}

// sponsor returns a job that Slurm is likely to take. After a failure it is any of those, since its owner may be at a limit.
func (c *clerk) sponsor() Submission {
	var jobs []Submission
	for _, h := range c.book.inOrder() {
		jobs = append(jobs, probesFor(h.row.Part)...)
	}
	for _, p := range inOrder(c.line.probes) {
		if p.failure == nil {
			jobs = append(jobs, p.job)
		}
	}
	if jobs == nil {
		return Submission{}
	} else if c.pulseFailure != nil {
		return jobs[c.scans%uint64(len(jobs))]
	}
	return jobs[0]
}

// errandsFor returns what a hold lacks in Slurm, and adds all that it needs to wanted.
// A reservation is there with no user.
func (c *clerk) errandsFor(h *hold, wanted map[jobKey]bool) (errands []errand) {
	for _, r := range h.reservations() {
		wanted[jobKey{label: h.label(r)}] = h.stands(r) || c.view.reservations[h.label(r)] == nil
		if !h.stands(r) && h.row.Phase < going {
			errands = append(errands, reserve(h, r))
		} else if h.stands(r) && h.row.Phase == going {
			errands = append(errands, narrow(h, r)...)
		}
	}
	errands = append(errands, twin(h, wanted)...)
	for _, p := range h.pieces {
		if h.row.Phase == going && (p.row.Ending == nil || !p.settled()) || p.row.Status.Unheard != "" && p.row.Ending == nil {
			wanted[p.receiptKey()] = true
		}
		if p.settled() || p.deferred() {
			continue
		}
		wanted[p.key()] = h.row.Phase == launched || p.job() == c.view.jobs[p.key()]
		switch j := p.job(); {
		case j == nil && h.row.Phase == launched && !h.queued():
			errands = append(errands, submit(c.book.pilot(p), p.submitted, busyPeriod))
		case j != nil && j.State == Running:
			errands = append(errands, p.adjustLimit(j)...)
		}
	}
	return errands
}

func submit(job Submission, done func(error), pause time.Duration) errand {
	return errand{name: "submit " + job.Label, do: func(s Slurm) error { return s.Submit(job) }, done: done, pause: pause}
}

// removals returns the errands that remove what has a label and is not wanted.
func (c *clerk) removals(wanted map[jobKey]bool) (errands []errand) {
	inUse := map[string]bool{}
	for _, j := range c.view.own {
		switch {
		case j.State >= Completing, c.unreported(j) != nil:
		case c.view.jobs[j.key()] == j && (wanted[j.key()] || c.book.exiting[j.key()] != 0), c.sparesOldPilot(j):
			// Slurm keeps a reservation for as long as it has a job, whose label adds a piece to its own.
			inUse[j.Label[:max(0, strings.LastIndex(j.Label, "-"))]] = true
		default:
			e := errand{name: fmt.Sprint("cancel ", j.ID), do: func(s Slurm) error { return s.Cancel(j) }}
			if strings.HasPrefix(j.Label, probePrefix) {
				e.urgency = nextVisit
			}
			errands = append(errands, e)
		}
	}
	for _, r := range inOrder(c.view.reservations) {
		if !wanted[jobKey{label: r.Label}] && !inUse[r.Label] {
			e := errand{name: "unreserve " + r.Label, do: func(s Slurm) error { return s.Unreserve(r.Label) }}
			if c.isReplaced(r) {
				e.urgency = nextLull
			}
			errands = append(errands, e)
		}
	}
	return errands
}

// isReplaced reports whether an unwanted reservation is far off, and of a workflow that has moved on to another which stands.
func (c *clerk) isReplaced(r *Reservation) bool {
	word, _, _ := strings.Cut(r.Label, "-")
	job, _ := strconv.ParseUint(word, 10, 64) // No workflow has the id 0.
	h := c.book.standing[job]
	return c.canAwaitLull(r.From) && h != nil && h.row.Committed.GetReservation() != nil && h.stands(h.row.Committed.Reservation)
}

func (v *view) hasMoreThanPulse() bool {
	return len(v.reservations) > 0 || slices.ContainsFunc(v.own, func(j *Job) bool { return j.State < Completing && j.Label != Pulse })
}

func (v *view) hasLeftovers() bool {
	return len(v.reservations) > 0 || slices.ContainsFunc(v.own, func(j *Job) bool { return j.State < Completing })
}
