// Package gen makes seeded workloads for any site, and the scaled sites that
// benchmarks use.
package gen

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
	"tutti/internal/text/suggest"
)

// MaxLines bounds a trace, which is built in memory.
const MaxLines = 20_000_000

// Auto is a count or a rate that asks for a value that suits the site.
const Auto = -1

// Config describes a workload. Start from [Defaults].
type Config struct {
	Seed     uint64
	Duration time.Duration
	// Compress divides jobs' times and multiplies the automatic rates, so that
	// a short run sees the turnover of a long one.
	Compress float64
	// Load is the work that arrives, as a share of each cluster's capacity. It
	// sets the automatic rate of ordinary jobs.
	Load float64

	Users, Accounts int
	// Backlog counts the jobs before the trace's zero. BacklogWorkflows of them
	// are workflows.
	Backlog, BacklogWorkflows int
	// BacklogUsers is how many of the users own the backlog.
	BacklogUsers            int
	Ensembles, EnsembleSize int
	// Giant is the size of one extra workflow that is booked for mid-run.
	Giant int
	// Pieces is the fewest clusters that a workflow spans, unless it is wide or in an ensemble.
	Pieces int

	Jobs, Workflows, Bookings, Queries, NodeFailures, Faults Rate
	// Wide is a share of workflows. The others are shares of all jobs.
	Wide, Cancels, Begins, Urgent float64
	// Silent is the share of node failures in which a machine says nothing, and Forever
	// the share from which it never returns.
	Silent, Forever float64
	// Prolog and Epilog are the least and most seconds that each takes, or nil. Sick is the share of nodes that are sick at a time.
	Prolog, Epilog []float64
	Sick           float64

	// Tied, unless it is Auto, is the share of the largest cluster's work that asks for one kind of
	// node. None of that asks for the last IdleKinds, which get small jobs at the rate of Trickle.
	Tied      float64
	IdleKinds int
	Trickle   Rate
	// UrgentWorkflows is how many of the backlog's workflows have admin priority.
	UrgentWorkflows int

	// UrgentStarts is the rate of urgent workflows, and Preemptible the share of the other jobs that are so.
	UrgentStarts Rate
	Preemptible  float64
	// UrgentKills has a leader killed as each of those is on its way.
	UrgentKills bool

	FaultKinds []string
	// KillLeader names a group whose leader is killed in mid-run.
	KillLeader string
}

// Defaults returns a day of a saturated site.
func Defaults() Config {
	return Config{
		Seed: 1, Duration: 24 * time.Hour, Compress: 1, Load: 1,
		Users: Auto, Backlog: Auto, BacklogWorkflows: Auto, BacklogUsers: Auto, Ensembles: Auto, EnsembleSize: 1000,
		Jobs: Auto, Workflows: Auto, Queries: Auto, NodeFailures: Auto, Tied: Auto,
		Wide: 0.005, Cancels: 0.03, Begins: 0.02, Urgent: 0.002, FaultKinds: trace.Faults,
	}
}

// resolve replaces each Auto but Jobs. The figures are Harrowgate's, by the node.
func (c *Config) resolve(s *site.Site) {
	nodes := Nodes(s)
	const hour, day, year = 3600, 86400, 365 * 86400
	coupled := float64(min(len(s.Clusters)-1, 1))
	setAuto(&c.Users, max(8, min(int(nodes*0.18), 20_000)))
	setAuto(&c.Backlog, int(nodes*4))
	setAuto(&c.BacklogUsers, c.Users)
	setAuto(&c.BacklogWorkflows, int(coupled)*c.Backlog/40)
	setAuto(&c.Ensembles, int(math.Round(coupled*nodes/10_000*c.Duration.Seconds()*c.Compress*2/day)))
	setAuto(&c.Workflows, Rate(coupled*nodes*0.03/hour*c.Compress))
	setAuto(&c.Queries, Rate(nodes*0.003/hour*c.Compress))
	setAuto(&c.NodeFailures, Rate(nodes/year*c.Compress))
}

