// Command check tests a Tutti site from outside. It records what clients and
// scripts see while processes fail under load, and judges that record.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"tutti/check/act"
	"tutti/check/judge"
	"tutti/check/record"
)

func main() {
	plays := map[string]func(string) (int, error){"act": act.Play, "chore": act.PlayChore}
	if len(os.Args) == 3 && plays[os.Args[1]] != nil {
		code, err := plays[os.Args[1]](os.Args[2])
		if err != nil {
			fmt.Fprintln(os.Stderr, "check act:", err)
			code = 99
		}
		os.Exit(code)
	}
	root := &cobra.Command{Use: "check", Short: "Check Tutti's promises from outside. See docs/checking.md.", SilenceUsage: true}
	root.AddCommand(runCommand(), siteCommand(), mixCommand(), loadCommand(), nowCommand(), judgeCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func siteCommand() *cobra.Command {
	command := &cobra.Command{Use: "site", Short: "Print the site file that load expects", Args: cobra.NoArgs}
	replicas := command.Flags().StringSlice("replicas", nil, "the three hosts of every scheduler")
	agents := command.Flags().StringSlice("agents", nil, "the hosts that agents are dealt round")
	var layout record.Layout
	command.Flags().BoolVar(&layout.OwnAgents, "own-agents", false, ownAgentsHelp)
	command.Flags().BoolVar(&layout.Mixed, "mixed", false, mixedHelp)
	slurmConf := command.Flags().String("slurm-conf", "", "the slurm.conf of a mixed site")
	grown := command.Flags().Bool("grown", false, "add nodes")
	command.RunE = func(*cobra.Command, []string) error {
		if len(*replicas) != 3 || len(*agents) == 0 {
			return errors.New("give three hosts as --replicas, and at least one as --agents")
		}
		size := record.Original
		if *grown {
			size = record.Grown
		}
		_, err := fmt.Print(layout.SiteFile(func(group string, n int) string {
			return fmt.Sprint((*replicas)[n], ":", 7400+slices.Index(layout.Schedulers(), group))
		}, *agents, *slurmConf, size))
		return err
	}
	return command
}

func mixCommand() *cobra.Command {
	return &cobra.Command{
		Use: "mix FOLDER CONTROLLER NODE...", Args: cobra.MinimumNArgs(3),
		Short: "Build a mixed site's MPI programs beside this one, and print a slurm.conf for these hosts that keeps its files in FOLDER",
		RunE: func(_ *cobra.Command, args []string) error {
			fmt.Print(record.SlurmConf(args[0], args[1], args[2:], 7420))
			self, err := os.Executable()
			return errors.Join(err, act.BuildRanks(self))
		},
	}
}

func nowCommand() *cobra.Command {
	return &cobra.Command{
		Use: "now", Short: "Print the name and reading of this machine's clock", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			clock, err := record.ClockName()
			return errors.Join(err, json.NewEncoder(os.Stdout).Encode(map[string]any{"clock": clock, "at": record.Now()}))
		},
	}
}

// shown is the default number of each rule's failures to print.
const shown = 10

func judgeCommand() *cobra.Command {
	command := &cobra.Command{Use: "judge RUN", Short: "Hold a run's record against each promise", Args: cobra.ExactArgs(1)}
	most := command.Flags().Int("show", shown, "how many failures of each rule to print")
	command.RunE = func(_ *cobra.Command, args []string) error { return judgeRun(args[0], *most) }
	return command
}

func verdictOn(dir string) (*judge.Verdict, error) {
	if _, err := os.Stat(filepath.Join(dir, record.Sites[0], record.HeadFile)); err == nil {
		run, err := record.ReadPartnership(dir)
		if err != nil {
			return nil, err
		}
		return judge.Partnership(run), nil
	}
	run, err := record.Read(dir)
	if err != nil {
		return nil, err
	}
	return judge.Judge(run), nil
}

func judgeRun(dir string, most int) error {
	verdict, err := verdictOn(dir)
	if err != nil {
		return err
	}
	if !verdict.Report(os.Stdout, most) {
		return errors.New("a promise was broken, or not checked")
	}
	return nil
}
