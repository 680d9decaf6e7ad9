package slurm

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/term"
)

// complete fetches what the rows' fields need beyond the listing.
func (c *command) complete(ctx context.Context, rows []*row, needs trait) error {
	defer term.Gather()()
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error { return c.addDetails(ctx, rows, needs) })
	if needs&needsCPUs != 0 && len(rows) > 0 {
		all.Go(func() error { return c.countCPUs(ctx, rows) })
	}
	return all.Wait()
}

func (c *command) addDetails(ctx context.Context, rows []*row, needs trait) error {
	lacking := slices.DeleteFunc(slices.Clone(rows), func(r *row) bool { return !c.lacks(r, needs) })
	ids := make([]uint64, len(lacking))
	for i, r := range lacking {
		ids[i] = r.number()
	}
	details, err := c.Details(ctx, ids)
	for _, r := range lacking {
		r.details = details[r.number()]
	}
	return err
}

// lacks reports whether a row needs its job's details. A folded one shows its array's throttle.
func (c *command) lacks(r *row, needs trait) bool {
	return needs&needsJob != 0 || len(r.tasks) > 1 ||
		needs&needsPiece != 0 && r.Piece == nil ||
		needs&needsPaths != 0 && (c.Admin() || r.User == c.User()) ||
		needs&needsAfter != 0 && r.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY
}

// countCPUs counts those of a job's nodes, which it has whole. Until they are
// named, it counts on the cluster's smallest. So it does for a node that is gone, if the job has no count of its own.
func (c *command) countCPUs(ctx context.Context, rows []*row) error {
	var clusters []string
	for _, r := range rows {
		if !slices.Contains(clusters, r.cluster) {
			clusters = append(clusters, r.cluster)
		}
	}
	nodes, err := c.nodes(ctx, clusters)
	byName, least := make(map[string]int, len(nodes)), map[string]int{}
	for _, n := range nodes {
		byName[n.name] = n.cpus()
		if least[n.cluster] == 0 || n.cpus() < least[n.cluster] {
			least[n.cluster] = n.cpus()
		}
	}
	for _, r := range rows {
		r.cpus = r.size * least[r.cluster]
		if r.piece < len(r.Cpus) && r.Cpus[r.piece] > 0 {
			r.cpus = int(r.Cpus[r.piece])
		} else if r.hosts() != "" {
			names, _ := hostlist.Expand(r.hosts()) // the scheduler wrote it
			r.cpus = 0
			for _, name := range names {
				r.cpus += cmp.Or(byName[name], least[r.cluster])
			}
		}
	}
	return err
}
