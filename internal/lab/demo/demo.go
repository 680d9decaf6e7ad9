// Package demo shows Tutti at work with no set-up: a busy Harrowgate of real
// processes, the climate example, and the loss of a leader on the way.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"tutti/examples"
	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/bench"
	"tutti/internal/lab/gen"
	"tutti/internal/lab/trace"
)

const (
	// longest is how long the site plays, if the workflow does not end before.
	longest = 65 * time.Second
	// longestStay is how long it plays for someone who wants to watch.
	longestStay = 5 * time.Minute
	// compression makes the other users' jobs this many times shorter than life.
	compression = 300
	users       = 40
)

// Options says how the demo meets its user.
type Options struct {
	Out io.Writer
	// Stay, if set, keeps the site running after the story, until a line or the
	// end of this input, or for at most five minutes. It also opens the live page.
	Stay io.Reader
}

// Run plays the demo and tells its story. It returns an error if a
// promise was broken, or if the example did not run to its end.
func Run(ctx context.Context, o Options) (err error) {
	out, lasts := o.Out, longest
	if o.Stay != nil {
		lasts = longestStay
	}
	dir, err := os.MkdirTemp("", "tutti-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	file := filepath.Join(dir, "climate.toml")
	if err := os.WriteFile(file, examples.Climate, 0o600); err != nil {
		return err
	}
	harrowgate := site.Harrowgate()
	load, err := workload(harrowgate, lasts)
	if err != nil {
		return err
	}
	backlog, _ := load.Split()
	fmt.Fprintf(out, "Starting Harrowgate on this machine: %d clusters, with simulated nodes under real schedulers and agents.\n",
		len(harrowgate.Clusters))
	fmt.Fprintf(out, "Its queues get %d jobs from %d uneven users, all %d times shorter than life.\n", len(backlog), users, compression)

	s := &story{out: out, file: file, stay: o.Stay}
	result, err := bench.Run(ctx, load, bench.Options{Out: dir, Progress: out, Alongside: s.host})
	if err != nil {
		return err
	}
	fmt.Fprint(out, "\nThe site has stopped. This is the audit of all that its agents and clients saw.\n\n")
	result.Record.Site.Open = o.Stay != nil
	report := audit.Check(result.Record)
	report.Print(out)
	return errors.Join(report.Err(), result.Trouble)
}

// workload returns what everyone else does meanwhile. It has few workflows: the
// site's horizon is not compressed, so they would all be promised at once.
func workload(s *site.Site, lasts time.Duration) (*trace.Trace, error) {
	c := gen.Defaults()
	c.Duration, c.Compress, c.Users = lasts, compression, users
	c.BacklogWorkflows, c.Ensembles, c.Workflows, c.Wide = 0, 0, 1, 0
	c.Queries, c.NodeFailures, c.Urgent, c.Begins = 20, 0, 0, 0
	return gen.Generate(s, c)
}
