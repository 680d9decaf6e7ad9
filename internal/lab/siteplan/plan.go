package siteplan

import (
	"slices"
	"time"

	"tutti/internal/scheduling/plan/reference"
)

// A Plan says when each job that is not running should start.
type Plan struct {
	// Starts has each reserved start, joint start and promised T. What is due has the state's Now.
	Starts map[*Job]time.Duration
	// Displaced has the promises that are in the way of a higher priority.
	Displaced []*Job

	state  *State
	queues map[string][]*Job
	// from has when each waiting job's nodes are reserved from.
	from map[*Job]time.Duration
}

// Plan plans one admin priority after another, since a hold is in the way of its own priority and of lower ones only.
func (s *State) Plan() *Plan {
	p := &Plan{Starts: map[*Job]time.Duration{}, state: s, queues: map[string][]*Job{}, from: map[*Job]time.Duration{}}
	for _, c := range s.Site.Clusters {
		p.queues[c.Name] = s.queueOf(c.Name)
	}
	sequence, free := p.sequence(), s.afterRuns()
	for _, priority := range s.priorities() {
		for _, j := range s.Jobs {
			if j.Stage == Promised && j.Priority == priority {
				if from, until := j.taken(j.Start); free.earliest(j, max(from, s.Now), until-max(from, s.Now)) > max(from, s.Now) {
					p.Displaced = append(p.Displaced, j)
				}
				free.hold(j)
				p.Starts[j] = j.Start
			}
		}
		for _, j := range sequence {
			if j.Priority == priority {
				p.from[j], p.Starts[j] = free.firstStart(j, s.Now)
				free.reserve(j, p.from[j])
			}
		}
	}
	return p
}

// sequence lists all that waits. Before each workflow in the site's order come the ordinary jobs that outrank any of its parts.
func (p *Plan) sequence() (all []*Job) {
	add := func(jobs []*Job) {
		for _, j := range jobs {
			if !j.isWorkflow() && !slices.Contains(all, j) && !p.state.isCapped(j) {
				all = append(all, j)
			}
		}
	}
	for _, w := range p.state.siteOrder(p.queues) {
		for cluster := range w.Nodes {
			add(p.ahead(w, cluster))
		}
		all = append(all, w)
	}
	for _, queue := range p.queues {
		add(queue)
	}
	return all
}

func (p *Plan) ahead(j *Job, cluster string) []*Job {
	return p.queues[cluster][:slices.Index(p.queues[cluster], j)]
}

// Offer returns the T that a workflow would be promised, or could move to. That is the first at which each
// part fits beside the reserved starts that outrank it, and the other holds that do not yield to it.
func (p *Plan) Offer(w *Job) time.Duration {
	free := p.state.afterRuns()
	for _, j := range p.state.Jobs {
		if j.Stage == Promised && j != w && j.Priority >= w.Priority {
			free.hold(j)
		}
	}
	for cluster := range w.Nodes {
		for _, j := range p.ahead(w, cluster) {
			if j.Stage == Waiting {
				room{cluster: free[cluster]}.reserve(j, p.from[j])
			}
		}
	}
	_, start := free.firstStart(w, p.state.Now)
	return start
}

// priorities lists those that jobs have, the highest first.
func (s *State) priorities() (all []int32) {
	for _, j := range s.Jobs {
		all = append(all, j.Priority)
	}
	slices.Sort(all)
	slices.Reverse(all)
	return slices.Compact(all)
}

// room has some clusters' free nodes over time.
type room map[string]*reference.Plan

func (s *State) afterRuns() room {
	free := room{}
	for _, c := range s.Site.Clusters {
		free[c.Name] = reference.New([]int32{int32(c.Size())})
	}
	for _, j := range s.Jobs {
		if j.Stage == Running {
			free.hold(j)
		}
	}
	for _, slot := range s.Slots {
		from, until := slot.Begin-arming-s.Leads[slot.Cluster], slot.End+arming+startWindow+usualGrace
		free[slot.Cluster].Reserve(int64(from), int64(until), []int32{slot.Nodes})
	}
	return free
}

func (r room) hold(j *Job) {
	from, until := j.taken(j.Start)
	r.take(j, from, until)
}

func (r room) reserve(j *Job, from time.Duration) {
	_, length := j.reserves()
	r.take(j, from, from+length)
}

func (r room) take(j *Job, from, until time.Duration) {
	for cluster, free := range r {
		if nodes := j.Nodes[cluster]; nodes > 0 {
			free.Reserve(int64(from), int64(until), []int32{nodes})
		}
	}
}

// firstStart returns from when a job's nodes can first be reserved, and its start. Nodes that are free now need no lead.
func (r room) firstStart(j *Job, now time.Duration) (from, start time.Duration) {
	lead, length := j.reserves()
	from = r.earliest(j, max(now, j.Begin-lead), length)
	if from == now {
		return from, max(now, j.Begin)
	}
	return from, from + lead
}

// earliest returns the first time, from at on, from which all the job's clusters have its nodes free for a length.
func (r room) earliest(j *Job, at, length time.Duration) time.Duration {
	for cluster, nodes := range j.Nodes {
		needs := []reference.Need{{Nodes: nodes, Classes: []int32{0}}}
		if first := time.Duration(r[cluster].Earliest(needs, int64(at), int64(length))); first > at {
			return r.earliest(j, first, length)
		}
	}
	return at
}
