package parent

import (
	"cmp"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/history"
	"tutti/internal/scheduling/jobspec"
)

// shortListing is the most workflows that are gathered on the parent's own goroutine.
const shortListing = 4096

func (p *Parent) list(call *core.Call, request *tuttiv1.ListRequest) error {
	ids, err := p.lobby.Expand(request.Ids)
	if err != nil {
		return err
	}
	matching, others := p.listed(request, ids)
	if err := p.lobby.CheckSought(others...); err != nil {
		return err
	}
	if request.Stopping && len(request.Ids) == 0 {
		others = slices.Sorted(maps.Keys(p.running.dying))
	}
	var lost []lostLink
	for _, l := range p.links {
		// A partner may be away for good, which must not cost everyone their listings.
		switch lags, partial := p.lags(l), request.Partial || l.remote(); {
		case l.open && !lags || l.parting.reason != "" || !l.needed(matching):
		case lags && (partial || l.besides(matching, request)):
			lost = append(lost, lostLink{l.cluster.Name, l.slowToSave(), p.env.LastHeard(l.peer())})
		case lags:
			return connect.NewError(connect.CodeUnavailable, l.slowToSave())
		case partial && p.env.Now() >= l.expected, l.besides(matching, request):
			lost = append(lost, lostLink{l.cluster.Name, l.outOfReach(), l.closedAt})
		default:
			return p.unreachable(call, l)
		}
	}
	if p.anyAwaitsAgents(matching) {
		p.parked = append(p.parked, call)
		return nil
	}
	if len(p.staging.backlog.lines[resultsLine]) > buildSlice { // It would have to read them all at once.
		p.parked = append(p.parked, call)
		p.buildLater(resultsLine, p.unpark)
		return nil
	}
	ls := &listing{call: call, request: request, lost: lost, unknown: p.unknowns(matching), others: others}
	for _, id := range p.lobby.NamedByCancels() {
		if w := matching[id]; w != nil {
			ls.unknown[id] = p.explained(w)
		}
	}
	ls.live = p.guestsIn(ls, ids)
	p.listResults(ls)
	if len(matching) <= shortListing {
		for _, w := range matching { //nolint:gocritic // sorted in the end
			ls.live = append(ls.live, w.summary)
		}
		p.estimate(ls)
		return nil
	}
	pages := p.roll.copy()
	p.env.Background(func() { ls.gather(pages, ids) }, func() { p.estimate(ls) })
	return nil
}

// A listing is an answer that is being made. It shows the live workflows as they were when it began.
type listing struct {
	call    *core.Call
	request *tuttiv1.ListRequest
	lost    []lostLink
	// unknown has the summaries that replace those of live: the state is unknown, or a cancel is.
	unknown map[uint64]*tuttiv1.Summary
	live    []*tuttiv1.Summary
	// others are the ids that were named and were not live.
	others []uint64
	// outlooks has room for one for each of live, and is filled unless estimates are skipped.
	outlooks []outlook
}

// gather finds a long listing's live workflows, on any goroutine.
func (ls *listing) gather(pages []*page, ids []uint64) {
	for summary := range summariesOn(pages) {
		if _, named := slices.BinarySearch(ids, summary.Id); (named || len(ls.request.Ids) == 0) && ls.admits(summary.User) {
			ls.live = append(ls.live, summary)
		}
	}
	if !ls.request.SkipEstimates {
		ls.outlooks = make([]outlook, 0, len(ls.live))
	}
}

func (ls *listing) admits(user string) bool { return ls.request.User == "" || ls.request.User == user }

func (p *Parent) estimate(ls *listing) {
	if ls.request.SkipEstimates {
		p.answer(ls)
		return
	}
	p.agreeing.inquire(ls.live, ls.outlooks, func(outlooks []outlook) {
		ls.outlooks = outlooks
		p.answer(ls)
	})
}

