package siteplan

import (
	"math"
	"slices"
	"time"
)

// telling is the time that is allowed for agreeing on a start, and for telling the victims.
const telling = time.Second

// An Eviction is what an urgent job should get as it arrives, if no other is waiting.
type Eviction struct {
	Start time.Duration
	// Victims are told at once. There are none yet if the job must wait for something else.
	Victims []*Job
}

// Evict passes everything that waits, and no promise.
func (s *State) Evict(urgent *Job) (e Eviction) {
	all := slices.DeleteFunc(slices.Clone(s.Jobs), func(j *Job) bool { return j.Stage != Running || !j.Preemptible })
	var from time.Duration
	from, e.Start = s.without(all, s.Now+telling).firstStart(urgent, s.Now)
	if !slices.ContainsFunc(all, func(j *Job) bool { return s.Now+telling+j.grace() == from }) {
		return e
	}
	for cluster := range urgent.Nodes {
		here := slices.DeleteFunc(slices.Clone(all), func(j *Job) bool { return j.Nodes[cluster] == 0 })
		part := &Job{Nodes: map[string]int32{cluster: urgent.Nodes[cluster]}}
		_, until := urgent.taken(e.Start)
		fits := func(victims []*Job) bool { return s.without(victims, s.Now).earliest(part, from, until-from) == from }
		for _, j := range s.cheapest(here, fits) {
			if !slices.Contains(e.Victims, j) {
				e.Victims = append(e.Victims, j)
			}
		}
	}
	return e
}

// without returns the room beside all runs and promises, if some of the runs are told to stop at a time.
func (s *State) without(victims []*Job, told time.Duration) room {
	free := (&State{Site: s.Site}).afterRuns()
	for _, j := range s.Jobs {
		from, until := j.taken(j.Start)
		if slices.Contains(victims, j) {
			until = min(until, told+j.grace())
		}
		if j.Stage != Waiting {
			free.take(j, from, until)
		}
	}
	return free
}

// cheapest tries every set of some runs.
func (s *State) cheapest(runs []*Job, enough func([]*Job) bool) (best []*Job) {
	least := math.Inf(1)
	for members := range 1 << len(runs) {
		var set []*Job
		for i, j := range runs {
			if members>>i&1 == 1 {
				set = append(set, j)
			}
		}
		if loss := s.Loss(set); loss < least && enough(set) {
			best, least = set, loss
		}
	}
	return best
}

// Loss returns the node-seconds that some runs will have used, on all their clusters, if they are told now.
func (s *State) Loss(victims []*Job) (nodeSeconds float64) {
	for _, j := range victims {
		for _, nodes := range j.Nodes {
			nodeSeconds += float64(nodes) * (s.Now - j.Start + j.grace()).Seconds()
		}
	}
	return nodeSeconds
}
