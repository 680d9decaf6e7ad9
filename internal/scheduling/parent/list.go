package parent

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

func (p *Parent) list(call *core.Call, request *tuttiv1.ListRequest) error {
	ids, err := p.lobby.Expand(request.Ids)
	if err != nil {
		return err
	}
	matching, summaries := p.listed(request, ids)
	var lost []lostLink
	for _, l := range p.links {
		switch {
		case l.open || !l.needed(matching):
		case request.Partial && p.env.Now() >= l.expected:
			lost = append(lost, lostLink{l.cluster.Name, l.outOfReach(), l.closedAt})
		default:
			return p.unreachable(call, l)
		}
	}
	if p.anyAwaitsAgents(matching) {
		p.parked = append(p.parked, call)
		return nil
	}
	unknown := p.unknowns(matching)
	everything := request.User == "" && len(request.Ids) == 0
	if everything && p.listing != nil {
		summaries = p.listing
	} else {
		summaries = slices.Grow(summaries, len(matching))
		for _, w := range matching { //nolint:gocritic // sorted below
			summaries = append(summaries, w.summary)
		}
	}
	if everything {
		p.listing = summaries
	}
	reply := func(outlooks []outlook) {
		p.env.ReplyLater(call, func() proto.Message {
			jobs := slices.Clone(summaries)
			for i, o := range outlooks {
				jobs[i] = o.shownWith(jobs[i])
			}
			for i, job := range jobs {
				jobs[i] = beyond(lost, cmp.Or(unknown[job.Id], job))
			}
			slices.SortFunc(jobs, func(a, b *tuttiv1.Summary) int { return cmp.Compare(a.Id, b.Id) })
			return &tuttiv1.ListResponse{Jobs: jobs}
		})
	}
	if request.SkipEstimates {
		reply(nil)
	} else {
		p.inquire(summaries, reply)
	}
	return nil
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

// listed returns the live workflows that a request names, and the finished ones.
func (p *Parent) listed(request *tuttiv1.ListRequest, ids []uint64) (live map[uint64]*workflow, finished []*tuttiv1.Summary) {
	switch {
	case len(request.Ids) > 0:
	case request.User != "":
		return p.byUser[request.User], nil
	default:
		return p.live, nil
	}
	live = map[uint64]*workflow{}
	owned := func(user string) bool { return request.User == "" || request.User == user }
	for _, id := range ids {
		if w := p.live[id]; w != nil {
			if owned(w.spec.User) {
				live[id] = w
			}
		} else if job := p.finished(id); job != nil && owned(job.Spec.User) {
			finished = append(finished, job.Summary)
		}
	}
	return live, finished
}

// needed reports whether any of the workflows has a part on l.
func (l *link) needed(workflows map[uint64]*workflow) bool {
	for id := range workflows { //nolint:gocritic // any will do
		if l.parts[id] != nil {
			return true
		}
	}
	return false
}
