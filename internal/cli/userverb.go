package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tutti/client"
	"tutti/internal/folder"
	"tutti/internal/pki"
	"tutti/internal/term"
	"tutti/internal/units"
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
	flags.Var(typedFlag[time.Duration]{&v.timeout, units.ParseDuration, units.FormatDuration}, "timeout",
		"give up after this `duration`; 0 means never")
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
		err = run(cmd.Context(), v, args)
		if home := folder.Folder(filepath.Dir(path)); errors.Is(err, client.ErrUnavailable) && home.Stopped() {
			err = fmt.Errorf("%w\nNothing is running in %s: `tutti up` starts the site", err, home)
		}
		return err
	}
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

// A typedFlag is a flag with its own syntax. Format may be nil if the default is zero.
type typedFlag[T comparable] struct {
	value  *T
	parse  func(string) (T, error)
	format func(T) string
}

func (f typedFlag[T]) Type() string { return "value" }

func (f typedFlag[T]) Set(text string) (err error) {
	*f.value, err = f.parse(text)
	return err
}

func (f typedFlag[T]) String() string {
	var zero T
	if f.format == nil || *f.value == zero {
		return ""
	}
	return f.format(*f.value)
}

// jobIDs reads ids, or tasks such as 17001_4, that are separated by spaces or commas.
func (v *userVerb) jobIDs(ctx context.Context, args []string) ([]uint64, error) {
	var ids []uint64
	for _, word := range strings.Fields(strings.ReplaceAll(strings.Join(args, " "), ",", " ")) {
		id, err := v.Resolve(ctx, word)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	if len(ids) == 0 {
		return nil, badInput(errors.New("give a job id"))
	}
	return ids, nil
}

// forEachJob calls do for several jobs at once. It returns the results of the
// calls that succeeded, in order, and the errors of the rest.
func forEachJob[T any](ids []uint64, do func(uint64) (T, error)) ([]T, error) {
	results, errs := make([]T, len(ids)), make([]error, len(ids))
	var all errgroup.Group
	all.SetLimit(64)
	for i, id := range ids {
		all.Go(func() error {
			if results[i], errs[i] = do(id); errs[i] != nil && exitCodeOf(errs[i]) != exitNoSuchJob {
				errs[i] = fmt.Errorf("job %d: %w", id, errs[i])
			}
			return nil
		})
	}
	_ = all.Wait() // the errors are in errs
	done := results[:0]
	for i, result := range results {
		if errs[i] == nil {
			done = append(done, result)
		}
	}
	return done, errors.Join(errs...)
}
