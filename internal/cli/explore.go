package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tutti/internal/lab/explore"
)

type exploreFlags struct {
	first, seeds, seed uint64
	workers, failures  int
	profile            string
	slurm, scripts     bool
	plainAccounts      bool
}

func newExploreCommand() *cobra.Command {
	var f exploreFlags
	cmd := &cobra.Command{
		Use:   "explore",
		Short: "Hunt for broken promises on small simulated sites",
		Long: "Hunt for broken promises. Each seed draws a small busy site and a mix of faults, plays them on the real\n" +
			"code in virtual time, heals everything, demands that all work finishes, and audits the record.",
		Example: "  tutti explore --seeds 100000\n  tutti explore --seed 42 | less",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.seeds, "seeds", 1000, "how many seeds to play")
	flags.Uint64Var(&f.first, "first", 1, "play seeds in a row from this one, and not a mix of features")
	flags.Uint64Var(&f.seed, "seed", 0, "play only this seed, and print its site, trace and events")
	flags.IntVar(&f.workers, "workers", runtime.GOMAXPROCS(0), "how many seeds to play at once")
	flags.IntVar(&f.failures, "max-failures", 10, "stop after this many seeds have failed")
	flags.BoolVar(&f.slurm, "slurm", false, "play sites whose clusters keep their own Slurm, against a model of it")
	flags.BoolVar(&f.scripts, "scripts", false, "give every job scripts, on simulated machines")
	flags.StringVar(&f.profile, "cpu-profile", "", "write a Go CPU profile to `FILE`")
	cmd.MarkFlagsMutuallyExclusive("seed", "seeds")
	flags.BoolVar(&f.plainAccounts, "plain-accounts", false, "like --slurm, with bridges that have only a plain account there")
	cmd.MarkFlagsMutuallyExclusive("seed", "first")
	cmd.MarkFlagsMutuallyExclusive("plain-accounts", "scripts")
	cmd.MarkFlagsMutuallyExclusive("slurm", "scripts")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if f.seeds < 1 || f.workers < 1 || f.failures < 1 {
			return badInput(errors.New("--seeds, --workers and --max-failures must be at least 1"))
		}
		if f.plainAccounts {
			f.slurm, f.first, f.seed = true, f.first|explore.AccountSeeds, f.seed|explore.AccountSeeds
		}
		if f.slurm {
			f.first, f.seed = f.first|explore.BridgedSeeds, f.seed|explore.BridgedSeeds
		}
		if f.scripts {
			f.seed |= explore.ScriptSeeds
		}
		stop, err := startProfile(f.profile)
		if err != nil {
			return err
		}
		defer stop()
		if flags.Changed("seed") {
			return f.replay(cmd.OutOrStdout())
		}
		return f.sweep(cmd)
	}
	return cmd
}

func (f *exploreFlags) replay(out io.Writer) error {
	result := explore.Run(f.seed, out)
	if result.Audit != nil {
		result.Audit.Print(out)
	}
	if result.Err != nil {
		return fmt.Errorf("seed %d failed: %w", f.seed, result.Err)
	}
	return nil
}

func (f *exploreFlags) sweep(cmd *cobra.Command) error {
	interrupted, restore := signal.NotifyContext(cmd.Context(), os.Interrupt)
	defer restore()
	ctx, enough := context.WithCancel(interrupted)
	defer enough()
	// Seeds make much garbage and keep little, so collecting less often saves a quarter.
	defer debug.SetGCPercent(debug.SetGCPercent(600))
	out, began := cmd.OutOrStdout(), time.Now()
	progress := showProgress(cmd.ErrOrStderr(), "the seeds")
	var total exploreTally
	seeds := explore.InARow(f.first, f.seeds)
	if !cmd.Flags().Changed("first") && !f.slurm {
		seeds = explore.Mixed(seeds)
	}
	if f.scripts {
		seeds = explore.WithScripts(seeds, 1)
	}
	explore.Each(ctx, seeds, f.workers, func(result explore.Result) {
		total.add(result)
		progress(float64(total.seeds) / float64(f.seeds))
		if result.Err != nil {
			cause, _, _ := strings.Cut(result.Err.Error(), "\n")
			fmt.Fprintf(out, "FAIL tutti explore --seed %d   # %s\n", result.Seed, cause)
		}
		if total.failed >= f.failures {
			enough()
		}
	})
	total.print(out, time.Since(began))
	switch {
	case total.failed > 0:
		return fmt.Errorf("%d of %d seeds failed", total.failed, total.seeds)
	case interrupted.Err() != nil:
		return errors.New("interrupted")
	}
	return nil
}

// An exploreTally shows how much the seeds have put to the test.
type exploreTally struct {
	seeds, failed, jobs, kept, broken int
	faults, aimed                     map[string]int
}

func (t *exploreTally) add(result explore.Result) {
	t.seeds++
	if t.seeds == 1 {
		t.faults, t.aimed = map[string]int{}, map[string]int{}
	}
	if result.Err != nil {
		t.failed++
	}
	for step, n := range result.Aimed {
		t.aimed[string(step)] += n
	}
	if result.Record == nil {
		return
	}
	t.jobs += len(result.Record.Submits)
	t.kept += result.Audit.Appointments.Kept
	t.broken += result.Audit.Appointments.Broken
	for _, fault := range result.Record.Faults {
		kind := cmp.Or(fault.Fault, "node_down")
		if fault.NodeSick != "" {
			kind = "node_sick"
		}
		t.faults[kind]++
	}
}

func (t *exploreTally) print(w io.Writer, took time.Duration) {
	counts := func(m map[string]int) string {
		var words []string
		for _, name := range slices.Sorted(maps.Keys(m)) {
			words = append(words, fmt.Sprint(name, " ", m[name]))
		}
		return strings.Join(words, ", ")
	}
	fmt.Fprintf(w, "%d seeds in %v, of which %d failed.\n", t.seeds, took.Round(100*time.Millisecond), t.failed)
	if t.jobs > 0 {
		fmt.Fprintf(w, "%d jobs. %d promised starts were kept, and %d given up.\nFaults: %s.\n", t.jobs, t.kept, t.broken, counts(t.faults))
	}
	fmt.Fprintf(w, "Aimed at: %s.\n", counts(t.aimed))
}
