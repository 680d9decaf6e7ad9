package client

import (
	"cmp"
	"context"
	"math"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// A member is a user under one account. Fair-share does not reorder one member's jobs.
type member struct{ user, account string }

func memberOf(job *tuttiv1.Summary) member { return member{job.User, job.Account} }

// sortByAge gives the order of one member's queue. It reports whether the jobs are all one member's.
func (o *ordering) sortByAge(ids []uint64) bool {
	slices.SortFunc(ids, func(a, b uint64) int {
		x, y := o.jobs[a], o.jobs[b]
		return cmp.Or(cmp.Compare(y.Priority, x.Priority), cmp.Compare(x.Submitted, y.Submitted), cmp.Compare(a, b))
	})
	return !slices.ContainsFunc(ids, func(id uint64) bool { return memberOf(o.jobs[id]) != memberOf(o.jobs[ids[0]]) })
}

// sortByStart puts queued jobs after those that keep them waiting. Fair-share and promises show in the
// reserved starts: a job that would overlap another's nodes if it started now is planned to start after it.
func (o *ordering) sortByStart(ctx context.Context, ids []uint64) {
	promised := func(id uint64) bool { return o.jobs[id].State == tuttiv1.State_STATE_PROMISED }
	if o.sortByAge(ids) && !slices.ContainsFunc(ids, promised) {
		return
	}
	starts := map[uint64]float64{}
	o.ask(ctx, ids, func(ctx context.Context, some []uint64) error {
		jobs, err := o.client.List(ctx, Filter{IDs: some, Partial: true})
		o.mu.Lock()
		defer o.mu.Unlock()
		for _, job := range jobs {
			if job.Start != 0 && !jobspec.Finished(job.State) && progress(job) != stageUnderway {
				starts[job.Id], starts[job.ArrayId] = job.Start, min(job.Start, cmp.Or(starts[job.ArrayId], job.Start))
			}
		}
		return err
	})
	slices.SortStableFunc(ids, func(a, b uint64) int {
		return cmp.Compare(cmp.Or(starts[a], math.Inf(1)), cmp.Or(starts[b], math.Inf(1)))
	})
}

// sortByStanding ranks jobs that have no place in a queue yet. Each counts its owner's usage on its first
// cluster, with that of the owner's earlier jobs, over the owner's share. A cluster that does not say counts for nothing.
func (o *ordering) sortByStanding(ctx context.Context, ids []uint64) {
	if o.sortByAge(ids) {
		return
	}
	standings, levels := map[string]map[member]*tuttiv1.Standing{}, map[uint64]float64{}
	for _, id := range ids {
		job := o.jobs[id]
		size := jobspec.Sizes(job.Where)[0]
		if standings[size.Cluster] == nil {
			standings[size.Cluster] = o.client.standingsOn(ctx, size.Cluster)
		}
		if s := standings[size.Cluster][memberOf(job)]; s.GetShare() > 0 {
			levels[id] = s.Usage / s.Share
			s.Usage += float64(size.Nodes) * job.Limit
		}
	}
	slices.SortStableFunc(ids, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(o.jobs[b].Priority, o.jobs[a].Priority), cmp.Compare(levels[a], levels[b]))
	})
}

func (c *Client) standingsOn(ctx context.Context, cluster string) map[member]*tuttiv1.Standing {
	ctx, cancel := context.WithTimeout(ctx, failoverPatience)
	defer cancel()
	standings, _ := c.Share(ctx, cluster, "") // Its jobs then go by age.
	byMember := map[member]*tuttiv1.Standing{}
	for _, s := range standings {
		byMember[member{s.User, s.Account}] = s
	}
	return byMember
}
