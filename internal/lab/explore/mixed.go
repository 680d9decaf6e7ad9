package explore

import (
	"iter"
	"math/rand/v2"
)

// features are the bits of a seed that go with any others.
var features = []uint64{
	bookingSeeds, choiceSeeds, sickSeeds, unattendedSeeds, serviceSeeds, facilitySeeds, prologSeeds, outlivingSeeds, campaignSeeds,
	chainSeeds, urgentSeeds, reservedSeeds, cappedSeeds, keepSeeds, restoreSeeds, slicedSeeds, excludingSeeds, releaseSeeds,
}

// InARow yields count seeds, from first.
func InARow(first, count uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for i := uint64(0); i < count && yield(first+i); {
			i++
		}
	}
}

// Mixed gives each seed about a third of the features, since most bugs lie where two of them meet.
func Mixed(seeds iter.Seq[uint64]) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for seed := range seeds {
			d := dice{rand.New(rand.NewPCG(seed, 63))}
			for _, feature := range features {
				if d.chance(0.3) {
					seed |= feature
				}
			}
			if !yield(seed) {
				return
			}
		}
	}
}
