package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tutti/client"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/jobspec"
)

const (
	// completionTimeout is the longest that a Tab waits for the site.
	completionTimeout = time.Second
	// mostChoices is as many as a shell shows quickly.
	mostChoices = 500
)

// addCompletions teaches the shell what cmd's flags and arguments take. It goes
// by their names, so a new verb that follows the habits needs nothing more.
func addCompletions(cmd *cobra.Command) {
	for _, sub := range cmd.Commands() {
		addCompletions(sub)
	}
	callsSite := cmd.Flags().Lookup("credential") != nil
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if complete := flagCompletion(flag, callsSite); complete != nil {
			_ = cmd.RegisterFlagCompletionFunc(flag.Name, complete) // it fails only for a flag that has its own
		}
	})
	use, _, _ := strings.Cut(cmd.Use, " (") // what follows is a choice of flags
	switch operands := strings.Fields(strings.ReplaceAll(use, "...", ""))[1:]; {
	case slices.Contains(operands, "ID"):
		cmd.ValidArgsFunction = fromSite(ownJobs)
	case slices.Contains(operands, "NODES"):
		cmd.ValidArgsFunction = fromSite(nodeNames)
	case cmd.Name() == "remove" && cmd.Parent().Name() == "maintenance":
		cmd.ValidArgsFunction = fromSite(windowNames)
	case len(operands) == 0 && cmd.Runnable():
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}
}

// flagCompletion returns nil for a flag that takes a file, or nothing.
func flagCompletion(flag *pflag.Flag, callsSite bool) cobra.CompletionFunc {
	takes, _ := pflag.UnquoteUsage(flag)
	switch strings.ToLower(takes) {
	case "", "file":
		return nil
	case "folder", "dir":
		return cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs)
	}
	switch {
	case !callsSite:
	case flag.Name == "cluster":
		return fromSite(clusterNames)
	case takes == "nodes":
		return fromSite(nodeNames)
	case flag.Name == "piece":
		return completePiece
	case flag.Name == "after":
		return fromSite(ownJobs)
	case flag.Name == "state":
		return func(cmd *cobra.Command, _ []string, typed string) ([]string, cobra.ShellCompDirective) {
			return narrow(slices.DeleteFunc(jobspec.StateWords(), func(word string) bool {
				state, _ := jobspec.StateNamed(word)
				return jobspec.Finished(state) != (cmd.Name() == "history")
			}), nil, typed), cobra.ShellCompDirectiveNoFileComp
		}
	}
	return cobra.NoFileCompletions
}

// completePiece offers only the cluster that a piece starts with.
func completePiece(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
	if strings.Contains(typed, ":") {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	choices, directive := fromSite(pieceStarts)(cmd, args, typed)
	return choices, directive | cobra.ShellCompDirectiveNoSpace
}

// fromSite completes with what the site offers in time. It is silent about any
// failure, which the command itself will explain.
func fromSite(offer func(context.Context, *client.Client) []string) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
		const directive = cobra.ShellCompDirectiveNoFileComp
		path, err := pki.CredentialPath(cmd.Flag("credential").Value.String(), cmd.Flag("dir").Value.String())
		if err != nil {
			return nil, directive
		}
		c, err := client.Open(path)
		if err != nil {
			return nil, directive
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(cmd.Context(), completionTimeout)
		defer cancel()
		return narrow(offer(ctx, c), args, typed), directive
	}
}

// narrow keeps the choices that continue the last item of a typed list, and that
// are not on the line yet. If they are too many it gives none: given only some,
// the shell would fill in a prefix that the rest do not share.
func narrow(choices, args []string, typed string) (kept []string) {
	cut := strings.LastIndexAny(typed, ",:") + 1
	before := typed[:cut]
	used := slices.Concat(args, strings.FieldsFunc(before, func(c rune) bool { return c == ',' || c == ':' }))
	for _, choice := range choices {
		if word, _, _ := strings.Cut(choice, "\t"); strings.HasPrefix(word, typed[cut:]) && !slices.Contains(used, word) {
			kept = append(kept, before+choice)
		}
	}
	if len(kept) > mostChoices {
		return cobra.AppendActiveHelp(nil, "Too many match. Type a little more.")
	}
	return kept
}
