package lobby

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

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

// named finds, off the loop, the ids of a group's that this scheduler's unfinished jobs and arrays name. Whatever comes to be named
// meanwhile is spared as it is vetted. It calls done with the ids in order, or else with the error of the archive.
func (l *Lobby) named(group int, done func([]uint64, error)) {
	lists, arrays := slices.Collect(maps.Values(l.names)), slices.Collect(maps.Keys(l.arrays)) //nolint:gocritic // into a set
	var ids []uint64
	var err error
	l.env.Browse(func(archive core.Archive) { ids, err = namedBy(lists, arrays, archive, group) }, func() { done(ids, err) })
}

func namedBy(lists [][]*tuttiv1.Dependency, arrays []uint64, archive core.Archive, group int) ([]uint64, error) {
	ids := map[uint64]bool{}
	add := func(after []*tuttiv1.Dependency) {
		for _, d := range after {
			if d.Job != 0 && core.GroupOf(d.Job) == group {
				ids[d.Job] = true
			}
		}
	}
	for _, after := range lists {
		add(after)
	}
	slices.Sort(arrays)
	for _, id := range arrays {
		spec := &tuttiv1.JobSpec{}
		if err := archive.Find(core.NumberKey(specTable, id), func(value []byte) error { return proto.Unmarshal(value, spec) }); err != nil {
			return nil, err
		}
		add(spec.After)
	}
	return slices.Sorted(maps.Keys(ids)), nil
}

// otherLobbies returns the site's other groups that have jobs of their own.
func (l *Lobby) otherLobbies() []int {
	groups := []int{core.ParentGroup}
	for _, cluster := range l.site.Clusters {
		if cluster.Slurm == nil {
			groups = append(groups, cluster.Group)
		}
	}
	return slices.DeleteFunc(groups, func(group int) bool { return group == l.group })
}

// askNames adds what every scheduler names to the round's jobs that stay, and then calls done. It waits for as long as any is away.
func (l *Lobby) askNames(r *round, done func()) {
	n := &naming{token: l.env.Random(), silent: l.otherLobbies(), done: done}
	r.naming = n
	l.named(l.group, func(ids []uint64, err error) {
		if err != nil {
			l.awaitRound()
			return
		}
		l.expiry.spare(ids...)
		l.repeatQuestion(n)
	})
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

// answerNaming ignores a scheduler's question while it works on another of its own. That will be repeated.
func (l *Lobby) answerNaming(m *wire.JobNews_Naming) {
	e, from := &l.expiry, int(m.From)
	if slices.Contains(e.answering, from) {
		return
	}
	e.answering = append(e.answering, from)
	l.named(from, func(ids []uint64, err error) {
		e.answering = slices.DeleteFunc(e.answering, func(group int) bool { return group == from })
		if err == nil {
			l.host.Tell(l.toward(from), &wire.JobNews{Naming: &wire.JobNews_Naming{From: m.To, To: m.From, Token: m.Token, Answered: true, Jobs: ids}})
		}
	})
}

// hearNaming answers a question, takes an answer, or passes either on.
func (l *Lobby) hearNaming(m *wire.JobNews_Naming) {
	from, r := int(m.From), l.expiry.round
	switch {
	case int(m.To) != l.group:
		l.host.Tell(l.toward(int(m.To)), &wire.JobNews{Naming: m})
	case m.Restored:
		l.hearOfMet(m)
	case !m.Answered:
		l.answerNaming(m)
	case r != nil && r.naming != nil && r.naming.token == m.Token && slices.Contains(r.naming.silent, from):
		l.expiry.spare(m.Jobs...)
		r.naming.silent = slices.DeleteFunc(r.naming.silent, func(group int) bool { return group == from })
		if len(r.naming.silent) == 0 {
			l.repeatQuestion(r.naming)
		}
	}
}
