package fairshare

import (
	"testing"
	"time"
)

func TestAheadAgreesWithAWalk(t *testing.T) {
	tree := NewTree[int](nil, time.Hour)
	var items []*Item[int]
	add := func(user string, count int, length time.Duration, priority int64) {
		for range count {
			item := &Item[int]{ID: uint64(len(items) + 1), Cost: Cost(1, length), Length: int64(length), Priority: priority, Owner: tree.Member("", user)}
			item.Enqueue()
			items = append(items, item)
		}
	}
	add("ann", 200, 10*time.Hour, 0)
	add("bob", 400, 10*time.Hour, 0)
	add("ann", 300, time.Minute, 0)
	add("urgent", 3, time.Hour, 1)
	add("patient", 3, time.Hour, -1)
	items[0].Dequeue()

	var walk Walk[int]
	var tally Tally[int]
	walk.Reset(tree)
	for item := walk.Next(); item != nil; item = walk.Next() {
		want, got := tally.Next(item), item.Ahead()
		// The estimate takes other owners' jobs to be divisible, and counts urgent work twice at most.
		if off := got.Work - want.Work; got.Own != want.Own || got.Alike != want.Alike || off < -50_000 || off > 50_000 {
			t.Fatalf("item %d has %v ahead, want %v", item.ID, got, want)
		}
	}
}
