package agent

import (
	"cmp"
	"fmt"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

func (a *Agent) arm(order *wire.ArmShare) {
	s := a.claim(order.Share, order.Job, order.Nodes)
	switch {
	case s.state.Phase != wire.ShareState_PHASE_UNSPECIFIED:
		a.mention(s)
	case order.Prepare != nil:
		a.armLate(s, order)
	case !a.refuseUnready(s):
		a.setAside(s, order)
	}
}

func (a *Agent) setAside(s *share, order *wire.ArmShare) {
	a.wakeAt(s, a.env.Now()+core.Time(order.Patience))
	if order.WantsPort && s.state.Port == 0 && a.scripts != nil {
		s.state.Port = a.scripts.Reserve(order.Share, a.host, order.Port)
		if !order.KeepsPort {
			// A partner that starts first must be refused until the script itself listens.
			a.scripts.Release(order.Share)
		}
	}
	a.mention(s)
}

func (a *Agent) start(order *wire.StartShare) {
	s := a.claim(order.Share, order.Job, order.Nodes)
	if s.state.Phase != wire.ShareState_PHASE_UNSPECIFIED || a.refuseUnready(s) {
		return
	}
	if order.Window.GetIncarnation() != a.greeting.Incarnation {
		a.refuse(s, "the node's agent has restarted")
		return
	}
	if order = a.withScript(order); order == nil {
		a.refuse(s, "its script had not reached the node")
		return
	}
	s.order, s.state.Phase = order, wire.ShareState_PHASE_WAITING
	if terms := order.ShortFence; terms != nil {
		s.following, s.lastWord = true, core.Time(terms.At-terms.Span)
		a.tendBy(a.env.Now().Add(tendEvery))
	}
	a.owe(cmp.Or(order.ForEpilog, order), a.own(s.nodes))
	if (order.Task.GetScript() != nil || order.Setting != nil) && a.scripts != nil {
		s.scripted = true
		a.timers.Stop(&s.timer)
		a.scripts.Start(order)
		return
	}
	s.state.Lease, s.fence, s.short = order.Lease, FirstFence(order), FirstShortFence(order)
	a.wakeAt(s, Opening(order))
}

func (a *Agent) extend(order *wire.ExtendShare) {
	s := a.shares[order.Share]
	if s == nil || s.order.GetLease() == 0 || s.state.Phase == wire.ShareState_PHASE_ENDED {
		return
	}
	if s.scripted {
		a.scripts.Extend(order) // Acknowledged only when the watchdog says that it has it.
		return
	}
	s.state.Lease = max(s.state.Lease, order.Lease)
	if s.state.Ran {
		a.awaitEnd(s)
	}
	a.mention(s)
}

func (a *Agent) kill(order *wire.KillShare) {
	a.stop(a.claim(order.Share, 0, nil), order, "")
}

func (a *Agent) forget(order *wire.ForgetShares) {
	for _, id := range order.Shares {
		s := a.shares[id]
		if s == nil || s.state.Phase != wire.ShareState_PHASE_ENDED {
			continue
		}
		delete(a.shares, id)
		if s.scripted {
			a.scripts.Forget(id)
		}
	}
}

// claim returns the share with this id. A new one takes its nodes, or has
// already ended if it cannot have them all.
func (a *Agent) claim(id, job uint64, nodes []int32) *share {
	s := a.shares[id]
	if s != nil {
		return s
	}
	s = &share{job: job, nodes: nodes, state: &wire.ShareState{Share: id}}
	a.shares[id] = s
	for _, i := range nodes {
		switch n := a.nodes[i]; {
		case n == nil:
			a.refuse(s, fmt.Sprintf("node number %d belongs to another agent", i))
		case n.down:
			a.refuse(s, "node "+n.name+" is down")
		case n.share != nil:
			a.refuse(s, fmt.Sprintf("node %s is busy with job %d", n.name, n.share.job))
		default:
			n.share = s
			continue
		}
		break
	}
	return s
}
