package fairshare

// A Mark is the place in the order that a walk had come to.
type Mark struct{ rank }

// Mark returns the place of the last item of a walk.
func (w *Walk[T]) Mark() Mark { return Mark{w.last} }

// SurelyAfter reports whether a queued item ranks after a mark. It leaves out the work of
// others in the owner's account, and so may say no of an item that does.
func (item *Item[T]) SurelyAfter(m Mark) bool {
	top := item.Owner
	for top.parent.parent != nil {
		top = top.parent
	}
	least := top.meter().rank(item.rankAt(0), item.Owner.queue.before(item))
	return m.before(&least)
}
