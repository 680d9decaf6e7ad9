package slurm

import (
	"context"
	"maps"
	"slices"
	"sync"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

// A reach says how much to ask the schedulers for. Jobs that are named by id come
// whether or not they have finished.
type reach struct {
	needs trait
	// finished adds the jobs that were unfinished at some time in the period.
	finished bool
	period
	// stateless takes a workflow even if a cluster that knows its state is out of reach.
	stateless bool
}

func (s *selection) fetchOnce(ctx context.Context, c *command, how reach) ([]*tuttiv1.Summary, error) {
	defer term.Gather()()
	filter := client.Filter{User: only(s.users), SkipEstimates: how.needs&needsEstimate == 0, Pieces: how.needs&needsPiece != 0, Partial: how.stateless}
	if !s.everywhere() {
		filter.Schedulers = append(slices.DeleteFunc(slices.Clone(s.clusters), isPartners), site.ParentName)
		filter.Clusters = s.clusters
	}
	if len(s.references) > 0 {
		// An id that matches no filter must not be taken for one that was never given out.
		filter.User = ""
	}
	filter.IDs = s.ids()
	var mu sync.Mutex
	filter.Expired = func(jobs []*tuttiv1.Expired) {
		mu.Lock()
		defer mu.Unlock()
		for _, job := range jobs {
			c.say("warning", jobspec.ExpiredError(job).Message())
		}
	}
	if len(filter.IDs) > 0 || !how.finished {
		return c.List(ctx, filter)
	}
	name := only(s.names)
	if s.anyCase {
		name = ""
	}
	return c.Jobs(ctx, client.Search{
		User: filter.User, Account: only(s.accounts), Name: name, Since: how.from, ByRecorded: true, Schedulers: filter.Schedulers,
		Estimates: !filter.SkipEstimates, Pieces: filter.Pieces, Clusters: filter.Clusters, SubmittedBefore: how.until,
		Expired: func(until float64) {
			c.say("warning", "some jobs up to "+moments("")(until)+" have expired, and are left out")
		},
	})
}

func (s *selection) ids() []uint64 { return slices.Sorted(maps.Keys(s.references)) }

func only(words list) string {
	if len(words) != 1 {
		return ""
	}
	return words[0]
}

// sectionOf returns the cluster under which a row is listed, or "" if it is on none that is wanted.
// A job with a choice is in all of its partitions until that is made. By its id, -M finds it under
// any of its clusters even then, since sbatch has named one of them.
func (s *selection) sectionOf(r *row) string {
	if s.scope.admits(r.cluster) {
		return r.cluster
	}
	if r.Choices == "" || !jobspec.Undecided(r.Summary) && (len(s.references) == 0 || !s.partitions.admits(r.cluster)) {
		return ""
	}
	others := jobspec.ClustersIn(r.Choices, r.piece)
	if i := slices.IndexFunc(others, s.scope.admits); i >= 0 {
		return others[i]
	}
	return ""
}

// locates gives a row its section, and reports whether it is admitted there.
func (s *selection) locates(r *row) bool {
	r.section = s.sectionOf(r)
	return s.admits(r)
}

// rows returns a row for each selected piece for which keep is true.
func (s *selection) rows(c *command, jobs []*tuttiv1.Summary, keep func(*row) bool) []*row {
	rows, store := make([]*row, 0, len(jobs)), make([]row, 0, len(jobs))
	for _, job := range jobs {
		sizes := jobspec.Sizes(job.Where)
		for i, size := range sizes {
			store = append(store, row{Summary: job, cluster: size.Cluster, size: size.Nodes, piece: i, pieces: len(sizes), now: float64(c.now.Unix())})
			r := &store[len(store)-1]
			if s.locates(r) && keep(r) {
				rows = append(rows, r)
			}
		}
	}
	return rows
}
