package report

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/lab/record"
)

// An urgent job should start within urgentSlack of its victims' grace and its prolog, and as much again for a leader that is lost on its way.
const urgentSlack = 5

// Urgency is how soon urgent jobs started, and what that cost others.
type Urgency struct {
	Wait Spread `json:"wait"`
	// Excess is each wait less the longest grace of its victims, and its longest prolog.
	Excess Spread `json:"excess"`
	// OnTime is the share that started as soon as they should. Those that had waited under ten minutes at their cancel or the stop do not count.
	OnTime float64 `json:"on_time"`
	// Late names the first few of the rest.
	Late []string `json:"late,omitempty"`
	// Asked counts their nodes, Emptied those of preempted runs, and InVain those of them that were for a start which was given up.
	Asked   int `json:"asked"`
	Emptied int `json:"emptied"`
	InVain  int `json:"in_vain"`
	// Lost is the node-seconds of the preempted runs.
	Lost float64 `json:"lost"`
}

// urgency returns nil if no job is urgent.
func (r *run) urgency() *Urgency {
	const patience, mostNamed = 600, 20
	urgent := slices.DeleteFunc(slices.Clone(r.jobs), func(j *job) bool { return !j.Urgent })
	if len(urgent) == 0 {
		return nil
	}
	var u Urgency
	var waits, excesses []float64
	graces, prologs, late := r.weighVictims(&u), map[string]float64{}, 0
	for _, c := range r.Prepares {
		if c.OK && c.End != nil {
			prologs[c.ID] = max(prologs[c.ID], *c.End-c.Start)
		}
	}
	for _, j := range urgent {
		u.Asked += j.nodes
		wait, slack := r.waitEnd(j)-j.eligible(), float64(urgentSlack)
		if j.started() == never && wait < patience {
			continue
		}
		if slices.ContainsFunc(r.Faults, func(f record.Fault) bool { return f.Fault != "" && j.Due-urgentSlack <= f.At && f.At <= r.waitEnd(j) }) {
			slack += urgentSlack
		}
		excess := wait - graces[j] - prologs[j.ID]
		if waits, excesses = append(waits, wait), append(excesses, excess); excess > slack {
			late, u.Late = late+1, append(u.Late, j.ID)
		}
	}
	u.Wait, u.Excess, u.OnTime, u.Late = spreadOf(waits), spreadOf(excesses), share(len(waits)-late, len(waits)), u.Late[:min(late, mostNamed)]
	return &u
}

// weighVictims adds up the preempted runs, and returns the longest grace of those that may have been told for each urgent job.
func (r *run) weighVictims(u *Urgency) map[*job]float64 {
	holds := slices.DeleteFunc(slices.Clone(r.Holds), func(h record.Hold) bool { return r.byID[h.ID] == nil || !r.byID[h.ID].Urgent || h.Committed == nil })
	graces := map[*job]float64{}
	for i, line := range r.Runs {
		if line.Outcome != record.Preempted {
			continue
		}
		u.Emptied, u.Lost = u.Emptied+line.Count, u.Lost+float64(line.Count)*max(0, r.end(&r.Runs[i])-line.Start)
		used := false
		for _, h := range holds {
			if j := r.byID[h.ID]; *h.Committed <= *line.Told && *line.Told <= *cmp.Or(h.Released, &r.stop)+1 {
				graces[j] = max(graces[j], min(*line.End, j.started())-*line.Told)
				used = used || slices.ContainsFunc(j.runs, func(own *record.Run) bool { return own.Attempt == h.Attempt })
			}
		}
		if !used {
			u.InVain += line.Count
		}
	}
	return graces
}

func (u *Urgency) facts() []string {
	if u == nil {
		return nil
	}
	return []string{
		fmt.Sprintf("Urgent jobs: %d, of which %s started within their victims' grace, their prolog and %d s. They waited p50 %v, p99 %v, max %v.",
			u.Wait.Count, percent(u.OnTime, 1), urgentSlack, u.Wait.P50, u.Wait.P99, u.Wait.Max),
		fmt.Sprintf("They asked for %d nodes, and emptied %s for each, %d in vain. Preempted runs had used %.0f node-hours.",
			u.Asked, ratio(share(u.Emptied, u.Asked)), u.InVain, u.Lost/3600),
	}
}
