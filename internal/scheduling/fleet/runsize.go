package fleet

// Size returns how many nodes a run, which began with some and last had some, has or may have again. Only one that continues without those it loses shrinks.
func (r *Run) Size(first, last int32) int32 {
	if !r.changed() || r.replaces() {
		return last
	}
	left := first - (lossesOutlived(int(first)) - r.row.Spare)
	if left >= last {
		return last
	}
	var has int32 // A share that has left may still be running.
	for _, s := range r.shares {
		has += int32(len(s.row.Nodes))
	}
	return min(last, max(left, has))
}
