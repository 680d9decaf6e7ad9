package slurm

import (
	"context"
	"os"
	"slices"
	"strconv"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// ownPoll is how often a script asks whether the news of its own start has arrived.
const ownPoll = 25 * time.Millisecond

// fetch returns jobs among which are all the selected ones, each scheduler's in order of id.
// A script may ask about its own job before the scheduler has heard of the start. It then
// waits for that, so that it reads its nodes, files and end, and not that it is pending.
func (s *selection) fetch(ctx context.Context, c *command, how reach) ([]*tuttiv1.Summary, error) {
	own, _ := strconv.ParseUint(os.Getenv("TUTTI_JOB_ID"), 10, 64) // Outside a job it is zero, which is no id.
	for until := time.Now().Add(core.StartWindow); ; time.Sleep(ownPoll) {
		jobs, err := s.fetchOnce(ctx, c, how)
		early := slices.ContainsFunc(jobs, func(job *tuttiv1.Summary) bool {
			return job.Id == own && !jobspec.Finished(job.State) && (&row{Summary: job}).started() == 0
		})
		if !early || time.Now().After(until) {
			if err == nil {
				err = s.weighGuesses(ctx, c, func(account string) bool {
					return slices.ContainsFunc(jobs, func(job *tuttiv1.Summary) bool { return job.Account == account })
				})
			}
			return jobs, err
		}
		c.now = time.Now()
	}
}
