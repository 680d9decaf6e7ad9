package agent

import (
	"math/rand/v2" //nolint:depguard // It only spreads a number that the order brings.
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// Takes is the range from which the time of a simulated chore is drawn evenly.
type Takes struct{ Least, Most time.Duration }

// TakesOf returns the range of a trace's least and most seconds, or nil for none.
func TakesOf(seconds []float64) *Takes {
	if len(seconds) != 2 {
		return nil
	}
	return &Takes{core.DurationOf(seconds[0]), core.DurationOf(seconds[1])}
}

// An Ailment is a way in which a simulated node is sick. It answers all the same.
type Ailment string

// The ailments, as a trace names them.
const (
	FailsLaunch Ailment = "launch"
	FailsProlog Ailment = "prolog"
	Hangs       Ailment = "hang"
	FailsStage  Ailment = "stage"
	FailsEpilog Ailment = "epilog"
)

// failureOf has the ailment that fails each kind of chore at its end.
var failureOf = [...]Ailment{prolog: FailsProlog, stage: FailsStage, epilog: FailsEpilog}

// SetProlog gives some simulated nodes a prolog, and an epilog unless that is nil. It ignores other
// agents' nodes. The scheduler is told that they have them, and not how long they take.
func (a *Agent) SetProlog(nodeNames []string, prologTakes, epilogTakes *Takes) {
	a.catchUp()
	var outdated []*node
	for _, name := range nodeNames {
		n := a.named[name]
		if n == nil {
			continue
		}
		if n.order != nil && !a.has(n, prolog) && (n.share == nil || !n.share.state.Ran) {
			outdated = append(outdated, n)
		}
		n.takes[prolog], n.takes[epilog], a.programsChanged = prologTakes, epilogTakes, true
		if s := n.share; s != nil && s.order != nil && !s.state.Ran {
			a.owe(s.order, []*node{n})
		}
	}
	a.refuseOn(outdated, "its nodes now need a prolog")
	a.dismiss(outdated)
}

// SetAilment is SetSick for any ailment.
func (a *Agent) SetAilment(nodeNames []string, how Ailment, sick bool) {
	a.catchUp()
	for _, name := range nodeNames {
		n := a.named[name]
		if n == nil {
			continue
		}
		if n.ailments = slices.DeleteFunc(n.ailments, func(had Ailment) bool { return had == how }); sick {
			n.ailments = append(n.ailments, how)
		}
		a.checkHealthInTime()
	}
}

func (n *node) ails(how Ailment) bool { return slices.Contains(n.ailments, how) }

// drawn is the same on every agent for one draw. A stage-in has no range, and takes half its limit.
func (t *Takes) drawn(chore *wire.Chore, draw uint64) time.Duration {
	if t == nil {
		return time.Duration(chore.Limit / 2)
	}
	return t.Least + time.Duration(rand.New(rand.NewPCG(draw, uint64(chore.Kind))).Int64N(int64(t.Most-t.Least)+1))
}

func (a *Agent) simulate(t *task, takes time.Duration) {
	limit := time.Duration(t.Limit)
	hangs := func(n *node) bool { return takes > limit || t.Kind == prolog && n.ails(Hangs) }
	hung := slices.DeleteFunc(slices.Clone(t.nodes), func(n *node) bool { return !hangs(n) })
	a.timers.Set(&t.timer, t.began.Add(min(takes, limit)), func() {
		ending := slices.DeleteFunc(slices.Clone(t.nodes), func(n *node) bool { return hangs(n) || slices.Contains(hung, n) })
		for _, alike := range groupBy(ending, func(n *node) bool { return n.ails(failureOf[t.Kind]) }) {
			if alike[0].ails(failureOf[t.Kind]) {
				a.endTask(t, alike, "the node is sick")
			} else {
				a.endTask(t, alike, "")
			}
		}
		if len(ending) < len(t.nodes) {
			a.timers.Set(&t.timer, t.began+core.Time(t.Limit), func() { a.endTask(t, t.nodes, "it did not end within "+units.FormatDuration(limit)) })
		}
	})
}

// crash forgets what a simulated node that has failed was doing for a job.
func (a *Agent) crash(n *node) {
	if t := n.task; t != nil && t.real {
		return
	} else if t != nil {
		a.witnessChore(t, wire.Witness_KIND_CHORE_ENDED, []*node{n}, "the node failed")
	}
	n.task, n.order, n.owed, n.end, n.passed = nil, nil, nil, nil, false
	if n.step != idle {
		a.setStep([]*node{n}, idle)
	}
}
