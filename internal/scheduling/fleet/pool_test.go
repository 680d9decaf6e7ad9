package fleet

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// openPool has one lot, whose agents came up in no order.
func openPool(agents, nodesEach int, dice *rand.Rand) *pool {
	p := newPool(newCluster(agents, nodesEach, 1), make([]int32, agents*nodesEach), 1)
	for i := range p.nodes {
		p.update(int32(i))
	}
	for _, i := range dice.Perm(agents) {
		p.setOpen(i+1, true)
	}
	return p
}

func TestAWidePieceOnAnEmptyClusterLiesTogether(t *testing.T) {
	for _, nodesEach := range []int{1, 16} {
		picked := openPool(6400/nodesEach, nodesEach, rand.New(rand.NewPCG(1, 1))).pick([]int32{3000}, 0)
		if least, most := slices.Min(picked), slices.Max(picked); len(picked) != 3000 || most-least != 2999 {
			t.Errorf("with agents of %d nodes, it got %d nodes from %d to %d", nodesEach, len(picked), least, most)
		}
	}
}

// The model is a string with a dot for each free node.
func TestAPieceTakesTheFirstStretchThatFitsOrElseTheLongest(t *testing.T) {
	dice := rand.New(rand.NewPCG(2, 2))
	for _, size := range []int{1, 63, 64, 65, 700} {
		p, model := openPool(size, 1, dice), []byte(strings.Repeat(".", size))
		for range 2000 {
			from, open := dice.IntN(size), dice.IntN(4) > 0
			for i := from; i < min(size, from+1+dice.IntN(1<<dice.IntN(9))); i++ {
				p.update(int32(i))
				p.setOpen(i+1, open)
				if model[i] = 'x'; open {
					model[i] = '.'
				}
			}
			n := min(int(p.free[0]), 1+dice.IntN(1<<dice.IntN(8)))
			if got, want := p.pick([]int32{int32(n)}, 0), pickDots(model, n); !slices.Equal(got, want) {
				t.Fatalf("of %d nodes it picked %v, want %v", size, got, want)
			}
		}
	}
}

func pickDots(model []byte, n int) (picked []int32) {
	for length := n; len(picked) < n; length = min(length, n-len(picked)) {
		from := strings.Index(string(model), strings.Repeat(".", length))
		if from < 0 {
			length--
			continue
		}
		for i := from; i < from+length; i++ {
			model[i], picked = 'x', append(picked, int32(i))
		}
	}
	return picked
}

// BenchmarkPick ends one of 4,000 runs on 100,000 agents and places another, of 1 to 32 nodes.
func BenchmarkPick(b *testing.B) {
	dice := rand.New(rand.NewPCG(3, 3))
	p, runs := openPool(100_000, 1, dice), make([][]int32, 4000)
	for b.Loop() {
		run := &runs[dice.IntN(len(runs))]
		for _, i := range *run {
			p.update(i)
		}
		*run = p.pick([]int32{1 + dice.Int32N(32)}, 0)
	}
}
