package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tutti/client"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

func newEventsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "events",
		Short: "List what has happened to jobs, or follow it as it happens",
		Long: `Print a line each time that a job is submitted, promised a start, moved, started,
requeued or held, and when it ends. Each job's lines come in order.

With --json, every line has a cursor. Give the last one that you have dealt with to
--since, and you get exactly the events that came after it. A cursor that is too old,
or is from before a restore, is refused with the exit code 7.`,
		Example: `  tutti events --me
  tutti events --me --follow --since now
  tutti events --json --since "$(tail -n 1 seen.jsonl | jq -r .cursor)" >> seen.jsonl`,
		Args: cobra.NoArgs,
	}
	var query client.EventQuery
	flags := cmd.Flags()
	me := flags.Bool("me", false, "only your own jobs")
	flags.StringVarP(&query.User, "user", "u", "", "only this `user`'s jobs")
	flags.BoolVarP(&query.Follow, "follow", "f", false, "go on printing events as they happen, through any outage")
	flags.StringVar(&query.Since, "since", "", "begin after this `cursor`, or \"now\" (default: the oldest event that is kept)")
	cmd.MarkFlagsMutuallyExclusive("me", "user")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		if *me {
			query.User = v.User()
		}
		if query.Follow && flags.Changed("timeout") {
			var cancel context.CancelFunc
			ctx, cancel = v.timed(ctx)
			defer cancel()
		} else if !query.Follow && v.timeout != 0 {
			ctx = client.OnAnswer(ctx, v.timeout, func() {})
		}
		out := &lineWriter{buffer: bufio.NewWriter(v.stdout)}
		for event, err := range v.Events(ctx, query) {
			if err == nil {
				err = out.print(v.eventLine(event))
			} else if query.Follow && ctx.Err() != nil {
				break
			}
			if err != nil {
				return errors.Join(err, out.flush())
			}
		}
		return out.flush()
	})
}

type eventJSON struct {
	Cursor     string  `json:"cursor"`
	ID         uint64  `json:"id"`
	Time       float64 `json:"time"`
	Event      string  `json:"event"`
	User       string  `json:"user"`
	Name       string  `json:"name,omitempty"`
	ArrayID    uint64  `json:"array_id,omitempty"`
	ArrayIndex *uint32 `json:"array_index,omitempty"`
	Start      float64 `json:"start,omitempty"`
	ExitCode   int32   `json:"exit_code,omitempty"`
	Reason     string  `json:"reason,omitempty"`
}

func (v *userVerb) eventLine(e client.Event) []byte {
	if v.json {
		shown := eventJSON{e.Cursor, e.Id, e.Time, e.Event, e.User, e.Name, e.ArrayId, nil, e.Start, e.ExitCode, e.Reason}
		if e.ArrayId != 0 && e.ArrayId != e.Id {
			shown.ArrayIndex = &e.ArrayIndex
		}
		line, _ := term.JSON(shown) // It has only strings and finite numbers.
		return append(line, '\n')
	}
	detail := e.Reason
	if e.Start != 0 {
		detail = "to start at " + showTime(e.Start)
	} else if e.ExitCode != 0 {
		detail = cmp.Or(detail, fmt.Sprint("exit code ", e.ExitCode))
	}
	line := fmt.Sprintf("%s  %s  job %s %s", showTime(e.Time), e.User, jobspec.EventLabel(e.JobEvent), e.Event)
	if detail != "" {
		line += ": " + detail
	}
	return []byte(term.Escape(line) + "\n")
}

// flushAfter is how long a line may wait for others to be written with.
const flushAfter = 5 * time.Millisecond

// A lineWriter writes only whole lines, and no more than a pipe takes at once, so that a reader who stops it has no half of one.
type lineWriter struct {
	mu     sync.Mutex
	buffer *bufio.Writer
}

func (w *lineWriter) print(line []byte) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.buffer.Available() < len(line) {
		_ = w.buffer.Flush() // The next write fails too.
	}
	if w.buffer.Buffered() == 0 {
		time.AfterFunc(flushAfter, func() { _ = w.flush() })
	}
	_, err := w.buffer.Write(line)
	return err
}

func (w *lineWriter) flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.buffer.Flush()
}
