package slurmsim

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/units"
)

// Stranger is a user whom Slurm does not know.
const Stranger = "no-such-user"

var _ bridge.Slurm = (*Cluster)(nil)

// command does something for the bridge, if it can reach the controller.
func (c *Cluster) command(do func() error) error {
	if !c.Up() || c.CutOff {
		return errors.New("unable to contact slurm controller")
	}
	if err := do(); !c.Mute {
		return err
	}
	return errors.New("socket timed out")
}

// Scan implements bridge.Slurm. Nobody renames a job here.
func (c *Cluster) Scan(_ map[bridge.JobID]string, partitions ...string) (*bridge.Scan, error) {
	if err := c.command(func() error { return nil }); err != nil {
		return nil, err
	}
	s := &bridge.Scan{
		Settings: bridge.Settings{LeadTime: 75 * time.Second, Overrun: cycle + killWait, Cycle: cycle, MaxLimit: units.Day, ByArrival: c.Priorities == nil},
		Classes:  []site.Class{{Count: c.Nodes, CPUs: 1, Memory: 100 << 20}},
	}
	c.addPrograms(s)
	for n, down := range c.down {
		s.Nodes = append(s.Nodes, bridge.Node{Name: c.nodeName(int32(n)), Down: down, Drained: c.drained[int32(n)]})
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
	for _, j := range c.jobs {
		if j.yields && j.State == bridge.Running {
			j.Preemptible, j.Grace = j.Start.Add(c.ExemptTime), s.LongestGrace
		}
		if j.State == bridge.Queued && !c.withinLimits(&j) {
			j.State = bridge.Deferred
		}
		if j.State == bridge.Completing && j.Verdict != wire.Outcome_OUTCOME_NODE_FAILURE {
			j.Verdict = 0
		}
		if j.State == bridge.Over {
			j.Nodes = nil
		} else if j.State < bridge.Running && j.ticket == nil {
			j.Limits = c.limitsOf(j.owner)
		}
		if j.Label != "" || j.State != bridge.Over {
			s.Jobs = append(s.Jobs, j.Job)
		}
	}
	for _, r := range c.reservations {
		s.Reservations = append(s.Reservations, bridge.Reservation{Label: r.Label, From: r.From, Until: r.Until, Nodes: r.Nodes})
	}
	return s, nil
}

func (c *Cluster) places(list string) (nodes []int32) {
	names, _ := hostlist.Expand(list) // An empty result is refused.
	for _, name := range names {
		n, _ := strconv.Atoi(strings.TrimPrefix(name, c.Name))
		nodes = append(nodes, int32(n-1))
	}
	return nodes
}

// Reserve implements bridge.Slurm.
func (c *Cluster) Reserve(r bridge.Reservation, user string) error {
	return c.command(func() error { return c.reserve(r.Label, r, user) })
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
	return c.command(func() error {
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
	return c.command(func() error {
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
	j.Name, j.Eligible = j.Label, c.now()
	j.ID, j.serial, j.Count, j.Submitted, j.Priority = c.lastID, c.serial, 1, c.now(), math.MaxUint32-int64(c.lastID)
	if c.Priorities != nil {
		j.Priority = c.Priorities[j.owner]
	}
	c.jobs = append(c.jobs, j)
	return j.ID
}

// Run queues an ordinary job, and returns its id, or zero if the controller is down.
func (c *Cluster) Run(user string, nodes int, limit time.Duration, program Program) uint64 {
	if !c.Up() {
		return 0
	}
	return c.add(job{Job: bridge.Job{State: bridge.Queued, Size: nodes, Limit: limit}, owner: user, program: program})
}

// Submit implements bridge.Slurm.
func (c *Cluster) Submit(s bridge.Submission) error {
	return c.command(func() error {
		j := job{
			Job:   bridge.Job{Label: s.Label, User: s.User, Size: int(s.Size), Limit: s.Limit},
			owner: s.User, reservation: s.Reservation, named: within(s.Partition, c.places(s.Names)), urgent: s.Partition == Urgent,
		}
		switch r := c.reservationNamed(s.Reservation); {
		case s.User == Stranger:
			return bridge.Refusal("no such account")
		case s.Ticket == nil:
		case r == nil:
			return errors.New("requested reservation is invalid")
		case r.user != s.User:
			return errors.New("access denied to requested reservation")
		default:
			serial := c.serial + 1
			j.ticket, j.program = s.Ticket, func(exit func(int32)) func(bool) { return c.Pilot(s.Ticket, c.surroundings(s, serial))(exit) }
		}
		c.add(j)
		return nil
	})
}

func (c *Cluster) surroundings(s bridge.Submission, serial int) Surroundings {
	return Surroundings{
		Node: c.nodeName(c.taskOf(&job{serial: serial}).nodes[0]),
		File: func(receipt *wire.PilotReceipt) pilot.Filing { return c.file(s, receipt) },
		RunsOn: func() bool {
			j := c.bySerial(serial)
			return c.Up() && j != nil && j.State == bridge.Running
		},
		Dead: func() (string, core.Time) {
			if t := c.taskOf(&job{serial: serial}); t != nil && t.died != 0 {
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
	c.add(job{Job: bridge.Job{Label: label, User: s.User, Size: int(s.Size), Limit: time.Minute, Receipt: receipt}, owner: s.User})
	return pilot.Made
}

// find returns the job that a scan had, or nil.
func (c *Cluster) find(seen *bridge.Job) *job {
	if i := slices.IndexFunc(c.jobs, func(j job) bool { return j.ID == seen.ID && j.Name == seen.Name && j.User == seen.User }); i >= 0 {
		return &c.jobs[i]
	}
	return nil
}

// Cancel implements bridge.Slurm.
func (c *Cluster) Cancel(seen *bridge.Job) error {
	return c.command(func() error {
		if j := c.find(seen); j != nil {
			c.end(j, wire.Outcome_OUTCOME_CANCELLED)
		}
		return nil
	})
}

// Prolong implements bridge.Slurm.
func (c *Cluster) Prolong(seen *bridge.Job, end core.Time) error {
	return c.command(func() error {
		j := c.find(seen)
		if j == nil || j.State != bridge.Running {
			return fmt.Errorf("job %d is not running", seen.ID)
		}
		limit, short := j.LimitFor(end, c.now())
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
	return c.command(func() error {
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
