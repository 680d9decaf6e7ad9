package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/scheduling/jobspec"
)

// failoverPatience outlasts a change of leader.
const failoverPatience = 3 * time.Second

// An Order has jobs in batches for [ChangeInOrder].
type Order struct {
	Batches [][]uint64
	// twice has the arrays that are held at their first place in the batches, and changed at their second.
	twice  map[uint64]bool
	client *Client
	// unheard has the error of each scheduler that did not say where its jobs belong.
	unheard map[int]error
}

// ChangeInOrder is [ChangeAll] for an order. It leaves a job as it is if its place is not known.
// An array that it has held is changed even if ctx ends first, or else the error says that it may be held.
func ChangeInOrder[T any](ctx context.Context, patience time.Duration, change func(context.Context, uint64) (T, error), order Order) (results []T, _ error) {
	var seen, held sync.Map
	changed, err := ChangeAll(ctx, patience, func(call context.Context, id uint64) (*T, error) {
		unheard := order.unheard[core.GroupOf(id)]
		if _, again := seen.LoadOrStore(id, true); order.twice[id] && !again {
			if unheard == nil && order.hold(call, id) {
				held.Store(id, true)
			}
			return nil, nil
		} else if unheard != nil {
			return nil, fmt.Errorf("job %d: %w", id, unheard)
		}
		_, isHeld := held.Load(id)
		if isHeld {
			var stop func()
			call, stop = outlast(ctx, call)
			defer stop()
		}
		result, err := change(call, id)
		if err == nil {
			held.Delete(id)
		}
		return &result, err
	}, order.Batches...)
	for _, result := range changed {
		if result != nil {
			results = append(results, *result)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(order.twice)) {
		if _, isHeld := held.Load(id); isHeld {
			err = errors.Join(err, fmt.Errorf("job %d may be left held", id))
		}
	}
	return results, err
}

// hold reports whether it may have held an array. The change that follows will report a failure.
func (o Order) hold(ctx context.Context, id uint64) bool {
	_, err := o.client.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Held: new(true)})
	return err == nil || errors.Is(err, ErrUnknown)
}

// outlast returns a context that ends with a call's, or some time later if that is because the caller's has ended.
func outlast(caller, call context.Context) (_ context.Context, stop func()) {
	ctx, end := context.WithCancelCause(context.WithoutCancel(call))
	forget := context.AfterFunc(call, func() {
		if caller.Err() != nil {
			sleep(ctx, failoverPatience)
		}
		end(context.Cause(call))
	})
	return ctx, func() { forget(); end(nil) }
}

// HoldOrder orders some jobs and arrays so that taking one out of the queue starts none of the others.
// A job goes before those that it depends on, a queued job before those ahead of it, and running
// jobs go last. Known may have the jobs' summaries. It asks for the rest, with the patience of [ChangeAll].
func (c *Client) HoldOrder(ctx context.Context, patience time.Duration, ids []uint64, known []*tuttiv1.Summary) Order {
	return c.backToFront(ctx, patience, ids, known, false)
}

// CancelOrder is HoldOrder for a change that also frees nodes. An array that has both running and
// queued tasks is held at its place in the queue, unless that is the front, and changed with the running jobs.
// If the program runs in one of the jobs, that one goes last of all.
func (c *Client) CancelOrder(ctx context.Context, patience time.Duration, ids []uint64, known []*tuttiv1.Summary) Order {
	return c.backToFront(ctx, patience, ids, known, true)
}

func (c *Client) backToFront(ctx context.Context, patience time.Duration, ids []uint64, known []*tuttiv1.Summary, frees bool) Order {
	if len(ids) < 2 {
		return Order{Batches: [][]uint64{ids}}
	}
	o := c.newOrdering(patience, ids, known)
	// A cancellation also spreads through jobs that were not named, so those are followed too.
	for next := ids; len(next) > 0; {
		o.list(ctx, next)
		next = o.explore(ctx, next)
	}
	return o.order(ctx, ids, frees)
}

