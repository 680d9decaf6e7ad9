package fairshare

import "cmp"

// More is usage that members and their accounts are supposed to have, beside their own.
type More[T any] map[*Node[T]]int64

// Add counts a cost against a member, and against each account above it.
func (m More[T]) Add(member *Node[T], cost int64) {
	for n := member; n != nil; n = n.parent {
		m[n] += cost
	}
}

// CompareUse puts first the member who has used less of their share, once each has some more. It compares them where their accounts part.
func CompareUse[T any](a, b *Node[T], more More[T]) int {
	for x := a; a != b && x.parent != nil; x = x.parent {
		for y := b; y.parent != nil; y = y.parent {
			if x.parent == y.parent {
				return cmp.Compare((x.past+float64(x.running+more[x]))/x.weight, (y.past+float64(y.running+more[y]))/y.weight)
			}
		}
	}
	return 0
}
