package explore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/hosting"
)

const (
	// recoveryTime is how many seconds a healed site has to clear what the
	// faults left, beside the time that its jobs need.
	recoveryTime = 60
	// rerunTime is how many more it has if a machine never returns.
	rerunTime = 15 * 60
	// lookGap is the number of seconds between looks at a draining site.
	lookGap = 3
	// lossTable has the parent's records of attempts that were given up.
	lossTable = 'l'
)

// drain runs a healed site until it is as idle as it was at the start. It allows
// time for the jobs to run one after another.
func (r *run) drain(idleRows [][]core.Key) error {
	deadline := max(r.sim.Now(), r.windowsEnd, reservedUntil(r.trace.Lines)) + recoveryTime + timeAdded(r.trace.Lines) + r.meddled
	if r.losesOneForGood() {
		deadline += rerunTime
	}
	for _, line := range slices.Concat(r.trace.Lines, r.extra) {
		if line.Urgent {
			deadline += line.Limit + max(0, *cmp.Or(line.Begin, &line.At)-r.healedAt) // A cancel may leave a lien.
		}
		if line.Book {
			// Jobs that would run past its start wait for it.
			deadline += max(0, *line.Begin-r.healedAt)
		}
		if line.Kind() == trace.KindJob {
			// A job that ends early leaves its nodes to the next, but for a move that gains too little.
			deadline += float64(max(1, line.Tasks)) * core.HoldLength(core.DurationOf(min(line.Limit, *line.Runtime+1500))).Seconds()
			if r.hasPrologs() {
				deadline += float64(max(1, line.Tasks)) * 3 * prologLimit
			}
		}
	}
	var gaveUp bool
	// If the simulation fails, Finish says why.
	for r.sim.Err() == nil {
		r.releaseHeld()
		if r.keptUp {
			r.resumeDrained()
		}
		if r.hasPrologs() {
			r.resumeUnfit()
		}
		r.sim.RunUntil(r.sim.Now() + lookGap)
		err := r.checkIdle(idleRows)
		if err == nil {
			break
		}
		if r.sim.Now() > deadline && !gaveUp && r.cancelStranded() {
			gaveUp, deadline = true, r.sim.Now()+recoveryTime
		}
		if r.sim.Now() > deadline {
			return fmt.Errorf("no progress: %.0f s after every fault healed, %w", r.sim.Now()-r.healedAt, err)
		}
	}
	return nil
}

// cancelStranded cancels each no_requeue job that is unknown only for machines which never return, and reports whether there was one.
// They may have frozen it, so it awaits its owner's word.
func (r *run) cancelStranded() (found bool) {
	var gone []string
	var jobs []*tuttiv1.Summary
	for group := range r.site.Groups() {
		listing, _ := sim.Ask[*tuttiv1.ListResponse](r.sim, group, &tuttiv1.ListRequest{SkipEstimates: true}) // no answer, no excuse
		gone, jobs = append(gone, r.goneForGood(group)...), append(jobs, listing.GetJobs()...)
	}
	for _, job := range jobs {
		silent := expand(job.GetSilence().GetNodes())
		if job.State == tuttiv1.State_STATE_UNKNOWN && len(silent) > 0 &&
			!slices.ContainsFunc(silent, func(node string) bool { return !slices.Contains(gone, node) }) &&
			slices.ContainsFunc(r.trace.Lines, func(line *trace.Line) bool { return line.NoRequeue && line.ID == job.Name }) {
			found = true
			r.sim.At(r.sim.Now(), func() { r.sim.Send(&trace.Line{At: r.sim.Now(), Cancel: job.Name}) })
		}
	}
	return found
}

func (r *run) checkIdle(idleRows [][]core.Key) error {
	if n := r.sim.Unanswered(); n > 0 {
		return fmt.Errorf("%d requests have no answer", n)
	}
	for group, rows := range r.liveRows() {
		name := r.site.GroupName(group)
		if !r.sim.Whole(group) {
			return fmt.Errorf("a replica of %s has not recovered", name)
		}
		status, err := sim.Ask[*tuttiv1.StatusResponse](r.sim, group, &tuttiv1.StatusRequest{})
		if err != nil {
			return fmt.Errorf("%s does not answer: %w", name, err)
		}
		gone := r.goneForGood(group)
		inUse := slices.ContainsFunc(status.Classes, func(c *tuttiv1.NodeClass) bool { return c.Busy != 0 || int(c.Down) != r.countIn(group, c, gone) })
		warned := slices.ContainsFunc(status.Warnings, func(warning string) bool {
			return !r.expected(group, warning) && (gone == nil || !strings.Contains(warning, "agent"))
		})
		if inUse || status.Queued != 0 || status.Running != 0 || status.Held != 0 || warned {
			return fmt.Errorf("%s is not idle: %v", name, status)
		}
		for _, key := range rows {
			// Counters have no more to their keys than a table, and usage is kept by user.
			usage := slices.ContainsFunc(everyone, func(user string) bool { return strings.Contains(string(key), user) })
			// Some rows wait for the report of a machine that is gone, which would correct its charges.
			awaiting := gone != nil || r.losesOneForGood() && r.site.Group(group) == nil && key.Table() == lossTable ||
				key.Table() == hosting.Table && r.hostsOneThatIsGone(group)
			if len(key) > 1 && !usage && !awaiting && !slices.Contains(idleRows[group], key) {
				return fmt.Errorf("%s still has the row %c %x", name, key.Table(), string(key[1:]))
			}
		}
	}
	return nil
}

