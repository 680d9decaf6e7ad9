package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/jobspec"
	"tutti/internal/site"
	"tutti/internal/suggest"
	"tutti/internal/term"
)

func newQueueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "queue",
		Short: "List unfinished jobs",
		Long: `List unfinished jobs, in the order of their starts. A start shown as "~" is an
estimate, one shown as "T=" is a promise, and a plain one has happened.

The listing is whole, or the command fails and names the scheduler that did not
answer. So a job that is not listed has finished.`,
		Example: `  tutti queue --me
  tutti queue --cluster corvid --state pending,waiting
  tutti queue --json | jq '.[] | select(.start_is == "promise") | .id'`,
		Args: cobra.NoArgs,
	}
	var filter client.Filter
	flags := cmd.Flags()
	flags.StringVarP(&filter.User, "user", "u", "", "only the jobs of this `user`")
	mine := flags.Bool("me", false, "only your own jobs")
	clusters := flags.StringSliceP("cluster", "M", nil, "only jobs with a piece on these `clusters`; \"parent\" means all workflows")
	words := flags.StringSlice("state", nil, "only these `states`: pending, waiting, promised, running")
	flags.BoolVar(&filter.SkipEstimates, "no-estimates", false, "leave estimates out, which spares the scheduler")
	cmd.MarkFlagsMutuallyExclusive("user", "me")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		states, err := parseQueueStates(*words)
		if err != nil {
			return badInput(err)
		}
		if *mine {
			filter.User = v.User()
		}
		if len(*clusters) > 0 {
			filter.Schedulers = append(slices.Clone(*clusters), site.ParentName)
		}
		ctx, cancel := v.timed(ctx)
		defer cancel()
		jobs, err := v.List(ctx, filter)
		if err != nil {
			return err
		}
		jobs = slices.DeleteFunc(jobs, func(job *tuttiv1.Summary) bool {
			return len(states) > 0 && !slices.Contains(states, job.State) || !usesAnyOf(job, *clusters)
		})
		slices.SortFunc(jobs, compareStarts)
		if v.json {
			return v.printJSON(eachAsJSON(jobs, summaryAsJSON))
		}
		return queueTable(jobs).Print(v.stdout)
	})
}

func parseQueueStates(words []string) ([]tuttiv1.State, error) {
	var states []tuttiv1.State
	for _, word := range words {
		state, ok := jobspec.StateNamed(strings.TrimSpace(word))
		if !ok {
			return nil, fmt.Errorf("unknown state %.40q%s", word, suggest.Hint(word, jobspec.StateWords()))
		}
		if jobspec.Finished(state) {
			return nil, fmt.Errorf("a job leaves the queue in the state %q; use `tutti show ID`", word)
		}
		states = append(states, state)
	}
	return states, nil
}

func usesAnyOf(job *tuttiv1.Summary, clusters []string) bool {
	return len(clusters) == 0 || slices.ContainsFunc(clusters, func(name string) bool {
		return name == site.ParentName && strings.Contains(job.Where, "+") || strings.Contains("+"+job.Where, "+"+name+":")
	})
}

// compareStarts puts jobs without a start last.
func compareStarts(a, b *tuttiv1.Summary) int {
	if a.Start == b.Start {
		return cmp.Compare(a.Id, b.Id)
	}
	return cmp.Compare(cmp.Or(a.Start, math.MaxFloat64), cmp.Or(b.Start, math.MaxFloat64))
}

func queueTable(jobs []*tuttiv1.Summary) *term.Table {
	table := term.NewTable(8, len(jobs)+1)
	table.Add("ID", "NAME", "USER", "STATE", "WHERE", "LIMIT", "START", "REASON")
	for _, job := range jobs {
		table.Add(strconv.FormatUint(job.Id, 10), cmp.Or(job.Name, "-"), job.User, jobspec.Word(job.State),
			job.Where, showDuration(job.Limit), showStart(startKind(job), job.Start), job.Reason)
	}
	return table
}
