package child

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/planner"
)

// whatIfs are the parent's questions about when a part would start, if it were submitted. Each needs a plan as far as an entry that is
// queued only for one pass, and that reserves nothing. One such plan is made at a time, and the questions that come
// meanwhile all share the next. So their number adds no work beside the loop, and nobody waits for more than two plans.
type whatIfs struct {
	// plans have yet to end. The first has begun if running is set.
	plans   []*whatIfPlan
	running bool
	later   []laterAsk
}

type whatIfPlan struct {
	*fullPlan
	fill   func()
	wanted map[*planner.Entry]bool
	// answers has a step for each of those.
	answers []func()
	// open is set until the end of the batch that took its inputs.
	open bool
}

type laterAsk struct {
	*wire.Ask
	session uint64
	came    core.Time
}

func (c *Child) putOffWhatIf(m *wire.Ask) bool {
	w := &c.whatIfs
	if len(w.plans) > 0 {
		w.later = append(w.later, laterAsk{m, c.link.session, c.env.Now()})
	}
	return len(w.plans) > 0
}

// estimateExactly answers for an entry that is queued only for the moment, in a later batch.
func (c *Child) estimateExactly(e *planner.Entry, use func(estimate)) {
	w := &c.whatIfs
	if last := len(w.plans) - 1; last < 0 || !w.plans[last].open || w.plans[last].version != c.planner.Version() {
		p := &whatIfPlan{wanted: map[*planner.Entry]bool{}, open: true}
		p.fullPlan, p.fill = c.newPlan(c.env.Now(), p.wanted)
		w.plans = append(w.plans, p)
	}
	p := w.plans[len(w.plans)-1]
	p.wanted[e] = true
	p.answers = append(p.answers, func() { use(outlook{now: p.now, plan: p.fullPlan}.of(e)) })
}

// planWhatIfs ends a batch.
func (c *Child) planWhatIfs() {
	w := &c.whatIfs
	if len(w.plans) == 0 {
		return
	}
	if w.plans[len(w.plans)-1].open = false; w.running {
		return
	}
	p := w.plans[0]
	w.running = true
	c.env.Background(p.fill, func() {
		w.plans[0], w.plans, w.running = nil, w.plans[1:], false
		for _, answer := range p.answers {
			answer()
		}
		if len(w.plans) == 0 {
			c.resumeWhatIfs()
		}
	})
}

// resumeWhatIfs gives the planner the asks whose askers still wait.
func (c *Child) resumeWhatIfs() {
	for _, m := range c.whatIfs.later {
		if c.link.Up() && m.session == c.link.session && c.env.Now().Sub(m.came) < core.PlanPatience {
			c.planner.Ask(m.Ask)
		}
	}
	c.whatIfs.later = nil
}
