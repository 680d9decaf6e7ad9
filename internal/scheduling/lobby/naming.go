package lobby

import (
	"maps"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// An unfinished job names the jobs in its dependencies, even those that it no longer waits for. They do not expire.

// namingGap is how often a scheduler that has not said which it names is asked again.
const namingGap = 2 * time.Second

// A naming is a round of expiry's question to the other schedulers.
type naming struct {
	token uint64
	// silent has the groups that have yet to answer.
	silent []int
	timer  timers.Timer
	done   func()
}

// Names is called with the spec and the ticket of each live job that is loaded. The ticket may be nil.
func (l *Lobby) Names(id uint64, spec *tuttiv1.JobSpec, t *rows.Ticket) {
	if t.GetAsked() != nil {
		l.names[id] = t.Asked.After
	} else if len(spec.After) > 0 {
		l.names[id] = spec.After
	}
}

// named returns the ids of a group's that this scheduler's unfinished jobs and arrays name.
func (l *Lobby) named(group int) map[uint64]bool {
	ids := map[uint64]bool{}
	add := func(after []*tuttiv1.Dependency) {
		for _, d := range after {
			if d.Job != 0 && core.GroupOf(d.Job) == group {
				ids[d.Job] = true
			}
		}
	}
	for _, after := range l.names { //nolint:gocritic // into a set
		add(after)
	}
	for _, a := range l.arrays { //nolint:gocritic // into a set
		add(l.specOf(a).After)
	}
	return ids
}

// askNames adds what every scheduler names to the round's jobs that stay, and then calls done. It waits for as long as any is away.
func (l *Lobby) askNames(r *round, done func()) {
	n := &naming{token: l.env.Random(), silent: []int{core.ParentGroup}, done: done}
	for _, cluster := range l.site.Clusters {
		if cluster.Slurm == nil {
			n.silent = append(n.silent, cluster.Group)
		}
	}
	n.silent = slices.DeleteFunc(n.silent, func(group int) bool { return group == l.group })
	r.naming = n
	maps.Copy(r.staying, l.named(l.group))
	l.repeatQuestion(n)
}

func (l *Lobby) repeatQuestion(n *naming) {
	if len(n.silent) == 0 {
		l.timers.Set(&n.timer, l.env.Now(), n.done)
		return
	}
	for _, group := range n.silent {
		l.host.Tell(l.toward(group), &wire.JobNews{Naming: &wire.JobNews_Naming{From: int32(l.group), To: int32(group), Token: n.token}})
	}
	l.timers.Set(&n.timer, l.env.Now().Add(namingGap), func() { l.repeatQuestion(n) })
}

// hearNaming answers a question, takes an answer, or passes either on.
func (l *Lobby) hearNaming(m *wire.JobNews_Naming) {
	from, r := int(m.From), l.expiry.round
	switch {
	case int(m.To) != l.group:
		l.host.Tell(l.toward(int(m.To)), &wire.JobNews{Naming: m})
	case !m.Answered:
		answer := &wire.JobNews_Naming{From: m.To, To: m.From, Token: m.Token, Answered: true, Jobs: slices.Sorted(maps.Keys(l.named(from)))}
		l.host.Tell(l.toward(from), &wire.JobNews{Naming: answer})
	case r != nil && r.naming != nil && r.naming.token == m.Token && slices.Contains(r.naming.silent, from):
		l.expiry.spare(m.Jobs...)
		r.naming.silent = slices.DeleteFunc(r.naming.silent, func(group int) bool { return group == from })
		if len(r.naming.silent) == 0 {
			l.repeatQuestion(r.naming)
		}
	}
}
