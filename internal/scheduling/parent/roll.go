package parent

import (
	"cmp"
	"iter"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

const pageSize = 128

// A roll has the live workflows' summaries, in order of id. Copying it costs one pointer for
// each page, and the copy may be read on any goroutine: the roll then replaces a page to change it.
type roll struct {
	pages []*page
	// copies counts them. A page that was made after the last is the roll's own.
	copies uint64
}

type page struct {
	number, madeAfter uint64
	count             int
	summaries         [pageSize]*tuttiv1.Summary
}

// set replaces a workflow's summary, or removes it if summary is nil.
func (r *roll) set(id uint64, summary *tuttiv1.Summary) {
	number, place := id/core.MaxGroups/pageSize, id/core.MaxGroups%pageSize
	i, found := slices.BinarySearchFunc(r.pages, number, func(p *page, n uint64) int { return cmp.Compare(p.number, n) })
	if !found {
		r.pages = slices.Insert(r.pages, i, &page{number: number, madeAfter: r.copies})
	} else if r.pages[i].madeAfter != r.copies {
		r.pages[i] = new(*r.pages[i])
		r.pages[i].madeAfter = r.copies
	}
	p := r.pages[i]
	if p.summaries[place] != nil {
		p.count--
	}
	if summary != nil {
		p.count++
	}
	p.summaries[place] = summary
	if p.count == 0 {
		r.pages = slices.Delete(r.pages, i, i+1)
	}
}

// copy returns the pages as they are now.
func (r *roll) copy() []*page {
	r.copies++
	return slices.Clone(r.pages)
}

func summariesOn(pages []*page) iter.Seq[*tuttiv1.Summary] {
	return func(yield func(*tuttiv1.Summary) bool) {
		for _, p := range pages {
			for _, summary := range &p.summaries {
				if summary != nil && !yield(summary) {
					return
				}
			}
		}
	}
}
