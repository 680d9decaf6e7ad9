package fleet

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/wire"
)

// A machine that can launch no script would otherwise take the whole queue, a job at a time.
// Its agent says so only after a test that uses nothing of any job's, and its nodes are drained
// only for as long as that test fails. So what one user does cannot keep them from the others.
const (
	// unfitReason begins the reason of such a drain.
	unfitReason = "it cannot launch jobs: "
	// unfitCheck is how often the test is repeated.
	unfitCheck = time.Minute
)

// hearUnfit takes what the end of a share says of its machine, before its nodes are freed.
func (f *Fleet) hearUnfit(s *share, end *wire.ShareState) {
	if end.Unfit != "" {
		f.drain(f.nodesOf(s.agent, func(reason string) bool { return reason == "" }), unfitReason+end.Unfit)
		f.newlyUnfit = true
		f.checkUnfitSoon()
	}
}

func (f *Fleet) announceUnfit() {
	if f.newlyUnfit {
		f.newlyUnfit = false
		f.listener.NodesDrained()
	}
}

// hearFit resumes the nodes of a machine that has mended. An admin's drain stays.
func (f *Fleet) hearFit(p *peer) { f.drain(f.nodesOf(p, IsUnfit), "") }

// IsUnfit reports whether a drain with this reason ends by itself, once its machine has mended.
func IsUnfit(reason string) bool { return strings.HasPrefix(reason, unfitReason) }

// nodesOf returns an agent's nodes whose reason for being drained, or lack of one, passes a test.
func (f *Fleet) nodesOf(p *peer, test func(reason string) bool) (nodes []int32) {
	for _, n := range f.cluster.Agents[p.number-1].Nodes {
		if test(f.pool.nodes[n].drained) {
			nodes = append(nodes, int32(n))
		}
	}
	return nodes
}

// unfit lists the nodes that are drained because they cannot launch jobs.
func (f *Fleet) unfit() []int32 {
	return slices.DeleteFunc(slices.Sorted(slices.Values(f.drained)), func(n int32) bool { return !IsUnfit(f.pool.nodes[n].drained) })
}

func (f *Fleet) checkUnfitSoon() {
	if !f.unfitTimer.Pending() && len(f.unfit()) > 0 {
		f.timers.Set(&f.unfitTimer, f.env.Now().Add(unfitCheck), f.checkUnfit)
	}
}

func (f *Fleet) checkUnfit() {
	asked := map[int]bool{}
	for _, n := range f.unfit() {
		if number := f.cluster.Nodes[n].Agent; !asked[number] {
			asked[number] = true
			f.send(&f.agents[number-1], &wire.ToAgent{Body: &wire.ToAgent_Check{Check: &wire.CheckMachine{}}})
		}
	}
	f.checkUnfitSoon()
}
