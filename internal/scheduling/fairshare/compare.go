package fairshare

import "cmp"

// CompareUse puts first the member who has used less of their share, once each has some more. It compares them where their accounts part.
func CompareUse[T any](a, b *Node[T], moreA, moreB int64) int {
	for x := a; a != b && x.parent != nil; x = x.parent {
		for y := b; y.parent != nil; y = y.parent {
			if x.parent == y.parent {
				return cmp.Compare((x.past+float64(x.running+moreA))/x.weight, (y.past+float64(y.running+moreB))/y.weight)
			}
		}
	}
	return 0
}
