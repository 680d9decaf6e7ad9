package gen

import (
	"iter"
	"math"
	"math/rand/v2"
	"sort"
)

// dice is the source of every random choice.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(low, high float64) float64 { return low + d.Float64()*(high-low) }

// spread draws from [low, high) so that each doubling is as likely as the next.
func (d dice) spread(low, high float64) float64 {
	return low * math.Pow(high/low, d.Float64())
}

// size draws from 1 to most, with a Pareto tail of the given exponent. Like
// people, it favours powers of two.
func (d dice) size(exponent float64, most int) int32 {
	floor := math.Pow(float64(most+1), -exponent)
	n := math.Pow(d.between(floor, 1), -1/exponent)
	if d.chance(0.7) {
		n = math.Exp2(math.Floor(math.Log2(n) + 0.25))
	}
	return int32(max(1, min(int(n), most)))
}

// arrivals yields the times of a Poisson process over [0, until).
func (d dice) arrivals(rate Rate, until float64) iter.Seq[float64] {
	return func(yield func(float64) bool) {
		if rate <= 0 {
			return
		}
		for at := d.ExpFloat64() / float64(rate); at < until && yield(at); {
			at += d.ExpFloat64() / float64(rate)
		}
	}
}

// weights holds running sums, for drawing an index in proportion to its weight.
type weights []float64

func weigh(n int, weight func(i int) float64) weights {
	w, sum := make(weights, n), 0.0
	for i := range w {
		sum += weight(i)
		w[i] = sum
	}
	return w
}

func zipf(n int, exponent float64) weights {
	return weigh(n, func(i int) float64 { return math.Pow(float64(i+1), -exponent) })
}

func (d dice) pick(w weights) int {
	target := d.Float64() * w[len(w)-1]
	return min(sort.Search(len(w), func(i int) bool { return w[i] > target }), len(w)-1)
}

// A menu is round time limits, and how often people choose each.
type menu struct {
	minutes []float64
	weights weights
}

func newMenu(minutes []float64, percent ...float64) menu {
	return menu{minutes, weigh(len(minutes), func(i int) float64 { return percent[i] })}
}

func (d dice) seconds(m menu) float64 { return 60 * m.minutes[d.pick(m.weights)] }

// milli rounds seconds to what a trace shows.
func milli(seconds float64) float64 { return math.Round(seconds*1000) / 1000 }
