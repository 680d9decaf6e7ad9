// Package bench plays a trace against real processes, through the public client.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/lab/facility"
	"tutti/internal/lab/record"
	"tutti/internal/lab/report"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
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
	// Binary and AgentsPerProcess are launch.Options's.
	Binary           string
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

// Run starts a site for each facility, plays the trace on them, and stops them again,
// however the run ends. The trace must have been checked against the site file.
func Run(ctx context.Context, t *trace.Trace, o Options) (_ *Result, err error) {
	config := site.Harrowgate()
	if o.SiteFile != "" {
		if config, err = site.Load(o.SiteFile); err != nil {
			return nil, err
		}
	}
	s := &stage{Map: facility.Split(config), config: config}
	if s.dir, err = os.MkdirTemp(o.Out, "site-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, s.down(o)) }()
	if err := s.up(ctx, o); err != nil {
		return nil, cmp.Or(cutShort(ctx), err)
	}
	fmt.Fprintf(o.Progress, "Started %d processes in %s.\n", len(measure(s).site), s.dir)

	bootTime, err := s.sites[0].BootTime()
	if err != nil {
		return nil, err
	}
	p, err := newPlayer(config, s.Map, func(i int) string { return s.sites[i].Folder.Credential() }, clock{bootTime}, o.Progress)
	if err != nil {
		return nil, err
	}
	defer p.close()
	if err := s.makePartners(ctx, t, p.client().clients); err != nil {
		return nil, cmp.Or(cutShort(ctx), err)
	}
	p.faults, p.alongside = &injector{clock: p.clock, stage: s, builder: p.builder, progress: o.Progress}, o.Alongside
	return p.record(ctx, s, t)
}

// record plays the trace, and collects what was seen.
func (p *player) record(ctx context.Context, s *stage, t *trace.Trace) (*Result, error) {
	var atZero reading
	p.atZero = func() { atZero = measure(s) }
	terms := p.terms(ctx)
	if err := p.play(ctx, t); err != nil {
		return nil, errors.Join(err, s.crashes())
	}
	result := &Result{Processes: roles(s.config, atZero, measure(s))}
	if p.struck.Load() {
		wait, cancel := context.WithTimeout(ctx, recoveryWait)
		defer cancel()
		await := (*launch.Site).AwaitReady
		if slices.ContainsFunc(t.Lines, func(l *trace.Line) bool { return l.Forever }) {
			await = (*launch.Site).AwaitSchedulers
		}
		err := s.each(func(i int, _ *facility.Facility) error { return await(s.sites[i], wait) })
		if err := cmp.Or(err, s.awaitPartners(wait, p.client().clients)); err != nil {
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
	if err := s.witnesses(p.clock, p.builder.Witness); err != nil {
		return nil, err
	}
	result.Trouble = errors.Join(result.Trouble, unread, s.crashes())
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
