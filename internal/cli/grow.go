package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

func newGrowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grow --site FILE",
		Short: "Add nodes or clusters to a site on separate machines",
		Long: `Grow checks a new site file against the site, saves it in the folder, and makes
folders for the new agents and replicas. It starts and stops nothing, and prints the
steps that are left. Run it where the site's authority.pem is.

On one machine, "tutti restart --site FILE" does all of this and the steps too.`,
		Args: cobra.NoArgs,
	}
	flags := addFolderFlags(cmd, "the folder's own")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, s, text, err := flags.read()
		if err != nil {
			return err
		}
		lock, err := dir.LockCreated()
		if err != nil {
			return err
		}
		defer lock.Close()
		revision, err := dir.Revise(s, text)
		if err != nil {
			return err
		}
		defer revision.Close()
		if err := launch.CheckMoves(cmd.Context(), s, revision); err != nil {
			return err
		}
		if err := launch.LearnRestore(cmd.Context(), s, revision); err != nil {
			return err
		}
		drained, err := launch.DrainMoving(cmd.Context(), s, revision)
		if err != nil {
			return err
		}
		if err := launch.MarkArrivals(dir, s, revision.Before); err != nil {
			return err
		}
		if err := revision.Save(); err != nil {
			return err
		}
		dir.ClaimPorts()
		out := cmd.OutOrStdout()
		fmt.Fprintf(out, "Saved the site file in %s. Next:\n1. Copy site.toml and roster.toml to every machine.\n"+
			"2. Restart the replicas one at a time. Leave the agents running.\n", dir)
		if len(revision.Added) > 0 {
			fmt.Fprintln(out, "3. Copy these folders to their machines, and start them:")
		}
		for _, addr := range revision.Added {
			fmt.Fprintf(out, "     processes/%s\n", folder.Name(s, addr))
		}
		for _, line := range drained {
			fmt.Fprintln(out, line)
		}
		return nil
	}
	return cmd
}
