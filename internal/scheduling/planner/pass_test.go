package planner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan/reference"
)

// fullPlanStarts plans the whole queue with the reference planner, and returns
// the jobs whose start is now.
func (r *rig) fullPlanStarts() (ids []uint64) {
	now, table := int64(r.world.Time), reference.New(r.Capacity())
	for _, o := range r.runs {
		table.Reserve(now, o.Until, o.Take)
	}
	var walk fairshare.Walk[*Entry]
	walk.Reset(r.Tree)
	for item := walk.Next(); item != nil; item = walk.Next() {
		e := item.Value
		needs := []reference.Need{reference.Need(e.Needs[0])}
		start := table.Earliest(needs, max(now, e.NotBefore), e.Length)
		table.Reserve(start, start+e.Length, reference.Take(needs, table.Free(start, e.Length)))
		if start == now {
			ids = append(ids, e.ID)
		}
	}
	return ids
}

func TestALazyPassStartsWhatAFullPlanWould(t *testing.T) {
	skipped, backfilled := 0, 0
	for seed := range uint64(150) {
		r, random := newRig(t, twoKinds), rand.New(rand.NewPCG(seed, 1))
		r.policy.Horizon = time.Second
		for step := range 12 {
			for range 12 {
				limit := float64(10 + random.IntN(1<<random.IntN(11)))
				user, piece := string(rune('a'+random.IntN(4))), &tuttiv1.Piece{Nodes: 1 + random.Int32N(1<<random.IntN(5))}
				runtime, begin := limit*random.Float64(), core.Time(0)
				if random.IntN(5) == 0 {
					piece.Gpus, piece.Nodes = 1, min(4, piece.Nodes)
				}
				if random.IntN(9) == 0 {
					begin = r.world.Time.Add(time.Duration(random.IntN(300)) * time.Second)
				}
				r.add(user, piece, begin, limit, runtime)
			}
			want := r.fullPlanStarts()
			r.pass.run(r.world.Time, false)
			var got []uint64
			for _, s := range r.pass.starts {
				got = append(got, s.Entry.ID)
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
	r := newRig(t, twoKinds)
	r.policy.Horizon = 24 * time.Hour
	running := r.submit("u", 16, 100, 100)
	for range 2 * shortPass {
		r.submit("u", 16, 100, 100)
	}
	r.until(1)
	r.Replan()
	r.Advance()
	whole, restEnds := len(r.pass.trail), r.nextPass
	if rest := restEnds.Sub(r.world.Time); rest <= 0 || rest > longestRest {
		t.Fatalf("after %d entries it rests for %v", whole, rest)
	}
	if q := r.quote(r.partOf(1000, "w", 16, time.Minute)); !q.Turn || len(r.pass.trail) >= whole/2 {
		t.Errorf("quote = %v, after a pass of %d entries", q, len(r.pass.trail))
	}
	r.Withdraw(1000)
	r.Vacate(r.runs[0].Take, r.runs[0].Until)
	r.until(1 + longestRest.Seconds())
	if started := r.started[running.ID+1]; started != restEnds {
		t.Errorf("the next job started at %v, and the rest ended at %v", started.Sub(zero), restEnds.Sub(zero))
	}
}

func TestAMoveDoesNotClaimItsSpareTwice(t *testing.T) {
	r := newRig(t, twoKinds)
	r.submit("u", 16, 1000, 100)
	others := map[uint64]*Hold{}
	for job, nodes := range map[uint64]int32{2000: 3, 3000: 1} {
		other := r.partOf(job, "x", nodes, time.Hour)
		other.FixedStart = true
		others[job] = r.hold(other, 1007)
	}
	// It holds 8 plain nodes. Once a ninth is free, that is its spare, and a move takes it.
	p := r.partOf(1000, "w", 12, time.Hour)
	r.hold(p, 1007)
	r.Retire(others[3000])
	r.until(100.1)
	r.quote(p)
	if free := r.pass.line.Free(at(100.1), at(9000), nil); slices.Min(free) < 0 {
		t.Errorf("the plan leaves %v nodes free", free)
	}
}
