package slurmsim

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

// An association is an account, or a user in one.
type association struct {
	shares float64
	// usage is in CPU-seconds, and decays. An account's includes all below it.
	usage    float64
	parent   *association
	children []*association
	// level is its part of its siblings' shares over its part of their usage, and factor a user's place among all, up to 1.
	level, factor float64
	isUser        bool
}

// A fairTree is Slurm's database of who may use what, ranked by its Fair Tree algorithm.
type fairTree struct {
	root association
	// named has an account by its name and "", and a user by the account's name and their own.
	named map[[2]string]*association
	users int
	// homes has the first account that each user was added to.
	homes map[string]string
}

// AddAccounts adds those of a site file, with their users. A user's first account is their default.
func (c *Cluster) AddAccounts(accounts []site.Account) {
	var add func(parent string)
	add = func(parent string) {
		for _, a := range accounts {
			if a.Parent == parent {
				c.tree.find(a.Name, "", c.tree.account(parent), a.Shares)
				add(a.Name)
			}
		}
	}
	add("")
	for _, a := range accounts {
		for _, user := range slices.Sorted(maps.Keys(a.Users)) {
			c.tree.find(a.Name, user, c.tree.account(a.Name), a.Users[user])
			c.tree.homes[user] = cmp.Or(c.tree.homes[user], a.Name)
		}
	}
}

// Expect adds the owner of a job with one share, unless they are known. Any other is added by their first job,
// but a user's factor depends on how many there are.
func (c *Cluster) Expect(user, account string) { c.tree.user(user, c.accountOf(user, account)) }

// accountOf returns the account that a job is charged to. A user who has none stands at the top, beside the accounts.
func (c *Cluster) accountOf(user, named string) string {
	if named == user {
		named = "" // That is Tutti's way to name none.
	}
	return cmp.Or(named, c.tree.homes[user])
}

func (t *fairTree) account(name string) *association {
	if name == "" {
		return &t.root
	}
	return t.find(name, "", &t.root, 1)
}

func (t *fairTree) user(name, account string) *association {
	return t.find(account, name, t.account(account), 1)
}

func (t *fairTree) find(account, user string, parent *association, shares float64) *association {
	a := t.named[[2]string{account, user}]
	if a == nil {
		a = &association{shares: shares, parent: parent, factor: 1, isUser: user != ""}
		t.named[[2]string{account, user}], parent.children = a, append(parent.children, a)
		if user != "" {
			t.users++
		}
	}
	return a
}

// age multiplies all usage below an association, and works out the levels there.
func (a *association) age(decay float64) {
	a.usage *= decay
	var shares float64
	for _, child := range a.children {
		child.age(decay)
		shares += child.shares
	}
	for _, child := range a.children {
		if child.level = math.Inf(1); child.shares == 0 {
			child.level = 0
		} else if child.usage > 0 {
			child.level = child.shares / shares / (child.usage / a.usage)
		}
	}
}

// rank gives the users their factors, depth first by level. Equals share a place, and equal accounts are taken as one.
func (t *fairTree) rank() {
	place, left := t.users, t.users
	var visit func(siblings []*association, tied bool)
	visit = func(siblings []*association, tied bool) {
		slices.SortStableFunc(siblings, func(a, b *association) int {
			if a.level == b.level && a.isUser && !b.isUser {
				return -1
			} else if a.level == b.level && b.isUser && !a.isUser {
				return 1
			}
			return cmp.Compare(b.level, a.level)
		})
		for i := 0; i < len(siblings); i++ {
			a := siblings[i]
			if i > 0 {
				tied = a.level == siblings[i-1].level
			}
			if a.isUser {
				if !tied {
					place = left
				}
				a.factor, left = float64(place)/float64(t.users), left-1
				continue
			}
			below := slices.Clone(a.children)
			for ; i+1 < len(siblings) && siblings[i+1].level == a.level; i++ {
				below = append(below, siblings[i+1].children...)
			}
			visit(below, tied)
		}
	}
	visit(slices.Clone(t.root.children), false)
}

// charge adds what a job has used since it was last charged.
func (c *Cluster) charge(j *job, until core.Time) {
	var cpus int
	for _, n := range j.Nodes {
		cpus += c.classOf(n).CPUs
	}
	used := float64(cpus) * max(0, until.Sub(max(j.Start, j.charged)).Seconds())
	for a := j.association; a != nil; a = a.parent {
		a.usage += used
	}
	j.charged = until
}

// priority is a pending job's. One whose begin time has not come gains no age.
func (c *Cluster) priority(j *job) int64 {
	switch m := c.Conf.Multifactor; {
	case m != nil:
		size := float64(j.Size) / float64(c.Nodes)
		if m.FavorSmall {
			size = float64(c.Nodes-j.Size+1) / float64(c.Nodes)
		}
		age := min(1, max(0, float64(c.now()-j.Eligible)/float64(m.MaxAge)))
		if j.Label != "" && j.ticket == nil {
			age = 0
		}
		return max(1, int64(m.Age*age+m.FairShare*j.association.factor+m.JobSize*size))
	case c.Priorities != nil:
		return c.Priorities[j.owner]
	}
	return math.MaxUint32 - int64(j.ID)
}

func byRank(a, b *job) int {
	return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(a.ID, b.ID))
}

// reprioritise is what Slurm does each PriorityCalcPeriod. In between, no job's priority changes.
func (c *Cluster) reprioritise(m *Multifactor) {
	for i := range c.jobs {
		if j := &c.jobs[i]; j.State == bridge.Running {
			c.charge(j, c.now())
		}
	}
	c.tree.root.age(math.Exp2(-float64(m.CalcPeriod) / float64(m.HalfLife)))
	c.tree.rank()
	for j := range c.everyJob {
		if j.State < bridge.Running {
			j.Priority = c.priority(j)
		}
	}
	slices.SortFunc(c.queue, byRank)
	c.changes.jobs++
}
