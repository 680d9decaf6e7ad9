package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/facility"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

const (
	// connections is how many clients share the requests. Each has one
	// connection to a replica, which a single goroutine reads.
	connections = 4
	progressGap = 10 * time.Second
)

// A player sends each line at its time, whether or not earlier ones were answered, up
// to a bound for each user.
type player struct {
	clock
	site     *site.Site
	builder  *record.Builder
	progress io.Writer
	clients  []*router
	// homes is shared by the clients.
	homes map[string]int
	turn  atomic.Uint32
	// faults may be nil if the trace has none.
	faults    *injector
	struck    atomic.Bool
	alongside func(context.Context, *Guest) error
	// atZero, if set, is called when the clock starts.
	atZero func()

	// zero is 0 until the backlog has fixed it.
	zero, stopped core.Time
	// answered has a channel for each job that another line is about. It is
	// closed once the submission has its answer.
	answered map[string]chan struct{}
	windows  map[windowKey]chan struct{}
	requests sync.WaitGroup
	open     atomic.Int64
}

func newPlayer(s *site.Site, facilities *facility.Map, credential func(facility int) string, c clock, progress io.Writer) (*player, error) {
	p := &player{
		clock: c, site: s, builder: record.NewBuilder(s), progress: progress,
		answered: map[string]chan struct{}{}, windows: map[windowKey]chan struct{}{}, homes: map[string]int{},
	}
	for range connections {
		r := &router{site: s, facilities: facilities, clients: map[*facility.Facility]*client.Client{}, homes: p.homes}
		for i, f := range facilities.All {
			c, err := client.Open(credential(i))
			if err != nil {
				return nil, err
			}
			r.clients[f] = c
		}
		p.clients = append(p.clients, r)
	}
	return p, nil
}

func (p *player) client() *router { return p.clients[p.turn.Add(1)%connections] }

func (p *player) close() {
	for _, c := range p.clients {
		c.close()
	}
}

// play returns once the trace has stopped, its faults have healed, and every
// request has ended.
func (p *player) play(ctx context.Context, t *trace.Trace) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	for _, l := range t.Lines {
		for _, id := range l.Needs() {
			p.answered[id] = make(chan struct{})
		}
		if home := l.Facility(p.site); home != nil && l.Kind() == trace.KindJob {
			p.homes[l.ID] = home.Group
		}
	}
	backlog, timed := t.Split()
	if err := errors.Join(p.loadBacklog(ctx, backlog), p.faults.prepare(ctx, timed)); err != nil {
		abort(err)
	}
	if p.zero == 0 {
		p.zero = p.now()
	} else {
		fmt.Fprintf(p.progress, "The backlog has begin times, so zero was fixed in advance. It is %+.1f s from now.\n", p.zero.Sub(p.now()).Seconds())
	}

	playing, stop := context.WithCancel(ctx)
	defer stop()
	var background sync.WaitGroup
	start := func(work func() error) {
		background.Go(func() {
			if err := work(); err != nil {
				abort(err)
			}
		})
	}
	inject := func(l *trace.Line) {
		if l.StrikesProcesses() {
			p.struck.Store(true)
		}
		start(func() error { return p.faults.inject(playing, l) })
	}
	if p.atZero != nil && p.sleepUntil(playing, p.zero) {
		background.Go(p.atZero)
	}
	if p.alongside == nil {
		background.Go(func() { p.showProgress(playing, t.Stop) })
	} else if p.sleepUntil(playing, p.zero) {
		start(func() error {
			defer stop()
			return p.alongside(playing, &Guest{p, inject})
		})
	}
	for _, l := range timed {
		if !p.sleepUntil(playing, l.Due(p.zero)) {
			break
		}
		switch l.Kind() {
		case trace.KindFault, trace.KindNodeDown, trace.KindNodeSick:
			inject(l)
		case trace.KindProlog:
			if err := p.faults.setProlog(l); err != nil {
				abort(err)
			}
		default:
			p.send(ctx, l)
		}
	}
	p.stopped = p.zero.Add(core.DurationOf(t.Stop))
	if !p.sleepUntil(playing, p.stopped) {
		p.stopped = p.now()
	}
	stop()
	background.Wait()
	p.requests.Wait()
	return cutShort(ctx)
}

func (p *player) showProgress(ctx context.Context, stop float64) {
	for at := progressGap; at.Seconds() < stop && p.sleepUntil(ctx, p.zero.Add(at)); at += progressGap {
		fmt.Fprintf(p.progress, "%.0f s of %.0f, with %d requests unanswered.\n", at.Seconds(), stop, p.open.Load())
	}
}
