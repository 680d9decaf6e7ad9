package agent

import (
	"cmp"
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// The kinds of chore.
const (
	prolog = wire.Chore_KIND_PROLOG
	stage  = wire.Chore_KIND_STAGE
	epilog = wire.Chore_KIND_EPILOG
)

// Chores runs real programs on nodes, before and after their jobs. No method blocks.
type Chores interface {
	// Has reports whether the nodes have a prolog, or an epilog.
	Has(kind wire.Chore_Kind) bool
	// Run enforces the chore's limit. Once nothing of it is left it calls done, as part of a later
	// batch. The trouble is empty if all went well, and otherwise has its last words. A stage-in then has its End.
	// An epilog's may be NotBegun.
	Run(chore *wire.Chore, done func(trouble string))
	// Stop kills a stage-in, whose done still follows.
	Stop(chore *wire.Chore)
	// Renew puts off a stage-in's fence.
	Renew(chore *wire.Chore, fence int64)
	// Owe notes an epilog that must be run for a node, whatever becomes of this agent.
	Owe(epilog *wire.Chore)
	// Waive drops that note, on a node that has no epilog.
	Waive(node string)
	// Owed returns those that earlier incarnations noted and did not see end, after any prologs of which that is true.
	// Run only awaits those prologs, and the epilogs that had begun.
	Owed() []*wire.Chore
	// Unsaved returns, by node, the reasons for the failures that they saw and no scheduler has saved.
	Unsaved() map[string]string
	// Saved says that a scheduler has saved one.
	Saved(node, reason string)
}

// SetChores comes before any session. It takes up what earlier incarnations have left.
func (a *Agent) SetChores(chores Chores) {
	a.chores = chores
	unsaved := chores.Unsaved()
	for _, n := range slices.SortedFunc(maps.Values(a.nodes), byIndex) {
		if reason := unsaved[n.name]; reason != "" {
			a.blame([]int32{n.index}, reason, "")
		}
		if s := n.share; s != nil && (chores.Has(prolog) || s.order.Task.GetPrepareLimit() > 0) {
			a.keepFor(s.order, []*node{n})
		}
	}
	for _, owed := range chores.Owed() {
		switch n := a.named[owed.Node]; {
		case n == nil:
		case owed.Kind == prolog && n.share == nil:
			a.setStep([]*node{n}, tidying)
			a.run(a.beginTask(owed, []*node{n}, func(nodes []*node, trouble string) {
				a.endProlog(nodes, trouble)
				n.passed = false // One that was cut off has no trouble either.
			}))
		case owed.Kind == epilog && owed.Begun:
			n.owed, n.end = owed.Job, owed.End
			a.setStep([]*node{n}, tidying)
			a.run(a.beginTask(owed, []*node{n}, a.endEpilog))
		case owed.Kind == epilog:
			n.noted = !chores.Has(epilog)
			if n.owed, n.end = owed.Job, cmp.Or(a.lastEnd(n, owed.Job), owed.End); n.share == nil {
				a.leave([]*node{n}, n.owed, n.end)
			}
		}
	}
}

// lastEnd returns that of an attempt's last share on a node, or nil if that has been forgotten.
func (a *Agent) lastEnd(n *node, job *wire.StartShare) (end *wire.ShareState) {
	for _, id := range slices.Sorted(maps.Keys(a.shares)) {
		if s := a.shares[id]; s.job == job.Job && s.order.GetAttempt() == job.Attempt && slices.Contains(s.nodes, n.index) && s.state.Ended >= end.GetEnded() {
			end = s.snapshot()
		}
	}
	return end
}

// A task is one kind of chore for one job, on a real node or on simulated ones that take equally long.
type task struct {
	*wire.Chore
	nodes []*node
	began core.Time
	timer timers.Timer
	real  bool
	// done is given the nodes for which it has ended alike.
	done func(nodes []*node, trouble string)
}

func (a *Agent) has(n *node, kind wire.Chore_Kind) bool {
	return n.takes[kind] != nil || a.chores != nil && a.chores.Has(kind)
}

// perform begins a chore on some nodes. The draw decides how long simulated ones take.
func (a *Agent) perform(chore *wire.Chore, nodes []*node, draw uint64, done func(nodes []*node, trouble string)) {
	scripted := chore.Job.GetTask().GetScript() != nil
	for _, alike := range groupBy(nodes, func(n *node) *Takes { return n.takes[chore.Kind] }) {
		takes := alike[0].takes[chore.Kind]
		if takes != nil || a.chores == nil || chore.Kind == stage && !scripted {
			a.simulate(a.beginTask(chore, alike, done), takes.drawn(chore, draw))
			continue
		}
		for _, n := range alike {
			own := &wire.Chore{
				Kind: chore.Kind, Node: n.name, Job: chore.Job, Limit: chore.Limit, End: chore.End, Fence: chore.Fence, StartBy: chore.StartBy, Berth: chore.Berth,
			}
			a.run(a.beginTask(own, []*node{n}, done))
		}
	}
}

func (a *Agent) run(t *task) {
	t.real = true
	a.chores.Run(t.Chore, func(trouble string) { a.endTask(t, t.nodes, trouble) })
}

func (a *Agent) beginTask(chore *wire.Chore, nodes []*node, done func([]*node, string)) *task {
	t := &task{Chore: chore, nodes: nodes, began: a.env.Now(), done: done}
	for _, n := range nodes {
		n.task = t
	}
	a.witnessChore(t, wire.Witness_KIND_CHORE_BEGAN, nodes, "")
	return t
}

// endTask ends a task on those of some nodes that still have it.
func (a *Agent) endTask(t *task, nodes []*node, trouble string) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.task != t })
	if len(nodes) == 0 {
		return
	}
	for _, n := range nodes {
		if n.task = nil; t.Kind == stage && trouble != "" {
			n.failure = t.End
		}
	}
	a.witnessChore(t, wire.Witness_KIND_CHORE_ENDED, nodes, trouble)
	if inherited := t.Job.Task == nil || t.Begun; trouble == "" && t.Kind != stage && !inherited {
		took := &wire.ChoreTime{Kind: t.Kind, Job: t.Job.Job, Nodes: indices(nodes), Took: int64(a.env.Now().Sub(t.began))}
		a.choreTimes = append(a.choreTimes, took)
	}
	t.done(nodes, trouble)
}

