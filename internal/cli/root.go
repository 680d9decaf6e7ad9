// Package cli is the command line. Each verb has a file of its own.
package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func verbs() []*cobra.Command {
	return []*cobra.Command{
		newGenCommand(),
		newAuditCommand(),
		newVersionCommand(),
	}
}

// Main runs the command that args name, and returns its exit code.
func Main(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "tutti",
		Short:         "Tutti starts one workflow on several clusters at the same moment",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(verbs()...)
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	if err := root.ExecuteContext(context.Background()); err != nil {
		fmt.Fprintln(stderr, "tutti:", err)
		return 1
	}
	return 0
}
