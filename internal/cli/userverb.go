package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tutti/client"
	"tutti/internal/contract/pki"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
	"tutti/internal/upkeep/folder"
)

// usualTimeout outlasts a failover several times over.
const usualTimeout = 10 * time.Second

// A userVerb is the state that every verb which calls a site has in common.
type userVerb struct {
	*client.Client
	dir, credential string
	timeout         time.Duration
	json            bool
	stdin           io.Reader
	stdout, stderr  io.Writer
}

// asUserVerb gives cmd the common flags, and has it call run with an open client.
func asUserVerb(cmd *cobra.Command, timeout time.Duration, run func(context.Context, *userVerb, []string) error) *cobra.Command {
	v := &userVerb{timeout: timeout}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.BoolVar(&v.json, "json", false, "print JSON")
	flags.Var(durationFlag(&v.timeout), "timeout", "give up after this `duration`; 0 means never")
	flags.StringVar(&v.dir, "dir", "", "the site's `folder` (default $TUTTI_DIR, or ~/.tutti)")
	flags.StringVar(&v.credential, "credential", "", "your credential's `file` (default $TUTTI_CREDENTIAL, or the one in the site's folder)")
	cmd.GroupID = jobsGroup
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		v.stdin, v.stdout, v.stderr = cmd.InOrStdin(), cmd.OutOrStdout(), cmd.ErrOrStderr()
		path, err := pki.CredentialPath(v.credential, v.dir)
		if err != nil {
			return err
		}
		if v.Client, err = client.Open(path); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("there is no credential at %s: start a site with `tutti up`, or give --dir or --credential", path)
		} else if err != nil {
			return err
		}
		defer v.Close()
		defer v.WarnOfExpiry(func(warning string) { fmt.Fprintf(v.stderr, "Warning: %s.\n", warning) })()
		err = run(cmd.Context(), v, args)
		if home := folder.Folder(filepath.Dir(path)); errors.Is(err, client.ErrUnavailable) && home.Stopped() {
			err = fmt.Errorf("%w\nNothing is running in %s: `tutti up` starts the site", err, home)
		}
		return err
	}
	return cmd
}

// asAdminVerb is asUserVerb for running a site, with --timeout applied.
func asAdminVerb(cmd *cobra.Command, run func(context.Context, *userVerb, []string) error) *cobra.Command {
	asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		ctx, cancel := v.timed(ctx)
		defer cancel()
		return run(ctx, v, args)
	}).GroupID = ""
	return cmd
}

// timed applies --timeout.
func (v *userVerb) timed(ctx context.Context) (context.Context, context.CancelFunc) {
	if v.timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeoutCause(ctx, v.timeout, fmt.Errorf("gave up after %s", units.FormatDuration(v.timeout)))
}

func (v *userVerb) printJSON(value any) error {
	text, err := term.JSON(value)
	if err == nil {
		_, err = v.stdout.Write(append(text, '\n'))
	}
	return err
}
