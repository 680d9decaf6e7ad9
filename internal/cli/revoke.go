package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

func newRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke [NAME...]",
		Short: "Revoke the credentials of a user or a process",
		Long: `Revoke ends every credential that has been issued so far to a user, an admin or a
process, on open connections too. NAME may also be the file of one of them. "tutti
credential" can issue a new credential in the same name.

It holds the jobs that a user owns, or has submitted for others as an admin, until an
admin releases them. Those that are running go on, and are held if they are requeued.

It succeeds only if every replica confirms. Without a name, it asks them all again.
Run it where the site was created, because it needs that folder's authority.pem.`,
		Example: "  tutti revoke alice\n  tutti revoke --process basalt-agent-2\n  tutti revoke",
	}
	flags := addDirFlag(cmd)
	process := cmd.Flags().Bool("process", false, "each NAME must be a replica or an agent")
	unlisted := cmd.Flags().Bool("unlisted", false, "a NAME may have got its credential from an earlier version, or another copy of the authority")
	keep := cmd.Flags().Bool("keep-jobs", false, "hold no job, as when a credential is only being replaced")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		dir, s, err := flags.readNumbered()
		if err != nil {
			return err
		}
		lock, err := dir.LockCreated()
		if err != nil {
			return err
		}
		defer lock.Close()
		authority, err := dir.Authority(s)
		if err != nil {
			return err
		}
		holders := make([]pki.Identity, len(names))
		for i, name := range names {
			if holders[i], err = findHolder(s, authority, name, *process); err != nil {
				return badInput(err)
			}
		}
		var strangers error
		if !*unlisted {
			strangers = checkIssued(dir, names, holders)
		}
		if *keep {
			return errors.Join(revoke(cmd, dir, s, authority, holders, authority.Revoke), strangers)
		}
		err = revoke(cmd, dir, s, authority, holders, authority.RevokeAndHold)
		return errors.Join(err, listJobsOf(cmd, authority, holders), strangers)
	}
	return cmd
}

// checkIssued fails for a name to which the folder has no record of issuing a credential.
// Such a name is revoked all the same, since the record may be incomplete.
func checkIssued(dir folder.Folder, names []string, holders []pki.Identity) error {
	issued, err := dir.Holders()
	if creator, err := pki.Load(dir.Credential()); err == nil {
		issued = append(issued, creator.User)
	}
	for i, name := range names {
		if holders[i].User == name && !slices.Contains(issued, name) {
			err = errors.Join(err, fmt.Errorf("this folder has issued no credential to %q%s\nIf that name is right, it is revoked all the same, "+
				"and --unlisted accepts it", name, suggest.Hint(name, issued)))
		}
	}
	return err
}

// findHolder never takes a file or a process for a user, which would revoke nothing.
func findHolder(s *site.Site, authority *pki.Authority, name string, process bool) (pki.Identity, error) {
	if name == "" {
		return pki.Identity{}, errors.New("a name is empty")
	}
	if addr, err := findProcess(s, name); err == nil || process {
		return pki.Identity{Addr: addr}, err
	}
	if !strings.HasSuffix(name, ".pem") && !strings.Contains(name, "/") {
		return pki.Identity{User: name}, jobspec.CheckUser(name)
	}
	credential, err := pki.Load(name)
	if err != nil {
		return pki.Identity{}, err
	}
	if credential.Revoked.Fingerprint() != authority.Revoked.Fingerprint() {
		err = fmt.Errorf("%s is a credential of another site", name)
	}
	return credential.Identity, err
}

func revoke(cmd *cobra.Command, dir folder.Folder, s *site.Site, authority *pki.Authority, holders []pki.Identity, sign func(pki.Identity) error) error {
	caller, err := admin.For(authority)
	if err != nil {
		return err
	}
	// The folder's list may be an old copy, whose next generation is already in use.
	replicas := caller.Replicas()
	failures := caller.Exchange(cmd.Context(), authority.Revoked, replicas)
	for _, holder := range holders {
		if err := sign(holder); err != nil {
			return err
		}
	}
	unsaved := dir.SaveRevoked(authority) // A full disk here must not keep the replicas from hearing.
	if unsaved != nil {
		unsaved = fmt.Errorf("this folder has not saved the revocation: %w\nRun `tutti revoke` without a name once that is mended", unsaved)
	}
	out := cmd.OutOrStdout()
	for _, holder := range holders {
		if holder.IsUser() {
			fmt.Fprintf(out, "Revoked every credential of the user %s.\n", holder.User)
		} else {
			fmt.Fprintf(out, "Revoked every credential of %[1]s. It is out of service until `tutti up` or "+
				"`tutti credential --process %[1]s` gives it a new one.\n", folder.Name(s, holder.Addr))
		}
	}
	if len(holders) > 0 {
		failures = caller.Exchange(cmd.Context(), authority.Revoked, replicas)
	}
	which := "Every replica"
	for _, holder := range holders {
		// A replica stops when it hears that it is revoked, and need not answer. One that hangs
		// may wake with none of this, which matters if anyone else was revoked.
		if i := slices.Index(replicas, holder.Addr); i >= 0 && failures[i] != nil &&
			(!errors.Is(failures[i], context.DeadlineExceeded) || len(holders) == 1) {
			failures[i], which = nil, "Every other replica"
		}
	}
	if unheard := errors.Join(failures...); unheard != nil {
		return errors.Join(unsaved, fmt.Errorf("these replicas have not confirmed, and may still accept what is revoked:\n%w\n"+
			"Each will hear from the others when it reaches them. Run `tutti revoke` without a name to check", unheard))
	}
	fmt.Fprintln(out, which, "has confirmed.")
	return unsaved
}
