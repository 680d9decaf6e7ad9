package explore

import (
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// campaignSeeds is a bit of the seed. With it, jobs have graces, and are requeued and given more time.
const campaignSeeds = 1 << 46

// addCampaigns has dice of its own, so the rest of the seed is as it would be without it.
func addCampaigns(t *trace.Trace, d dice) *trace.Trace {
	graces, requeues, limits := pick(d, 0, 0.4, 0.8), pick(d, 0, 0.3, 0.6), pick(d, 0, 0.4, 0.8)
	lines := slices.Clone(t.Lines)
	for _, job := range t.Lines {
		if job.Kind() != trace.KindJob || job.Book || slices.ContainsFunc(job.Pieces, func(p trace.Piece) bool { return p.Limit != 0 || p.Or != nil }) {
			continue
		}
		if d.chance(graces) {
			job.Grace = new(pick(d, 0, 2, 8, 20, 45.0))
		}
		later := func() float64 { return max(job.At, 0) + d.seconds(0, 20) }
		for p := requeues; d.chance(p); p /= 2 {
			lines = append(lines, &trace.Line{At: later(), Update: job.ID, Requeue: true})
		}
		if d.chance(limits) {
			if *job.Runtime > job.Limit && *job.Runtime <= 8 && slices.ContainsFunc(job.Pieces, func(p trace.Piece) bool { return p.Needs != nil }) {
				job.Runtime = new(9.0) // It was to run out, and so has no time for its waits.
			}
			job.Limit = max(job.Limit, 8)
			job.Runtime = new(pick(d, *job.Runtime, job.Limit+d.seconds(1, 30)))
			lines = append(lines, &trace.Line{At: later(), Update: job.ID, Limit: job.Limit + d.seconds(3, 25)})
		}
	}
	return inOrder(lines, t.Stop)
}

// timeAdded returns how much longer the jobs may need for their graces and updates, if they run one after another.
func timeAdded(lines []*trace.Line) (seconds float64) {
	for _, job := range lines {
		if job.Kind() != trace.KindJob {
			continue
		}
		if job.Grace != nil {
			seconds += float64(max(1, job.Tasks)) * *job.Grace
		}
		seconds += float64(max(1, job.Tasks)) * float64(job.Retries) * (min(job.Limit, *job.Runtime+1500) + recoveryTime)
		for _, l := range lines {
			if l.Update == job.ID && (l.Requeue || l.Limit != 0) {
				seconds += float64(max(1, job.Tasks)) * min(max(job.Limit, l.Limit), *job.Runtime+1500)
			}
		}
	}
	return seconds + timePreempted(lines)
}

// endsWithNewLimits returns how a job ends with each limit that it may have been given.
func endsWithNewLimits(job *trace.Line, lines []*trace.Line) (ends []string) {
	for _, l := range lines {
		if l.Update == job.ID && l.Limit != 0 {
			ends = append(ends, ownEnd(&trace.Line{Runtime: job.Runtime, Limit: l.Limit, Exit: job.Exit}))
		}
	}
	return ends
}

// requeuesOf counts the requests for another run of a job that may have been granted.
func requeuesOf(played *record.Record, id string) (count uint32) {
	for _, u := range played.Updates {
		if u.ID == id && u.Requeue && u.Answer != record.Refused {
			count++
		}
	}
	return count
}
