package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
	"tutti/internal/text/units"
	"tutti/internal/upkeep/folder"
)

type credentialFlags struct {
	out, valid              string
	admin, monitor, process bool
}

func newCredentialCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "credential NAME",
		Short: "Issue a credential for a user",
		Long: `Credential writes the one file that a user needs: a key, a certificate with the
user's name, and the schedulers' addresses. The user keeps it as
~/.tutti/credential.pem, or names it in TUTTI_CREDENTIAL.

Run it where the site was created, because it needs that folder's authority.pem.`,
		Example: "  tutti credential alice --out alice.pem\n  tutti credential --process basalt-replica-2",
		Args:    cobra.ExactArgs(1),
	}
	where := addFolderFlags(cmd, "the folder's own")
	var flags credentialFlags
	cmd.Flags().StringVarP(&flags.out, "out", "o", "", "the new `file` (default NAME.pem)")
	cmd.Flags().StringVar(&flags.valid, "valid", units.FormatDuration(pki.UserLife), "the `duration` for which a user's credential works")
	cmd.Flags().BoolVar(&flags.admin, "admin", false, "let the user set priorities, and act for other users")
	cmd.Flags().BoolVar(&flags.monitor, "monitor", false, "let the holder read health and metrics, and nothing else")
	cmd.Flags().BoolVar(&flags.process, "process", false, "NAME is a replica or agent, on a machine that is being replaced")
	cmd.MarkFlagsMutuallyExclusive("process", "admin", "monitor")
	cmd.MarkFlagsMutuallyExclusive("process", "valid")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if args[0] == "" || flags.out == "" && strings.Contains(args[0], "/") {
			return badInput(fmt.Errorf("%q is not a name such as alice; the file to write is given with --out", args[0]))
		}
		dir, s, err := where.readNumbered()
		if err != nil {
			return err
		}
		authority, err := dir.Authority(s)
		if err != nil {
			return err
		}
		data, err := flags.issue(authority, s, args[0])
		if err != nil {
			return badInput(err)
		}
		out := cmp.Or(flags.out, args[0]+".pem")
		if err := checkNewFile(out); err != nil {
			return fmt.Errorf("%w; --out names another file", err)
		}
		if !flags.process {
			if err := dir.NoteHolder(args[0]); err != nil {
				return err
			}
		}
		if err := folder.WritePrivate(out, data); err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. Whoever can read it can act as %s.\n", out, args[0])
		return nil
	}
	return cmd
}

func (f credentialFlags) issue(authority *pki.Authority, s *site.Site, name string) ([]byte, error) {
	if f.process {
		addr, err := findProcess(s, name)
		if err != nil {
			return nil, err
		}
		return authority.IssueReplacement(addr)
	}
	life, err := units.ParseDuration(f.valid)
	if err == nil && life <= 0 {
		err = errors.New("it must be more than zero")
	}
	if err != nil {
		return nil, fmt.Errorf("--valid: %w", err)
	}
	if err := jobspec.CheckUser(name); err != nil {
		return nil, err
	}
	if f.monitor {
		return authority.IssueMonitor(name, life)
	}
	return authority.IssueUser(name, f.admin, life)
}

func findProcess(s *site.Site, name string) (core.Addr, error) {
	var names []string
	for _, addr := range folder.Addrs(s) {
		names = append(names, folder.Name(s, addr))
		if names[len(names)-1] == name {
			return addr, nil
		}
	}
	return core.Addr{}, fmt.Errorf("%s has no process %q%s", s.Name, name, suggest.Hint(name, names))
}
