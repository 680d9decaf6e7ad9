package bridge

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

func onIslands(t *testing.T, islands [][]int32, jobs ...Job) *rig {
	r := newRig(t, jobs...)
	r.slurm.state.Islands = islands
	r.until(11)
	return r
}

func TestAPieceIsHeldOnNodesThatASwitchJoins(t *testing.T) {
	r := onIslands(t, [][]int32{{0}, {1, 2, 3}})
	if q := r.quote(partOf(2000, 4)); !q.Refused {
		t.Errorf("a piece that no island holds is quoted %v", q)
	}
	r.commit(partOf(1000, 2), 86)
	r.wantDone("reserve 1000-1-1 n[1-2] from 11, submit 1000-1-1-0")
}

func TestAPieceWaitsForTheFirstIslandThatIsFree(t *testing.T) {
	r := onIslands(t, [][]int32{{0, 1}, {2, 3}}, running(1, 900, 0), running(2, 600, 3))
	r.commit(partOf(1000, 2), 675)
	r.wantDone("reserve 1000-1-1 n[2-3] from 600")
}

func TestThePiecesOfAPartMayBeOnDifferentIslands(t *testing.T) {
	for _, sizes := range [][]int32{{2, 2}, {1, 1, 1, 1}, {1, 2, 1}} {
		r, part := onIslands(t, [][]int32{{0, 2}, {1, 3}}), partOf(1000, sizes[0])
		for _, size := range sizes[1:] {
			part.Pieces = append(part.Pieces, &tuttiv1.Piece{Cluster: "a", Nodes: size})
		}
		r.wantQuote(part, true, 86)
		for i, list := range r.book.reserveOn(r.book.board(nil), part, span{at(20), at(200)}).Nodes {
			if sizes[i] == 2 && list != "n[0,2]" && list != "n[1,3]" {
				t.Errorf("of %v, one is on %s", sizes, list)
			}
		}
	}
}

func TestARangeGrowsNoFurtherThanAJobMay(t *testing.T) {
	r, part := newRig(t, running(1, 600, 0, 1, 2)), partOf(1000, 1)
	r.slurm.state.MaxNodes, part.Pieces[0].MaxNodes = 2, 4
	r.until(11)
	want := &wire.Quote{Growth: []*wire.Growth{{From: int64(at(86)), Nodes: []int32{0}}, {From: int64(at(675)), Nodes: []int32{1}}}}
	if got := (&wire.Quote{Growth: r.quote(part).Growth}); got.String() != want.String() {
		t.Errorf("it may grow by %v", got)
	}
}

func TestAPieceHasNoNodeWithMoreCPUsThanAJobMay(t *testing.T) {
	r := newRig(t)
	s := &r.slurm.state
	s.Classes, s.MaxCPUs = []site.Class{{Count: 2, CPUs: 8}, {Count: 2, CPUs: 4}}, 4
	s.Nodes = []Node{{Name: "n0"}, {Name: "n1"}, {Name: "n2", Class: 1}, {Name: "n3", Class: 1}}
	r.until(11)
	if q := r.quote(partOf(2000, 3)); !q.Refused || !strings.Contains(q.Reason, "MaxCPUsPerNode") {
		t.Errorf("a piece that needs such a node is quoted %v", q)
	}
	r.commit(partOf(1000, 2), 86)
	r.wantDone("reserve 1000-1-1 n[2-3] from 11, submit 1000-1-1-0")
}

func TestARangeBeginsAtTheFewestNodesThatAJobMayHave(t *testing.T) {
	r, part := newRig(t, running(1, 600, 0, 1, 2)), partOf(1000, 1)
	r.slurm.state.MinNodes, part.Pieces[0].MaxNodes = 2, 3
	r.until(11)
	r.wantQuote(part, true, 675)
	if q := r.quote(part); q.Least != 2 || len(q.Growth) != 1 || q.Growth[0].Nodes[0] != 2 {
		t.Errorf("the quote is %v", q)
	}
}

func TestARangeBesideAnotherPieceGrowsPastNoIsland(t *testing.T) {
	r, part := onIslands(t, [][]int32{{0, 1}, {2, 3}}), partOf(1000, 1)
	part.Pieces[0].MaxNodes = 4
	part.Pieces = append(part.Pieces, &tuttiv1.Piece{Cluster: "a", Nodes: 1})
	if growth := r.quote(part).Growth; len(growth) == 0 || growth[0].Nodes[0] > 1 {
		t.Errorf("it may grow by %v", growth)
	}
}
