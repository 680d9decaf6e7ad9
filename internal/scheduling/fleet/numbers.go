package fleet

import (
	"cmp"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// A node keeps the number under which it has staged in, through replacements and restores.

// keepNumbers saves those that recruits have inherited, once they have started.
func (f *Fleet) keepNumbers(r *Run) {
	for _, s := range r.shares {
		if r.row.Numbered != nil && s.row.Recruit != nil && !s.joining() && !s.hasLeft() && !slices.Contains(r.row.Numbered, s.row.Nodes[0]) {
			s.inheritNumber(r.row.Numbered)
			f.save(r)
		}
	}
}

// takeNumber gives a recruit that has been found that of the node which its order names.
func (f *Fleet) takeNumber(r *Run, state *wire.ShareState) {
	if state.Origin.Replaces == "" {
		return
	}
	if i := slices.IndexFunc(r.row.Numbered, func(n int32) bool { return f.cluster.Nodes[n].Name == state.Origin.Replaces }); i >= 0 {
		if own := slices.Index(r.row.Numbered, state.Nodes[0]); own >= 0 { // It was lost under another number, and has come back.
			r.row.Numbered[own] = r.row.Numbered[i]
		}
		r.row.Numbered[i] = state.Nodes[0]
	}
}

// adoptNumbers numbers an adopted run's nodes, if its lead has told of that. It returns the lost nodes whose numbers are free.
func (f *Fleet) adoptNumbers(r *Run, found []*foundShare) (lost []int32) {
	unnumbered := map[int32]bool{}
	for _, each := range found {
		if _, err := f.find(each.state.Origin.Numbered, nil); err == nil {
			names, _ := hostlist.Expand(each.state.Origin.Numbered) // find has read it.
			for _, name := range names {
				r.row.Numbered = append(r.row.Numbered, f.named[name])
			}
		}
		for _, n := range each.state.Nodes {
			unnumbered[n] = true
		}
	}
	for _, each := range slices.SortedStableFunc(slices.Values(found), func(a, b *foundShare) int { return cmp.Compare(a.lateBy(), b.lateBy()) }) {
		f.takeNumber(r, each.state)
	}
	for _, n := range r.row.Numbered {
		if !unnumbered[n] {
			lost = append(lost, n)
		}
		delete(unnumbered, n)
	}
	for _, each := range found {
		if n := each.state.Nodes[0]; unnumbered[n] && len(lost) > 0 { // It has replaced another recruit.
			r.row.Numbered[slices.Index(r.row.Numbered, lost[0])], lost = n, lost[1:]
		}
	}
	return lost
}
