package cli

import (
	"fmt"
	"path"

	"github.com/spf13/cobra"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

func newGrowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "grow --site FILE",
		Short: "Change the nodes, clusters or replicas of a site on separate machines",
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
		if err := launch.CheckMovedReplicas(cmd.Context(), revision); err != nil {
			return err
		}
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
		fmt.Fprintf(out, "Saved the site file in %s. Next:\n", dir)
		for i, step := range stepsLeft(s, revision) {
			fmt.Fprintf(out, "%d. %s\n", i+1, step)
		}
		for _, line := range drained {
			fmt.Fprintln(out, line)
		}
		return nil
	}
	return cmd
}

// stepsLeft returns what the admin must do to bring a revision into force.
func stepsLeft(s *site.Site, revision *folder.Revision) []string {
	steps := []string{"Copy site.toml and roster.toml to every machine."}
	add := func(step string, addrs []core.Addr, file string) {
		for _, addr := range addrs {
			step += "\n     " + path.Join("processes", folder.Name(s, addr), file)
		}
		if len(addrs) > 0 {
			steps = append(steps, step)
		}
	}
	var joining, others []core.Addr
	for _, addr := range revision.Added {
		if addr.Replica != 0 && addr.Group <= len(revision.Before.Clusters) {
			joining = append(joining, addr)
		} else {
			others = append(others, addr)
		}
	}
	add("Stop each of these replicas. Copy only its new credential to its new machine, and start it there:", revision.Moved, "credential.pem")
	add("Copy these new replicas' folders to their machines, and start them:", joining, "")
	steps = append(steps, "Restart the replicas one at a time. Leave the agents running.")
	add("Copy these folders to their machines, and start them:", others, "")
	return steps
}
