package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

const (
	// maxBatch is the most jobs that are sent before their answers are awaited.
	maxBatch = 20_000
	// disorder bounds how far a workflow may pass an ordinary job, or the
	// reverse: by one part in this many of the lines before them.
	disorder = 16
	// A site is expected to load a backlog in loadSlack, plus a second for each
	// slowestLoad jobs.
	loadSlack   = 8 * time.Second
	slowestLoad = 12_500
	// prologNews is how long the schedulers are given to hear that their nodes have prologs.
	prologNews = 100 * time.Millisecond
	// batchWait is how long one batch may take.
	batchWait = 2 * time.Minute
)

// loadBacklog submits the lines before zero, as fast as they are taken.
func (p *player) loadBacklog(ctx context.Context, lines []*trace.Line) error {
	began, shown := time.Now(), time.Now()
	for done := 0; done < len(lines) && ctx.Err() == nil; {
		batch := nextBatch(lines, done)
		// A begin time counts from zero, which must then be chosen in advance.
		if p.zero == 0 && slices.ContainsFunc(batch, func(l *trace.Line) bool { return l.Begin != nil || l.Deadline != nil }) {
			p.zero = p.now().Add(loadSlack + time.Duration(len(lines)-done)*time.Second/slowestLoad)
		}
		switch batch[0].Kind() {
		case trace.KindJob:
			p.submitBatch(ctx, batch)
		case trace.KindProlog:
			if err := p.faults.setProlog(batch[0]); err != nil {
				return err
			}
			time.Sleep(prologNews)
		default:
			p.send(ctx, batch[0])
		}
		done += len(batch)
		if time.Since(shown) > progressGap || done == len(lines) {
			shown = time.Now()
			fmt.Fprintf(p.progress, "Sent %d of the backlog's %d lines in %.1f s.\n", done, len(lines), time.Since(began).Seconds())
		}
	}
	return nil
}

// nextBatch returns one line that is not a job, or jobs that may be sent
// together. Each scheduler takes its own jobs in order, but the parent and the
// clusters work side by side. Keeping strict order between them would cost a
// round trip for each workflow, and matters only while the queues are short.
func nextBatch(lines []*trace.Line, first int) []*trace.Line {
	end := first + 1
	for lines[first].Kind() == trace.KindJob && end < min(len(lines), first+maxBatch) && lines[end].Kind() == trace.KindJob {
		if trace.ForParent(lines[end].Pieces) != trace.ForParent(lines[end-1].Pieces) && end-first >= first/disorder {
			break
		}
		end++
	}
	return lines[first:end]
}

func (p *player) submitBatch(ctx context.Context, lines []*trace.Line) {
	ctx, cancel := context.WithTimeout(ctx, batchWait)
	defer cancel()
	specs := make([]*tuttiv1.JobSpec, len(lines))
	for i, l := range lines {
		specs[i] = l.Spec(p.zero)
	}
	sent := p.now()
	results := p.client().SubmitBatch(ctx, specs)
	replied := p.now()
	for i, r := range results {
		p.submitted(lines[i], record.Exchange{Sent: sent, Replied: replied, Err: coded(r.Err)}, r.Job)
	}
}
