package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"tutti/internal/record"
	"tutti/internal/report"
)

// finishRun saves, audits and prints a simulation. Uncoupled may be nil.
func finishRun(cmd *cobra.Command, dir string, rec, uncoupled *record.Record) error {
	if err := rec.Save(filepath.Join(dir, record.File)); err != nil {
		return err
	}
	return publish(cmd, dir, report.Summarize(rec, uncoupled))
}

// publish saves and prints a summary, and returns an error if its audit failed.
func publish(cmd *cobra.Command, dir string, summary *report.Summary) error {
	if err := errors.Join(summary.Save(dir), summary.Print(cmd.OutOrStdout())); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "\nWrote %s, %s and %s in %s.\n", record.File, report.SummaryFile, report.PageFile, dir)
	return summary.Audit.Err()
}
