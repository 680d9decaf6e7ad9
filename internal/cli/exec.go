package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tutti/internal/frontend/inside"
)

// errSilent stands for an exit code that is another program's, which has said what it had to.
var errSilent = errors.New("the command failed")

func newExecCommand() *cobra.Command {
	var request inside.Request
	var piece string
	cmd := &cobra.Command{
		Use:   "exec ID [flags] -- COMMAND...",
		Short: "Run a command inside a running job",
		Long: `Run a command in a running job of your own, or anyone's if you are an admin. It runs
as the job's owner, on the script's node, with the script's folder and environment.
It ends with the job, or with this command. The exit code is the command's.`,
		Example: `  tutti exec 17001 -- nvidia-smi
  tutti exec 18000 --piece ocean --pty -- bash`,
	}
	cmd.Flags().StringVar(&piece, "piece", "", "the piece's `name` or number (default the first)")
	cmd.Flags().StringVar(&request.Node, "node", "", "another of its nodes, by `name`")
	cmd.Flags().BoolVar(&request.Terminal, "pty", false, "give the command a terminal, as a shell needs")
	asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		if len(args) < 2 || cmd.ArgsLenAtDash() > 1 || cmd.ArgsLenAtDash() == 0 || v.json {
			return badInput(errors.New("give one job and a command, as in: tutti exec 17001 -- ps x"))
		}
		request.Job, request.Args = args[0], args[1:]
		if piece != "" {
			request.Job += "+" + piece
		}
		request.Stdin, request.Stdout, request.Stderr = v.stdin, v.stdout, v.stderr
		ctx, cancel := v.timed(ctx)
		defer cancel()
		return endAs(inside.Run(ctx, v.Client, request))
	})
	cmd.Flags().Lookup("json").Hidden = true
	return cmd
}

// endAs passes on the end of a command in a job.
func endAs(code int, err error) error {
	switch {
	case err != nil && code == exitFailure:
		return err
	case err != nil:
		return exitError{err, code}
	case code != 0:
		return exitError{errSilent, code}
	}
	return nil
}
