package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/lab/bench"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

const (
	// outage is how long the killed leader stays away.
	outage     = 5 * time.Second
	pollPeriod = 100 * time.Millisecond
)

// A story is one researcher's visit to the busy site.
type story struct {
	out io.Writer
	// stay is Options.Stay.
	stay io.Reader
	// file is the workflow file. The pieces run in its folder.
	file string
	// start is the last T that was told, and told the last event's time.
	start, told float64
	// toldThen has the events of that very time.
	toldThen []string
	// outside, if it is set, gives this machine's path for a piece's file.
	outside func(piece int, path string) string
}

func (s *story) play(ctx context.Context, g *bench.Guest) error {
	ctx, cancel := context.WithTimeout(ctx, longest)
	defer cancel()
	if err := s.showClusters(ctx, g.Client()); err != nil {
		return err
	}
	spec, err := s.load()
	if err != nil {
		return err
	}
	spec.Name += "-demo" // The record knows jobs by their names, and a visitor may submit the same example.
	sent := time.Now()
	summary, err := g.Submit(ctx, lineFor(spec, g.Client().User()), spec)
	if err != nil {
		return err
	}
	fmt.Fprintf(s.out, "\nSubmitted the climate workflow (%s) as job %d. The answer took %d ms: %s.\n",
		summary.Where, summary.Id, time.Since(sent).Milliseconds(), jobspec.Word(summary.State))
	return s.watch(ctx, g.Client(), summary.Id, func() {
		g.Inject(&trace.Line{Fault: trace.Kill, Target: trace.Parent, Who: trace.Leader, For: outage.Seconds()})
	})
}

// watch tells of the workflow until it has finished, and fails unless it has completed. On a site that is open, visitors may delay or cancel it.
func (s *story) watch(ctx context.Context, c *client.Client, id uint64, promised func()) error {
	job, err := s.follow(ctx, c, id, promised)
	late := job != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) && !jobspec.Finished(job.Summary.State)
	if s.stay != nil && (late || job.GetSummary().GetState() == tuttiv1.State_STATE_CANCELLED) {
		fmt.Fprintf(s.out, "\nThe story ends here, with the workflow %s. Visitors to this site can put their own jobs first, and `tutti show %d` says more.\n",
			jobspec.Word(job.Summary.State), id)
		return nil
	} else if err != nil {
		return fmt.Errorf("the climate workflow did not finish: %w", err)
	}
	if err := s.showRuns(job); err != nil {
		return err
	}
	if job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		return fmt.Errorf("the climate workflow did not complete: %s", job.Summary.Reason)
	}
	return nil
}

func (s *story) showClusters(ctx context.Context, c *client.Client) error {
	fmt.Fprintln(s.out)
	for _, report := range c.Clusters(ctx)[1:] {
		if report.Err != nil {
			return report.Err
		}
		var nodes, busy int32
		for _, class := range report.Status.Classes {
			nodes, busy = nodes+class.Nodes, busy+class.Busy
		}
		fmt.Fprintf(s.out, "  %-8s %4d of %4d nodes busy, %5d jobs queued\n", report.Name, busy, nodes, report.Status.Queued)
	}
	return nil
}

// load reads the example, and points it at this program.
func (s *story) load() (*tuttiv1.JobSpec, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	spec, err := jobfile.Load(s.file)
	for _, piece := range spec.GetPieces() {
		piece.Script.Dir, piece.Script.Env = filepath.Dir(s.file), []string{"TUTTI=" + program}
	}
	return spec, err
}

// lineFor describes a workflow to the record.
func lineFor(spec *tuttiv1.JobSpec, user string) *trace.Line {
	line := &trace.Line{ID: spec.Name, User: user, Limit: spec.Limit}
	for _, piece := range spec.Pieces {
		line.Pieces = append(line.Pieces, trace.Piece{Cluster: piece.Cluster, Nodes: piece.Nodes, GPUs: piece.Gpus})
	}
	return line
}

// follow tells the workflow's history as it happens, and returns it finished, or as it was last seen before an error.
// It calls promised once a start has been.
func (s *story) follow(ctx context.Context, c *client.Client, id uint64, promised func()) (last *tuttiv1.Job, _ error) {
	for promised = sync.OnceFunc(promised); ; time.Sleep(pollPeriod) {
		job, err := c.Peek(ctx, id)
		if err != nil {
			return last, err
		}
		last = job
		for _, event := range job.History[1:] {
			s.tell(event)
		}
		if jobspec.Finished(job.Summary.State) {
			return job, nil
		}
		if s.start != 0 {
			promised()
		}
	}
}

func (s *story) tell(event *tuttiv1.Event) {
	if event.At < s.told || event.At == s.told && slices.Contains(s.toldThen, event.Text) {
		return
	}
	if event.At > s.told {
		s.told, s.toldThen = event.At, nil
	}
	s.toldThen = append(s.toldThen, event.Text)
	fmt.Fprintf(s.out, "  %s  %s", clock(event.At), term.Escape(event.Text))
	if event.Start != 0 {
		s.start = event.Start
		fmt.Fprintf(s.out, ": T = %s, in %.1f s", clock(event.Start), max(0, event.Start-event.At))
	}
	fmt.Fprintln(s.out)
}

// showRuns prints when each piece started, and what its program wrote.
func (s *story) showRuns(job *tuttiv1.Job) error {
	fmt.Fprintf(s.out, "\nT was %s.\n", clock(s.start))
	for i, run := range job.Runs {
		piece := job.Spec.Pieces[i]
		fmt.Fprintf(s.out, "Piece %d started on %d nodes of %s at %s (T%+.3f s), and wrote:\n",
			i, piece.Nodes, piece.Cluster, clock(run.Started), run.Started-s.start)
		path := run.Output
		if s.outside != nil {
			path = s.outside(i, path)
		}
		output, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("%s: %w", job.Summary.Reason, err)
		}
		s.quote(string(output))
	}
	return nil
}

func (s *story) quote(text string) {
	for line := range strings.Lines(text) {
		fmt.Fprintln(s.out, "  |", term.Escape(strings.TrimRight(line, " \r\n")))
	}
}

func clock(seconds float64) string {
	return time.Unix(0, int64(core.TimeOf(seconds))).Format("15:04:05.000")
}
