package cli

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"tutti/internal/lab/record"
	"tutti/internal/lab/report"
)

// publish saves a record and its summary, prints the summary, and returns an
// error if the audit failed.
func publish(cmd *cobra.Command, dir string, rec *record.Record, summary *report.Summary) error {
	if err := errors.Join(rec.Save(filepath.Join(dir, record.File)), summary.Save(dir), summary.Print(cmd.OutOrStdout())); err != nil {
		return err
	}
	fmt.Fprintf(cmd.OutOrStdout(), "\nWrote %s, %s and %s in %s.\n", record.File, report.SummaryFile, report.PageFile, dir)
	return summary.Audit.Err()
}
