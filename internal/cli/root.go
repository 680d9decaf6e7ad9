// Package cli is the command line. Each verb has a file of its own.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tutti/internal/text/term"
)

type verb struct {
	name  string
	build func() *cobra.Command
}

var verbs = []verb{
	{"submit", newSubmitCommand},
	{"plan", newPlanCommand},
	{"queue", newQueueCommand},
	{"show", newShowCommand},
	{"cancel", newCancelCommand},
	{"signal", newSignalCommand},
	{"hold", newHoldCommand},
	{"release", newReleaseCommand},
	{"settle", newSettleCommand},
	{"requeue", newRequeueCommand},
	{"retry", newRetryCommand},
	{"fetch", newFetchCommand},
	{"limit", newLimitCommand},
	{"after", newAfterCommand},
	{"priority", newPriorityCommand},
	{"wait", newWaitCommand},
	{"events", newEventsCommand},
	{"output", newOutputCommand},
	{"alloc", newAllocCommand},
	{"exec", newExecCommand},
	{"run", newRunCommand},
	{"pieces", newPiecesCommand},
	{"restart-piece", newRestartPieceCommand},
	{"clusters", newClustersCommand},
	{"nodes", newNodesCommand},
	{"share", newShareCommand},
	{"web", newWebCommand},
	{"history", newHistoryCommand},
	{"usage", newUsageCommand},
	{"export", newExportCommand},
	{"demo", newDemoCommand},
	{"up", newUpCommand},
	{"down", newDownCommand},
	{"restart", newRestartCommand},
	{"init", newInitCommand},
	{"grow", newGrowCommand},
	{"replica", newReplicaCommand},
	{"agent", newAgentCommand},
	{"credential", newCredentialCommand},
	{"revoke", newRevokeCommand},
	{"backup", newBackupCommand},
	{"restore", newRestoreCommand},
	{"confirm-clock", newConfirmClockCommand},
	{"slurm-links", newSlurmLinksCommand},
	{"drain", newDrainCommand},
	{"dead", newDeadCommand},
	{"resume", newResumeCommand},
	{"maintenance", newMaintenanceCommand},
	{"reserve", newReserveCommand},
	{"partner", newPartnerCommand},
	{"gen", newGenCommand},
	{"sim", newSimCommand},
	{"bench", newBenchCommand},
	{"explore", newExploreCommand},
	{"audit", newAuditCommand},
	{"version", newVersionCommand},
	{"watchdog", newWatchdogCommand},
	{"pilot", newPilotCommand},
	{"reaper", newReaperCommand},
	{"login-node", newLoginNodeCommand},
	{"climate", newClimateCommand},
}

// The headings under which the help lists verbs.
const (
	jobsGroup  = "jobs"
	otherGroup = "other"
)

func init() { cobra.EnableCommandSorting = false }

// newRootCommand builds only the verb that args name, if they name one, since
// building them all takes a good part of a short command's time.
func newRootCommand(args []string) *cobra.Command {
	root := &cobra.Command{
		Use:  "tutti",
		Long: "Tutti starts one workflow on several clusters at the same moment.\n\n" + exitCodeHelp,
		Example: `  tutti demo
  tutti up
  tutti submit --piece basalt:512 --piece corvid:64,gpus=4 --limit 2h
  tutti queue --me`,
		SilenceErrors: true,
		SilenceUsage:  true,
		// Cobra's would offer "up" for "ls".
		DisableSuggestions: true,
	}
	root.AddGroup(
		&cobra.Group{ID: jobsGroup, Title: "Working with jobs:"},
		&cobra.Group{ID: otherGroup, Title: "Running and testing a site:"},
	)
	wanted := verbs
	if i := slices.IndexFunc(verbs, func(v verb) bool { return len(args) > 0 && v.name == args[0] }); i >= 0 {
		wanted = verbs[i : i+1]
	}
	for _, v := range wanted {
		verb := v.build()
		if verb.GroupID == "" && verb.Name() != "version" {
			verb.GroupID = otherGroup
		}
		root.AddCommand(verb)
	}
	root.SetFlagErrorFunc(hintAtFlag)
	return root
}

// markFailures gives a code to every error that a verb itself returns, which
// leaves only the complaints about the arguments without one. Those get a hint.
func markFailures(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := run(cmd, args); err != nil {
				return exitError{err, exitCodeOf(err)}
			}
			return nil
		}
	}
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error { return hintAtArguments(cmd, args, check(cmd, args)) }
	}
	for _, sub := range cmd.Commands() {
		markFailures(sub)
	}
}

// Main runs the command that args name, and returns its exit code.
func Main(args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	term.AdoptZone()
	if len(args) > 0 && args[0] == "--version" {
		args = append([]string{"version"}, args[1:]...)
	}
	root := newRootCommand(args)
	markFailures(root)
	if len(args) > 0 && strings.HasPrefix(args[0], cobra.ShellCompRequestCmd) {
		addCompletions(root)
	}
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(context.Background())
	if err == nil {
		return 0
	}
	if cmd == root && len(args) > 0 && !strings.HasPrefix(args[0], "-") {
		err = fmt.Errorf("%w%s", err, hintAtVerb(root, args[0]))
	}
	if errors.Is(err, errSilent) {
		return exitCodeOf(err)
	}
	prefix := "tutti: "
	for line := range strings.SplitSeq(strings.TrimSpace(err.Error()), "\n") {
		fmt.Fprintln(stderr, strings.TrimRight(prefix+term.Escape(strings.ReplaceAll(line, "\t", "  ")), " "))
		prefix = "       "
	}
	if failure, ok := errors.AsType[exitError](err); ok {
		return failure.code
	}
	fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", cmd.CommandPath())
	return exitBadInput
}
