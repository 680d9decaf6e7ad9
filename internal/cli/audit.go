package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
)

func newAuditCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "audit DIR",
		Short: "Check the record of a simulation or benchmark against the five promises",
		Long: "Audit reads DIR/" + record.File + ", or the record file that is named instead, and prints a\n" +
			"verdict for each promise. It exits with 1 if one was broken, or if a workflow\n" +
			"missed its start for no good reason in a run without faults.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			path := args[0]
			if info, err := os.Stat(path); err == nil && info.IsDir() {
				path = filepath.Join(path, record.File)
			}
			r, err := record.Load(path)
			if err != nil {
				return badInput(err)
			}
			if len(r.Submits)+len(r.Runs)+len(r.Holds) == 0 {
				return badInput(fmt.Errorf("%s has no submit, run or hold lines, so there is nothing to audit", path))
			}
			report := audit.Check(r)
			if !asJSON {
				report.Print(cmd.OutOrStdout())
			} else if err := json.NewEncoder(cmd.OutOrStdout()).Encode(report); err != nil {
				return err
			}
			return report.Err()
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}
