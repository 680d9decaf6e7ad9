package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

func newSignalCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "signal SIGNAL ID...",
		Short: "Send a signal to running jobs",
		Long: `Send a signal to running jobs of your own, or anyone's if you are an admin. It
goes to the script of each piece, unless --to says otherwise: steps means the
tasks that srun has started, and all means every process of the job.
ID+NAME or ID+1 keeps it to one piece.`,
		Example: `  tutti signal USR1 17000
  tutti signal USR1 18000+ocean
  tutti signal --to steps TERM 18001_4`,
	}
	signal := &tuttiv1.Signal{Target: tuttiv1.Signal_TARGET_SCRIPT}
	cmd.Flags().Var(typedFlag[tuttiv1.Signal_Target]{&signal.Target, parseTarget, nil}, "to", "which `processes`: script, steps or all (default script)")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) (err error) {
		if len(args) < 2 {
			return badInput(errors.New("give a signal and a job, as in: tutti signal USR1 17000"))
		}
		if signal.Number, err = jobspec.ParseSignal(args[0]); err != nil {
			return badInput(err)
		}
		if namesPieces(args[1:]) {
			return v.callPieces(ctx, args[1:], "sent "+jobspec.DescribeSignal(signal)+" in", func(ctx context.Context, id uint64, piece int) (*tuttiv1.Summary, error) {
				return v.Signal(ctx, &tuttiv1.SignalRequest{Id: id, Signal: signal, Piece: new(int32(piece))})
			})
		}
		describe := func(job *tuttiv1.Summary) string {
			if jobspec.Finished(job.State) {
				return describeJob(job) + " (it has finished)"
			} else if job.Staging.GetResults() {
				return describeJob(job) + " (its scripts have ended)"
			}
			return describeJob(job) + "; sent " + jobspec.DescribeSignal(signal)
		}
		return v.callEach(ctx, args[1:], describe, func(ctx context.Context, id uint64) (*tuttiv1.Summary, error) {
			return v.Signal(ctx, &tuttiv1.SignalRequest{Id: id, Signal: signal})
		})
	})
}

func parseTarget(word string) (tuttiv1.Signal_Target, error) {
	switch word {
	case "script":
		return tuttiv1.Signal_TARGET_SCRIPT, nil
	case "steps":
		return tuttiv1.Signal_TARGET_STEPS, nil
	case "all":
		return tuttiv1.Signal_TARGET_ALL, nil
	}
	return 0, errors.New("give script, steps or all")
}