func (r *run) liveRows() [][]core.Key {
	rows := make([][]core.Key, r.site.Groups())
	for group := range rows {
		rows[group] = r.sim.LiveRows(group)
	}
	return rows
}

// checkEnds checks that no hold or run is left open, and that each job ended as
// its line said that it would.
func (r *run) checkEnds(played *record.Record) error {
	for _, hold := range played.Holds {
		if hold.Released == nil {
			return fmt.Errorf("a hold of %s on %s, placed at %.3f, was never released", hold.ID, hold.Cluster, hold.Placed)
		}
	}
	for _, run := range played.Runs {
		if run.End == nil {
			return fmt.Errorf("a run of %s on %s, started at %.3f, never ended", run.ID, run.Cluster, run.Start)
		}
	}
	allowed := map[string][]string{}
	for _, line := range slices.Concat(r.trace.Lines, r.extra) {
		if line.Kind() == trace.KindJob {
			allowed[line.ID] = append(endsWithNewLimits(line, r.trace.Lines), ownEnd(line))
		}
		if line.Kind() == trace.KindJob && r.hasScripts() { // The audit holds these against what the scripts did.
			allowed[line.ID] = []string{record.Completed, record.Failed, record.Timeout}
		}
	}
	for _, submit := range played.Submits {
		allowed[submit.ID] = slices.Clone(allowed[cmp.Or(submit.Array, submit.ID)])
		// The audit judges whether a dependency, a lost node or a want of time gave cause for these.
		if len(submit.After()) > 0 {
			allowed[submit.ID] = append(allowed[submit.ID], record.Cancelled)
		}
		if submit.NoRequeue || submit.Book || submit.Deadline != nil || submit.Reservation != "" {
			allowed[submit.ID] = append(allowed[submit.ID], record.Failed)
		}
		if submit.Answer == record.Unknown || submit.Answer == record.Refused {
			allowed[submit.ID] = append(allowed[submit.ID], record.Missing)
		}
		sent := !strings.Contains(submit.Error, "not sent")
		if submit.Answer == record.Refused && sent && !fairlyRefused(played, submit) && !pastItsRight(played, submit) && !hadNoTime(played, submit) && !overItsCap(submit) &&
			!slices.Contains(r.kinds, sim.CrowdedDisk) && !slices.Contains(r.kinds, sim.FullDisk) {
			return fmt.Errorf("%s was refused: %s", submit.ID, submit.Error)
		}
	}
	for _, update := range played.Updates {
		if update.After != nil && update.Answer != record.Refused && len(update.After.After()) > 0 {
			allowed[update.ID] = append(allowed[update.ID], record.Cancelled)
		}
		if update.Settle != "" && update.Answer != record.Refused {
			allowed[update.ID] = append(allowed[update.ID], update.Settle)
		}
	}
	for _, cancel := range played.Cancels {
		allowed[cancel.ID] = append(allowed[cancel.ID], record.Cancelled)
	}
	for _, final := range played.Finals {
		if !slices.Contains(allowed[final.ID], final.State) {
			return fmt.Errorf("%s ended as %s, not as %s", final.ID, final.State, strings.Join(allowed[final.ID], " or "))
		}
	}
	return nil
}

// ownEnd returns how a job ends if nothing disturbs it.
func ownEnd(job *trace.Line) string {
	switch {
	case *job.Runtime > job.Limit:
		return record.Timeout
	case job.Exit != 0:
		return record.Failed
	}
	return record.Completed
}

// checkAppointments audits the record as if it had no faults to excuse a missed start.
func (r *run) checkAppointments(played record.Record) error {
	if r.roughness >= oneLoss {
		return nil
	}
	played.Faults = nil
	if a := audit.Check(&played).Appointments; a.Unexplained > 0 {
		return fmt.Errorf("losing one scheduler process cost a start: %s", a.Examples[0])
	}
	return checkUndecided(&played)
}
