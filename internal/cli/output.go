package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/follow"
	"tutti/internal/text/term"
)

func newOutputCommand() *cobra.Command {
	var request follow.Request
	cmd := &cobra.Command{
		Use:   "output ID...",
		Short: "Print or follow what jobs have written",
		Long: `Print the output files of jobs, of a workflow's pieces or of an array's tasks. If
there are several, each line starts with its file's name. A separate error file goes
to standard error. A file that this machine lacks is read on the job's node.
Interrupting it leaves the jobs alone.`,
		Example: `  tutti output -f 17001
  tutti output 17001_4
  tutti output -f 18000+ocean`,
	}
	cmd.Flags().BoolVarP(&request.Follow, "follow", "f", false, "wait for the start, and go on until the end")
	cmd.Flags().IntVar(&request.Piece, "only-piece", -1, "keep the workflow's piece with this `index`, from 0")
	cmd.Flags().Lookup("only-piece").DefValue = "0"
	asUserVerb(cmd, 0, func(ctx context.Context, v *userVerb, args []string) (err error) {
		if v.json {
			return badInput(errors.New("a job's output has no JSON form; `tutti show --json` names its files"))
		}
		if !request.Follow && !cmd.Flags().Changed("timeout") {
			v.timeout = usualTimeout
		}
		ctx, cancel := v.timed(ctx)
		defer cancel()
		if words := jobWords(args); len(words) == 1 && namesPieces(words) {
			request.IDs = []uint64{0}
			request.IDs[0], request.Piece, err = v.ResolvePiece(ctx, words[0])
		} else {
			request.IDs, err = v.jobIDs(ctx, args)
		}
		if err != nil {
			return err
		}
		// A listing would pass over an id that was never given out.
		if _, err := forEachJob(request.IDs, func(id uint64) (*tuttiv1.Job, error) {
			job, err := v.Peek(ctx, id)
			if err == nil && job.Summary.User != v.User() && !v.Admin() {
				err = exitError{fmt.Errorf("it belongs to %s, and only its owner or an admin may see its files", job.Summary.User), exitDenied}
			}
			return job, err
		}); err != nil {
			return err
		}
		request.Stdout, request.Stderr = v.stdout, v.stderr
		request.Note = func(text string) { fmt.Fprintln(v.stderr, "tutti:", term.Escape(text)) }
		if err = follow.Print(ctx, v.Client, request); errors.Is(err, follow.ErrNoSuchPiece) {
			return badInput(err)
		}
		return err
	})
	cmd.Flags().Lookup("json").Hidden = true
	return cmd
}
