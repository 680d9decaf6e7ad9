package fleet

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A node that can start no job would otherwise take the whole queue, a job at a time. So one that fails
// a launch, a prolog, an epilog or a health check, or is switched off, is drained as unfit. It returns
// once it has had the rest that offences.go gives it, and has passed its agent's check.
const (
	// unfitReason begins the reason of a drain for a launch.
	unfitReason = jobspec.LaunchFailed
	// unfitCheck is how often the check is asked for.
	unfitCheck = time.Minute
)

// IsUnfit is [jobspec.IsUnfit].
func IsUnfit(reason string) bool { return jobspec.IsUnfit(reason) }

// isInService reports whether a node with this reason, or none, has been left alone by admins.
func isInService(reason string) bool { return reason == "" || IsUnfit(reason) }

// hearUnfit takes what the end of a share says of its machine, before its nodes are freed.
func (f *Fleet) hearUnfit(s *share, end *wire.ShareState) {
	f.followStreak(s, end)
	if end.Unfit != "" {
		f.drainUnfit(s.agent, &wire.Checked{Trouble: end.Unfit})
	}
}

// drainUnfit takes the nodes that have failed a check of their launches out of service.
func (f *Fleet) drainUnfit(p *peer, answer *wire.Checked) {
	nodes := f.nodesOf(p, func(reason string) bool { return reason == "" })
	f.takeOut(slices.DeleteFunc(nodes, func(n int32) bool { return !fails(answer, n) }), unfitReason+answer.Trouble)
}

// hearTroubles comes before the same report's shares, so that no node of theirs is free in between.
func (f *Fleet) hearTroubles(p *peer, troubles []*wire.Trouble) {
	saved := &wire.TroublesSaved{}
	for _, t := range troubles {
		var fresh, reworded []int32
		for _, n := range t.Nodes {
			switch {
			case !f.hosts(p.number, n) || !IsUnfit(t.Reason):
			case f.pool.nodes[n].drained == "":
				fresh = append(fresh, n)
			case isOutdated(f.pool.nodes[n].drained, t.Reason):
				reworded = append(reworded, n)
			}
		}
		innocent := f.tallyFailures(fresh, t.Reason)
		f.takeOut(fresh, t.Reason)
		f.letOff(innocent)
		f.drain(reworded, t.Reason)
		if t.Number != 0 {
			saved.Numbers = append(saved.Numbers, t.Number)
		}
	}
	if saved.Numbers != nil {
		f.send(p, &wire.ToAgent{Body: &wire.ToAgent_TroublesSaved{TroublesSaved: saved}})
	}
}

// isOutdated reports whether a reason has the words of an earlier health check than the latest.
func isOutdated(reason, latest string) bool {
	return reason != latest && strings.HasPrefix(reason, jobspec.HealthFailed) && !strings.Contains(reason, staysOut)
}

func fails(answer *wire.Checked, node int32) bool {
	return answer.Trouble != "" && (answer.Nodes == nil || slices.Contains(answer.Nodes, node))
}

// hearChecked passes an answer to its inquiry, or else resumes the nodes that have mended. An admin's drain stays.
func (f *Fleet) hearChecked(p *peer, answer *wire.Checked) {
	if answer.Share != nil {
		f.hearRehearsal(p, answer)
		return
	}
	mended := slices.DeleteFunc(f.nodesOf(p, IsUnfit), func(n int32) bool { return fails(answer, n) })
	f.drain(slices.DeleteFunc(mended, f.rests), "")
}

func (f *Fleet) sendCheck(p *peer, launch *wire.StartShare) {
	f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Check{Check: &wire.CheckMachine{Launch: launch}}})
}

// nodesOf returns an agent's nodes whose reason for being drained, or lack of one, passes a test.
func (f *Fleet) nodesOf(p *peer, test func(reason string) bool) (nodes []int32) {
	for _, n := range f.cluster.Agents[p.number-1].Nodes {
		if test(f.pool.nodes[n].drained) {
			nodes = append(nodes, int32(n))
		}
	}
	return nodes
}

func (f *Fleet) checkUnfitSoon() {
	if !f.unfit.timer.Pending() && f.unfit.nodes > 0 {
		f.timers.Set(&f.unfit.timer, f.env.Now().Add(unfitCheck), f.checkUnfit)
	}
}

func (f *Fleet) checkUnfit() {
	var asked []int32
	for _, n := range f.drained {
		if IsUnfit(f.pool.nodes[n].drained) {
			asked = append(asked, int32(f.agentOf(n)))
		}
	}
	asked = slices.Compact(slices.Sorted(slices.Values(asked)))
	f.fanOut(brisk, &fanout{count: len(asked), step: func(i int) { f.sendCheck(&f.agents[asked[i]-1], nil) }})
	f.checkUnfitSoon()
}
