package explore

import (
	"math"
	"math/rand/v2"
)

// dice draws everything that a seed decides.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

// between returns a whole number in [least, most].
func (d dice) between(least, most int) int { return least + d.IntN(most-least+1) }

// seconds returns a time in [least, most], in whole milliseconds.
func (d dice) seconds(least, most float64) float64 {
	return math.Round(1000*(least+(most-least)*d.Float64())) / 1000
}

// scale returns a number in [least, most], each power of ten being as likely as the next.
func (d dice) scale(least, most float64) float64 {
	return math.Round(1000*least*math.Pow(most/least, d.Float64())) / 1000
}

func (d dice) sign() float64 { return pick(d, -1.0, 1.0) }

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
