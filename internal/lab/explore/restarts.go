package explore

import (
	"fmt"
	"slices"

	"tutti/internal/lab/record"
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
				if slices.ContainsFunc(runs, func(other record.Run) bool { return other.Attempt == attempt }) {
					ran++
				} else if mayHideRun(played, job, attempt, run.Start) {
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

// mayHideRun reports whether an attempt's start may have been ordered from an agent that
// then could not say what came of it. The attempt was over by until.
func mayHideRun(played *record.Record, job record.Submit, attempt uint32, until float64) bool {
	troubled := false
	for _, piece := range job.Pieces {
		var from float64
		if len(job.Pieces) > 1 {
			i := slices.IndexFunc(played.Holds, func(h record.Hold) bool {
				return h.ID == job.ID && h.Attempt == attempt && h.Cluster == piece.Cluster && h.Armed != nil
			})
			if i < 0 {
				return false
			}
			from = *played.Holds[i].Armed
		}
		troubled = troubled || slices.ContainsFunc(troubles(played.Faults, piece.Cluster), func(t *trouble) bool {
			return t.from <= until && t.until >= from
		})
	}
	return troubled
}
