package fleet

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// This is a model of one pool of slices, from which a job may take one, two or all four of a machine's. The plan counts
// only free slices, and a start is due as soon as there are enough. It shows how often no machine then has them.

type tenant struct {
	machine, slices int
	limit, end      float64
}

// A placer scores a machine that has room. The lowest wins.
type placer func(free int, latest, limit float64) float64

func unnamed(t *testing.T, machines int, score placer) (missed, due [5]int) {
	t.Helper()
	dice, free, now := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]int{4}, machines), 0.0
	var running []tenant
	total := 4 * machines
	next := func() {
		first := running[0]
		running, now, total = running[1:], first.end, total+first.slices
		free[first.machine] += first.slices
	}
	for range 40_000 {
		size, limit := []int{1, 1, 1, 2, 4}[dice.IntN(5)], math.Exp(4*dice.Float64())
		for total < size {
			next()
		}
		if due[size]++; slices.Max(free) < size {
			missed[size]++
			continue
		}
		latest, best := make([]float64, machines), -1
		for _, r := range running {
			latest[r.machine] = max(latest[r.machine], r.limit)
		}
		for m := range machines {
			if free[m] >= size && (best < 0 || score(free[m], latest[m], now+limit) < score(free[best], latest[best], now+limit)) {
				best = m
			}
		}
		job := tenant{best, size, now + limit, now + limit*dice.Float64()}
		at, _ := slices.BinarySearchFunc(running, job, func(a, b tenant) int { return int(math.Copysign(1, a.end-b.end)) })
		running, free[best], total = slices.Insert(running, at, job), free[best]-size, total-size
	}
	return missed, due
}

func TestCountingCannotPromiseSeveralSlicesOfOneMachine(t *testing.T) {
	for name, score := range map[string]placer{
		"best fit":    func(free int, _, _ float64) float64 { return float64(free) },
		"like limits": func(_ int, latest, limit float64) float64 { return math.Abs(latest - limit) },
	} {
		missed, due := unnamed(t, 200, score)
		t.Logf("%s: unnamed %v of %v", name, missed, due)
		if missed[1] != 0 || missed[4] < due[4]/2 {
			t.Errorf("%s: %v of %v starts could not be named", name, missed, due)
		}
	}
}
