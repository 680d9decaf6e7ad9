package main

import (
	"syscall"
	"time"

	"tutti/api/tuttiv1"
)

// choices returns a piece that runs on birch, since its first option is for nodes that are taken.
func choices(gpus *tuttiv1.Piece) *tuttiv1.Piece {
	return &tuttiv1.Piece{Cluster: gpus.Cluster, Nodes: gpus.Nodes, Gpus: gpus.Gpus, Or: []*tuttiv1.Piece{{Cluster: "birch", Nodes: 1, Limit: 90}}}
}

// playChoices leaves a job and a workflow with alternatives in each state that they can keep.
func (s *stage) playChoices(gpus *tuttiv1.Piece) {
	ranged := &tuttiv1.Piece{Cluster: "cedar", Nodes: 1, MaxNodes: 2, Features: []string{"spare"}}
	for _, all := range [][]*tuttiv1.Piece{{choices(gpus)}, {choices(gpus), ranged}} {
		s.submit("completed", &spec{User: pastUser, Limit: 60, Runtime: new(0.5), Pieces: all})
		s.submit("waiting", &spec{User: "bob", Limit: 60, Begin: distant, Pieces: all})
	}
	s.submit("running", &spec{User: "bob", Priority: 1, Limit: 100 * day, Pieces: []*tuttiv1.Piece{ranged}})
	s.submit("promised", &spec{
		User: "ann", Limit: day, Begin: float64(time.Now().Unix() + 2000*day), FixedStart: true,
		Pieces: []*tuttiv1.Piece{choices(gpus), ranged},
	})
}

// playWishes leaves a booking, a signal, a changed limit, and all that a script can inherit.
func (s *stage) playWishes(running uint64) {
	s.submit("promised", &spec{
		User: "ann", Account: "physics", Book: true, Limit: 60, Begin: float64(time.Now().Unix() + 300*day), Pieces: scripted("ash", "birch"),
	})
	signal := &tuttiv1.Signal{Number: int32(syscall.SIGUSR1), Target: tuttiv1.Signal_TARGET_SCRIPT}
	must(s.client.Signal(s.ctx, &tuttiv1.SignalRequest{Id: running, Signal: signal}))
	for _, state := range []string{"pending", "waiting"} {
		all := scripted("birch")
		if state == "waiting" {
			all = scripted("birch", "ash")
		}
		script := all[0].Script
		script.Umask, script.Gid, script.Login, script.File = new(uint32(0o077)), new(uint32(100)), true, "/run.sh"
		script.Limits = []*tuttiv1.ResourceLimit{{Name: "STACK", Soft: 1 << 24}}
		script.Warning = &tuttiv1.Warning{Signal: signal, Before: 30}
		id := s.submit(state, &spec{User: "bob", Limit: 60, Begin: distant, Pieces: all})
		must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: id, Limit: new(120.0)}))
	}
}
