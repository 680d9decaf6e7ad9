package siteplan

import (
	"cmp"
	"slices"
)

// A ranking puts one cluster's queue in order, by taking the best job again and again.
type ranking struct {
	*State
	// used has each user's and account's node-seconds, with those of the jobs that have been taken.
	used map[Owner]float64
}

// queueOf returns the cluster's jobs and parts that have not started, in order of rank.
func (s *State) queueOf(cluster string) (queue []*Job) {
	r := ranking{s, map[Owner]float64{}}
	for owner, past := range s.Past[cluster] {
		r.charge(owner, past)
	}
	var left []*Job
	for _, j := range s.Jobs {
		switch {
		case j.Stage == Running && j.Preemptible:
			r.charge(j.Owner, j.cost(cluster)*s.Site.Policy.PreemptibleRate)
		case j.Stage == Running:
			r.charge(j.Owner, j.cost(cluster))
		case j.Nodes[cluster] > 0:
			left = append(left, j)
		}
	}
	hasFar := map[Owner]bool{}
	for len(left) > 0 {
		j := r.best(left, 0)
		switch {
		case !s.isFar(j):
			r.charge(j.Owner, j.cost(cluster))
		case hasFar[j.Owner]:
			r.used[j.Owner] += j.cost(cluster)
		default:
			hasFar[j.Owner] = true
		}
		queue, left = append(queue, j), slices.DeleteFunc(left, func(other *Job) bool { return other == j })
	}
	return queue
}

func (r ranking) charge(owner Owner, nodeSeconds float64) {
	for _, level := range r.levelsOf(owner) {
		r.used[level.Owner] += nodeSeconds
	}
}

// best takes jobs whose owners agree above a depth of the tree. Each branch at that depth puts up its own best.
func (r ranking) best(jobs []*Job, depth int) *Job {
	branches, standing := map[level][]*Job{}, map[*Job]float64{}
	for _, j := range jobs {
		if levels := r.levelsOf(j.Owner); depth < len(levels) {
			branches[levels[depth]] = append(branches[levels[depth]], j)
		}
	}
	if len(branches) > 0 {
		jobs = nil
	}
	for branch, below := range branches {
		j := r.best(below, depth+1)
		jobs, standing[j] = append(jobs, j), r.used[branch.Owner]/branch.shares
	}
	return slices.MinFunc(jobs, func(a, b *Job) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(standing[a], standing[b]), cmp.Compare(a.Submitted, b.Submitted), cmp.Compare(a.ID, b.ID))
	})
}

// A level is an account or a user, with its shares among its siblings.
type level struct {
	Owner
	shares float64
}

// levelsOf returns the way from the top of the tree down to a user.
func (s *State) levelsOf(user Owner) []level {
	levels := []level{{user, 1}}
	for name := user.Account; name != ""; {
		account := s.Site.Account(name)
		if name == user.Account {
			levels[0].shares = cmp.Or(account.Users[user.User], 1)
		}
		levels, name = append(levels, level{Owner{Account: name}, cmp.Or(account.Shares, 1)}), account.Parent
	}
	slices.Reverse(levels)
	return levels
}
