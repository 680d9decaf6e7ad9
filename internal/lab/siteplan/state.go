// Package siteplan is the specification in docs/plan.md, as a slow program. It plans a whole site in one go, with
// no messages and no memory, and shares no code with the schedulers. Its tests hold the real site to it.
//
// It takes a cluster's nodes to be alike and in service, and knows no spares, bookings or alternatives.
// So it has leads only for ordinary jobs. It knows users' caps for those too, and reservations without their jobs.
package siteplan

import (
	"cmp"
	"math"
	"time"

	"tutti/internal/contract/site"
)

// A State is all that a plan rests on. Times count from any fixed moment.
type State struct {
	Site *site.Site
	Now  time.Duration
	Jobs []*Job
	// Past has the node-seconds of the runs that have ended, by cluster.
	Past map[string]map[Owner]float64
	// Leads has what each cluster allows for its prologs.
	Leads map[string]time.Duration
	Slots []Slot
}

// A Slot is one of a reservation's, on one cluster.
type Slot struct {
	Cluster    string
	Nodes      int32
	Begin, End time.Duration
}

// An Owner is a user under an account, or under none. Without a user it is the account itself.
type Owner struct{ Account, User string }

// A Stage says how far a job has come.
type Stage int

// Only a workflow is ever promised.
const (
	Waiting Stage = iota
	Promised
	Running
)

// A Job is an ordinary one, or a workflow if it needs several clusters or is urgent.
type Job struct {
	ID uint64
	Owner
	Priority                int32
	Submitted, Begin, Limit time.Duration
	// Grace is zero for the usual one.
	Grace               time.Duration
	Urgent, Preemptible bool
	// Lead is its cluster's. An ordinary job's reserved start is when its prologs begin.
	Lead time.Duration
	// Nodes are by cluster.
	Nodes map[string]int32
	Stage Stage
	// Start is when it started, or the T that it is promised.
	Start time.Duration
}

// These are the manual's numbers. They are written out again, so that a change to the schedulers' own is noticed.
const (
	usualGrace  = 5 * time.Second
	startWindow = 5 * time.Second
	arming      = 2 * time.Second
	slack       = 2 * time.Second
)

func (j *Job) isWorkflow() bool { return len(j.Nodes) > 1 || j.Urgent }

func (j *Job) grace() time.Duration { return cmp.Or(j.Grace, usualGrace) }

// taken returns the time for which a job has its nodes, if it starts at start.
func (j *Job) taken(start time.Duration) (from, until time.Duration) {
	if j.isWorkflow() {
		return start - arming, start + startWindow + j.Limit + j.grace()
	}
	return start, start + j.Limit + j.grace()
}

// reserves returns how long before a reserved start the job's nodes must be free, and for how long in all.
func (j *Job) reserves() (lead, length time.Duration) {
	if j.Urgent {
		lead = arming
	} else if j.isWorkflow() {
		lead = slack + arming
	}
	_, until := j.taken(0)
	return lead, lead + j.Lead + until
}

func (j *Job) cost(cluster string) float64 {
	return float64(j.Nodes[cluster]) * math.Ceil(j.Limit.Seconds())
}

// isFar reports whether the job cannot start soon.
func (s *State) isFar(j *Job) bool { return j.Begin > s.Now+3*s.Site.Policy.Horizon || s.isCapped(j) }
