package fairshare

// A Mark is the place in the order that a walk had come to.
type Mark struct{ rank }

// Mark returns the place of the last item of a walk.
func (w *Walk[T]) Mark() Mark { return Mark{w.last} }

// Before reports whether a place comes before another.
func (m Mark) Before(other Mark) bool { return m.before(&other.rank) }

// Earliest returns a place that a queued item does not rank before. It leaves out the work of others in the owner's account.
func (item *Item[T]) Earliest() Mark {
	top := item.Owner
	for top.parent.parent != nil {
		top = top.parent
	}
	return Mark{top.meter().rank(item.rankAt(0), item.Owner.queue.before(item))}
}

// SurelyAfter reports whether a queued item ranks after a mark. It may say no of an item that does.
func (item *Item[T]) SurelyAfter(m Mark) bool { return m.Before(item.Earliest()) }
