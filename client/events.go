package client

import (
	"cmp"
	"context"
	"iter"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/endpoint"
)

const (
	// streamSilence is how long a stream may say nothing before its leader is looked for afresh.
	streamSilence = 2 * time.Second
	// reopenPause follows a stream that has broken.
	reopenPause = 50 * time.Millisecond
	// mergePatience is how long a follower keeps events back for a scheduler that may have earlier ones.
	mergePatience = 500 * time.Millisecond
	// now is the position after the latest event.
	now = "now"
)

// An Event is one change to a job.
type Event struct {
	*tuttiv1.JobEvent
	// Cursor lets a later query go on from just after this event.
	Cursor string
}

// An EventQuery says which events are wanted.
type EventQuery struct {
	// User keeps one owner's jobs. Empty means everyone's.
	User string
	// Since is an event's cursor, or "now", which fails if a scheduler is away. Without it the events begin with the oldest that is kept.
	Since string
	// Follow waits for more events, through any outage, until the context ends.
	Follow bool
}

// Events gives the changes to the jobs of all schedulers. Each job's come in order, and a reader that resumes from a cursor
// loses and repeats none. An error is the last thing given. It is a refusal with the code out_of_range if the cursor is
// too old, or is from before a restore.
func (c *Client) Events(ctx context.Context, q EventQuery) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		m := &merger{client: c, query: q, pages: make(chan sourcePage)}
		defer m.readers.Wait()
		defer cancel()
		if err := m.run(ctx, yield); err != nil {
			yield(Event{}, err)
		}
	}
}

// A merger puts the schedulers' events in order of time, as far as it can without waiting for one that is away.
type merger struct {
	client  *Client
	query   EventQuery
	readers sync.WaitGroup
	pages   chan sourcePage
	// sources and positions are indexed by group. A cursor is the positions, joined by dots.
	sources   []*source
	positions []string
}

// A source is the reading of one scheduler.
type source struct {
	group int
	// page has the events that are yet to be given. Its reader then waits for spent.
	page  *tuttiv1.EventsResponse
	spent chan struct{}
	// behind is set while its next page is expected at once.
	behind bool
}

type sourcePage struct {
	*source
	next *tuttiv1.EventsResponse
	err  error
}

func (m *merger) run(ctx context.Context, yield func(Event, error) bool) error {
	if since := m.query.Since; since == now {
		if err := m.findNow(ctx); err != nil {
			return err
		}
	} else if since != "" {
		m.positions = strings.Split(since, ".")
	}
	if len(m.positions) > len(m.client.schedulers()) {
		if err := m.client.refresh(ctx); err != nil {
			return err
		} else if len(m.positions) > len(m.client.schedulers()) {
			return refusal(connect.CodeOutOfRange, "the cursor is from before a restore, or from another site: it has more clusters than this one")
		}
	}
	for m.addSources(ctx); ; {
		first, awaited := m.earliest()
		switch {
		case first != nil && !awaited:
			if !yield(m.take(first), nil) {
				return nil
			}
		case first == nil && !awaited && !m.query.Follow:
			return nil
		default:
			if err := m.receive(ctx, first != nil); err != nil {
				return err
			}
		}
	}
}

// findNow needs every scheduler, since a cursor could not say where to go on at one that has not answered.
func (m *merger) findNow(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*deadAfter)
	defer cancel()
	return m.client.visit(ctx, func(schedulers []*scheduler) error {
		positions, errs := make([]string, len(schedulers)), make([]error, len(schedulers))
		var all sync.WaitGroup
		for i, s := range schedulers {
			all.Go(func() {
				page, err := call(ctx, s, reads, api.Events, &tuttiv1.EventsRequest{After: now})
				positions[i], errs[i] = page.GetPosition(), err
			})
		}
		all.Wait()
		m.positions = append(m.positions, positions...)
		return cmp.Or(errs...)
	})
}

