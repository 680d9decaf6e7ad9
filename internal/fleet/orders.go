package fleet

import (
	"time"

	"tutti/internal/wire"
)

func (f *Fleet) sendArm(s *share) {
	s.asked = f.env.Now()
	// The agent's own patience matters only if no leader is left to disarm it.
	patience := s.run.deadline().Sub(s.asked) + time.Second
	order := &wire.ArmShare{Share: s.row.Id, Job: s.row.Job, Nodes: s.row.Nodes, Patience: int64(patience)}
	f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Arm{Arm: order}})
}

func (f *Fleet) sendStart(s *share) {
	r := s.run
	order := &wire.StartShare{
		Share: s.row.Id, Job: r.ID.Job, Attempt: r.ID.Attempt, Nodes: s.row.Nodes,
		Task: r.row.Task, Window: s.row.Window, Lease: r.wanted,
	}
	if task := r.row.Task; s.row.Lead && r.script != nil {
		order.Task = &wire.Task{Piece: task.Piece, User: task.User, Limit: task.Limit, Script: r.script}
		order.Setting = &wire.Setting{Cluster: f.cluster.Name, Nodes: r.Status.Nodes, Start: r.row.Start, Meeting: r.row.Meeting}
	}
	f.send(s.agent, &wire.ToAgent{Body: &wire.ToAgent_Start{Start: order}})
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
