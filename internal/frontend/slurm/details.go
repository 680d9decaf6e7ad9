package slurm

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
	"tutti/internal/text/term"
)

// complete fetches what the rows' fields need beyond the listing.
func (c *command) complete(ctx context.Context, rows []*row, needs trait) error {
	defer term.Gather()()
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error { return c.addDetails(ctx, rows, needs) })
	if needs&needsCPUs == 0 || len(rows) == 0 {
		return all.Wait()
	}
	nodes, err := c.nodesToCount(ctx, rows)
	err = cmp.Or(all.Wait(), err)
	countResources(rows, nodes) // It reads the details too.
	return err
}

func (c *command) addDetails(ctx context.Context, rows []*row, needs trait) error {
	lacking := slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return !c.lacks(r, needs) })
	ids := make([]uint64, len(lacking))
	for i, r := range lacking {
		ids[i] = r.number()
		if needs&needsAfter != 0 && r.ArrayId != 0 && r.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY {
			ids = append(ids, r.ArrayId) //nolint:makezero // after the rows' own
		}
	}
	details, err := c.detailsOf(ctx, ids)
	for _, r := range lacking {
		r.details, r.arrayAfter = details[r.number()], details[r.ArrayId].GetAfter()
	}
	return err
}

// detailsOf does without those of the jobs that have expired since they were listed.
func (c *command) detailsOf(ctx context.Context, ids []uint64) (map[uint64]*tuttiv1.Details, error) {
	details, err := c.Details(ctx, ids)
	if refusedAs(err, connect.CodeOutOfRange) {
		c.say("warning", err.Error())
		err = nil
	}
	return details, err
}

// lacks reports whether a row needs its job's details. A folded one shows its array's throttle.
func (c *command) lacks(r *row, needs trait) bool {
	return needs&needsJob != 0 || len(r.tasks) > 1 ||
		needs&needsPiece != 0 && r.Piece == nil ||
		needs&needsPaths != 0 && (c.Admin() || r.User == c.User()) ||
		needs&needsAfter != 0 && r.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY
}
