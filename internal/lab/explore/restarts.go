package explore

import (
	"fmt"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// checkRestarts holds what each run was told of earlier ones against what ran. The count
// must take in every attempt that ran, and no other unless a fault could have hidden a run.
func checkRestarts(played *record.Record) error {
	runsOf := map[string][]record.Run{}
	for _, run := range played.Runs {
		runsOf[run.ID] = append(runsOf[run.ID], run)
	}
	for _, job := range played.Submits {
		runs := runsOf[job.ID]
		for _, run := range runs {
			var ran, unsure uint32
			for attempt := uint32(1); attempt < run.Attempt; attempt++ {
				started := slices.ContainsFunc(runs, func(other record.Run) bool { return other.Attempt == attempt })
				if started && !hadNoScript(played, job, attempt) {
					ran++
				} else if started || mayHideRun(played, job, attempt, run.Start) {
					unsure++
				}
			}
			if run.Restarts < ran || run.Restarts > ran+unsure {
				return fmt.Errorf("attempt %d of %s was told of %d earlier runs, but there were %d, and %d in doubt", run.Attempt, run.ID, run.Restarts, ran, unsure)
			}
			if slices.ContainsFunc(runs, func(other record.Run) bool { return other.Attempt == run.Attempt && other.Restarts != run.Restarts }) {
				return fmt.Errorf("the pieces of attempt %d of %s were told of different numbers of earlier runs", run.Attempt, run.ID)
			}
		}
	}
	return nil
}

// hadNoScript reports whether a job has scripts, of which none began in an attempt.
func hadNoScript(played *record.Record, job record.Submit, attempt uint32) bool {
	return played.Processes != nil && !slices.ContainsFunc(played.Processes, func(p record.Process) bool {
		return p.ID == job.ID && p.Attempt == attempt && p.Kind == record.Script && p.Begun != nil
	})
}

// mayHideRun reports whether an attempt's start may have been ordered from an agent that
// then could not say what came of it. The attempt was over by until.
func mayHideRun(played *record.Record, job record.Submit, attempt uint32, until float64) bool {
	troubled := func(cluster string, from float64) bool {
		return slices.ContainsFunc(troubles(played.Faults, cluster), func(t *trouble) bool { return t.from <= until && t.until >= from })
	}
	if !job.ForParent() {
		return troubled(job.Pieces[0].Cluster, 0)
	}
	armed := slices.DeleteFunc(slices.Clone(played.Holds), func(h record.Hold) bool { return h.ID != job.ID || h.Attempt != attempt || h.Armed == nil })
	for _, piece := range job.Pieces {
		isArmed := func(option trace.Piece) bool {
			return slices.ContainsFunc(armed, func(h record.Hold) bool { return h.Cluster == option.Cluster })
		}
		if !slices.ContainsFunc(piece.Options(), isArmed) {
			return false
		}
	}
	return slices.ContainsFunc(armed, func(h record.Hold) bool { return troubled(h.Cluster, *h.Armed) })
}
