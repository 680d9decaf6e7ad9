package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/text/units"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/backup"
	"tutti/internal/upkeep/folder"
)

func newBackupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy a running site's jobs into a file",
		Long: `Backup writes the queue, history, scripts and usage of every scheduler to a new file,
while the site goes on working. It holds every job that was acknowledged before the
command began. A scheduler that is away for 30 s is left out: the others are still
written, but the command names it and exits with 1.
The file holds users' environments, but no key.

The folder needs site.toml, roster.toml and an admin's credential.pem.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addDirFlag(cmd)
	credentialFile := cmd.Flags().String("credential", "", "an admin's credential `file` (default: the folder's own)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := checkNewFile(args[0]); err != nil {
			return err
		}
		dir, err := flags.folder()
		if err != nil {
			return err
		}
		s, text, err := dir.ReadSite(dir.SiteFile())
		if err != nil {
			return err
		}
		path, err := pki.CredentialPath(*credentialFile, string(dir))
		if err != nil {
			return err
		}
		credential, err := pki.Load(path)
		if err == nil {
			err = errors.Join(dir.Number(s), dir.ReadRevoked(credential.Revoked))
		}
		if err == nil {
			credential.Directory, err = folder.Reconcile(credential.Directory, s)
		}
		if err != nil {
			return err
		}
		caller := admin.Caller{Credential: credential}
		rows, lacks, err := backup.Take(cmd.Context(), caller, s, text, args[0])
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s, with %s of %s.\n", args[0], units.Count(rows, "row"), s.Name)
		if lacks != nil {
			return exitError{fmt.Errorf("it lacks %s, so keep your last whole backup. Only `tutti restore --group` takes this one\n%w",
				units.Count(len(lacks), "scheduler"), errors.Join(lacks...)), exitFailure}
		}
		// A replica that misses this only reports an older backup than the others do.
		caller.Each(cmd.Context(), caller.Replicas(), endpoint.BackedUpPath, []byte("{}"), func([]byte) error { return nil })
		return nil
	}
	return cmd
}
