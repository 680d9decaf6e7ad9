package slurmsim

import (
	"cmp"
	"math/bits"
	"slices"
)

// A nodeSet has a bit for each of a cluster's nodes.
type nodeSet []uint64

func newNodeSet(size int) nodeSet { return make(nodeSet, (size+63)/64) }

func (s nodeSet) has(n int32) bool { return s[n/64]>>(n%64)&1 != 0 }

func (s nodeSet) add(nodes ...int32) {
	for _, n := range nodes {
		s[n/64] |= 1 << (n % 64)
	}
}

func (s nodeSet) remove(nodes ...int32) {
	for _, n := range nodes {
		s[n/64] &^= 1 << (n % 64)
	}
}

// keep leaves only the nodes that are in another set too.
func (s nodeSet) keep(other nodeSet) {
	for i, word := range other {
		s[i] &= word
	}
}

func (s nodeSet) drop(other nodeSet) {
	for i, word := range other {
		s[i] &^= word
	}
}

func (s nodeSet) count() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

func (s nodeSet) countWithout(other nodeSet) (count int) {
	for i, word := range other {
		count += bits.OnesCount64(s[i] &^ word)
	}
	return count
}

// A stretch is some consecutive nodes.
type stretch struct{ first, size int32 }

func (s nodeSet) stretches() (all []stretch) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			n := int32(64*i + bits.TrailingZeros64(word))
			if last := len(all) - 1; last >= 0 && all[last].first+all[last].size == n {
				all[last].size++
			} else {
				all = append(all, stretch{n, 1})
			}
		}
	}
	return all
}

// choose picks a job's nodes from a set that has enough, as select/cons_tres does with no topology. It takes those of
// the lowest Weight first. Among them it takes the shortest stretch that is long enough, or else the longest, and so on.
func (c *Cluster) choose(free nodeSet, size int) (nodes []int32) {
	tiers := c.tiers
	if tiers == nil {
		tiers = []nodeSet{free}
	}
	for _, tier := range tiers {
		tier = slices.Clone(tier)
		tier.keep(free)
		left := tier.stretches()
		slices.SortStableFunc(left, func(a, b stretch) int { return cmp.Compare(b.size, a.size) })
		for ; len(left) > 0 && len(nodes) < size; left = left[1:] {
			best, lacks := left[0], int32(size-len(nodes))
			for _, other := range left {
				if other.size < lacks {
					break
				} else if other.size < best.size {
					best = other
				}
			}
			for n := range min(best.size, lacks) {
				nodes = append(nodes, best.first+n)
			}
		}
	}
	slices.Sort(nodes)
	return nodes
}
