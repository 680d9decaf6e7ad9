package bridge

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/plan"
)

func TestRoomAndChoiceAgreeWithTryingEverySecond(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		scan := &Scan{Classes: make([]site.Class, 2)}
		for range 6 {
			scan.Nodes = append(scan.Nodes, Node{Class: random.IntN(2), Down: random.IntN(10) == 0})
		}
		b, taken := newBoard(scan, zero), make([][]span, len(scan.Nodes))
		for range random.IntN(15) {
			n, from := random.Int32N(6), float64(random.IntN(40)-5)
			s := span{at(from), at(from + float64(1+random.IntN(10)))}
			b.take([]int32{n}, s)
			taken[n] = append(taken[n], s)
		}
		needs := []plan.Need{{Nodes: 1 + random.Int32N(2), Classes: []int32{0, 1}}, {Nodes: 1 + random.Int32N(2), Classes: []int32{1}}}
		length := time.Duration(1+random.IntN(8)) * time.Second
		steps := b.room(needs, zero, length, 1000)
		for second := range 60 {
			want := span{at(float64(second)), at(float64(second)).Add(length)}
			var free []int32
			var all, scarce int32
			for n, node := range scan.Nodes {
				if !node.Down && !slices.ContainsFunc(taken[n], func(s span) bool { return s.from < want.until && want.from < s.until }) {
					free, all, scarce = append(free, int32(n)), all+1, scarce+int32(node.Class)
				}
			}
			if all < needs[0].Nodes+needs[1].Nodes || scarce < needs[1].Nodes {
				all = 0
			}
			var room int32
			for _, s := range steps {
				if s.from <= want.from {
					room = s.room
				}
			}
			chosen := slices.Concat(b.choose(needs, want)...)
			slices.Sort(chosen)
			sound := len(slices.Compact(chosen)) == int(needs[0].Nodes+needs[1].Nodes) && !slices.ContainsFunc(chosen, func(n int32) bool { return !slices.Contains(free, n) })
			if room != all || sound != (all > 0) {
				t.Fatalf("seed %d, second %d: room for %d, and chose %v; want room for %d, among %v", seed, second, room, chosen, all, free)
			}
		}
	}
}
