package fairshare

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

type item = Item[struct{}]

var accounts = []site.Account{
	{Name: "science", Shares: 3},
	{Name: "climate", Parent: "science", Shares: 2, Users: map[string]float64{"a": 4, "b": 1}},
	{Name: "fusion", Parent: "science", Shares: 1},
	{Name: "teaching", Shares: 1},
}

func order(t *Tree[struct{}], longest ...int64) []uint64 {
	var w Walk[struct{}]
	w.Reset(t)
	w.Keep(longest)
	return drain(&w)
}

func drain(w *Walk[struct{}]) (ids []uint64) {
	for it := w.Next(); it != nil; it = w.Next() {
		ids = append(ids, it.ID)
	}
	return ids
}

// slowOrder finds each next item by searching the whole tree. It takes none that is spared.
func slowOrder(t *Tree[struct{}], items []*item) (ids []uint64) {
	charged := map[*Node[struct{}]]float64{}
	var best func(n *Node[struct{}]) *item
	best = func(n *Node[struct{}]) (first *item) {
		var firstKey rank
		for _, it := range items {
			if it.Owner == n && (first == nil || compareOwn(it, first) < 0) {
				first = it
			}
		}
		for _, below := range t.nodes {
			if below.parent != n {
				continue
			}
			if it := best(below); it != nil {
				k := it.rankAt((below.usage() + charged[below]) / below.weight)
				if first == nil || k.before(&firstKey) {
					first, firstKey = it, k
				}
			}
		}
		return first
	}
	for len(items) > 0 {
		it := best(&t.root)
		for n := it.Owner; n != nil; n = n.parent {
			charged[n] += float64(it.Cost)
		}
		ids, items = append(ids, it.ID), slices.DeleteFunc(items, func(other *item) bool { return other == it })
	}
	return ids
}

func TestWalkMatchesASearchOfTheWholeTree(t *testing.T) {
	for seed := range uint64(600) {
		r := rand.New(rand.NewPCG(seed, 0))
		tree := NewTree[struct{}](accounts, time.Hour)
		var items []*item
		for id := range uint64(60) {
			owner := tree.Member([]string{"", "climate", "fusion", "teaching", "science"}[r.IntN(5)], string(rune('a'+r.IntN(3))))
			owner.Spend(float64(int(seed%3) * r.IntN(2) * r.IntN(3)))
			it := &item{ID: id, Priority: r.Int64N(8) / 7, Submitted: core.Time(r.IntN(20)), Cost: r.Int64N(4 + int64(seed%5*9)), Length: int64(id % 3), Held: r.IntN(9) == 0, Owner: owner}
			it.Enqueue()
			// Under even seeds no owner has two that are deferred, so none counts against anything.
			it.SetDeferred(id%4 == 0 && (seed%2 == 1 || owner.waived == 0))
			if id%20 == 19 {
				owner.AddRunning(r.Int64N(50))
				tree.Decay(core.Time(id * uint64(time.Minute)))
			}
			items = append(items, it)
			if i := r.IntN(2 * len(items)); i < len(items) {
				items[i].Dequeue()
				items = slices.Delete(items, i, i+1)
			}
		}
		if tree.Len() != len(items) {
			t.Fatalf("seed %d: Len = %d, want %d", seed, tree.Len(), len(items))
		}
		want := order(tree)
		if seed%2 == 0 {
			counted := slowOrder(tree, slices.DeleteFunc(slices.Clone(items), (*item).Spared))
			got := slices.DeleteFunc(order(tree), func(id uint64) bool { return !slices.Contains(counted, id) })
			if !slices.Equal(got, counted) || len(want) != len(items) {
				t.Fatalf("seed %d, leaving out the spared items:\n got %v\nwant %v", seed, got, counted)
			}
		}
		var narrowed Walk[struct{}]
		narrowed.Reset(tree)
		narrowed.Narrow(items, math.MaxInt32)
		if got := drain(&narrowed); !slices.Equal(got, want) {
			t.Fatalf("seed %d, narrowed:\n got %v\nwant %v", seed, got, want)
		}
		want = slices.DeleteFunc(want, func(id uint64) bool { return id%3 != 0 })
		if got := order(tree, 0); !slices.Equal(got, want) {
			t.Fatalf("seed %d, skipping:\n got %v\nwant %v", seed, got, want)
		}
	}
}