func (p *Parent) answer(ls *listing) {
	if len(ls.others) == 0 {
		p.env.ReplyLater(ls.call, func() proto.Message { return ls.response(nil) })
		return
	}
	lost := p.lobby.MayBeLost(ls.others...)
	p.env.ReplyFromArchive(ls.call, func(from core.Archive) (proto.Message, error) {
		var finished []*tuttiv1.Summary
		found := map[uint64]bool{}
		err := history.Pick(from, finishedTable, ls.others, func(id uint64, value []byte) error {
			found[id] = true
			summary, err := archive.Summarize(value)
			if err == nil && ls.admits(summary.User) {
				finished = append(finished, summary)
			}
			return err
		})
		expired, unread := p.lobby.History.ExpiredAmong(from, ls.others)
		if err := cmp.Or(err, unread); err != nil {
			return nil, connect.Errorf(connect.CodeUnavailable, "the finished workflows cannot be read: %v", err)
		}
		response := ls.response(finished)
		for _, job := range expired {
			found[job.Id] = true
		}
		response.Expired = slices.Concat(expired, slices.DeleteFunc(slices.Clone(lost), func(job *tuttiv1.Expired) bool { return found[job.Id] }))
		return response, nil
	})
}

func (ls *listing) response(finished []*tuttiv1.Summary) *tuttiv1.ListResponse {
	jobs := slices.Concat(ls.live, finished)
	for i, o := range ls.outlooks {
		jobs[i] = o.shownWith(jobs[i])
	}
	for i, job := range jobs {
		jobs[i] = beyond(ls.lost, cmp.Or(ls.unknown[job.Id], job))
	}
	slices.SortFunc(jobs, func(a, b *tuttiv1.Summary) int { return cmp.Compare(a.Id, b.Id) })
	return &tuttiv1.ListResponse{Jobs: jobs}
}

// A lostLink is a closed link, as other goroutines may read it.
type lostLink struct {
	cluster, reason string
	since           core.Time
}

// beyond returns summary, or a copy whose state is unknown if the workflow needs a lost link.
func beyond(lost []lostLink, summary *tuttiv1.Summary) *tuttiv1.Summary {
	for _, l := range lost {
		uses := slices.ContainsFunc(jobspec.Sizes(summary.Where), func(size jobspec.Size) bool { return size.Cluster == l.cluster })
		if uses && !jobspec.Finished(summary.State) {
			summary = proto.CloneOf(summary)
			summary.State, summary.Reason = tuttiv1.State_STATE_UNKNOWN, l.reason
			summary.Silence, summary.Forecast = &tuttiv1.Silence{Since: l.since.Seconds()}, nil
			break
		}
	}
	return summary
}

// listed returns the live workflows that a request names, and the other ids.
func (p *Parent) listed(request *tuttiv1.ListRequest, ids []uint64) (live map[uint64]*workflow, others []uint64) {
	switch {
	case len(request.Ids) > 0:
	case request.User != "":
		return p.byUser[request.User], nil
	default:
		return p.live, nil
	}
	live = map[uint64]*workflow{}
	for _, id := range ids {
		if w := p.live[id]; w == nil {
			others = append(others, id)
		} else if request.User == "" || request.User == w.spec.User {
			live[id] = w
		}
	}
	return live, others
}

// needed reports whether any of the workflows has a part on l.
func (l *link) needed(workflows map[uint64]*workflow) bool {
	if l.remote() {
		return slices.ContainsFunc(slices.Collect(maps.Keys(workflows)), func(id uint64) bool { return l.parts[id] != nil && l.parts[id].needsLink() })
	}
	if len(l.parts) < len(workflows) {
		return meet(l.parts, workflows)
	}
	return meet(workflows, l.parts)
}

// besides reports whether a request names clusters, and none of the workflows that need l is on them.
func (l *link) besides(workflows map[uint64]*workflow, request *tuttiv1.ListRequest) bool {
	wanted := func(cluster string) bool { return slices.Contains(request.Clusters, cluster) }
	if len(request.Clusters) == 0 || wanted(l.cluster.Name) {
		return false
	}
	for id := range l.parts { //nolint:gocritic // any will do
		w := workflows[id]
		if w == nil {
			continue
		}
		place := jobspec.Place(w.summary)
		if len(request.Ids) > 0 {
			// Whoever has its id may know it by any of its clusters.
			place = cmp.Or(w.summary.Choices, place)
		}
		for piece := range w.spec.Pieces {
			if slices.ContainsFunc(jobspec.ClustersIn(place, piece), wanted) {
				return false
			}
		}
	}
	return true
}

func meet[A, B any](few map[uint64]*A, many map[uint64]*B) bool {
	for id := range few { //nolint:gocritic // any will do
		if many[id] != nil {
			return true
		}
	}
	return false
}
