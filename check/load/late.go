package load

import (
	"slices"
	"time"

	"tutti/check/record"
)

// A closing is when the users give up.
type closing struct {
	at    float64
	timer *time.Timer
}

// awaitLateStarts has the users stay on, once, if all that is left is promised for about their closing or later.
// A fixed start lies behind the limits of the work that was ahead of it, however early that ends. The judge holds each to that.
func (p *player) awaitLateStarts(queue record.Call) {
	const run = 15 // a short job's limit and grace, and its report
	if p.closing == nil || queue.Outcome != record.OK ||
		slices.ContainsFunc(queue.Jobs, func(job record.Seen) bool { return job.State != record.Promised || job.T+run < p.closing.at }) {
		return
	}
	until := p.closing.at
	for _, job := range queue.Jobs {
		p.calls.Add(record.Call{Op: record.Await, Outcome: record.OK, Sent: queue.Sent, Back: queue.Back, ID: job.ID, From: job.T})
		until = max(until, min(job.T+run, p.closing.at+settling.Seconds()))
	}
	p.closing.timer.Reset(record.Duration(until - record.Now()))
	p.closing = nil
}
