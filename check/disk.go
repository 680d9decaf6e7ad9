package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"tutti/check/record"
)

// slowFlush is the time, in seconds, at which the flushes of one start can add up to the second that makes it unknown.
const slowFlush = 0.2

// timeDisk flushes a file in a run's folder until ctx ends, and prints when that was slow. It explains alarms, and excuses none.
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
