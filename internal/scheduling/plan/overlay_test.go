package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnOverlayFollowsItsLineAndKeepsWhatIsReservedInIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	reserve := func(lines ...*Timeline) {
		from, length, take := random.Int64N(1000), 1+random.Int64N(200), []int32{random.Int32N(5), random.Int32N(5) - 2}
		for _, line := range lines {
			line.Reserve(from, from+length, take)
		}
	}
	var pass Pass
	var overlay Overlay
	same := func(want *Timeline) {
		t.Helper()
		for at := int64(10); at < 1300; at++ {
			if got, want := pass.Free(at, at+1, nil), want.Free(at, at+1, nil); !slices.Equal(got, want) {
				t.Fatalf("at %d it has %v, and not %v", at, got, want)
			}
		}
	}
	for range 5 {
		base, other, sum := NewTimeline([]int32{50, 9}), NewTimeline([]int32{0, 0}), NewTimeline([]int32{50, 9})
		for range 200 {
			reserve(base, sum)
			reserve(other, sum)
		}
		pass.Borrow(base, 10)
		plain, unchanged := base.Clone(), base.Clone()
		for range 20 {
			pass.With(&overlay, other, func() {
				reserve(&pass.Timeline, plain, sum)
				pass.Beside(other, []int32{0, 1}, func() {})
				same(sum)
			})
			reserve(&pass.Timeline, plain, sum)
			same(plain)
		}
		pass.Borrow(base, 10)
		same(unchanged)
	}
}
