package explore

import (
	"cmp"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// chainSeeds is a bit of the seed. With it, jobs are singletons, follow arrays task by task, keep waiting, and get new dependencies.
const chainSeeds = 1 << 48

func (r *run) hasChains() bool {
	return r.seed&chainSeeds != 0 && r.seed&focusedSeeds == 0 && !r.hasFacilities()
}

// addChains has dice of its own, so the rest of the seed is as it would be without it.
func (r *run) addChains(t *trace.Trace, d dice) *trace.Trace {
	singletons, followers, patient := pick(d, 0, 0.4, 0.7), pick(d, 0, 0.3, 0.6), pick(d, 0, 0.5, 1)
	var jobs, firsts, free []*trace.Line
	for _, job := range t.Lines {
		if job.Kind() != trace.KindJob || job.Book {
			continue
		}
		if job.Tasks == 0 && d.chance(followers) && !slices.ContainsFunc(t.Lines, func(l *trace.Line) bool { return l.Status == job.ID }) {
			job.Tasks = d.between(2, 4)
		}
		if job.At >= 0 && len(jobs) > 0 && d.chance(followers) {
			job.AfterCorr = []string{pick(d, jobs...).ID}
		}
		if job.At >= 0 && len(firsts) > 0 && d.chance(singletons) {
			first := pick(d, firsts[:min(2, len(firsts))]...)
			job.Singleton, job.User, job.Account = first.ID, first.User, first.Account
		} else {
			firsts = append(firsts, job)
		}
		if len(job.After()) == 0 && d.chance(0.6) {
			free = append(free, job)
		}
		job.KeepWaiting, jobs = d.chance(patient) && !r.hardStop, append(jobs, job)
	}
	return inOrder(slices.Concat(t.Lines, drawNewWaits(jobs, free, d)), t.Stop)
}

// drawNewWaits names only the free jobs, older or newer. Those never wait for any, so there is no circle.
func drawNewWaits(jobs, free []*trace.Line, d dice) (lines []*trace.Line) {
	changes := pick(d, 0, 0.4, 0.7)
	for _, job := range jobs {
		for len(free) > 0 && !slices.Contains(free, job) && d.chance(changes) {
			other := pick(d, free...)
			line := &trace.Line{At: max(job.At, other.At, 0) + d.scale(0.001, 15), Update: job.ID, NewAfter: true}
			*pick(d, &line.AfterOK, &line.AfterAny, &line.AfterAny, &line.AfterNotOK, new([]string)) = []string{other.ID}
			if job.Tasks > 0 && d.chance(0.5) {
				line.Task = new(d.IntN(job.Tasks))
			}
			lines = append(lines, line)
		}
	}
	return lines
}

// mendChain frees a job, a task or its array from dependencies that it says it can never have.
func (r *run) mendChain(job *tuttiv1.Summary) {
	line := &trace.Line{At: r.sim.Now(), Update: trace.IDOf(job), NewAfter: true}
	if strings.Contains(job.Reason, jobspec.NeverMet) && job.ArrayId != 0 {
		line.Task = new(int(job.ArrayIndex))
	} else if job.ArrayId != 0 {
		array, _ := sim.Ask[*tuttiv1.GetResponse](r.sim, core.GroupOf(job.Id), &tuttiv1.GetRequest{Id: job.ArrayId, SkipEstimates: true}) // the next look tries again
		job, line.At = array.GetJob().GetSummary(), r.sim.Now()
	}
	if strings.Contains(job.GetReason(), jobspec.NeverMet) {
		r.sim.Name(line.Update, cmp.Or(job.ArrayId, job.Id))
		r.sim.At(r.sim.Now(), func() { r.sim.Send(line) })
	}
}
