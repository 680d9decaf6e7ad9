package slurmsim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/text/hostlist"
)

// Stranger is a user whom Slurm does not know.
const Stranger = "no-such-user"

var _ bridge.Slurm = (*Cluster)(nil)

var errNoController = errors.New("unable to contact slurm controller")

// command does something for the bridge with some calls, if it can reach the controller.
func (c *Cluster) command(calls int, do func() error) error {
	if !c.Up() || c.CutOff {
		return errNoController
	}
	c.spend(calls, commandTime)
	if err := do(); !c.Mute {
		return err
	}
	return errors.New("socket timed out")
}

// changeReservation is such a command. It ends a pass of backfill, and calls for the main scheduler.
func (c *Cluster) changeReservation(do func() error) error {
	return c.command(1, func() error {
		if c.Conf.Settings.Unprivileged {
			return c.deny("a change to a reservation")
		}
		err := do()
		if err == nil {
			c.changes.reservations, c.Stats.ReservationChanges, c.batchWaits = c.changes.reservations+1, c.Stats.ReservationChanges+1, true
		}
		return err
	})
}

// deny refuses what a plain account may not do.
func (c *Cluster) deny(what string) error {
	c.Denied = append(c.Denied, what)
	return errors.New("access/permission denied")
}

// update is the same for a job, whose change ends no pass if bf_continue is set.
func (c *Cluster) update(do func() error) error {
	return c.command(updateCalls, func() error {
		c.spend(0, commandTime)
		c.changes.jobs, c.batchWaits = c.changes.jobs+1, true
		return do()
	})
}

// Scan implements bridge.Slurm. Nobody renames a job here.
func (c *Cluster) Scan(_ map[bridge.JobID]string, partitions ...string) (*bridge.Scan, error) {
	if err := c.command(scanCalls, func() error { return nil }); err != nil {
		return nil, err
	}
	c.spend(0, c.scanTime())
	c.Scans++
	s := &bridge.Scan{Settings: c.Conf.Settings, Classes: c.Conf.Classes, Nodes: make([]bridge.Node, c.Nodes), Jobs: make([]bridge.Job, 0, len(c.jobs)+len(c.queue))}
	s.ByArrival = s.ByArrival && c.Priorities == nil
	if s.Classes == nil {
		s.Classes = []site.Class{plainNode}
		s.Classes[0].Count = c.Nodes
	}
	c.addPrograms(s)
	for n, down := range c.down {
		s.Nodes[n] = bridge.Node{Name: c.nodeName(int32(n)), Down: down, Drained: c.drained[int32(n)]}
	}
	for n, node := range c.Conf.Nodes {
		s.Nodes[n].Class = node.Class
	}
	if slices.Contains(partitions, Upper) {
		c.addUpper(s)
	} else if c.OwnFeatures {
		s.Classes = slices.Repeat(s.Classes, c.Nodes)
		for n, node := range s.Nodes {
			s.Nodes[n].Class, s.Classes[n].Count, s.Classes[n].Features = n, 1, []string{node.Name}
		}
	}
	if s.LongestGrace = c.longestGrace(); slices.Contains(partitions, Urgent) {
		c.addUrgent(s)
	}
	for j := range c.everyJob {
		if j.Label != "" && !c.Unlisted || j.Label == "" && j.State != bridge.Over && !s.Unprivileged { // As with PrivateData.
			s.Jobs = append(s.Jobs, j.Job)
			c.complete(&s.Jobs[len(s.Jobs)-1], j)
		}
	}
	for _, r := range c.reservations {
		s.Reservations = append(s.Reservations, bridge.Reservation{Label: r.Label, From: r.From, Until: r.Until, Nodes: r.Nodes})
	}
	return s, nil
}

// complete makes a copy of a job into what a scan shows of it.
func (c *Cluster) complete(shown *bridge.Job, j *job) {
	switch {
	case j.State == bridge.Running && j.yields:
		shown.Preemptible, shown.Grace = j.Start.Add(c.ExemptTime), c.longestGrace()
	case j.State == bridge.Queued && !c.mayStart(j):
		shown.State = bridge.Deferred
	case j.State == bridge.Completing && j.Verdict != wire.Outcome_OUTCOME_NODE_FAILURE:
		shown.Verdict = 0
	case j.State == bridge.Over:
		shown.Nodes = nil
	}
	if j.State < bridge.Running && j.ticket == nil {
		shown.Limits = c.limitsOf(j.owner)
	}
}

func (c *Cluster) places(list string) (nodes []int32) {
	names, _ := hostlist.Expand(list) // An empty result is refused.
	for _, name := range names {
		nodes = append(nodes, c.placeOf[name])
	}
	return nodes
}

// Reserve implements bridge.Slurm.
func (c *Cluster) Reserve(r bridge.Reservation, user string) error {
	return c.changeReservation(func() error { return c.reserve(r.Label, r, user) })
}