// ReleaseOrder is HoldOrder for a change that may let jobs start. The front of the queue goes first.
func (c *Client) ReleaseOrder(ctx context.Context, patience time.Duration, ids []uint64, known []*tuttiv1.Summary) Order {
	if len(ids) < 2 {
		return Order{Batches: [][]uint64{ids}}
	}
	o := c.newOrdering(patience, ids, known)
	o.list(ctx, ids)
	var queued, rest []uint64
	for _, id := range ids {
		if o.jobs[id] != nil {
			queued = append(queued, id)
		} else {
			rest = append(rest, id)
		}
	}
	o.sortByStanding(ctx, queued)
	return Order{Batches: append(growing(queued), rest), unheard: o.unheard}
}

func (c *Client) newOrdering(patience time.Duration, ids []uint64, known []*tuttiv1.Summary) *ordering {
	o := &ordering{
		client: c, patience: map[int]time.Duration{}, unheard: map[int]error{},
		jobs: map[uint64]*tuttiv1.Summary{}, after: map[uint64][]uint64{}, depths: map[uint64]int{}, queues: map[uint64]bool{},
	}
	for _, id := range ids {
		o.patience[core.GroupOf(id)] = cmp.Or(patience, time.Duration(core.Never))
	}
	o.note(known)
	return o
}

// An ordering is what is known of some jobs, and of those that they wait for.
type ordering struct {
	client *Client
	// patience has an entry for each scheduler of a named job.
	patience map[int]time.Duration

	mu      sync.Mutex
	unheard map[int]error
	// jobs has unfinished ones. For an array, it has a task that is furthest on.
	jobs map[uint64]*tuttiv1.Summary
	// after has an entry for each job or array that has been asked what it waits for.
	after  map[uint64][]uint64
	depths map[uint64]int
	// queues has the jobs that are queued, and the arrays of which any task is.
	queues map[uint64]bool
}

func (o *ordering) note(jobs []*tuttiv1.Summary) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, job := range jobs {
		if jobspec.Finished(job.State) {
			continue
		}
		o.jobs[job.Id] = job
		if stage := progress(job); stage == stageQueued || stage == stageDependent {
			o.queues[job.Id], o.queues[job.ArrayId] = true, true
		}
		if other := o.jobs[job.ArrayId]; job.ArrayId != 0 && (other == nil || progress(job) > progress(other)) {
			o.jobs[job.ArrayId] = job
		}
	}
}

// The stages of an unfinished job.
const (
	stageHeld = iota
	stageDependent
	stageQueued
	stageUnderway
)

func progress(job *tuttiv1.Summary) int {
	switch {
	case job.State == tuttiv1.State_STATE_RUNNING || job.State == tuttiv1.State_STATE_UNKNOWN:
		return stageUnderway
	case jobspec.Held(job.Cause):
		return stageHeld
	case job.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY:
		return stageDependent
	}
	return stageQueued
}

// ask calls question with each scheduler's ids, a listing's worth at a time, until that scheduler fails to answer.
func (o *ordering) ask(ctx context.Context, ids []uint64, question func(context.Context, []uint64) error) {
	byGroup := map[int][]uint64{}
	for _, id := range ids {
		if group := core.GroupOf(id); o.unheard[group] == nil {
			byGroup[group] = append(byGroup[group], id)
		}
	}
	var all sync.WaitGroup
	for group, own := range byGroup {
		all.Go(func() {
			patience := cmp.Or(o.patience[group], failoverPatience)
			for some := range slices.Chunk(own, endpoint.MaxListedIDs) {
				ctx, cancel := context.WithTimeoutCause(ctx, patience, fmt.Errorf("gave up after %v", patience))
				err := question(ctx, some)
				cancel()
				// The change itself will report a refusal.
				if errors.Is(err, ErrUnavailable) {
					o.mu.Lock()
					defer o.mu.Unlock()
					o.unheard[group] = err
					return
				}
			}
		})
	}
	all.Wait()
}

