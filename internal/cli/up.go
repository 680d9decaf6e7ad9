package cli

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tutti/internal/contract/pki"
	"tutti/internal/server/launch"
)

func newUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Start a whole site on this machine",
		Long: `Up starts every scheduler and agent of a site in the background, and returns once
all of them answer. A new folder gets credentials and empty queues. An existing one
is resumed with its jobs, and if only some of its processes have stopped, those are
started again.`,
		Args: cobra.NoArgs,
	}
	flags := addFolderFlags(cmd, "the folder's own, or Harrowgate for a new folder")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		s, err := flags.launch(cmd, launch.Options{})
		if err != nil {
			return err
		}
		return describeUp(cmd.OutOrStdout(), s)
	}
	return cmd
}

// launch brings up the site that the flags name.
func (f *folderFlags) launch(cmd *cobra.Command, options launch.Options) (*launch.Site, error) {
	dir, err := f.folder()
	if err != nil {
		return nil, err
	}
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	options.Dir, options.SiteFile = string(dir), f.siteFile
	s, err := launch.Up(ctx, options)
	if err != nil {
		return nil, err
	}
	for _, drain := range s.Drained {
		fmt.Fprintln(cmd.ErrOrStderr(), "tutti:", drain)
	}
	if s.Warning != nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "tutti: warning:", s.Warning)
	}
	return s, nil
}

func describeUp(out io.Writer, s *launch.Site) error {
	verb := "is up"
	if s.Resumed {
		verb = "has resumed"
	}
	fmt.Fprintf(out, "%s %s in %s: started %s.\n\n", s.Config.Name, verb, s.Folder, processCount(len(s.Addrs())))
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SCHEDULER\tNODES\tREPLICAS")
	for group, scheduler := range s.Admin.Schedulers {
		nodes := "-"
		if cluster := s.Config.Group(group); cluster != nil && cluster.Slurm != nil {
			nodes = "Slurm's"
		} else if cluster != nil {
			nodes = fmt.Sprint(cluster.Size())
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", scheduler.Name, nodes, strings.Join(scheduler.Addresses, " "))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(out, "\nYou are %s, an admin. `tutti clusters` shows the site, and `tutti down` stops it.\n", s.Admin.User)
	if usual, _ := pki.Dir(""); usual != string(s.Folder) {
		fmt.Fprintf(out, "Give them --dir, or set %s to %s.\n", pki.DirEnv, s.Folder)
	}
	return nil
}

func processCount(n int) string {
	if n == 1 {
		return "1 process"
	}
	return fmt.Sprintf("%d processes", n)
}
