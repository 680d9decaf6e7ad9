package transport

import "time"

const (
	// poolSize is how many goroutines write to replicas, and how many to agents.
	poolSize = 4
	// stalledAfter is how long a write may keep its place in a pool.
	stalledAfter = 10 * time.Millisecond
)

// A pool writes for a set of links, in the order in which they were sent to.
//
// A goroutine for each link would be simpler. But one message to every agent would
// then make thousands runnable, and each time that Go preempted the process's loop,
// the loop would wait for all of them.
type pool chan *link

// startPool makes room for every link, and none is in a pool twice, so adding one
// never blocks.
func (t *Transport) startPool(links []*link) {
	p := make(pool, len(links))
	for _, l := range links {
		l.pool = p
	}
	for range min(poolSize, len(links)) {
		go t.work(p)
	}
}

// work is one writer. If a write stalls, as on a peer that has stopped reading,
// another takes its place, and it leaves when that write is over.
func (t *Transport) work(p pool) {
	stalled := time.AfterFunc(time.Hour, func() { t.work(p) })
	for stalled.Stop() {
		select {
		case <-t.ctx.Done():
			return
		case l := <-p:
			stalled.Reset(stalledAfter)
			t.flush(l)
		}
	}
}

// flush writes what a link has queued, and gives it another turn if more has come.
func (t *Transport) flush(l *link) {
	l.mu.Lock()
	conn, batch := l.conn, l.queue
	l.queue = l.spare
	l.mu.Unlock()

	if len(batch) > 0 {
		if err := t.write(l.peer, conn, batch); err != nil {
			conn.end(err)
		}
		clear(batch)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.spare = batch[:0]
	l.busy = len(l.queue) > 0
	if l.busy {
		l.pool <- l
	}
}
