package site

import (
	"slices"
	"time"

	"tutti/internal/text/tomlfile"
	"tutti/internal/text/units"
)

// A Cap bounds the jobs of a user, or of an account with those below it. Zero is no bound.
type Cap struct {
	// One of these is set.
	User, Account string
	// JobNodes and JobLimit are for one job, on all its clusters.
	JobNodes int
	JobLimit time.Duration
	// Nodes is for all the jobs at once, on each cluster.
	Nodes int
}

// Holder names the user or the account.
func (c Cap) Holder() string {
	if c.Account != "" {
		return "the account " + c.Account
	}
	return c.User
}

// caps has the users' usual cap, and the own ones of some.
type caps struct {
	usual  Cap
	byUser map[string]Cap
}

func withCapKeys(keys ...string) []string {
	return slices.Concat(keys, []string{"max_job_nodes", "max_job_limit", "max_nodes"})
}

// Caps returns those that apply to a job: its user's, and then its account's and upwards.
func (s *Site) Caps(user, account string) (list []Cap) {
	own, listed := s.Policy.caps.byUser[user]
	if !listed {
		own = s.Policy.caps.usual
	}
	if own != (Cap{}) {
		own.User = user
		list = append(list, own)
	}
	for a := s.accounts[account]; a != nil; a = s.accounts[a.Parent] {
		if own = a.Cap; own != (Cap{}) {
			own.Account = a.Name
			list = append(list, own)
		}
	}
	return list
}

func readCap(t tomlfile.Table, c Cap) Cap {
	count := func(key string, n *int) {
		if t.Has(key) {
			*n = t.Int(key, 1, 1e9)
		}
	}
	count("max_job_nodes", &c.JobNodes)
	count("max_nodes", &c.Nodes)
	c.JobLimit = readSpan(t, "max_job_limit", c.JobLimit, time.Second, 3650*units.Day)
	return c
}

func readCaps(policy tomlfile.Table) caps {
	all, users := caps{readCap(policy, Cap{}), map[string]Cap{}}, policy.Table("users")
	for _, user := range users.Keys() {
		all.byUser[user] = readCap(users.Table(user), all.usual)
	}
	return all
}