func TestLongQueuesKeepTheirOrderAndDetachedWalksTheirs(t *testing.T) {
	r, tree := rand.New(rand.NewPCG(1, 0)), NewTree[struct{}](accounts, time.Hour)
	owners := []*Node[struct{}]{tree.Member("", "a"), tree.Member("climate", "a"), tree.Member("fusion", "b")}
	var items []*item
	var id uint64
	for round := range 8 {
		want := slowOrder(tree, slices.Clone(items))
		var detached Walk[struct{}]
		detached.Reset(tree)
		detached.Detach()
		for range 3 * blockItems {
			id++
			it := &item{ID: id, Submitted: core.Time(r.IntN(1 + round%2*1000)), Cost: 1 + r.Int64N(40), Length: int64(id % 50), Owner: owners[r.IntN(3)]}
			it.Enqueue()
			items = append(items, it)
			if i := r.IntN(4 * len(items)); i < len(items) {
				items[i].Dequeue()
				items = slices.Delete(items, i, i+1)
			}
		}
		if got := drain(&detached); !slices.Equal(got, want) {
			t.Fatalf("round %d: a detached walk saw later changes", round)
		}
		short := slices.DeleteFunc(order(tree), func(id uint64) bool { return id%50 != 0 })
		if got := order(tree, 0); !slices.Equal(got, short) {
			t.Fatalf("round %d, skipping:\n got %v\nwant %v", round, got, short)
		}
	}
	if len(owners[0].queue.blocks) < 4 {
		t.Error("the queues were too short to test their blocks")
	}
	for i, it := range items {
		var want int64
		for _, other := range items[i:] {
			if other.Owner == it.Owner && compareOwn(other, it) < 0 {
				want += other.Cost
			}
		}
		if got := it.Owner.queue.before(it).cost; got != want {
			t.Fatalf("%d of its owner's work is before item %d, want %d", got, it.ID, want)
		}
		it.Dequeue()
	}
	if left := order(tree); len(left) > 0 {
		t.Errorf("%v are still queued", left)
	}
}

func TestOwnersInterleaveAndPriorityGoesFirst(t *testing.T) {
	tree := NewTree[struct{}](nil, time.Hour)
	var last *item
	for id, user := range []string{"busy", "busy", "busy", "new", "new", "busy"} {
		last = &item{ID: uint64(id), Submitted: core.Time(id), Cost: 10, Owner: tree.Member("", user)}
		last.Enqueue()
	}
	if got := order(tree); !slices.Equal(got, []uint64{0, 3, 1, 4, 2, 5}) {
		t.Errorf("order = %v", got)
	}
	if got := last.WorkAhead(); got != 50 {
		t.Errorf("work ahead of the last = %v", got)
	}
	(&item{ID: 9, Priority: 1, Submitted: 9, Cost: 10, Owner: tree.Member("", "busy")}).Enqueue()
	if got := order(tree); !slices.Equal(got, []uint64{9, 3, 0, 4, 1, 2, 5}) || tree.TopPriority() != 1 {
		t.Errorf("order with a priority job = %v", got)
	}
}

func TestAFloodOfDeferredItemsTakesTurns(t *testing.T) {
	tree := NewTree[struct{}](nil, time.Hour)
	tree.Member("", "other").Spend(5)
	for id, user := range []string{"flood", "flood", "flood", "flood", "other"} {
		(&item{ID: uint64(id), Cost: 10, Deferred: user == "flood", Owner: tree.Member("", user)}).Enqueue()
	}
	if got := order(tree); !slices.Equal(got, []uint64{0, 1, 4, 2, 3}) {
		t.Errorf("order = %v", got)
	}
}

func TestUsageHalvesAndSurvivesARestart(t *testing.T) {
	tree := NewTree[struct{}](accounts, time.Hour)
	tree.Decay(core.Time(time.Hour))
	member := tree.Member("climate", "a")
	member.Spend(800)
	past, at := tree.Past(member)

	restarted := NewTree[struct{}](accounts, time.Hour)
	restarted.Decay(core.Time(2 * time.Hour))
	restarted.Restore(restarted.Member("climate", "a"), past, at, restarted.HalfLife())
	restarted.Member("climate", "b").AddRunning(50)
	restarted.Decay(core.Time(3 * time.Hour))
	standings := restarted.Standings()
	if a := standings[0]; a.User != "a" || math.Abs(a.Usage-200) > 1e-9 || a.Share != 0.8 {
		t.Errorf("a = %v", a)
	}
	if b := standings[1]; b.Usage != 50 || b.Rank != 1 {
		t.Errorf("b has a quarter of a's shares and usage, so it should be level: %v", b)
	}
}

func TestUsageHalvesOnTimeWhateverTheHalfLife(t *testing.T) {
	for _, halfLife := range []time.Duration{time.Second, time.Minute, time.Hour, 7 * 24 * time.Hour} {
		tree := NewTree[struct{}](nil, halfLife)
		member := tree.Member("", "ann")
		member.Spend(1000)
		for now := time.Duration(0); now < 10*halfLife; now += halfLife / 333 {
			tree.Decay(core.Time(now))
			want := 1000 * math.Exp2(-float64(now)/float64(halfLife))
			if got, _ := tree.Past(member); math.Abs(got-want) > want/100 {
				t.Errorf("with a half-life of %v, usage is %v after %v, want %v", halfLife, got, now, want)
				break
			}
		}
	}
}
