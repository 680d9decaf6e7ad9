package child

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// listSlice is how many jobs a listing looks at in one batch: a few milliseconds' work.
const listSlice = 8192

func (c *Child) serveList(call *core.Call, request *tuttiv1.ListRequest) {
	ids, err := c.lobby.Expand(request.Ids)
	if err != nil {
		c.env.Reply(call, nil, err)
		return
	}
	jobs, views := c.listed(request, ids)
	// Each job is shown as it was at some moment of the call, so only those of which
	// news is about to come need be looked at again.
	waiting := 1
	answer := func() {
		waiting--
		if waiting == 0 {
			c.describe(call, views, request.SkipEstimates, func(o outlook) proto.Message { return listing(views, o, request.Pieces) })
		}
	}
	add := func(j *job) {
		if len(request.Ids) > 0 || !jobspec.Finished(j.row.State) {
			views = append(views, c.viewOf(j.row, c.jobs.get(j.ID)))
		}
	}
	c.inSlices(jobs, answer, func(j *job) {
		if !c.awaitsNews(j) {
			add(j)
			return
		}
		waiting++
		c.afterNews(j, func() {
			add(j)
			answer()
		})
	})
}

// inSlices visits jobs, and then calls done. Other work goes on between slices.
func (c *Child) inSlices(jobs []*job, done func(), visit func(*job)) {
	if len(jobs) > listSlice {
		// The index reorders its lists as jobs end.
		jobs = slices.Clone(jobs)
	}
	var next func()
	next = func() {
		count := min(len(jobs), listSlice)
		for _, j := range jobs[:count] {
			visit(j)
		}
		jobs = jobs[count:]
		if len(jobs) > 0 {
			c.env.Background(func() {}, next)
		} else {
			done()
		}
	}
	next()
}

// listed returns the live jobs that a request names, and views of the archived ones.
func (c *Child) listed(request *tuttiv1.ListRequest, ids []uint64) (jobs []*job, archived []view) {
	if len(request.Ids) == 0 {
		jobs = c.jobs.of(request.User)
		return jobs, make([]view, 0, len(jobs))
	}
	for _, id := range ids {
		row := c.findJob(id)
		if row == nil || request.User != "" && request.User != row.Spec.User {
			continue
		}
		if j := c.jobs.get(id); j != nil {
			jobs = append(jobs, j)
		} else {
			archived = append(archived, viewOfRow(row))
		}
	}
	return jobs, archived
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
