package client

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/scheduling/jobspec"
)

const (
	// looksAtOnce bounds one watcher's calls.
	looksAtOnce = 64
	// restPerLook is how many times as long as a look took its job is then left alone, up to longestRest. An array has many events.
	restPerLook = 8
	longestRest = 500 * time.Millisecond
	// lookAgainAfter is the time between two looks for a change that no event announces.
	lookAgainAfter = time.Second
)

// Wait returns a job once it has finished, whether or not it succeeded. It rides
// out failovers and partitions. If ctx ends first, the error is ErrUnavailable.
func (c *Client) Wait(ctx context.Context, id uint64) (*tuttiv1.Job, error) {
	return c.WaitUntil(ctx, id)
}

// WaitUntil is like Wait, but also returns once the job is in one of the states.
func (c *Client) WaitUntil(ctx context.Context, id uint64, states ...tuttiv1.State) (*tuttiv1.Job, error) {
	w := c.Watch(ctx, id)
	defer w.Close()
	w.unannounced = slices.ContainsFunc(states, func(state tuttiv1.State) bool { return state < tuttiv1.State_STATE_PROMISED })
	return w.Until(id, func(job *tuttiv1.Job) bool { return slices.Contains(states, job.GetSummary().GetState()) })
}

// WaitFunc is like Wait, but also returns once enough is true. It calls that with the unfinished job at once, and after each of its events.
func (c *Client) WaitFunc(ctx context.Context, id uint64, enough func(*tuttiv1.Summary) bool) (*tuttiv1.Job, error) {
	w := c.Watch(ctx, id)
	defer w.Close()
	return w.Until(id, func(job *tuttiv1.Job) bool { return enough(job.GetSummary()) })
}

// A Watcher waits for any number of jobs, on one stream of events from each of their schedulers.
type Watcher struct {
	client  *Client
	ctx     context.Context
	cancel  func()
	readers sync.WaitGroup
	looks   chan struct{}
	// changed has, by group and id, a channel that is signalled when the job may have changed.
	changed map[int]map[uint64]chan struct{}
	// follow has, by group, what opens its stream.
	follow map[int]func()
	// unannounced is set if what is awaited comes with no event.
	unannounced bool
}

// Watch returns a Watcher for some jobs or arrays, which lasts until ctx ends or it is closed.
func (c *Client) Watch(ctx context.Context, ids ...uint64) *Watcher {
	w := &Watcher{client: c, looks: make(chan struct{}, looksAtOnce), changed: map[int]map[uint64]chan struct{}{}, follow: map[int]func(){}}
	w.ctx, w.cancel = context.WithCancel(ctx)
	for _, id := range ids {
		group := core.GroupOf(id)
		if w.changed[group] == nil {
			w.changed[group] = map[uint64]chan struct{}{}
			w.follow[group] = sync.OnceFunc(func() { w.readers.Go(func() { w.read(id, w.changed[group]) }) })
		}
		w.changed[group][id] = make(chan struct{}, 1)
	}
	return w
}

// Close ends the streams. Calls of Until must have returned.
func (w *Watcher) Close() {
	w.cancel()
	w.readers.Wait()
}

// Until returns one of the watcher's jobs once it has finished, or enough is true of it. Calls for different jobs may run at once.
func (w *Watcher) Until(id uint64, enough func(*tuttiv1.Job) bool) (*tuttiv1.Job, error) {
	for group := core.GroupOf(id); ; {
		w.looks <- struct{}{}
		began := time.Now()
		job, err := w.client.Peek(w.ctx, id)
		<-w.looks
		if err != nil || jobspec.Finished(job.GetSummary().GetState()) || enough(job) {
			return job, err
		}
		w.follow[group]()
		sleep(w.ctx, min(restPerLook*time.Since(began), longestRest))
		var again <-chan time.Time
		// No event says that a state is known again. A partner's guest has no history, and so no events.
		if w.unannounced || job.GetSummary().GetState() == tuttiv1.State_STATE_UNKNOWN || len(job.GetHistory()) == 0 {
			again = time.After(lookAgainAfter)
		}
		select {
		case <-w.changed[group][id]:
		case <-again:
		case <-w.ctx.Done():
		}
	}
}

// read follows the scheduler of one id. Whenever it cannot tell what has changed, as at first or after a restore, all jobs may have.
func (w *Watcher) read(id uint64, changed map[uint64]chan struct{}) {
	signal := func(id uint64) {
		select {
		case changed[id] <- struct{}{}:
		default:
		}
	}
	signalAll := func() {
		for id := range changed {
			signal(id)
		}
	}
	for ; w.ctx.Err() == nil; sleep(w.ctx, lookAgainAfter) {
		request, opened := &tuttiv1.EventsRequest{After: now}, sync.OnceFunc(signalAll)
		if len(changed) <= endpoint.MaxListedIDs {
			request.Ids = slices.Collect(maps.Keys(changed))
		}
		if s, err := w.client.forJob(w.ctx, id); err == nil {
			_ = s.readEvents(w.ctx, request, true, func(page *tuttiv1.EventsResponse) { // A look meets the same refusal, if it matters.
				opened()
				for _, event := range page.Events {
					signal(event.Id)
					signal(event.ArrayId)
				}
			})
		}
		signalAll()
	}
}
