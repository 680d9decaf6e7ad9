package main

import (
	"syscall"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/upkeep/folder"
)

// loseMachine kills one of cedar's agents under a job and a workflow, which it returns. Its nodes are then absent.
func (s *stage) loseMachine(feature, agent string) (lost []uint64) {
	piece := &tuttiv1.Piece{Cluster: "cedar", Nodes: 1, Features: []string{feature}}
	for _, all := range [][]*tuttiv1.Piece{{piece}, append(pieces("ash"), piece)} {
		lost = append(lost, s.submit("running", &spec{User: "bob", Priority: 1, Limit: 100 * day, Pieces: all}))
	}
	// The workflow's lease must outlast the silence.
	time.Sleep(3 * time.Second)
	s.signal(syscall.SIGKILL, func(p folder.Process) bool { return p.Name() == agent })
	return lost
}

// playGivenUp leaves attempts that wait for a fence. They are held, so that they stay as they are once their agent is back.
func (s *stage) playGivenUp() {
	for i, id := range s.loseMachine("first", "cedar-agent-1") {
		s.await(id, []string{"pending", "waiting"}[i], 2)
		must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: id, Held: new(true)}))
	}
}

// playUnknown must come last, since its jobs stay unknown only for the node timeout.
func (s *stage) playUnknown() {
	for _, id := range s.loseMachine("second", "cedar-agent-2") {
		s.await(id, "unknown", 1)
	}
}