// list learns how some jobs stand.
func (o *ordering) list(ctx context.Context, ids []uint64) {
	o.ask(ctx, o.unseen(ids), func(ctx context.Context, some []uint64) error {
		jobs, err := o.client.List(ctx, Filter{IDs: some, SkipEstimates: true, Partial: true})
		o.note(jobs)
		return err
	})
}

// explore returns the jobs that some listed ones wait for.
func (o *ordering) explore(ctx context.Context, ids []uint64) (next []uint64) {
	o.ask(ctx, o.unasked(ids), func(ctx context.Context, some []uint64) error {
		details, err := o.client.Details(ctx, some)
		o.mu.Lock()
		defer o.mu.Unlock()
		for id, job := range details {
			for _, d := range job.After {
				o.after[id], next = append(o.after[id], d.Job), append(next, d.Job)
			}
		}
		return err
	})
	return slices.Compact(slices.Sorted(slices.Values(next)))
}

func (o *ordering) unseen(ids []uint64) []uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return o.jobs[id] != nil })
}

// unasked returns the jobs and arrays among ids that may wait for others, and marks them as asked.
func (o *ordering) unasked(ids []uint64) (families []uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, id := range ids {
		if _, asked := o.after[o.family(id)]; !asked && o.jobs[id] != nil && progress(o.jobs[id]) <= stageDependent {
			o.after[o.family(id)], families = nil, append(families, o.family(id))
		}
	}
	return families
}

// family returns the array of a task, whose dependencies it shares, or else id.
func (o *ordering) family(id uint64) uint64 { return cmp.Or(o.jobs[id].GetArrayId(), id) }

// depth is the length of the longest chain of jobs that id waits for. Those are older, so it ends.
func (o *ordering) depth(id uint64) int {
	id = o.family(id)
	depth, done := o.depths[id]
	if !done {
		for _, other := range o.after[id] {
			depth = max(depth, 1+o.depth(other))
		}
		o.depths[id] = depth
	}
	return depth
}

func (o *ordering) order(ctx context.Context, ids []uint64, frees bool) Order {
	var dependent [][]uint64
	var held, queued, underway, rest, own []uint64
	for _, id := range ids {
		switch job, depth := o.jobs[id], o.depth(id); {
		case isOwn(id) && (frees || !o.queues[id]):
			if own = append(own, id); o.queues[id] {
				queued = append(queued, id)
			}
		case job == nil:
			rest = append(rest, id)
		case depth > 0:
			dependent = append(dependent, make([][]uint64, max(0, depth-len(dependent)))...)
			dependent[depth-1] = append(dependent[depth-1], id)
		case progress(job) == stageHeld:
			held = append(held, id)
		case o.queues[id]:
			queued = append(queued, id)
		default:
			underway = append(underway, id)
		}
	}
	o.sortByStart(ctx, queued)
	batches := slices.Concat(growing(queued), [][]uint64{held}, dependent)
	slices.Reverse(batches)
	twice := map[uint64]bool{}
	for i, id := range queued {
		if slices.Contains(own, id) {
			twice[id] = true
		} else if frees && i > 0 && progress(o.jobs[id]) == stageUnderway {
			twice[id], underway = true, append(underway, id)
		}
	}
	return Order{append(batches, underway, rest, own), twice, o.client, o.unheard}
}

// isOwn reports whether this program runs in a job or array, and so would not outlive a change to it.
func isOwn(id uint64) bool {
	text := strconv.FormatUint(id, 10)
	return text == os.Getenv("TUTTI_JOB_ID") || text == os.Getenv("TUTTI_ARRAY_ID")
}

// growing splits a queue. The calls of a batch arrive in any order. That matters most at the front, so batches grow from there.
func growing(queued []uint64) (batches [][]uint64) {
	for taken := 0; taken < len(queued); {
		end := min(len(queued), taken+1+taken/8)
		batches, taken = append(batches, queued[taken:end]), end
	}
	return batches
}
