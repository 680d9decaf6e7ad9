package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"tutti/check/faults"
	"tutti/check/load"
	"tutti/check/record"
)

// playPartners runs three sites that send workflows to each other.
func playPartners(ctx context.Context, config load.Config, port int) (err error) {
	// A guest's account may not be able to reach the run's folder, or this program.
	open, err := os.MkdirTemp("", "tutti-check-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(open)) }()
	program, err := os.ReadFile(config.Program)
	config.Program = filepath.Join(open, "act")
	script := fmt.Appendf(nil, "#!/bin/sh\n%s\nTUTTI_JOB_ID=${TUTTI_HOME_JOB_ID:-$TUTTI_JOB_ID} exec '%s/check' \"$@\"\n", load.Introduction, open)
	if err := errors.Join(err, os.Chmod(open, 0o755), os.WriteFile(filepath.Join(open, "check"), program, 0o755), os.WriteFile(config.Program, script, 0o755)); err != nil {
		return err
	}
	sites, err := faults.StartPartners(ctx, config.Tutti, config.Out, port)
	if err != nil {
		return err
	}
	var homes errgroup.Group
	var busy sync.WaitGroup
	busy.Add(len(record.Sites))
	for _, site := range record.Sites {
		own := config
		own.Site, own.Out, own.Notes = sites.Folder(site), filepath.Join(config.Out, site), filepath.Join(open, site)
		homes.Go(func() error {
			return errors.Join(load.RunAt(ctx, own, site, &busy), os.CopyFS(filepath.Join(own.Out, record.NotesFolder), os.DirFS(own.Notes)))
		})
	}
	timing, done := context.WithTimeout(ctx, config.For)
	defer done()
	homes.Go(func() error { return timeMachine(timing, config.Out) })
	sites.Break(ctx, config.Seed, config.For.Seconds())
	return errors.Join(homes.Wait(), sites.Stop(), judgeRun(config.Out, shown), requireFaults("partners", config.Out))
}
