package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tutti/check/act"
	"tutti/check/faults"
	"tutti/check/load"
	"tutti/check/record"
)

const ownAgentsHelp = "give each node an agent of its own, as the plans machines, both and mixed do"

const mixedHelp = "add a real Slurm, many kinds of node, real MPI programs and bookings, as the plan mixed does"

// playFlags adds the flags that load and run share.
func playFlags(command *cobra.Command) *load.Config {
	config := new(load.Config)
	command.Flags().StringVar(&config.Tutti, "tutti", "tutti", "the program under test")
	command.Flags().StringVar(&config.Out, "out", "run", "a new folder for the record")
	command.Flags().Uint64Var(&config.Seed, "seed", 1, "the seed of the users' choices, and of the faults")
	command.Flags().DurationVar(&config.For, "for", 150*time.Second, "how long the users play")
	command.Flags().BoolVar(&config.OwnAgents, "own-agents", false, ownAgentsHelp)
	command.Flags().BoolVar(&config.Relays, "relays", false, "have one cluster's agents go through relays, in the plans machines and both")
	command.Flags().BoolVar(&config.Mixed, "mixed", false, mixedHelp)
	return config
}

// complete fills in what the flags left open, and makes the paths absolute.
func complete(config *load.Config) (err error) {
	if config.Tutti, err = exec.LookPath(config.Tutti); err != nil {
		return err
	}
	if config.Program == "" {
		config.Program, err = os.Executable()
	}
	if config.Notes == "" {
		config.Notes = filepath.Join(config.Out, record.NotesFolder)
	}
	for _, path := range []*string{&config.Tutti, &config.Out, &config.Site, &config.Notes} {
		absolute, absErr := filepath.Abs(*path)
		*path, err = absolute, errors.Join(err, absErr)
	}
	return errors.Join(err, os.MkdirAll(config.Out, 0o755))
}

func loadCommand() *cobra.Command {
	command := &cobra.Command{Use: "load", Short: "Play users against a running site, and record their calls", Args: cobra.NoArgs}
	config := playFlags(command)
	command.Flags().StringVar(&config.Site, "dir", ".", "the site's folder, with its authority")
	command.Flags().StringVar(&config.Notes, "notes", "", "the folder on each node for scripts' notes (default: notes in --out)")
	command.Flags().StringVar(&config.Program, "program", "", "this program's path on the nodes (default: as here)")
	command.Flags().StringVar(&config.Programs, "programs", "", "the folder of the admin's programs, in the plan programs")
	command.Flags().BoolVar(&config.Survivors, "survivors", false, "add jobs that outlive a node, in the plan survivors")
	command.Flags().BoolVar(&config.HasSlices, "slices", false, "add small jobs, in the plan slices")
	command.Flags().BoolVar(&config.Keep, "keep", false, "read jobs before they expire, in the plan keep")
	command.Flags().BoolVar(&config.Reserved, "reserved", false, "add jobs in a reservation and under a cap, in the plan reserved")
	command.Flags().BoolVar(&config.Urgent, "urgent", false, "add urgent and preemptible jobs, in the plan urgent")
	command.Flags().StringVar(&config.SlurmConf, "slurm-conf", "", "the slurm.conf of a mixed site")
	command.RunE = func(*cobra.Command, []string) error {
		if err := complete(config); err != nil {
			return err
		}
		return load.Run(command.Context(), *config)
	}
	return command
}

func runCommand() *cobra.Command {
	command := &cobra.Command{Use: "run", Short: "Start a site on this machine, load it, break it and judge it", Args: cobra.NoArgs}
	config := playFlags(command)
	name := command.Flags().String("plan", "any", "the faults: none, single, any, lone, outage, machines, both, mixed, partners, programs, keep, reserved, slices, survivors or urgent")
	alone := command.Flags().String("alone", "", "end by restoring only this scheduler")
	port := command.Flags().Int("port", 17400, "the first of 33 loopback ports for the replicas and Slurm")
	command.RunE = func(*cobra.Command, []string) error {
		plan, ok := faults.Plans[*name]
		if !ok && *name != "partners" {
			return fmt.Errorf("there is no plan %q", *name)
		}
		if usual := slowPlans[*name]; usual != 0 && !command.Flags().Changed("for") {
			config.For = usual
		}
		if err := complete(config); err != nil {
			return err
		}
		if *name == "partners" {
			return playPartners(command.Context(), *config, *port)
		}
		config.Mixed = config.Mixed || *name == "mixed"
		config.HasSlices = *name == "slices"
		config.Reserved = *name == "reserved"
		config.Survivors, config.Keep, config.Urgent = *name == "survivors", *name == "keep", *name == "urgent"
		config.OwnAgents = config.OwnAgents || config.Mixed || config.Survivors || *name == "machines" || *name == "both"
		if *name == "programs" {
			config.Programs = filepath.Join(config.Out, record.ProgramsFolder)
		}
		if config.Mixed {
			if err := act.BuildRanks(config.Program); err != nil {
				return err
			}
		}
		site, err := faults.Start(command.Context(), config.Tutti, config.Out, *port, config.Layout)
		if err != nil {
			return err
		}
		playing, done := context.WithCancel(command.Context())
		timed := make(chan error, 1)
		go func() { timed <- timeMachine(playing, config.Out) }()
		err = play(playing, config, site, plan, *alone)
		done()
		return errors.Join(err, <-timed, site.Stop(), judgeRun(config.Out, shown), requireFaults(*name, config.Out))
	}
	return command
}

// slowPlans has the length of each plan that would make no fault in the usual one.
var slowPlans = map[string]time.Duration{"machines": 10 * time.Minute, "both": 10 * time.Minute, "mixed": 10 * time.Minute, "outage": 760 * time.Second}

// requireFaults keeps a run that broke nothing from passing for one that withstood its plan.
func requireFaults(plan, run string) error {
	made, err := record.Lines[record.Fault](filepath.Join(run, record.FaultsFile))
	if plan != "none" && len(made) == 0 {
		return errors.Join(err, fmt.Errorf("the plan %s made no fault: give it a longer --for", plan))
	}
	return nil
}

// play runs the users in a process of their own, so that their work does not delay the site's relays. Then it restores a backup,
// unless a machine has died for good or the site is mixed.
func play(ctx context.Context, config *load.Config, site *faults.Site, plan faults.Plan, alone string) error {
	users := exec.CommandContext(ctx, config.Program, "load", "--tutti", config.Tutti, "--dir", site.Dir, "--out", config.Out,
		"--seed", fmt.Sprint(config.Seed), "--for", config.For.String(), fmt.Sprint("--mixed=", config.Mixed), "--slurm-conf", site.SlurmConf(),
		fmt.Sprint("--own-agents=", config.OwnAgents), fmt.Sprint("--relays=", config.Relays), "--programs="+config.Programs,
		fmt.Sprint("--reserved=", config.Reserved),
		fmt.Sprint("--survivors=", config.Survivors), fmt.Sprint("--slices=", config.HasSlices), fmt.Sprint("--keep=", config.Keep), fmt.Sprint("--urgent=", config.Urgent))
	users.Stderr = os.Stderr
	if err := users.Start(); err != nil {
		return err
	}
	plan(ctx, site, config.Seed, config.For.Seconds())
	if err := users.Wait(); err != nil || !site.Whole() || config.Mixed {
		return err
	}
	restore, err := site.Restore(alone)
	if err != nil {
		return err
	}
	config.Site = site.Dir
	return load.AfterRestore(ctx, *config, restore)
}
