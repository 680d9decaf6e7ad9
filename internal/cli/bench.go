package cli

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"tutti/internal/lab/bench"
	"tutti/internal/lab/record"
	"tutti/internal/lab/report"
)

// clientsFile holds what the clients of a running site saw, until witnesses are added.
const clientsFile = "clients.jsonl"

type benchFlags struct {
	bench.Options
	trace, credential string
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	cmd := &cobra.Command{
		Use:   "bench --trace FILE --out DIR",
		Short: "Play a trace against real processes",
		Long: "Start a site, play a trace through the real client in real time, with its faults, and stop the site.\n" +
			"Then audit the record and write a report. It fails if a promise was broken or a process crashed,\n" +
			"or if a site with no injected fault left requests unanswered or kept changing leader.",
		Example: "  tutti gen --duration 2m --compress 60 --out short.jsonl && tutti bench --trace short.jsonl --out short",
		Args:    cobra.NoArgs,
	}
	cmd.PersistentFlags().StringVar(&f.SiteFile, "site", "", "the site `FILE` (default: Harrowgate)")
	cmd.PersistentFlags().StringVar(&f.Out, "out", "", "the `DIR` for the record, the report and the logs")
	cmd.Flags().StringVar(&f.trace, "trace", "", "the trace `FILE`")
	cmd.Flags().IntVar(&f.AgentsPerProcess, "agents-per-process", 1, "host `N` agents in each process, so that very many fit on one machine")
	cmd.Flags().BoolVar(&f.Keep, "keep", false, "keep the site's folder, with its disks and witness files")
	cmd.Flags().StringVar(&f.credential, "attach", "", "play on a new site that is already running, with this admin credential `FILE`")
	traces := addTraceFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return f.run(cmd, traces) }
	cmd.AddCommand(newBenchCompleteCommand(&f))
	return cmd
}

func (f *benchFlags) run(cmd *cobra.Command, traces *traceFlags) error {
	if f.trace == "" || f.Out == "" {
		return badInput(errors.New("bench needs --trace FILE and --out DIR"))
	}
	if f.AgentsPerProcess < 1 {
		return badInput(errors.New("--agents-per-process must be at least 1"))
	}
	s, err := siteOrHarrowgate(f.SiteFile)
	if err != nil {
		return err
	}
	t, err := traces.load(f.trace, s)
	if err != nil {
		return err
	}
	if f.Out, err = filepath.Abs(f.Out); err != nil {
		return err
	}
	if err := os.MkdirAll(f.Out, 0o777); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	f.Progress = cmd.ErrOrStderr()
	if f.credential != "" {
		rec, err := bench.PlayOn(ctx, s, t, f.credential, f.Progress)
		if err != nil {
			return err
		}
		fmt.Fprintln(cmd.OutOrStdout(), "The trace has been played. Collect the witness files, and run tutti bench complete.")
		return rec.Save(filepath.Join(f.Out, clientsFile))
	}
	result, err := bench.Run(ctx, t, f.Options)
	if err != nil {
		return err
	}
	stop()
	return f.publish(cmd, result)
}

func (f *benchFlags) publish(cmd *cobra.Command, result *bench.Result) error {
	summary := report.Summarize(result.Record, nil)
	summary.Live, summary.Processes = true, result.Processes
	return errors.Join(publish(cmd, f.Out, result.Record, summary), result.Trouble, bench.CheckAnswers(result.Record))
}

func newBenchCompleteCommand(f *benchFlags) *cobra.Command {
	var witnesses, faults string
	cmd := &cobra.Command{
		Use:   "complete --out DIR --witness DIR",
		Short: "Build the record and report of a bench --attach from collected witness files",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if f.Out == "" || witnesses == "" {
				return badInput(errors.New("bench complete needs --out DIR and --witness DIR"))
			}
			s, err := siteOrHarrowgate(f.SiteFile)
			if err != nil {
				return err
			}
			rec, err := record.Load(filepath.Join(f.Out, clientsFile))
			if err == nil {
				err = bench.Complete(rec, s, witnesses, faults)
			}
			if err != nil {
				return badInput(err)
			}
			return f.publish(cmd, &bench.Result{Record: rec})
		},
	}
	cmd.Flags().StringVar(&witnesses, "witness", "", "the `DIR` in or below which the witness files are")
	cmd.Flags().StringVar(&faults, "faults", "", "a `FILE` of the faults that were inflicted, as trace lines with Unix times")
	return cmd
}
