package child

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// groupsSeen notes the group of each order to start.
type groupsSeen struct {
	endless
	gids []uint32
}

func (g *groupsSeen) Start(order *wire.StartShare) { g.gids = append(g.gids, order.Task.GetGid()) }

func TestAnOrdinaryJobRunsInItsSubmittersGroup(t *testing.T) {
	seen := &groupsSeen{}
	r := withTwoAgents(t, halved, seen)
	job := spec("u", 12, 10, 10)
	job.Runtime, job.Pieces[0].Script = nil, &tuttiv1.Script{Text: "true", Gid: new(uint32(77))}
	r.submit(job)
	if r.until(1); len(seen.gids) == 0 || slices.ContainsFunc(seen.gids, func(gid uint32) bool { return gid != 77 }) {
		t.Errorf("its nodes were given the groups %v", seen.gids)
	}
}
