package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"tutti/internal/upkeep/folder"
)

func newInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create a site whose processes run on separate machines",
		Long: `Init makes a site's credentials and its replicas' first state, and starts nothing.
Run it once. Then give each machine site.toml and its own folders from processes/,
and start them there with "tutti replica" and "tutti agent".`,
		Args: cobra.NoArgs,
	}
	flags := addFolderFlags(cmd, "Harrowgate")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, s, text, err := flags.read()
		if err != nil {
			return err
		}
		lock, err := dir.Lock()
		if err != nil {
			return err
		}
		defer lock.Close()
		ports, err := dir.Create(s, text)
		if err != nil {
			return err
		}
		dir.ClaimPorts()
		fmt.Fprintf(cmd.OutOrStdout(), "Created %s in %s, with folders for %s.\n", s.Name, dir, processCount(len(folder.Addrs(s))))
		return ports.Close()
	}
	return cmd
}
