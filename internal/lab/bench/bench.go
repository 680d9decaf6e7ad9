// Package bench plays a trace against real processes, through the public client.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tutti/internal/lab/record"
	"tutti/internal/lab/report"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

const (
	// LogsDir is where the processes' logs are kept in the output folder.
	LogsDir = "logs"
	// recoveryWait is how long a site has to become whole after its last fault.
	recoveryWait = time.Minute
	// witnessWait lets events from before the record closed reach their files: a
	// scheduler holds its witnesses back until their changes commit.
	witnessWait = 500 * time.Millisecond
)

// Options says where a benchmark runs.
type Options struct {
	// SiteFile defaults to Harrowgate.
	SiteFile string
	// Out is an existing folder. The site's disks are inside it during the run.
	Out string
	// AgentsPerProcess is launch.Options's.
	AgentsPerProcess int
	// Keep leaves the site's folder behind.
	Keep     bool
	Progress io.Writer
	// Alongside, if set, starts at the trace's zero. The run stops early when it
	// returns, and fails if it does.
	Alongside func(ctx context.Context, g *Guest) error
}

// A Result is what a benchmark saw.
type Result struct {
	Record    *record.Record
	Processes []report.Role
	// Trouble names processes that crashed, and a site that did not recover, did not
	// give its final states, or kept changing leader with no fault.
	Trouble error
}

// Run starts a site, plays the trace on it, and stops it again, however the run
// ends. The trace must have been checked against the site.
func Run(ctx context.Context, t *trace.Trace, o Options) (_ *Result, err error) {
	dir, err := os.MkdirTemp(o.Out, "site-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, tidy(dir, o)) }()
	s, err := launch.Up(ctx, launch.Options{Dir: dir, SiteFile: o.SiteFile, Test: true, Simulated: true, Disposable: true, AgentsPerProcess: o.AgentsPerProcess})
	if err != nil {
		return nil, cmp.Or(cutShort(ctx), err)
	}
	defer func() { err = errors.Join(err, s.Down()) }()
	fmt.Fprintf(o.Progress, "Started %d processes in %s.\n", len(s.Usage()), dir)

	bootTime, err := s.BootTime()
	if err != nil {
		return nil, err
	}
	p, err := newPlayer(s.Config, s.Folder.Credential(), clock{bootTime}, o.Progress)
	if err != nil {
		return nil, err
	}
	defer p.close()
	p.faults, p.alongside = &injector{clock: p.clock, site: s, builder: p.builder, progress: o.Progress}, o.Alongside
	var atZero reading
	p.atZero = func() { atZero = measure(s) }
	terms := p.terms(ctx)
	if err := p.play(ctx, t); err != nil {
		return nil, errors.Join(err, s.Crashes())
	}
	result := &Result{Processes: roles(s.Config, atZero, measure(s))}
	if p.struck.Load() {
		wait, cancel := context.WithTimeout(ctx, recoveryWait)
		defer cancel()
		await := s.AwaitReady
		if slices.ContainsFunc(t.Lines, func(l *trace.Line) bool { return l.Forever }) {
			await = s.AwaitSchedulers
		}
		if err := await(wait); err != nil {
			result.Trouble = fmt.Errorf("after every fault had healed: %w", err)
		}
	} else {
		result.Trouble = p.checkLeaders(terms, p.terms(ctx))
	}
	unread := p.builder.ReadFinals(asker{ctx, p})
	if err := cutShort(ctx); err != nil {
		return nil, err
	}
	closed := p.now()
	time.Sleep(witnessWait)
	witnesses, err := s.Witnesses()
	if err != nil {
		return nil, err
	}
	for _, w := range witnesses {
		p.builder.Witness(w)
	}
	result.Trouble = errors.Join(result.Trouble, unread, s.Crashes())
	result.Record = p.builder.Finish(p.zero, p.stopped, closed)
	if unread != nil {
		// The rest is still evidence, but a job that was not asked after is not missing.
		result.Record.Finals = nil
	}
	return result, nil
}

// cutShort says why ctx ended, or returns nil.
func cutShort(ctx context.Context) error {
	if err := context.Cause(ctx); err != nil {
		return fmt.Errorf("the run was cut short: %w", err)
	}
	return nil
}

// tidy copies the logs out of a stopped site's folder, and removes the folder.
func tidy(dir string, o Options) error {
	processes, err := folder.Folder(dir).Processes()
	errs := []error{err, os.MkdirAll(filepath.Join(o.Out, LogsDir), 0o777)}
	for _, p := range processes {
		if text, err := os.ReadFile(p.Log()); err == nil {
			errs = append(errs, os.WriteFile(filepath.Join(o.Out, LogsDir, p.Name()+".log"), text, 0o666))
		}
	}
	if !o.Keep {
		errs = append(errs, os.RemoveAll(dir))
	}
	return errors.Join(errs...)
}