// Book makes an admin's reservation.
func (c *Cluster) Book(name, nodes string, from, until core.Time) error {
	return c.reserve(name, bridge.Reservation{Names: nodes, From: from, Until: until}, "root")
}

func (c *Cluster) reserve(name string, r bridge.Reservation, user string) error {
	r.Nodes = c.places(r.Names)
	meets := func(nodes []int32) bool {
		return slices.ContainsFunc(nodes, func(n int32) bool { return slices.Contains(r.Nodes, n) })
	}
	switch {
	case c.reservationNamed(name) != nil:
		return errors.New("duplicate reservation name")
	case !r.OverJobs && slices.ContainsFunc(c.jobs, func(j job) bool { return j.State == bridge.Running && j.End > r.From && meets(j.Nodes) }):
		return errors.New("requested nodes are busy")
	case !r.Overlap && slices.ContainsFunc(c.reservations, func(o reservation) bool { return !o.Overlap && o.From < r.Until && r.From < o.Until && meets(o.Nodes) }):
		return errors.New("requested reservation overlaps with another reservation")
	}
	c.reservations = append(c.reservations, reservation{Reservation: r, name: name, user: user})
	return nil
}

// Narrow implements bridge.Slurm.
func (c *Cluster) Narrow(label, names string) error {
	return c.changeReservation(func() error {
		r := c.reservationNamed(label)
		if r == nil {
			return errors.New("requested reservation is invalid")
		}
		r.Names, r.Nodes = names, c.places(names)
		return nil
	})
}

// Unreserve implements bridge.Slurm. Like the real one, it says nothing if a job runs in it.
func (c *Cluster) Unreserve(label string) error {
	return c.changeReservation(func() error {
		switch r := c.reservationNamed(label); {
		case r == nil:
			return errors.New("requested reservation is invalid")
		case !c.inUse(r):
			c.reservations = slices.DeleteFunc(c.reservations, func(r reservation) bool { return r.name == label })
		case !slices.ContainsFunc(c.jobs, func(j job) bool { return j.reservation == label && j.State == bridge.Running }):
			r.From, r.Until = min(r.From, c.now()), c.now()
		}
		return nil
	})
}

func (c *Cluster) add(j job) uint64 {
	c.lastID++
	c.serial++
	j.Name, j.Eligible, j.association = j.Label, max(j.Eligible, c.now()), c.tree.user(cmp.Or(j.owner, "root"), j.account)
	j.ID, j.serial, j.Count, j.Submitted = c.lastID, c.serial, 1, c.now()
	j.Priority = c.priority(&j)
	c.changes.jobs, c.batchWaits = c.changes.jobs+1, true
	if j.State == bridge.Queued {
		i, _ := slices.BinarySearchFunc(c.queue, &j, byRank)
		c.queue = slices.Insert(c.queue, i, &j)
	} else {
		c.jobs = append(c.jobs, j)
	}
	return j.ID
}

// Submit implements bridge.Slurm.
func (c *Cluster) Submit(s bridge.Submission) error {
	return c.command(1, func() error {
		j := job{
			Job:   bridge.Job{Label: s.Label, User: s.User, Size: int(s.Size), Limit: s.Limit},
			owner: s.User, account: c.accountOf(s.User, s.Account), reservation: s.Reservation, named: within(s.Partition, c.places(s.Names)), urgent: s.Partition == Urgent,
		}
		switch r := c.reservationNamed(s.Reservation); {
		case s.User == Stranger:
			return bridge.Refusal("no such account")
		case c.MaxSubmitJobs != 0 && c.jobsOf(s.User) >= c.MaxSubmitJobs:
			return bridge.ErrTooManyJobs
		case s.Ticket == nil:
		case c.MaxWall != 0 && s.Limit > c.MaxWall:
			j.TooLong, j.Reason = true, "QOSMaxWallDurationPerJobLimit"
		case s.Reservation == "":
			j.State, j.minLimit, j.usable = bridge.Queued, s.MinLimit, newNodeSet(c.Nodes)
			j.usable.add(j.named...)
		case r == nil:
			return errors.New("requested reservation is invalid")
		case r.user != s.User:
			return errors.New("access denied to requested reservation")
		}
		if serial := c.serial + 1; s.Ticket != nil {
			j.ticket, j.program = s.Ticket, func(exit func(int32)) func(bool) { return c.Pilot(s.Ticket, c.surroundings(s, serial))(exit) }
			c.Taken++
		}
		if c.add(j); c.LostAnswers > 0 {
			c.LostAnswers--
			return errors.New("socket timed out")
		}
		return nil
	})
}

func (c *Cluster) jobsOf(user string) (count int) {
	for j := range c.everyJob {
		if j.owner == user && j.State != bridge.Over {
			count++
		}
	}
	return count
}

