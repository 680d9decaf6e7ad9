package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/report"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// progressGap is the time between lines of progress.
const progressGap = 5 * time.Second

type simFlags struct {
	site, trace, out, profile    string
	uncoupled, noCompare, events bool
	options                      sim.Options
}

func newSimCommand() *cobra.Command {
	var f simFlags
	cmd := &cobra.Command{
		Use:   "sim --trace FILE --out DIR",
		Short: "Play a trace in virtual time",
		Long: "Play a trace on the real scheduling code in virtual time, audit the record, and write a report.\n" +
			"A trace with workflows is also played uncoupled, for comparison. The same seed gives the same record.",
		Example: "  tutti gen --out day.jsonl && tutti sim --trace day.jsonl --out day\n" +
			"  tutti sim --site kth.toml --trace KTH-SP2.swf.gz --one-user --out kth",
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.site, "site", "", "the site `FILE` (default: Harrowgate)")
	flags.StringVar(&f.trace, "trace", "", "the trace `FILE`, or a log whose name ends in .swf or .swf.gz")
	flags.StringVar(&f.out, "out", "", "the `DIR` for the record and the report")
	flags.Uint64Var(&f.options.Seed, "seed", 1, "the seed of everything that is left to chance")
	flags.BoolVar(&f.uncoupled, "uncoupled", false, "play each piece of a workflow as an ordinary job")
	flags.BoolVar(&f.noCompare, "no-compare", false, "skip the uncoupled run that the report compares with")
	flags.BoolVar(&f.options.Full, "full", false, "run Raft, storage, sessions and clocks even without process faults")
	flags.BoolVar(&f.options.Reserved, "reserved", false, "also ask for each ordinary job's reserved start, to compare with its forecast")
	flags.BoolVar(&f.events, "events", false, "print every fault, request, message and witness")
	flags.StringVar(&f.profile, "cpu-profile", "", "write a Go CPU profile to `FILE`")
	traces := addTraceFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return f.run(cmd, traces) }
	return cmd
}

// simHeapFloor is memory that is never touched. The collector counts it as live, and so runs less often.
const simHeapFloor = 256 << 20

func (f *simFlags) run(cmd *cobra.Command, traces *traceFlags) error {
	if f.trace == "" || f.out == "" {
		return badInput(errors.New("sim needs --trace FILE and --out DIR"))
	}
	s, t, err := f.load(cmd, traces)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.out, 0o777); err != nil {
		return badInput(err)
	}
	if f.uncoupled && t.Gated() {
		return badInput(errors.New("--uncoupled does not go with a trace that has arrays, dependencies, holds or updates"))
	} else if f.uncoupled {
		t = t.Uncoupled()
	}
	stop, err := startProfile(f.profile)
	if err != nil {
		return err
	}
	defer stop()
	defer runtime.KeepAlive(make([]byte, simHeapFloor))
	played, uncoupled, err := f.play(cmd, s, t)
	if err != nil {
		return err
	}
	return publish(cmd, f.out, played, report.Summarize(played, uncoupled))
}

// load reads the site, its Slurms' settings and the trace.
func (f *simFlags) load(cmd *cobra.Command, traces *traceFlags) (*site.Site, *trace.Trace, error) {
	s, slurms, err := siteAndSlurms(f.site)
	if err != nil {
		return nil, nil, err
	}
	f.options.SlurmSite = slurms
	for _, c := range s.Clusters {
		if conf := slurms.Confs[c.Group]; conf != nil && len(conf.Ignored) > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "The model of Slurm ignores these settings of %s: %s.\n", c.Name, strings.Join(conf.Ignored, ", "))
		}
	}
	t, err := traces.load(f.trace, slurms.WithNodes)
	if err == nil && len(slurms.Confs) > 0 {
		err = sim.CheckSlurmLines(slurms.WithNodes, t)
	}
	return s, t, badInput(err)
}

// play plays the trace, and beside it the same trace uncoupled, if that is wanted.
func (f *simFlags) play(cmd *cobra.Command, s *site.Site, t *trace.Trace) (played, uncoupled *record.Record, _ error) {
	var runs errgroup.Group
	if t.Coupled() && !f.noCompare && !t.Gated() {
		runs.Go(func() (err error) {
			if uncoupled, err = sim.Play(s, t.Uncoupled(), f.options); err != nil {
				return fmt.Errorf("in the uncoupled run: %w", err)
			}
			return nil
		})
	}
	options := f.options
	options.Progress = showProgress(cmd.ErrOrStderr(), "the trace")
	if f.events {
		options.Log = cmd.OutOrStdout()
	}
	played, err := sim.Play(s, t, options)
	if err != nil {
		return nil, nil, err
	}
	err = runs.Wait()
	return played, uncoupled, err
}

// showProgress returns a function that prints now and then how far some work has come.
func showProgress(w io.Writer, work string) func(share float64) {
	began := time.Now()
	last := began
	return func(share float64) {
		if time.Since(last) >= progressGap {
			last = time.Now()
			fmt.Fprintf(w, "%.0f%% of %s after %v\n", 100*share, work, last.Sub(began).Round(time.Second))
		}
	}
}

// startProfile profiles the process into a file, unless path is empty.
func startProfile(path string) (stop func(), _ error) {
	if path == "" {
		return func() {}, nil
	}
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	if err := pprof.StartCPUProfile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return func() {
		pprof.StopCPUProfile()
		file.Close()
	}, nil
}
