package explore

import (
	"fmt"
	"slices"
	"strings"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// urgentSeeds is a bit of the seed. With it, most jobs are preemptible, and one more user submits urgent ones.
const urgentSeeds = 1 << 50

const (
	hurrier = "hal"
	// hurrierAccount has a right that a few long jobs use up.
	hurrierAccount = "\n[[account]]\nname = \"shift\"\nusers = [\"" + hurrier + "\"]\nurgent_node_hours = 0.4\n"
)

func (r *run) hasUrgency() bool {
	return r.seed&urgentSeeds != 0 && !hasRelays(r.seed) && r.seed&focusedSeeds == 0
}

// addUrgency gives each urgent job the shape of one of the trace's. It comes while another is likely to be running.
func addUrgency(t *trace.Trace, d dice) *trace.Trace {
	jobs := slices.DeleteFunc(slices.Clone(t.Lines), func(l *trace.Line) bool { return l.Kind() != trace.KindJob || l.Book })
	lines, share := slices.Clone(t.Lines), pick(d, 0.5, 0.9, 1)
	for _, job := range jobs {
		if job.Preemptible = !job.NoRequeue && d.chance(share); !job.Preemptible {
			continue
		}
		if job.Grace == nil && d.chance(0.7) {
			job.Grace = new(pick(d, 0, 2, 8, 20.0))
		}
		// Only a run that is far from its limit is worth stopping.
		plain := !slices.ContainsFunc(t.Lines, func(l *trace.Line) bool { return l.Update == job.ID }) &&
			!slices.ContainsFunc(job.Pieces, func(p trace.Piece) bool { return p.Limit != 0 })
		if plain && *job.Runtime < job.Limit && !trace.HasChoice(job.Pieces) && d.chance(0.6) {
			more := d.seconds(5, 30)
			job.Limit, job.Runtime = job.Limit+3*more, new(*job.Runtime+more)
		}
	}
	var at float64
	for i := range d.between(1, 5) {
		if i == 0 || d.chance(0.7) { // The others come together.
			at = max(0, pick(d, jobs...).At) + d.scale(0.01, 10)
		}
		model := pick(d, jobs...)
		job := &trace.Line{
			At: at, ID: fmt.Sprint("u", i+1), User: hurrier, Account: "shift", Urgent: true,
			Limit: model.Limit, Runtime: model.Runtime, Exit: model.Exit, Pieces: slices.Clone(model.Pieces), FixedStart: d.chance(0.05),
		}
		if d.chance(0.2) {
			job.Begin = new(at + d.seconds(1, 40))
		}
		if lines = append(lines, job, &trace.Line{At: at + d.scale(0.01, 25), Status: job.ID}); d.chance(0.15) {
			lines = append(lines, &trace.Line{At: at + d.scale(0.001, 25), Cancel: job.ID})
		}
	}
	return inOrder(lines, t.Stop)
}

// timePreempted bounds how much longer the jobs need, if each urgent one costs every preemptible one a run.
func timePreempted(lines []*trace.Line) (seconds float64) {
	var urgent float64
	for _, l := range lines {
		if l.Preemptible {
			seconds = max(seconds, min(l.Limit, *l.Runtime+1500))
		} else if l.Urgent || l.Reservation != "" {
			urgent++
		}
	}
	return 2 * urgent * seconds
}

// pastItsRight reports whether a job was refused for that. The audit judges those that were not.
func pastItsRight(played *record.Record, submit record.Submit) bool {
	var asked float64
	for _, other := range played.Submits {
		for _, piece := range other.Pieces {
			for _, option := range piece.Options() {
				if other.Urgent && *other.Sent <= submit.Replied {
					asked += float64(max(option.Nodes, option.MaxNodes)) * (max(option.Limit, other.Limit) + max(option.PrepareLimit, piece.PrepareLimit))
				}
			}
		}
	}
	return submit.Urgent && asked > 3600*played.Site.UrgentNodeHours[submit.Account] && strings.Contains(submit.Error, "urgent_node_hours")
}

// leastRebate returns what fair-share surely leaves out of a preemptible job's charge. One that has been preempted may come to pay in full.
func leastRebate(played *record.Record, job record.Submit, charged float64) float64 {
	if slices.ContainsFunc(played.Runs, func(run record.Run) bool { return run.ID == job.ID && run.Outcome == record.Preempted }) {
		return 0
	}
	return charged * (1 - played.Site.PreemptibleRate)
}

// emptied bounds what the owner of the urgent jobs is charged for the runs that were preempted. A workflow's parts
// at other sites are free, and a fault may end a victim in some other way.
func emptied(played *record.Record) (least, most float64) {
	for _, job := range played.Submits {
		for _, run := range played.Runs {
			if !job.Preemptible || run.ID != job.ID {
				continue
			}
			smallest, largest := portionsIn(played, run.Cluster)
			most += largest * float64(run.Count) * (*run.End - run.Start + 60 + overtime)
			if run.Outcome == record.Preempted && (len(job.Pieces) == 1 || job.Hosts == nil) && len(played.Faults) == 0 {
				least += smallest * float64(run.Count) * max(0, *run.End-run.Start-rounding)
			}
		}
	}
	return least, most
}