func (a *Agent) stopTask(n *node) {
	if t := n.task; t.real {
		a.chores.Stop(t.Chore)
	} else {
		a.endTask(t, []*node{n}, "it was stopped")
	}
}

func (a *Agent) witnessChore(t *task, kind wire.Witness_Kind, nodes []*node, trouble string) {
	if a.env.Witnessing() {
		a.env.Witness(&wire.Witness{
			Kind: kind, Chore: int32(t.Kind), Job: t.Job.Job, Attempt: t.Job.Attempt, Piece: t.Job.Task.GetPiece(),
			Nodes: a.hostList(indices(nodes)), Reason: trouble,
		})
	}
}

func indices(nodes []*node) []int32 {
	list := make([]int32, len(nodes))
	for i, n := range nodes {
		list[i] = n.index
	}
	return list
}

// own returns those of some nodes that are this agent's.
func (a *Agent) own(indices []int32) (nodes []*node) {
	for _, i := range indices {
		if n := a.nodes[i]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func byIndex(a, b *node) int { return cmp.Compare(a.index, b.index) }

// groupBy keeps the order of the nodes, and of each group's first.
func groupBy[K comparable](nodes []*node, key func(*node) K) (groups [][]*node) {
	places := map[K]int{}
	for _, n := range nodes {
		place, known := places[key(n)]
		if !known {
			place, places[key(n)], groups = len(groups), len(groups), append(groups, nil)
		}
		groups[place] = append(groups[place], n)
	}
	return groups
}
