package child

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan/reference"
)

// fullPlanStarts plans the whole queue with the reference planner, and returns
// the jobs whose start is now.
func (r *rig) fullPlanStarts() (ids []uint64) {
	now, table := int64(r.host.Time), reference.New(r.capacity)
	for _, o := range r.occupancy.runs {
		table.Reserve(now, int64(o.until), o.take)
	}
	var walk fairshare.Walk[*entry]
	walk.Reset(r.tree)
	for item := walk.Next(); item != nil; item = walk.Next() {
		e := item.Value
		needs := []reference.Need{reference.Need(e.needs[0])}
		start := table.Earliest(needs, max(now, e.notBefore), e.length)
		table.Reserve(start, start+e.length, reference.Take(needs, table.Free(start, e.length)))
		if start == now {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

func TestALazyPassStartsWhatAFullPlanWould(t *testing.T) {
	skipped, backfilled := 0, 0
	for seed := range uint64(150) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 1))
		r.site.Policy.Horizon = time.Second
		for step := range 12 {
			for range 12 {
				limit := float64(10 + random.IntN(1<<random.IntN(11)))
				s := spec(string(rune('a'+random.IntN(4))), 1+random.Int32N(1<<random.IntN(5)), limit, limit*random.Float64())
				if random.IntN(5) == 0 {
					s.Pieces[0].Gpus, s.Pieces[0].Nodes = 1, min(4, s.Pieces[0].Nodes)
				}
				if random.IntN(9) == 0 {
					s.Begin = r.host.Time.Seconds() + float64(random.IntN(300))
				}
				coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: s})
			}
			want := r.fullPlanStarts()
			r.pass.run(r.host.Time, false)
			var got []uint64
			for _, s := range r.pass.starts {
				got = append(got, s.job.ID)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d, step %d: started %v, want %v", seed, step, got, want)
			}
			if i := slices.IndexFunc(r.pass.trail, func(v visit) bool { return v.at == beyondWall }); i >= 0 {
				skipped++
				if slices.ContainsFunc(r.pass.trail[i:], func(v visit) bool { return v.at == r.pass.now }) {
					backfilled++
				}
			}
			r.until(float64(step+1) * 70)
		}
	}
	if skipped < 50 || backfilled < 50 {
		t.Errorf("only %d passes skipped an entry, and %d then started one", skipped, backfilled)
	}
}

func TestALongPassRestsButNoAskWaitsForThat(t *testing.T) {
	r := newRig(t)
	r.site.Policy.Horizon = 24 * time.Hour
	running := r.submit(spec("u", 16, 100, 100))
	for range 2 * shortPass {
		r.submit(spec("u", 16, 100, 100))
	}
	r.until(1)
	r.replan()
	r.settle()
	whole, restEnds := len(r.pass.trail), r.nextPass
	if rest := restEnds.Sub(r.host.Time); rest <= 0 || rest > longestRest {
		t.Fatalf("after %d entries it rests for %v", whole, rest)
	}
	if q := r.quote(r.partOf(1000, "w", 16, time.Minute)); !q.Turn || len(r.pass.trail) >= whole/2 {
		t.Errorf("quote = %v, after a pass of %d entries", q, len(r.pass.trail))
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: 1000}}})
	call[*tuttiv1.CancelResponse](r, &tuttiv1.CancelRequest{Id: running})
	r.until(1 + longestRest.Seconds())
	r.want(running+1000, "running", restEnds.Sub(zero).Seconds())
}
