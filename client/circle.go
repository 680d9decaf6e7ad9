package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// longestPause bounds that between tries of a change that has met another.
const longestPause = time.Second

// An Updater sends a request to its job's scheduler.
type Updater = func(context.Context, *tuttiv1.UpdateRequest) (*tuttiv1.UpdateResponse, error)

// SetAfter makes an Update that gives a job new dependencies, unless they would have it wait for itself. It tries until no other change is
// in its way. The client only reads, and every change goes through update. That lets a scheduler do this for a caller that has not.
func (c *Client) SetAfter(ctx context.Context, request *tuttiv1.UpdateRequest, update Updater) (*tuttiv1.Summary, error) {
	for began := time.Now(); ; {
		job, err := c.tryAfter(ctx, update, proto.CloneOf(request))
		if !errors.Is(err, errRival) {
			return job, err
		}
		if sleep(ctx, rand.N(min(1+time.Since(began), longestPause))); ctx.Err() != nil {
			return nil, &Error{Kind: ErrUnavailable, Code: connect.CodeUnavailable, Message: err.Error()}
		}
	}
}

var errRival = errors.New("another change of dependencies is in the way of this one, so nothing was changed")

// tryAfter proposes new dependencies, looks for a circle, and then makes them.
func (c *Client) tryAfter(ctx context.Context, update Updater, request *tuttiv1.UpdateRequest) (*tuttiv1.Summary, error) {
	proposed, err := update(ctx, &tuttiv1.UpdateRequest{Id: request.Id, Propose: request.After})
	if err != nil {
		return nil, err
	}
	request.Proposal = proposed.Proposal
	looking, done := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	renewals.Go(func() {
		renewal := &tuttiv1.UpdateRequest{Id: request.Id, Propose: request.After, Proposal: request.Proposal}
		for sleep(looking, jobspec.PreparedLife/3); looking.Err() == nil; sleep(looking, jobspec.PreparedLife/3) {
			_, _ = update(looking, renewal) // If it lapses, the change itself says so.
		}
	})
	err = c.checkCircle(ctx, request, true)
	done()
	if renewals.Wait(); err == nil {
		response, err := update(ctx, request)
		if err != nil && strings.Contains(err.Error(), jobspec.ProposalLapsed) {
			return nil, errRival
		}
		return response.GetJob(), err
	}
	last, stop := outlast(ctx)
	defer stop()
	_, _ = update(last, &tuttiv1.UpdateRequest{Id: request.Id, Proposal: request.Proposal}) // It would lapse anyway.
	if refusedAs(err, connect.CodeInvalidArgument) {
		return nil, cmp.Or(c.checkCircle(ctx, request, false), errRival)
	}
	return nil, err
}

// checkCircle refuses dependencies by which a job would wait for itself. No one scheduler sees all of such a circle.
func (c *Client) checkCircle(ctx context.Context, request *tuttiv1.UpdateRequest, withProposals bool) error {
	id, after := request.Id, request.After.After
	own, err := c.Peek(ctx, id)
	if err != nil {
		return err
	}
	walk := circleWalk{Client: c, withProposals: withProposals, own: map[uint64]bool{}, seen: map[stop]bool{{}: true}, namesakes: map[uint64]bool{}}
	walk.own[id], walk.own[own.Summary.ArrayId] = true, true
	if own.Summary.ArrayId == id {
		for _, task := range tasksOf(id, own.Spec.GetArray()) {
			walk.own[task] = true
		}
	}
	for _, first := range after {
		// Details leaves out a job that is not there. The scheduler refuses a dependency with none.
		if _, err := c.Peek(ctx, cmp.Or(first.GetJob(), id)); err != nil && !refusedAs(err, connect.CodeOutOfRange) {
			return err
		}
		walk.visit(stop{id: first.GetJob()})
		for len(walk.next) > 0 {
			if slices.ContainsFunc(walk.next, func(s stop) bool { return walk.own[s.id] && !s.gate }) {
				return refusal(connect.CodeInvalidArgument, "job %d cannot wait for job %d, which cannot end before it does", id, first.Job)
			}
			if err := walk.step(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func tasksOf(id uint64, array *tuttiv1.Array) (tasks []uint64) {
	indices, _ := jobspec.Indices(array.GetIndices()) // A job that is no array has none.
	for place := range indices {
		tasks = append(tasks, jobspec.TaskID(id, place))
	}
	return tasks
}

// A stop is a job or an array that must end first. A gate is only what an array waits for as a whole, and so leads to none of its tasks.
type stop struct {
	id   uint64
	gate bool
}

// A circleWalk follows unmet dependencies, a level in each call.
type circleWalk struct {
	*Client
	withProposals bool
	// own has what cannot end before the job that is being changed has started.
	own  map[uint64]bool
	seen map[stop]bool
	next []stop
	// namesakes has the parent's jobs whose earlier ones of the same name have been visited.
	namesakes map[uint64]bool
}

func (w *circleWalk) visit(s stop) {
	if !w.seen[s] {
		w.seen[s], w.next = true, append(w.next, s)
	}
}

func (w *circleWalk) step(ctx context.Context) error {
	level, ids := w.next, make([]uint64, len(w.next))
	for i, s := range level {
		ids[i] = s.id
	}
	w.next = nil
	jobs, err := w.Details(ctx, ids)
	if err != nil && !refusedAs(err, connect.CodeOutOfRange) { // What has expired waits for nothing.
		return err
	}
	for _, s := range level {
		job := jobs[s.id]
		if array := job.GetArrayId(); array != 0 {
			w.visit(stop{id: array, gate: true})
		} else if !s.gate {
			for _, task := range tasksOf(s.id, job.GetArray()) {
				w.visit(stop{id: task})
			}
		}
		for _, id := range job.GetProposed() {
			if w.withProposals {
				w.visit(stop{id: id})
			}
		}
		for _, d := range job.GetUnmet() {
			w.visit(stop{id: d.Job})
			if d.Kind == tuttiv1.Dependency_KIND_SINGLETON && core.GroupOf(d.Job) == core.ParentGroup && !w.namesakes[d.Job] {
				if err := w.visitNamesakes(ctx, d.Job); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// visitNamesakes takes the last that a singleton waits for, and visits those before it.
func (w *circleWalk) visitNamesakes(ctx context.Context, id uint64) error {
	last, err := w.Peek(ctx, id)
	if err != nil {
		return err
	}
	others, err := w.List(ctx, Filter{User: last.Summary.User, Schedulers: []string{"parent"}, SkipEstimates: true, Partial: true})
	for _, other := range others {
		if earlier := cmp.Or(other.ArrayId, other.Id); other.Name == last.Summary.Name && earlier <= id {
			w.namesakes[earlier] = true
			w.visit(stop{id: earlier})
		}
	}
	return err
}
