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
	"tutti/internal/core"
	"tutti/internal/record"
	"tutti/internal/site"
	"tutti/internal/trace"
)

const (
	// connections is how many clients share the requests. Each has one
	// connection to a replica, which a single goroutine reads.
	connections = 4
	progressGap = 10 * time.Second
)

// A player sends each line at its time, whether or not earlier ones were answered.
type player struct {
	site     *site.Site
	builder  *record.Builder
	progress io.Writer
	clients  []*client.Client
	turn     atomic.Uint32

	// zero is 0 until the backlog has fixed it.
	zero, stopped core.Time
	// answered has a channel for each job that another line is about. It is
	// closed once the submission has its answer.
	answered map[string]chan struct{}
	requests sync.WaitGroup
	open     atomic.Int64
}

func newPlayer(s *site.Site, credential string, progress io.Writer) (*player, error) {
	p := &player{site: s, builder: record.NewBuilder(s), progress: progress, answered: map[string]chan struct{}{}}
	for range connections {
		c, err := client.Open(credential)
		if err != nil {
			return nil, err
		}
		p.clients = append(p.clients, c)
	}
	return p, nil
}

func (p *player) client() *client.Client { return p.clients[p.turn.Add(1)%connections] }

func (p *player) close() {
	for _, c := range p.clients {
		c.Close()
	}
}

// play returns once the trace has stopped, its faults have healed, and every
// request has ended. Faults may be nil if the trace has none.
func (p *player) play(ctx context.Context, t *trace.Trace, faults *injector) error {
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	for _, l := range t.Lines {
		if id := l.Subject(); id != "" {
			p.answered[id] = make(chan struct{})
		}
	}
	backlog, timed := t.Split()
	p.loadBacklog(ctx, backlog)
	if err := faults.prepare(ctx, timed); err != nil {
		abort(err)
	}
	if p.zero == 0 {
		p.zero = now()
	}

	playing, heal := context.WithCancel(ctx)
	var background sync.WaitGroup
	background.Go(func() { p.showProgress(playing, t.Stop) })
	for _, l := range timed {
		if !sleepUntil(ctx, l.Due(p.zero)) {
			break
		}
		if kind := l.Kind(); kind != trace.KindFault && kind != trace.KindNodeDown {
			p.send(ctx, l)
			continue
		}
		background.Go(func() {
			if err := faults.inject(playing, l); err != nil {
				abort(err)
			}
		})
	}
	p.stopped = p.zero.Add(core.DurationOf(t.Stop))
	sleepUntil(ctx, p.stopped)
	heal()
	background.Wait()
	p.requests.Wait()
	if err := context.Cause(ctx); err != nil {
		return errors.Join(errors.New("the benchmark was cut short"), err)
	}
	return nil
}

func (p *player) showProgress(ctx context.Context, stop float64) {
	for at := progressGap; at.Seconds() < stop && sleepUntil(ctx, p.zero.Add(at)); at += progressGap {
		fmt.Fprintf(p.progress, "%.0f s of %.0f, with %d requests unanswered.\n", at.Seconds(), stop, p.open.Load())
	}
}
