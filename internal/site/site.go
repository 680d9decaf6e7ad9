// Package site reads the site file, which describes clusters, nodes, policy
// and where each process runs.
package site

import "time"

// A Site is a checked site file with its defaults filled in. It never changes.
type Site struct {
	Name     string
	Policy   Policy
	Accounts []Account
	// Parent holds the parent's replicas.
	Parent   []Replica
	Clusters []*Cluster
}

// Policy holds the scheduling settings.
type Policy struct {
	// Horizon is how near a workflow's start must be for it to be promised.
	Horizon time.Duration
	// HalfLife is the time in which past usage loses half its weight.
	HalfLife time.Duration
	// MaxLimit is the longest time limit that a job may ask for.
	MaxLimit time.Duration
}

// An Account is a branch of the fair-share tree. Accounts and users that the
// site file does not list have one share.
type Account struct {
	Name string
	// Parent is the account above, or empty at the top.
	Parent string
	Shares float64
	// Users gives the members' shares. If it is empty, anyone may use the account.
	Users map[string]float64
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
	// Classes are in the order in which jobs take them: least scarce first.
	Classes []Class
	Nodes   []Node
	// Agents[i] is agent number i+1.
	Agents []Agent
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
}

// A Node is one machine, real or simulated.
type Node struct {
	Name string
	// Class indexes Cluster.Classes.
	Class int
	// Agent is the number of the node's agent, from 1.
	Agent int
}

// An Agent is a process that starts and watches jobs on some nodes.
type Agent struct {
	// Host is where other programs reach scripts that this agent runs.
	Host string
	// Nodes indexes Cluster.Nodes.
	Nodes []int
}
