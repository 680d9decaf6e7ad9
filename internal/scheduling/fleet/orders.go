package fleet

import (
	"time"

	"tutti/internal/contract/wire"
)

func (f *Fleet) sendArm(s *share) {
	s.asked = f.env.Now()
	// The agent's own patience matters only if no leader is left to disarm it.
	patience := s.run.deadline().Sub(s.asked) + time.Second
	if s.row.Recruit != nil {
		patience = mendPatience
	}
	order := &wire.ArmShare{Share: s.row.Id, Job: s.row.Job, Nodes: s.row.Nodes, Patience: int64(patience)}
	if r := s.run; s.row.Lead && r.script != nil && r.leased() {
		order.WantsPort, order.KeepsPort = true, r.script.Hetjob && r.ID.Piece > 0
		if s.row.Recruit != nil {
			// On its own node the port is still the script's, though its old connections may make it look taken.
			order.WantsPort, order.Port = s.row.Nodes[0] != r.row.LeadNode, r.Status.Port
		}
	}
	if s.run.Status.Started != 0 {
		order.Prepare = f.lateOrder(s)
	}
	f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Arm{Arm: order}})
	f.vet(s)
}

func (f *Fleet) sendStart(s *share) {
	f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Start{Start: f.lighten(s, f.startOrder(s))}})
	f.sendSignals(s)
	f.sendCues(s)
}

func (f *Fleet) startOrder(s *share) *wire.StartShare {
	r := s.run
	order := &wire.StartShare{
		Share: s.row.Id, Job: r.ID.Job, Attempt: r.ID.Attempt, Nodes: s.row.Nodes,
		Task: r.row.Task, Window: s.row.Window, Lease: r.wanted, Label: f.labelOf(s), ShortFence: s.shortFence(),
	}
	if r.row.Fence != 0 {
		order.Fence = s.row.Window.GetOpens() + r.row.FirstFence
	}
	if r.script != nil {
		f.addScript(order, s)
	}
	if s.row.Recruit.GetStart() != 0 {
		f.adjustOrder(order, s)
	}
	return order
}

func (f *Fleet) sendLease(s *share) {
	if s.lease < s.run.wanted {
		order := &wire.ExtendShare{Share: s.row.Id, Lease: s.run.wanted}
		f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Extend{Extend: order}})
	}
}

func (f *Fleet) sendKill(p *peer, share uint64, outcome wire.Outcome) {
	f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Kill{Kill: &wire.KillShare{Share: share, Outcome: outcome}}})
}