// Nodes counts a site's nodes.
func Nodes(s *site.Site) (nodes float64) {
	for _, cluster := range s.Clusters {
		nodes += float64(len(cluster.Nodes))
	}
	return nodes
}

func setAuto[T int | Rate](value *T, auto T) {
	if *value == Auto {
		*value = auto
	}
}

// check takes a resolved config.
func (c *Config) check(s *site.Site) error {
	if c.IdleKinds > 0 && c.Tied == Auto {
		c.Tied = 1
	}
	for _, share := range []float64{math.Abs(c.Tied), c.Wide, c.Cancels, c.Begins, c.Urgent, c.Silent, c.Forever, c.Sick, c.Preemptible} {
		if !(share >= 0 && share <= 1) {
			return fmt.Errorf("a share must be from 0 to 1, not %v", share)
		}
	}
	for _, kind := range c.FaultKinds {
		if !slices.Contains(trace.Faults, kind) {
			return fmt.Errorf("unknown fault %q%s", kind, suggest.Hint(kind, trace.Faults))
		}
	}
	if groups := append(s.ClusterNames(), s.ParentNames()...); c.KillLeader != "" && c.KillLeader != trace.Parent && !slices.Contains(groups, c.KillLeader) {
		return fmt.Errorf("unknown scheduler %q%s", c.KillLeader, suggest.Hint(c.KillLeader, groups))
	}
	switch {
	case c.Duration <= 0 || c.Duration.Seconds() > trace.MaxSeconds/2:
		return errors.New("the duration must be above 0, and under 15 years")
	case !(c.Compress >= 1 && c.Compress <= 100_000):
		return errors.New("the compression must be from 1 to 100000")
	case !(c.Load >= 0 && c.Load <= 100):
		return errors.New("the load must be from 0 to 100")
	case c.Users < 1 || c.Users > 1_000_000:
		return errors.New("there must be from 1 to 1000000 users")
	case c.BacklogUsers < 1 || c.BacklogUsers > c.Users:
		return fmt.Errorf("the backlog must belong to from 1 to %d users", c.Users)
	case min(c.Accounts, c.Backlog, c.BacklogWorkflows, c.Ensembles, c.EnsembleSize, c.Giant, c.IdleKinds, c.UrgentWorkflows) < 0:
		return errors.New("a count cannot be negative")
	case c.BacklogWorkflows > c.Backlog:
		return errors.New("the backlog cannot hold more workflows than jobs")
	case len(s.Clusters) < 2 && (c.Workflows > 0 || c.BacklogWorkflows+c.Ensembles+c.Giant > 0):
		return errors.New("workflows need a site with two clusters or more")
	case c.UrgentWorkflows > c.BacklogWorkflows:
		return errors.New("the backlog cannot hold more urgent workflows than workflows")
	case c.Trickle > 0 && c.IdleKinds == 0:
		return errors.New("a trickle of jobs needs an idle kind")
	case c.Pieces > len(s.Clusters):
		return fmt.Errorf("a workflow cannot span %d clusters on a site with %d", c.Pieces, len(s.Clusters))
	case c.Faults > 0 && len(c.FaultKinds) == 0:
		return errors.New("faults need at least one kind")
	}
	return c.checkPrologs()
}

// A Rate is events in each second. It is a command-line flag.
type Rate float64

// Set reads a rate such as "400/s", "300/h" or "0".
func (r *Rate) Set(text string) error {
	count, unit, _ := strings.Cut(strings.TrimSpace(text), "/")
	seconds := map[string]float64{"s": 1, "m": 60, "min": 60, "h": 3600, "d": 86400}[unit]
	n, err := strconv.ParseFloat(count, 64)
	if err != nil || !(n >= 0) || seconds == 0 && n != 0 {
		return errors.New(`write a rate as a count and one of /s, /m, /h and /d, as in "300/h"`)
	}
	*r = Rate(n / max(seconds, 1))
	return nil
}

func (r *Rate) String() string {
	switch *r {
	case Auto:
		return "auto"
	case 0:
		return "0"
	}
	return fmt.Sprintf("%g/s", float64(*r))
}

// Type names the flag's value in help.
func (r *Rate) Type() string { return "rate" }