func (c *Cluster) surroundings(s bridge.Submission, serial int) Surroundings {
	t := c.taskOf(&job{serial: serial})
	return Surroundings{
		Label: s.Label, Node: c.nodeName(t.nodes[0]), Nodes: c.HostList(t.nodes),
		File: func(receipt *wire.PilotReceipt) pilot.Filing { return c.file(s, receipt) },
		RunsOn: func() bool {
			j := c.bySerial(serial)
			return c.Up() && j != nil && j.State == bridge.Running
		},
		Dead: func() (string, core.Time) {
			if t.died != 0 {
				return c.nodeName(t.dead), t.died
			}
			return "", 0
		},
	}
}

// file does what a pilot's fileReceipt does.
func (c *Cluster) file(s bridge.Submission, receipt *wire.PilotReceipt) pilot.Filing {
	label := s.Label + pilot.ReceiptSuffix
	switch i := slices.IndexFunc(c.jobs, func(j job) bool { return j.Label == label }); {
	case !c.Up():
		return pilot.NoAnswer
	case i >= 0 && c.jobs[i].State == bridge.Over:
		return pilot.Taken
	case i >= 0:
		return pilot.Found
	case c.RefuseReceipts:
		return pilot.Refused
	}
	c.add(job{Job: bridge.Job{Label: label, User: s.User, Size: int(s.Size), Limit: time.Minute, Receipt: receipt}, owner: s.User, account: c.accountOf(s.User, s.Account)})
	return pilot.Made
}

// find returns the job that a scan had, or nil.
func (c *Cluster) find(seen *bridge.Job) *job {
	for j := range c.everyJob {
		if j.ID == seen.ID && j.Name == seen.Name && j.User == seen.User {
			return j
		}
	}
	return nil
}

// Cancel implements bridge.Slurm.
func (c *Cluster) Cancel(seen *bridge.Job) error {
	return c.command(1, func() error {
		if j := c.find(seen); j != nil {
			c.end(j, wire.Outcome_OUTCOME_CANCELLED)
		}
		return nil
	})
}

// Prolong implements bridge.Slurm.
func (c *Cluster) Prolong(seen *bridge.Job, end core.Time) error {
	return c.update(func() error {
		j := c.find(seen)
		if j == nil || j.State != bridge.Running {
			return fmt.Errorf("job %d is not running", seen.ID)
		}
		limit, short := j.LimitFor(end, c.now())
		if c.Conf.Settings.Unprivileged && (end > j.End || end != j.Start.Add(limit)) {
			return c.deny("a new end for job " + j.Label)
		}
		j.End, j.Limit, j.owed = end, limit, end
		if short {
			c.roundUpLater(j.serial, limit, end)
		}
		return nil
	})
}

// roundUpLater does what slurmcli's trigger does.
func (c *Cluster) roundUpLater(serial int, limit time.Duration, end core.Time) {
	j := c.bySerial(serial)
	switch {
	case j == nil || j.State != bridge.Running || j.Limit != limit:
	case !c.Up() || c.now() < j.Start.Add(limit-2*time.Second):
		c.Clock.After(max(time.Second, j.Start.Add(limit-2*time.Second).Sub(c.now())), func() { c.roundUpLater(serial, limit, end) })
	default:
		j.End, j.Limit = end, limit+time.Minute
	}
}

// Suspend suspends the bridge's jobs for an instant, after which Slurm reckons their ends from their limits.
// It returns one that is then past its end, and not past the one that the bridge gave it, or "".
func (c *Cluster) Suspend() (robbed string) {
	for i := range c.jobs {
		if j := &c.jobs[i]; c.Up() && j.State == bridge.Running && j.Label != "" {
			if j.End = j.Start.Add(j.Limit); j.End <= c.now() && c.now() < j.owed {
				robbed = j.Label
			}
		}
	}
	return robbed
}

// KeepAlive implements bridge.Slurm.
func (c *Cluster) KeepAlive(until core.Time, sponsor bridge.Submission) error {
	return c.update(func() error {
		if c.Conf.Settings.Unprivileged {
			return c.deny("a trigger")
		}
		if !slices.ContainsFunc(c.jobs, func(j job) bool { return j.Label == bridge.Pulse && j.State != bridge.Over }) {
			c.add(job{Job: bridge.Job{Label: bridge.Pulse, Size: 1, Limit: time.Minute}})
		}
		if c.deadline = until; sponsor.User != "" {
			c.sponsored = c.now()
		}
		return nil
	})
}

// AnyNodeOut implements bridge.Slurm.
func (c *Cluster) AnyNodeOut() (bool, error) {
	s, err := c.Scan(nil)
	return err == nil && slices.ContainsFunc(s.Nodes, bridge.Node.Out), err
}
