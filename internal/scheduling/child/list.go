package child

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/planner"
)

// A batch looks at listSlice live jobs for a listing, or at idSlice that may have to be read
// from the archive. Either is a few milliseconds' work.
const (
	listSlice = 8192
	idSlice   = 512
)

// A lister collects a listing's views. Each job is shown as it was at some moment of the
// call, so only those of which news is about to come need be looked at again.
type lister struct {
	*Child
	call    *core.Call
	request *tuttiv1.ListRequest
	// chunks have up to listSlice views each, so that no batch copies many.
	chunks  [][]view
	expired []*tuttiv1.Expired
	// waiting counts the jobs that await news, and one for the walk through them all.
	waiting int
}

func (c *Child) serveList(call *core.Call, request *tuttiv1.ListRequest) {
	ids, err := c.lobby.Expand(request.Ids)
	l := &lister{Child: c, call: call, request: request, chunks: [][]view{nil}, waiting: 1}
	switch {
	case err != nil:
		c.env.Reply(call, nil, err)
	case len(request.Ids) > 0:
		inSlices(l, ids, idSlice, l.visitID)
	case request.User != "":
		// The index reorders its lists as jobs end.
		inSlices(l, slices.Clone(c.jobs.of(request.User)), listSlice, l.visit)
	default:
		inSlices(l, c.jobs.pageNumbers(), listSlice/pageJobs, func(page uint64) { c.jobs.eachOn(page, l.visit) })
	}
}

// inSlices visits so many items in each batch. Other work goes on between them.
func inSlices[T any](l *lister, items []T, size int, visit func(T)) {
	for _, item := range items[:min(len(items), size)] {
		visit(item)
	}
	if len(items) > size {
		l.env.Background(func() {}, func() { inSlices(l, items[size:], size, visit) })
	} else {
		l.done()
	}
}

func (l *lister) visitID(id uint64) {
	row := l.findJob(id)
	if row == nil {
		if job := l.lobby.Gone(id); job != nil {
			l.expired = append(l.expired, job)
		}
		return
	}
	if l.request.User != "" && l.request.User != row.Spec.User {
		return
	}
	if j := l.jobs.get(id); j != nil {
		l.visit(j)
	} else {
		l.add(viewOfRow(row))
	}
}

func (l *lister) visit(j *job) {
	if !l.awaitsNews(j) {
		l.addView(j)
		return
	}
	l.waiting++
	l.afterNews(j, func() {
		l.addView(j)
		l.done()
	})
}

func (l *lister) addView(j *job) {
	if len(l.request.Ids) > 0 || l.request.Stopping && l.jobs.get(j.ID) != nil || !jobspec.Finished(j.row.State) {
		l.add(l.viewOf(j.row, l.jobs.get(j.ID)))
	}
}

func (l *lister) add(v view) {
	if len(l.chunks[len(l.chunks)-1]) == listSlice {
		l.chunks = append(l.chunks, make([]view, 0, listSlice))
	}
	last := &l.chunks[len(l.chunks)-1]
	*last = append(*last, v)
}

// done answers, once nothing more is waited for.
func (l *lister) done() {
	l.waiting--
	if l.waiting > 0 {
		return
	}
	var newest []*planner.Entry
	choose := func() { newest = newestQueued(l.chunks) }
	answer := func() {
		l.describe(l.call, newest, func(o outlook) proto.Message {
			response := listing(slices.Concat(l.chunks...), o, l.request.Pieces)
			response.Expired = l.expired
			return response
		})
	}
	switch {
	case l.request.SkipEstimates:
		answer()
	case len(l.chunks) > 1:
		l.env.Background(choose, answer)
	default:
		choose()
		answer()
	}
}

// newestQueued returns the entries that took their places last, up to one more than may have
// rough estimates. A plan that will do for those will do for all.
func newestQueued(chunks [][]view) []*planner.Entry {
	var queued []*view
	for _, views := range chunks {
		for i := range views {
			if views[i].queued != nil {
				queued = append(queued, &views[i])
			}
		}
	}
	slices.SortFunc(queued, func(a, b *view) int { return cmp.Compare(b.since, a.since) })
	newest := make([]*planner.Entry, min(len(queued), maxRough+1))
	for i := range newest {
		newest[i] = queued[i].queued
	}
	return newest
}

func listing(views []view, o outlook, pieces bool) *tuttiv1.ListResponse {
	slices.SortFunc(views, func(a, b view) int { return cmp.Compare(a.id, b.id) })
	summaries := make([]*tuttiv1.Summary, len(views))
	for i := range views {
		summaries[i] = views[i].summary(o)
		if pieces {
			// Scripts, which are private, are stored apart from a row's spec.
			summaries[i].Piece = views[i].spec.Pieces[0]
		}
	}
	return &tuttiv1.ListResponse{Jobs: summaries}
}
