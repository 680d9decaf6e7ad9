package bench

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/lab/calls"
)

// The bystander submits a workflow each promptGap that could start at once, and one each promiseGap for promiseAhead later.
const (
	promptGap    = 50 * time.Millisecond
	promiseGap   = 250 * time.Millisecond
	promiseAhead = 2 * time.Second
)

// Waits are the bystander's longest, for an answer and from a submission to its start.
type Waits struct{ Answer, Start time.Duration }

// A bystander is another user, with the Go client.
type bystander struct {
	client *client.Client
	all    sync.WaitGroup
	mu     sync.Mutex
	// Those that had ended by struck are in before, and the rest in after.
	struck           time.Time
	before, after    Waits
	promised, missed int
	// slowest is the one that waited longest to start, and answer what its submitter was told.
	slowest     *tuttiv1.Job
	answer      *tuttiv1.Summary
	slowestTook time.Duration
}

func unixSeconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

// watch submits until stop is closed, and returns once all has started.
func (b *bystander) watch(ctx context.Context, stop <-chan struct{}) {
	prompt, promise := time.NewTicker(promptGap), time.NewTicker(promiseGap)
	defer prompt.Stop()
	defer promise.Stop()
	for {
		select {
		case <-prompt.C:
			b.all.Go(func() { b.run(ctx, 0) })
		case <-promise.C:
			b.all.Go(func() { b.run(ctx, unixSeconds(time.Now().Add(promiseAhead))) })
		case <-stop:
			b.all.Wait()
			return
		}
	}
}

func (b *bystander) run(ctx context.Context, begin float64) {
	ctx, cancel := context.WithTimeout(ctx, 2*changeWait)
	defer cancel()
	sent := time.Now()
	spec := calls.BystandersJob(begin)
	spec.Key, spec.FreshKey = "", false
	answer, err := b.client.Submit(ctx, spec)
	b.note(sent, time.Since(sent), func(w *Waits) *time.Duration { return &w.Answer })
	var job *tuttiv1.Job
	if err == nil {
		time.Sleep(time.Until(time.UnixMicro(int64(begin * 1e6))))
		job, _ = b.client.Wait(ctx, answer.Id) // One that it cannot find has not started.
	}
	started := unixSeconds(time.Now())
	if job.GetSummary().GetState() == tuttiv1.State_STATE_COMPLETED {
		started = job.Summary.Start
	}
	if begin == 0 {
		took := core.DurationOf(started - unixSeconds(sent))
		b.note(sent, took, func(w *Waits) *time.Duration { return &w.Start })
		b.mu.Lock()
		defer b.mu.Unlock()
		if took > b.slowestTook {
			b.slowest, b.answer, b.slowestTook = job, answer, took
		}
	} else if answer.GetState() == tuttiv1.State_STATE_PROMISED {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.promised++; math.Abs(started-answer.Start) > core.StartWindow.Seconds() || job.GetAttempt() > 1 {
			b.missed++
		}
	}
}

func (b *bystander) note(sent time.Time, took time.Duration, of func(*Waits) *time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	longest := of(&b.after)
	if b.struck.IsZero() || sent.Add(took).Before(b.struck) {
		longest = of(&b.before)
	}
	*longest = max(*longest, took)
}

// story says what became of the slowest, with seconds from its submission.
func (b *bystander) story() string {
	text := fmt.Sprintf("it was told %q", b.answer.GetReason())
	for _, event := range b.slowest.GetHistory() {
		text += fmt.Sprintf("; %.2f %s", event.At-b.slowest.Summary.Submitted, event.Text)
	}
	return text
}

func (b *bystander) strike() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.struck = time.Now()
}
