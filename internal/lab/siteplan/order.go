package siteplan

import (
	"cmp"
	"slices"
)

// frontWorkflows is how many of a cluster's waiting workflows may be agreed on.
const frontWorkflows = 256

func (j *Job) hasJointStart() bool { return j.isWorkflow() && j.Stage == Waiting }

// siteOrder returns the waiting workflows, given each cluster's queue. It reads ranks, and no start.
func (s *State) siteOrder(queues map[string][]*Job) []*Job {
	fronts, depths := map[string][]*Job{}, map[*Job]int64{}
	for cluster, queue := range queues {
		var ahead float64
		for _, j := range queue {
			depths[j] = max(depths[j], coarsen(int64(ahead)/int64(s.Site.Cluster(cluster).Size())))
			if j.hasJointStart() && len(fronts[cluster]) < frontWorkflows {
				fronts[cluster] = append(fronts[cluster], j)
			}
			if !s.isFar(j) {
				ahead += j.cost(cluster)
			}
		}
	}
	firstEverywhere := func(j *Job) bool {
		for cluster := range j.Nodes {
			if slices.Index(fronts[cluster], j) != 0 {
				return false
			}
		}
		return true
	}
	var agreed []*Job
	rest := slices.DeleteFunc(slices.Clone(s.Jobs), func(j *Job) bool { return !j.hasJointStart() })
	for i := slices.IndexFunc(rest, firstEverywhere); i >= 0; i = slices.IndexFunc(rest, firstEverywhere) {
		for cluster := range rest[i].Nodes {
			fronts[cluster] = fronts[cluster][1:]
		}
		agreed = append(agreed, rest[i])
		rest = slices.Delete(rest, i, i+1)
	}
	slices.SortFunc(rest, func(a, b *Job) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(depths[a], depths[b]), cmp.Compare(a.ID, b.ID))
	})
	return append(agreed, rest...)
}

// coarsen keeps a number's three leading binary digits.
func coarsen(n int64) int64 {
	if n < 8 {
		return n
	}
	return 2 * coarsen(n/2)
}
