package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/plan"
	"tutti/internal/text/hostlist"
)

// removedReason keeps a node that has left the site file drained. It is not saved, or listed among the drained.
// An earlier drain of such a node stays saved, in case the node is put back.
const removedReason = "removed from the site file"

func (f *Fleet) find(list string, sliced map[string][]int32) ([]int32, error) {
	names, err := hostlist.Expand(list)
	if len(names) == 0 {
		return nil, cmp.Or(err, errors.New("the host list is empty"))
	}
	if f.named == nil {
		f.named = make(map[string]int32, len(f.cluster.Nodes))
		for i, n := range f.cluster.Nodes {
			f.named[n.Name] = int32(i)
		}
	}
	nodes, seen := make([]int32, 0, len(names)), map[string]bool{}
	for _, name := range names {
		if node, ok := f.named[name]; ok {
			nodes = append(nodes, node)
		} else if sliced[name] == nil {
			return nil, fmt.Errorf("%s has no node %q", f.cluster.Name, name)
		}
		if sliced[name] != nil && !seen[name] {
			nodes, seen[name] = append(nodes, sliced[name]...), true
		}
	}
	return f.inOrder(nodes), nil
}

// Drain gives nodes to no further run or, if the reason is empty, resumes them.
// A drained node leaves its run's Take, since the plan must not expect it back.
func (f *Fleet) Drain(nodes []int32, reason string) {
	f.pardon(nodes)
	f.drain(nodes, reason)
	if IsUnfit(reason) { // It has followed its nodes from another cluster.
		f.checkUnfitSoon()
	}
	f.finish()
}

func (f *Fleet) drain(nodes []int32, reason string) {
	if len(nodes) == 0 {
		return
	}
	f.unsaved[reason] = nil
	for _, i := range nodes {
		n := &f.pool.nodes[i]
		f.unsaved[cmp.Or(f.shelved[i], n.drained)] = nil
		if n.drained == "" {
			n.drainedAt = f.env.Now()
		}
		if n.share != nil && n.share.waits() {
			f.reviewSoon(n.share.run)
		}
	}
	f.setDrained(nodes, reason)
}

// saveDrains ends a batch. A fault of every node's comes in a report from each, and a row has all the nodes with one reason.
func (f *Fleet) saveDrains() {
	changed := f.unsaved
	if len(changed) == 0 {
		return
	}
	f.unsaved = map[string][]int32{}
	delete(changed, "")
	f.drained = f.inOrder(f.drained)
	for _, i := range f.drained {
		if list, ok := changed[f.pool.nodes[i].drained]; ok {
			changed[f.pool.nodes[i].drained] = append(list, i)
		}
	}
	for _, i := range slices.Sorted(maps.Keys(f.shelved)) {
		if list, ok := changed[f.shelved[i]]; ok {
			changed[f.shelved[i]] = append(list, i)
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(changed)) {
		if key, list := core.TextKey(drainTable, reason), changed[reason]; list == nil {
			f.env.Delete(key)
		} else {
			f.env.Put(key, &rows.FleetDrain{Nodes: f.hostList(f.inOrder(list)), Reason: reason})
		}
	}
}

func (f *Fleet) loadDrain(row *rows.FleetDrain) error {
	nodes, err := f.find(row.Nodes, nil)
	f.setDrained(nodes, row.Reason)
	return err
}

func (f *Fleet) setDrained(nodes []int32, reason string) {
	for _, i := range nodes {
		if delete(f.shelved, i); f.cluster.Nodes[i].Removed && reason != "" {
			f.shelved[i] = reason
		}
	}
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(i int32) bool { return f.cluster.Nodes[i].Removed })
	var counted []*share
	for _, i := range nodes {
		if s := f.pool.nodes[i].share; s != nil && s.counted {
			counted = append(counted, s)
			f.uncount(s)
		}
	}
	for _, i := range nodes {
		if f.pool.nodes[i].drained == "" && reason != "" {
			f.drained = append(f.drained, i)
		}
		if IsUnfit(f.pool.nodes[i].drained) {
			f.unfit.nodes--
		}
		if IsUnfit(reason) {
			f.unfit.nodes++
		}
		f.pool.nodes[i].drained = reason
		f.pool.update(i)
		f.stir(i)
	}
	for _, s := range counted {
		f.count(s, true)
	}
	if reason == "" {
		f.drained = slices.DeleteFunc(f.drained, func(i int32) bool { return f.pool.nodes[i].drained == "" })
	}
}

