// Package site reads the site file, which describes clusters, nodes, policy
// and where each process runs.
package site

import (
	"time"

	"tutti/internal/contract/core"
)

// ParentName is what the parent is called wherever a cluster could be named.
const ParentName = "parent"

// A Site is a checked site file with its defaults filled in. It never changes once
// it is in use.
type Site struct {
	// FirstHalfLife is what the half-life was before its first edit, or 0. Usage of formats 1 to 4 does not name its own.
	FirstHalfLife time.Duration

	Name     string
	Policy   Policy
	Accounts []Account
	// Parent holds the parent's replicas.
	Parent   []Replica
	Clusters []*Cluster
	Notices  Notices
	// Facilities are only for a simulation.
	Facilities []*Facility
	// ShortIDs has job ids count from 1000, as in the simulator, which makes them easier to type. It is off because
	// a real Slurm has the same ids. Turn it on only where no user or node can reach one. See journal/ids-apart-from-slurm.md.
	ShortIDs bool

	// asListed is the site to which WithRoomToGrow has added, or nil.
	asListed *Site
	// placements come from the roster.
	placements []Placement
	accounts   map[string]*Account
	// homes holds the first account that lists each user.
	homes map[string]string
}

// Policy holds the scheduling settings.
type Policy struct {
	// MachineMemory is not in the file. It is what this process may use, in bytes, or zero if that is not known.
	MachineMemory int
	// Horizon is how near a workflow's start must be for it to be promised.
	Horizon time.Duration
	// HalfLife is the time in which past usage loses half its weight.
	HalfLife time.Duration
	// MaxLimit is the longest time limit that a job may ask for.
	MaxLimit time.Duration
	// MaxGrace is the same for its grace.
	MaxGrace time.Duration
	// NodeTimeout is how long a node may be silent before its job is given up.
	NodeTimeout time.Duration
	// Keep is how long finished jobs are kept, or zero for ever.
	Keep time.Duration
	// PreemptibleRate is the share of a preemptible run's node-seconds that fair-share counts.
	PreemptibleRate float64

	maxJobs, maxRate limit
	caps             caps
}

// An Account is a branch of the fair-share tree. Accounts and users that the
// site file does not list have one share.
type Account struct {
	Name string
	// Parent is the account above, or empty at the top.
	Parent string
	Shares float64
	// Users gives the members' shares.
	Users map[string]float64
	// Open lets anyone use the account, and not only its members.
	Open bool
	// BookingNodeHours is the most that its unfinished bookings may add up to.
	BookingNodeHours int
	// UrgentNodeHours is the same for its urgent jobs.
	UrgentNodeHours float64
	Cap             Cap
}

// A Replica is one process of a scheduler group.
type Replica struct {
	// Address is host:port, or empty if `tutti up` is to choose one on loopback.
	Address string
}

// A Cluster is the nodes under one child scheduler.
type Cluster struct {
	Name string
	// Group is the cluster's position in the site file, from 1.
	Group    int
	Replicas []Replica
	// Classes are least scarce first, until the cluster grows: see ByScarcity.
	Classes []Class
	Nodes   []Node
	// Agents[i] is agent number i+1.
	Agents []Agent
	// Layouts holds the Layout after each change, oldest first, and Added says that the
	// site was created without the cluster. [Site.Follow] sets them.
	Layouts []string
	Added   bool
	// Retired says that all its nodes count as removed. Its scheduler stays, for the sake of its history.
	Retired bool
	// Drains are those that nodes have brought from other clusters. They come from the roster.
	Drains []Drain
	// Slurm is set if the cluster keeps its own Slurm. It then has no classes, nodes or agents here.
	Slurm *Slurm
	Programs

	division division
	// perRelay is agents_per_relay, or zero.
	perRelay int
	// scarcity indexes Classes, least scarce first, or is nil if they are in that order.
	scarcity []int
	// excerpt takes the place of Nodes and Agents after [Site.ForAgent].
	excerpt *excerpt
}

// A Class is the nodes of a cluster that have equal attributes.
type Class struct {
	Count    int
	CPUs     int
	Memory   int64
	GPUs     int
	GPUType  string
	Storage  int64
	Features []string
	// Slices is how many such nodes one machine is, or zero if they are whole machines. A need with Whole set takes only those.
	Slices int
	Whole  bool
}

// A Node is one machine, real or simulated, or one slice of it.
type Node struct {
	Name string
	// Class indexes Cluster.Classes.
	Class int
	// Agent is the number of the node's agent, from 1.
	Agent int
	// Removed marks a node that has left the site file. It keeps its number and its agent,
	// since stored rows name those, but is in no class's Count.
	Removed bool
}

// An Agent is a process that starts and watches jobs on some nodes.
type Agent struct {
	// Host is where other programs reach scripts that this agent runs.
	Host string
	// Nodes indexes Cluster.Nodes.
	Nodes []int
}

// Cluster returns the cluster with a name, or nil.
func (s *Site) Cluster(name string) *Cluster {
	for _, c := range s.Clusters {
		if c.Name == name {
			return c
		}
	}
	return nil
}

// ClusterNames returns the clusters' names, in the order of their groups.
func (s *Site) ClusterNames() []string {
	names := make([]string, len(s.Clusters))
	for i, c := range s.Clusters {
		names[i] = c.Name
	}
	return names
}

// Group returns the cluster with a group number, or nil.
func (s *Site) Group(n int) *Cluster {
	if n < 1 || n > len(s.Clusters) {
		return nil
	}
	return s.Clusters[n-1]
}

// GroupName returns "parent", or a cluster's or facility's name, or "" if there is no such group.
func (s *Site) GroupName(n int) string {
	if c := s.Group(n); c != nil {
		return c.Name
	}
	if f := s.FacilityOf(n); f != nil {
		return f.Name
	} else if n == core.ParentGroup {
		return ParentName
	}
	return ""
}

// Replicas returns a group's replicas, or nil if there is no such group.
func (s *Site) Replicas(group int) []Replica {
	if c := s.Group(group); c != nil {
		return c.Replicas
	}
	if group >= core.ParentGroup && group < s.Groups() {
		return s.Parent
	}
	return nil
}

// Account returns the listed account with a name, or nil.
func (s *Site) Account(name string) *Account { return s.accounts[name] }

// HomeAccount returns the first account that lists a user, or "".
func (s *Site) HomeAccount(user string) string { return s.homes[user] }
