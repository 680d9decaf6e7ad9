package siteplan

import (
	"math"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
)

// StateAt works out a site's state at some second of a record, from what its clients and agents saw, and from its holds.
// It asks no scheduler for a rank or a span. The record must have no faults, and no requests but submissions and cancels.
func StateAt(s *site.Site, r *record.Record, now float64) *State {
	state := &State{Site: s, Now: core.DurationOf(now), Past: map[string]map[Owner]float64{}}
	for _, c := range s.Clusters {
		state.Past[c.Name] = map[Owner]float64{}
	}
	jobs, over := map[string]*Job{}, map[string]bool{}
	for i := range r.Submits {
		jobs[r.Submits[i].ID] = jobOf(&r.Submits[i])
	}
	for _, p := range r.Promises {
		if p.At <= now {
			jobs[p.ID].Start = core.DurationOf(p.Start)
		}
	}
	for _, h := range r.Holds {
		if h.Committed != nil && *h.Committed <= now && (h.Released == nil || *h.Released > now) {
			jobs[h.ID].Stage = Promised
		}
	}
	for _, run := range r.Runs {
		switch j := jobs[run.ID]; {
		case run.End != nil && *run.End <= now:
			over[run.ID] = true
			state.Past[run.Cluster][j.Owner] += float64(run.Count) * (*run.End - run.Start) * math.Exp2((*run.End-now)/r.Site.HalfLife)
		case run.Start > now:
		case j.isWorkflow():
			j.Stage = Running
		default:
			j.Stage, j.Start = Running, core.DurationOf(run.Start)
		}
	}
	for _, c := range r.Cancels {
		over[c.ID] = over[c.ID] || c.Answer == record.OK && c.Due <= now && jobs[c.ID].Stage != Running
	}
	for _, submit := range r.Submits {
		if *submit.Sent <= now && !over[submit.ID] {
			state.Jobs = append(state.Jobs, jobs[submit.ID])
		}
	}
	return state
}

func jobOf(s *record.Submit) *Job {
	j := &Job{
		ID: s.Job, Owner: Owner{s.Account, s.User}, Priority: s.Priority, Urgent: s.Urgent, Preemptible: s.Preemptible,
		Submitted: core.DurationOf(*s.Sent), Limit: core.DurationOf(s.Limit), Nodes: map[string]int32{},
	}
	if s.Grace != nil {
		j.Grace = core.DurationOf(*s.Grace)
	}
	if s.Begin != nil {
		j.Begin = core.DurationOf(*s.Begin)
	}
	for _, piece := range s.Pieces {
		j.Nodes[piece.Cluster] += piece.Nodes
	}
	return j
}
