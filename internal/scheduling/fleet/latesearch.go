package fleet

import (
	"slices"

	"tutti/internal/contract/timers"
)

// While a whole cluster is silent, nobody can look for receipts, and fences are lifted without that. Their jobs may then
// run elsewhere. They must not run here before the looks, so machines that return take no work until those are answered.

type lateSearch struct {
	// unsought has the lost shares that still need looks.
	unsought []*share
	// unanswered counts each agent's, and withheld lists the agents whose nodes wait for them all.
	unanswered map[*peer]int
	withheld   []*peer
	timer      timers.Timer
}

// nobodyCanLook reports whether no agent is in touch, though all have had time to find this leader.
func (f *Fleet) nobodyCanLook() bool {
	f.keepWatch()
	return f.hearing.inReach == 0 && f.Settled() && f.env.Now() >= f.hearing.heardBy
}

// noteUnsought comes before a share's fence is lifted.
func (f *Fleet) noteUnsought(s *share) {
	if s == s.run.lostLead && s.mayHaveReceipt() && !s.run.pastCaring() && f.nobodyCanLook() {
		s.row.Unsought, s.asks, f.search.unsought = true, 0, append(f.search.unsought, s)
	}
}

// lookBeforeWork follows an agent's inventory.
func (f *Fleet) lookBeforeWork(p *peer) {
	v := &f.search
	v.unsought = slices.DeleteFunc(v.unsought, func(s *share) bool { return s.agent.lost[s.row.Id] != s })
	if len(v.unsought) == 0 {
		return
	}
	if v.unanswered == nil {
		v.unanswered = map[*peer]int{}
	}
	for _, s := range v.unsought {
		if s.asks < lookers && s.untold() && s.mayHaveReceipt() {
			f.askForReceipt(p, s)
			s.looks, s.asks = s.looks+1, s.asks+1
			v.unanswered[p]++
		}
	}
	if len(v.unanswered) == 0 {
		return
	}
	v.withheld = append(v.withheld, p)
	f.pool.setOpen(p.number, false)
	if !v.timer.Pending() {
		f.timers.Set(&v.timer, f.env.Now().Add(mostLookPatience), f.endLateSearch)
	}
}

func (f *Fleet) hearLateLook(p *peer) {
	v := &f.search
	if v.unanswered[p] > 1 {
		v.unanswered[p]--
	} else if delete(v.unanswered, p); len(v.unanswered) == 0 && v.withheld != nil {
		f.endLateSearch()
	}
}

func (f *Fleet) endLateSearch() {
	v := &f.search
	for _, p := range v.withheld {
		f.pool.setOpen(p.number, p.state == present)
	}
	f.timers.Stop(&v.timer)
	v.withheld, v.unanswered = nil, nil
	v.unsought = slices.DeleteFunc(v.unsought, func(s *share) bool {
		if s.row.Unsought = s.asks < lookers; !s.row.Unsought && s.agent.lost[s.row.Id] == s {
			f.saveShare(s)
		}
		return !s.row.Unsought
	})
}
