package explore

import (
	"tutti/api/tuttiv1"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// In seeds of a restore that have this bit, an admin then releases what that holds.
const releaseSeeds = 1 << 62

func (r *run) releasesRestored() bool { return r.seed&releaseSeeds != 0 }

// releaseRestored plays on until the site is whole again, and then does as tutti release --restored does to the jobs that wait.
func (r *run) releaseRestored(s *setback) {
	const settling = 60
	for (s.back == 0 || r.sim.Now() < s.back+settling) && r.sim.Err() == nil {
		r.sim.RunUntil(r.sim.Now() + 1)
	}
	listing, _ := sim.Ask[*tuttiv1.ListResponse](r.sim, s.group, &tuttiv1.ListRequest{SkipEstimates: true}) // Finish reports a scheduler that does not answer.
	s.released, s.releasedAt = map[string]string{}, r.sim.Now()
	for _, job := range listing.GetJobs() {
		if job.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE && job.Start == 0 {
			line := &trace.Line{At: r.sim.Now(), Update: trace.IDOf(job), Gates: trace.Gates{Held: new(false)}}
			if job.ArrayId != 0 {
				line.Update = trace.TaskName(line.Update, int(job.ArrayIndex))
			}
			s.released[line.Update] = job.Reason
			r.sim.Name(line.Update, job.Id)
			r.sim.At(r.sim.Now(), func() { r.sim.Send(line) })
		}
	}
}