// addSources begins to read the schedulers that the client has newly come to know.
func (m *merger) addSources(ctx context.Context) {
	known := m.client.schedulers()
	for _, s := range known[min(len(m.sources), len(known)):] {
		from := &source{group: s.group, spent: make(chan struct{}, 1), behind: true}
		if m.sources = append(m.sources, from); len(m.positions) < len(m.sources) {
			m.positions = append(m.positions, "")
		}
		request := &tuttiv1.EventsRequest{After: m.positions[s.group], User: m.query.User}
		pass := func(p sourcePage) {
			select {
			case <-ctx.Done():
			case m.pages <- p:
				select {
				case <-ctx.Done():
				case <-from.spent:
				}
			}
		}
		m.readers.Go(func() {
			err := s.readEvents(ctx, request, m.query.Follow, func(page *tuttiv1.EventsResponse) { pass(sourcePage{source: from, next: page}) })
			if err != nil {
				pass(sourcePage{source: from, err: err})
			}
		})
	}
}

// earliest returns the source of the first event in hand, or nil, and whether another may have an earlier one.
func (m *merger) earliest() (first *source, awaited bool) {
	for _, s := range m.sources {
		if s.page == nil {
			awaited = awaited || s.behind
		} else if first == nil || s.page.Events[0].Time < first.page.Events[0].Time {
			first = s
		}
	}
	return first, awaited
}

// receive waits for a page. If events are kept back meanwhile, a follower does not wait for long.
func (m *merger) receive(ctx context.Context, keptBack bool) error {
	var late <-chan time.Time
	if keptBack && m.query.Follow {
		late = time.After(mergePatience)
	}
	for {
		select {
		case <-ctx.Done():
			return &Error{Kind: ErrUnavailable, Code: connect.CodeUnavailable, Scheduler: "the site", Message: context.Cause(ctx).Error(), cause: ctx.Err()}
		case <-late:
			for _, s := range m.sources {
				s.behind = false
			}
			return nil
		case p := <-m.pages:
			if p.err != nil {
				return p.err
			}
			awaited := p.behind
			if p.page = p.next; len(p.page.Events) == 0 {
				m.spend(p.source)
			} else {
				m.positions[p.group] = positionAt(p.page, p.page.Events[0].Number-1)
			}
			if err := m.client.catchUp(ctx); err != nil {
				return err
			}
			if m.addSources(ctx); awaited || !keptBack {
				return nil
			}
		}
	}
}

func (m *merger) take(s *source) Event {
	event := s.page.Events[0]
	if s.page.Events = s.page.Events[1:]; len(s.page.Events) == 0 {
		m.spend(s)
	} else {
		m.positions[s.group] = positionAt(s.page, event.Number)
	}
	return Event{event, strings.Join(m.positions, ".")}
}

func (m *merger) spend(s *source) {
	m.positions[s.group], s.behind, s.page = s.page.Position, s.page.More, nil
	s.spent <- struct{}{}
}

func positionAt(page *tuttiv1.EventsResponse, number uint64) string {
	return page.Epoch + "-" + strconv.FormatUint(number, 10)
}

// readEvents gives take each page, and moves the request on. Whatever ends a stream, a plain call then finds the leader, or the refusal.
func (s *scheduler) readEvents(ctx context.Context, request *tuttiv1.EventsRequest, follow bool, take func(*tuttiv1.EventsResponse)) error {
	for {
		page, err := call(ctx, s, reads, api.Events, request)
		if err != nil {
			return err
		}
		request.After = page.Position
		more := page.More
		if take(page); more {
			continue
		} else if !follow || request.After == "" { // A cluster that keeps its own Slurm has no jobs.
			return nil
		}
		s.stream(ctx, request, take)
		sleep(ctx, reopenPause)
	}
}

// stream follows the replica that answered last, for as long as that goes well.
func (s *scheduler) stream(ctx context.Context, request *tuttiv1.EventsRequest, take func(*tuttiv1.EventsResponse)) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	silence := time.AfterFunc(streamSilence, hangUp)
	defer silence.Stop()
	ctx, info := direct(ctx)
	info.RequestHeader().Set(endpoint.SchedulerHeader, s.name)
	stream, err := s.replica(int(s.leader.Load())).Follow(ctx, request)
	if err != nil {
		return
	}
	defer stream.Close()
	for {
		page, err := stream.Receive()
		if silence.Stop(); err != nil {
			return
		}
		request.After = page.Position
		take(page)
		silence.Reset(streamSilence)
	}
}
