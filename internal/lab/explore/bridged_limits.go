package explore

import (
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/slurmsim"
)

// A filler is an ordinary job that has one of its owner's places under a limit of Slurm's.
type filler struct {
	cluster                *slurmCluster
	user                   string
	submitted, from, until core.Time
	// keptOut has the workflows whose pilots Slurm kept out for a limit meanwhile, and when.
	keptOut map[uint64][]core.Time
}

func (r *bridgedRun) countedAgainstLimit(c *slurmCluster, user string, program slurmsim.Program) slurmsim.Program {
	if c.MaxJobs == 0 {
		return program
	}
	f := &filler{cluster: c, user: user, submitted: r.clock.Now(), keptOut: map[uint64][]core.Time{}}
	c.OnLimit = func(label string) {
		job, _ := c.attemptOf(label)
		for _, running := range r.fillers {
			if running.cluster == c && running.until == core.Never {
				running.keptOut[job] = append(running.keptOut[job], r.clock.Now())
			}
		}
	}
	return func(exit func(int32)) func(bool) {
		f.from, f.until, r.fillers = r.clock.Now(), core.Never, append(r.fillers, f)
		stop := program(func(code int32) {
			f.until = min(f.until, r.clock.Now())
			exit(code)
		})
		return func(force bool) {
			f.until = min(f.until, r.clock.Now())
			stop(force)
		}
	}
}

// filledItsLimit reports whether a lost start is the known bug E74: a lower job of its owner's began once its nodes were
// held, and still had a place when its pilot needed one, and Slurm had none left for that.
func (r *bridgedRun) filledItsLimit(w *bridgedWorkflow, job *tuttiv1.Job, promise, loss *tuttiv1.Event) bool {
	const gateTime = 15 * time.Second
	at := func(seconds float64) core.Time { return core.TimeOf(seconds - r.sim.SiteAhead(w.home, r.sim.Now())) }
	return slices.ContainsFunc(r.fillers, func(f *filler) bool {
		return f.user == w.spec.User && strings.HasPrefix(loss.Text, "gave up") && strings.Contains(loss.Text, f.cluster.Name+": Slurm did not start its job") &&
			slices.ContainsFunc(f.keptOut[job.Summary.Id], func(t core.Time) bool { return at(promise.At) <= t && t <= at(loss.At) }) &&
			f.submitted > at(job.Summary.Submitted) &&
			f.from > at(promise.At).Add(-slurmSaves-newsTime) && f.from < at(promise.Start) && f.until > at(promise.Start).Add(-gateTime)
	})
}
