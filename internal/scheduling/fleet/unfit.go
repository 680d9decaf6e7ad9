package fleet

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/wire"
)

// A machine that can launch no script would otherwise take the whole queue, a job at a time.
// Its agent says so after a test that uses nothing of any job's, or an inquiry finds it out.
// Its nodes are drained only for as long as the test fails.
const (
	// unfitReason begins the reason of such a drain.
	unfitReason = "it cannot launch jobs: "
	// unfitCheck is how often the test is repeated.
	unfitCheck = time.Minute
)

// hearUnfit takes what the end of a share says of its machine, before its nodes are freed.
func (f *Fleet) hearUnfit(s *share, end *wire.ShareState) {
	if end.Unfit != "" {
		f.drainUnfit(s.agent, &wire.Checked{Trouble: end.Unfit})
	}
}

// drainUnfit takes the nodes that have failed a check out of service. An earlier drain stays.
func (f *Fleet) drainUnfit(p *peer, answer *wire.Checked) {
	nodes := f.nodesOf(p, func(reason string) bool { return reason == "" })
	f.drain(slices.DeleteFunc(nodes, func(n int32) bool { return !fails(answer, n) }), unfitReason+answer.Trouble)
	f.checkUnfitSoon()
}

func fails(answer *wire.Checked, node int32) bool {
	return answer.Trouble != "" && (answer.Nodes == nil || slices.Contains(answer.Nodes, node))
}

// hearChecked passes an answer to its inquiry, or else resumes the nodes that have mended. An admin's drain stays.
func (f *Fleet) hearChecked(p *peer, answer *wire.Checked) {
	if answer.Share != nil {
		f.hearRehearsal(p, answer)
	} else if mended := slices.DeleteFunc(f.nodesOf(p, IsUnfit), func(n int32) bool { return fails(answer, n) }); len(mended) > 0 {
		f.drain(mended, "")
	}
}

func (f *Fleet) sendCheck(p *peer, launch *wire.StartShare) {
	f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Check{Check: &wire.CheckMachine{Launch: launch}}})
}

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
			f.sendCheck(&f.agents[number-1], nil)
		}
	}
	f.checkUnfitSoon()
}
