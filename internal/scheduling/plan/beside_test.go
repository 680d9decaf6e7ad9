package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestALookBesideAnotherTimelineSeesTheirSumAndLeavesNoTrace(t *testing.T) {
	for seed := range uint64(40) {
		dice, line, other := rand.New(rand.NewPCG(seed, 7)), &Pass{}, NewTimeline([]int32{0, 0})
		both := NewTimeline([]int32{50, 50})
		line.Borrow(both.Clone(), 10)
		reserve := func(on *Timeline) {
			from, take := dice.Int64N(5000), []int32{dice.Int32N(3), dice.Int32N(3)}
			until := from + 1 + dice.Int64N(200)
			on.Reserve(from, until, take)
			both.Reserve(from, until, take)
		}
		for step := range 600 {
			if reserve(&line.Timeline); dice.IntN(1<<(seed%8)) == 0 {
				reserve(other)
			}
			for range 2 {
				from := 10 + dice.Int64N(5000)
				free := func(t *Timeline) []int32 { return t.Free(from, from+50, nil) }
				before := free(&line.Timeline)
				line.Beside(other, []int32{0, 1}, func() {
					if got, want := free(&line.Timeline), free(both); !slices.Equal(got, want) {
						t.Fatalf("seed %d, step %d: %v are free, want %v", seed, step, got, want)
					}
					line.Reserve(from, from+9, []int32{1, 2})
					line.Release(from, from+9, []int32{1, 2})
				})
				if after := free(&line.Timeline); !slices.Equal(after, before) {
					t.Fatalf("seed %d, step %d: %v were free, and now %v", seed, step, before, after)
				}
			}
		}
	}
}
