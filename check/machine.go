package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/prometheus/procfs"

	"tutti/check/record"
)

// slowFlush is the time, in seconds, at which the flushes of one start can add up to the second that makes it unknown.
const slowFlush = 0.2

// timeMachine prints when this machine is slow, until ctx ends. That explains alarms, and excuses none.
func timeMachine(ctx context.Context, run string) error {
	cpus := make(chan error, 1)
	go func() { cpus <- timeCPUs(ctx) }()
	return errors.Join(timeDisk(ctx, run), <-cpus)
}

// timeCPUs is for a virtual machine, whose host may keep a CPU from it for half of a second or more.
func timeCPUs(ctx context.Context) error {
	proc, err := procfs.NewDefaultFS()
	for before := (procfs.Stat{}); err == nil && record.Sleep(ctx, 1); {
		var now procfs.Stat
		now, err = proc.Stat()
		most := 0.0
		for n, cpu := range before.CPU {
			most = max(most, now.CPU[n].Steal-cpu.Steal)
		}
		if before = now; most >= 0.5 {
			fmt.Printf("Just before %.2f, this machine's host kept a CPU from it for %.2f s.\n", record.Now(), most)
		}
	}
	return err
}

func timeDisk(ctx context.Context, run string) error {
	file, err := os.Create(filepath.Join(run, "flushes"))
	if err != nil {
		return err
	}
	defer file.Close()
	for record.Sleep(ctx, 0.1) {
		began := record.Now()
		_, err := fmt.Fprintln(file, began)
		if err := errors.Join(err, file.Sync()); err != nil {
			return err
		}
		if took := record.Now() - began; took > slowFlush {
			fmt.Printf("At %.2f, this machine took %.2f s to flush a file.\n", began, took)
		}
	}
	return nil
}
