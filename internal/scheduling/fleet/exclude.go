package fleet

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/text/hostlist"
)

// An exclusion is the last host list that was looked up, which an array's tasks share.
type exclusion struct {
	list  string
	nodes []int32
}

// excluded passes over the names that are other clusters'.
func (f *Fleet) excluded(list string) []int32 {
	if list != f.exclusion.list {
		names, _ := hostlist.Expand(list) // It was checked at submission.
		var nodes []int32
		for _, name := range names {
			if found, err := f.Find(name); err == nil {
				nodes = append(nodes, found...)
			}
		}
		f.exclusion = exclusion{list, f.inOrder(nodes)}
	}
	return f.exclusion.nodes
}

// hide keeps the nodes of a host list from being free, until restore is called.
func (f *Fleet) hide(list string) (restore func()) {
	if list == "" {
		return func() {}
	}
	nodes := f.excluded(list)
	for _, n := range nodes {
		f.pool.setEmpty(&f.pool.nodes[n], false)
	}
	return func() {
		for _, n := range nodes {
			f.pool.update(n)
		}
	}
}

// FreeBut returns a copy of Free, less the nodes of a host list.
func (f *Fleet) FreeBut(list string) []int32 {
	defer f.hide(list)()
	return slices.Clone(f.pool.free)
}

// TakeBut returns up to wanted of the planned nodes of each lot, free and not in a host list, and how many are lacking.
func (f *Fleet) TakeBut(list string, planned []int32, wanted int32) (take []int32, lacking int32) {
	take, lacking = f.FreeBut(list), wanted
	for lot := range take {
		take[lot] = min(take[lot], planned[lot], lacking)
		lacking -= take[lot]
	}
	return take, lacking
}

// InTheWay counts the free nodes that suit a piece, and are in a host list.
func (f *Fleet) InTheWay(piece *tuttiv1.Piece, list string) (count int32) {
	classes := f.cluster.Matching(piece)
	for _, n := range f.excluded(list) {
		if node := &f.pool.nodes[n]; node.bin.open && node.isEmpty() && slices.Contains(classes, int32(f.cluster.Nodes[n].Class)) {
			count++
		}
	}
	return count
}
