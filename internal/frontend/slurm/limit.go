package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// A limitChange sets a time limit, or with a sign adds to it or takes from it.
type limitChange struct {
	sign   float64
	amount time.Duration
}

// parseUpdate reads the words of an update, such as JobId=17001 TimeLimit=+30.
func parseUpdate(words []string) (jobs list, change limitChange, _ error) {
	for _, word := range words {
		key, value, _ := strings.Cut(word, "=")
		// TimeLimit+=30 means TimeLimit=+30.
		if bare := strings.TrimRight(key, "+-"); bare != key {
			key, value = bare, key[len(bare):]+value
		}
		switch expanded(strings.ToLower(key), []string{"jobid", "timelimit"}) {
		case "jobid":
			jobs = splitList(value)
		case "timelimit":
			change.sign = map[string]float64{"+": 1, "-": -1}[value[:min(1, len(value))]]
			if change.sign != 0 {
				value = value[1:]
			}
			var err error
			if change.amount, err = sbatch.ParseLimit(value); err != nil || change.sign != 0 && change.amount > units.MaxDuration {
				return nil, change, fmt.Errorf("Invalid TimeLimit value %.40q", word) //nolint:staticcheck // Slurm's words
			}
		default:
			return nil, change, fmt.Errorf("only a job's TimeLimit and Dependency can be updated, not %.40q", key)
		}
	}
	if change.amount == 0 {
		return nil, change, errors.New("give the change, as in: scontrol update JobId=17001 TimeLimit=2:00:00")
	}
	return jobs, change, nil
}

func (c *command) updateLimits(ctx context.Context, s *selection, words []string) error {
	jobs, change, err := parseUpdate(words)
	if err != nil {
		return err
	}
	s.jobs, s.tasksApart = jobs, change.sign != 0
	return c.update(ctx, s, func(ids []uint64) error {
		type target struct {
			id    uint64
			limit float64
		}
		targets, err := client.ChangeAll(ctx, patience, func(ctx context.Context, id uint64) (target, error) {
			limit, err := change.limitFor(ctx, c.Client, id)
			return target{id, limit}, updateError(id, err)
		}, ids)
		byLimit := map[float64][]uint64{}
		for _, t := range targets {
			byLimit[t.limit] = append(byLimit[t.limit], t.id)
		}
		for _, limit := range slices.Sorted(maps.Keys(byLimit)) {
			err = errors.Join(err, c.change(ctx, &tuttiv1.ChangeRequest{Ids: byLimit[limit], Limit: &limit}, updateError))
		}
		return err
	})
}

func (change limitChange) limitFor(ctx context.Context, c *client.Client, id uint64) (float64, error) {
	if change.sign == 0 && change.amount <= units.MaxDuration {
		return change.amount.Seconds(), nil
	}
	job, err := c.Peek(ctx, id)
	switch {
	case err != nil:
		return 0, err
	case change.sign != 0 && limitsDiffer(job):
		return 0, errors.New("its pieces have different time limits, and a new one would be that of them all; give it without + or -")
	case change.sign != 0:
		return job.Summary.Limit + change.sign*change.amount.Seconds(), nil
	}
	// UNLIMITED is the longest that all its clusters allow.
	var clusters []string
	for _, piece := range job.Spec.Pieces {
		clusters = append(clusters, piece.Cluster)
	}
	limits, err := longestLimits(ctx, c, clusters)
	if err != nil {
		return 0, err
	}
	return slices.Min(limits), nil
}

func limitsDiffer(job *tuttiv1.Job) bool {
	pieces, limits := job.Asked, map[float64]bool{}
	if pieces == nil {
		pieces = job.Spec.Pieces
	}
	for _, piece := range pieces {
		for _, option := range jobspec.Options(piece) {
			limits[cmp.Or(option.Limit, piece.Limit)] = true
		}
	}
	return len(limits) > 1
}
