package slurmsim

import (
	"errors"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
)

// A Batch is an ordinary job, as its owner gives it to sbatch. It takes whole nodes.
type Batch struct {
	User, Account string
	Nodes         int
	// Need is the least node that it takes.
	Need  site.Class
	Limit time.Duration
	// Begin is zero if it may start at once.
	Begin   core.Time
	Program Program
	// Watch, unless it is nil, is shown the job when it gets its nodes, and when it is over.
	Watch func(*bridge.Job)
}

// Sbatch queues an ordinary job, and returns its id.
func (c *Cluster) Sbatch(b Batch) (uint64, error) {
	j := job{
		Job:   bridge.Job{State: bridge.Queued, Size: b.Nodes, Limit: (b.Limit + time.Minute - 1).Truncate(time.Minute), Eligible: floor(b.Begin)},
		owner: b.User, account: c.accountOf(b.User, b.Account), program: b.Program, watch: b.Watch,
	}
	fitting := c.nodesThatMeet(&b.Need)
	j.Usable, j.usable = fitting.list, fitting.set
	switch bounds := &c.Conf.Settings; {
	case !c.Up():
		return 0, errNoController
	case bounds.MaxLimit != 0 && j.Limit > bounds.MaxLimit:
		return 0, errors.New("requested time limit is invalid")
	case b.Nodes > fitting.count || b.Nodes < bounds.MinNodes || bounds.MaxNodes != 0 && b.Nodes > bounds.MaxNodes:
		return 0, errors.New("requested node configuration is not available")
	}
	return c.add(j), nil
}

// Run is Sbatch for a job that can use any node. It returns zero if that fails.
func (c *Cluster) Run(user string, nodes int, limit time.Duration, program Program) uint64 {
	id, _ := c.Sbatch(Batch{User: user, Nodes: nodes, Limit: limit, Program: program})
	return id
}

// Scancel ends an ordinary job, unless it has ended.
func (c *Cluster) Scancel(id uint64) {
	if j := c.byID(id); j != nil {
		c.end(j, wire.Outcome_OUTCOME_CANCELLED)
	}
}

func (c *Cluster) byID(id uint64) *job {
	for j := range c.everyJob {
		if j.ID == id {
			return j
		}
	}
	return nil
}

// fitting is the nodes that meet some need. Its list and set are nil if all do.
type fitting struct {
	count int
	list  []int32
	set   nodeSet
}

// nodesThatMeet gives jobs that ask alike the same list, as slurmcli does.
func (c *Cluster) nodesThatMeet(need *site.Class) fitting {
	if !slices.ContainsFunc(c.Conf.Classes, func(class site.Class) bool { return !class.Meets(need) }) {
		return fitting{count: c.Nodes}
	}
	f, known := c.fitting[need.String()]
	if !known {
		f.set = newNodeSet(c.Nodes)
		for n := range int32(c.Nodes) {
			if c.classOf(n).Meets(need) {
				f.count, f.list = f.count+1, append(f.list, n)
			}
		}
		f.set.add(f.list...)
		c.fitting[need.String()] = f
	}
	return f
}
