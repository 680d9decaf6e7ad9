package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
)

const barWidth = 20

// A progressBar shows the copying of jobs' files on one line of a terminal. On anything else it shows nothing. Any goroutine may use it.
type progressBar struct {
	out io.Writer

	mu      sync.Mutex
	columns int
	drawn   bool
	// followed has the jobs that it looks at by itself, until stop is called.
	followed []uint64
	stop     func()
}

func newProgressBar(out io.Writer) *progressBar {
	bar := &progressBar{out: out}
	if file, ok := out.(*os.File); ok {
		bar.columns, _, _ = term.GetSize(int(file.Fd())) // It is zero for what is no terminal.
	}
	return bar
}

// follow has the bar look at a job once a second, if that stages files. Progress comes with no event.
func (b *progressBar) follow(ctx context.Context, c *client.Client, id uint64, spec *tuttiv1.JobSpec) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.columns == 0 || spec.GetStageDir() == "" || slices.Contains(b.followed, id) {
		return
	}
	if b.followed = append(b.followed, id); b.stop != nil {
		return
	}
	ctx, b.stop = context.WithCancel(ctx)
	go func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			b.mu.Lock()
			filter := client.Filter{IDs: slices.Clone(b.followed), SkipEstimates: true}
			b.mu.Unlock()
			jobs, _ := c.List(ctx, filter) // The wait itself reports a failure.
			if i := slices.IndexFunc(jobs, func(job *tuttiv1.Summary) bool { return job.Staging.GetActive() && job.Staging.Bytes > 0 }); i >= 0 {
				b.show(jobs[i])
			} else {
				b.show(nil)
			}
		}
	}()
}

// show draws a job's progress, or empties the line if it has none.
func (b *progressBar) show(job *tuttiv1.Summary) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := job.GetStaging()
	if b.columns == 0 || !s.GetActive() || s.Bytes <= 0 {
		b.erase()
		return
	}
	what, full := "inputs", int(barWidth*min(max(float64(s.Done)/float64(s.Bytes), 0), 1))
	if s.Results {
		what = "results"
	}
	line := fmt.Sprintf("Job %s: %s [%-*s] %s", jobspec.Label(job), what, barWidth, strings.Repeat("#", full), jobspec.DescribeProgress(s))
	fmt.Fprintf(b.out, "\r%.*s\x1b[K", b.columns-1, line)
	b.drawn = true
}

// close gives the line back for good.
func (b *progressBar) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.erase(); b.stop != nil {
		b.stop()
	}
	b.columns = 0
}

func (b *progressBar) erase() {
	if b.drawn {
		fmt.Fprint(b.out, "\r\x1b[K")
		b.drawn = false
	}
}