// AnyDrained reports whether any node is drained, as a removed one is.
func (f *Fleet) AnyDrained() bool {
	return len(f.drained) > 0 || f.cluster.Size() < len(f.cluster.Nodes)
}

// Drained returns, for each class, the drained nodes that are not busy.
func (f *Fleet) Drained() []int32 {
	counts := make([]int32, len(f.taken))
	for _, i := range f.drained {
		if s := f.pool.nodes[i].share; s == nil || !s.counted {
			counts[f.cluster.Nodes[i].Class]++
		}
	}
	return counts
}

// A DrainingNode is drained, and still has a run. Since is zero if it was drained before this leader.
type DrainingNode struct {
	Run   *Run
	Class int32
	Since core.Time
}

// Draining lists those nodes.
func (f *Fleet) Draining() (nodes []DrainingNode) {
	for _, i := range f.drained {
		if n := &f.pool.nodes[i]; n.share != nil && n.share.counted {
			nodes = append(nodes, DrainingNode{n.share.run, int32(f.cluster.Nodes[i].Class), n.drainedAt})
		}
	}
	return nodes
}

// Divide puts each node in one of count lots. Free, every Take, and the counts
// given to Launch and Arm are by those lots from then on. Listeners are not told.
func (f *Fleet) Divide(lotOf []int32, count int, lots plan.Lots) {
	old := f.pool
	f.lots = lots
	if slices.EqualFunc(old.nodes, lotOf, func(n node, lot int32) bool { return n.bin.lot == int(lot) }) && count == len(old.free) {
		return
	}
	f.pool = newPool(f.cluster, lotOf, count)
	f.pool.closed = old.closed
	for i := range f.pool.nodes {
		f.pool.nodes[i].use = old.nodes[i].use
		f.pool.update(int32(i))
	}
	for i := range f.agents {
		f.pool.setOpen(i+1, f.agents[i].state == present)
	}
	clear(f.taken)
	for _, r := range f.runs { //nolint:gocritic // sums
		r.Take = make([]int32, count)
		for _, s := range append(slices.Clip(r.shares), r.bundles...) {
			if s.counted {
				f.count(s, true)
			}
		}
	}
}

// InService returns, for each lot, the nodes that no admin has drained, up or not. One that is
// unfit may mend by itself, so like a failed one it costs no promise before that is due.
func (f *Fleet) InService() []int32 {
	counts := make([]int32, len(f.pool.free))
	for _, n := range f.pool.nodes {
		if isInService(n.drained) {
			counts[n.bin.lot]++
		}
	}
	return counts
}

// A NodeState is what a node is doing.
type NodeState struct {
	// Down means failed, or on an agent that is not in touch. Unknown adds that this
	// leader is new, and still expects to hear from the agent.
	Busy, Down, Unknown bool
	// Drained is the reason, or empty.
	Drained string
}

// State describes a node. It also counts as busy until the fence of a run that was given up on it.
func (f *Fleet) State(i int) NodeState {
	n, p := &f.pool.nodes[i], &f.agents[f.cluster.Nodes[i].Agent-1]
	busy := n.share != nil || n.stray || n.step != idle && n.bin.open
	for _, s := range p.lost { //nolint:gocritic // any will do
		busy = busy || s.row.Fence != 0 && slices.Contains(s.row.Nodes, int32(i))
	}
	return NodeState{busy, n.down || !n.bin.open, p.state == awaited, n.drained}
}

// OwesWord reports whether a node's agent has yet to tell of a run that was given up.
func (f *Fleet) OwesWord(i int) bool { return len(f.agents[f.cluster.Nodes[i].Agent-1].lost) > 0 }

// KeptDrains returns the drains of removed nodes.
func (f *Fleet) KeptDrains() (drains []*tuttiv1.NodeSet) {
	byReason := map[string][]int32{}
	for _, i := range slices.Sorted(maps.Keys(f.shelved)) {
		byReason[f.shelved[i]] = append(byReason[f.shelved[i]], i)
	}
	for _, reason := range slices.Sorted(maps.Keys(byReason)) {
		nodes := byReason[reason]
		drains = append(drains, &tuttiv1.NodeSet{Names: f.hostList(nodes), Count: int32(len(nodes)), Drained: true, Reason: reason})
	}
	return drains
}

// RunOn returns the run that has a node, or nil.
func (f *Fleet) RunOn(node int32) *Run {
	if s := f.pool.nodes[node].share; s != nil {
		return s.run
	}
	return nil
}
