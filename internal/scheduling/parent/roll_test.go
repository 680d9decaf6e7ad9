package parent

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

func TestARollsCopiesAndAnIDSetAgreeWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var (
		r      roll
		set    idSet
		copies [][]*page
		wanted [][]*tuttiv1.Summary
	)
	live := map[uint64]*tuttiv1.Summary{}
	for step := range 20_000 {
		id := core.JobID(core.ParentGroup, 1+random.Uint64N(700))
		if step/2500%2 == 0 && random.IntN(4) > 0 {
			live[id] = &tuttiv1.Summary{Id: id}
			set.add(id)
		} else {
			delete(live, id)
			set.remove(id)
		}
		if r.set(id, live[id]); step%97 != 0 {
			continue
		}
		var want []*tuttiv1.Summary
		var last uint64
		for _, id := range slices.Sorted(maps.Keys(live)) {
			want = append(want, live[id])
			if last = set.after(last); last != id {
				t.Fatalf("step %d: the set has %d in place of %d", step, last, id)
			}
		}
		if extra := set.after(last); extra != 0 {
			t.Fatalf("step %d: the set also has %d", step, extra)
		}
		copies, wanted = append(copies, r.copy()), append(wanted, want)
	}
	for i, pages := range copies {
		if !slices.Equal(slices.Collect(summariesOn(pages)), wanted[i]) {
			t.Fatalf("copy %d has changed", i)
		}
	}
}
