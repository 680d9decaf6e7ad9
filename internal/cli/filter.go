package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
)

// A filter narrows a listing, of finished jobs or of unfinished ones, by cluster and state.
type filter struct {
	finished        bool
	clusters, words []string
	states          []tuttiv1.State
}

func addFilter(cmd *cobra.Command, finished bool) *filter {
	f, choices := &filter{finished: finished}, "pending, waiting, promised, running, unknown"
	if finished {
		choices = "completed, failed, timeout, cancelled"
	}
	cmd.Flags().StringSliceVarP(&f.clusters, "cluster", "M", nil, "only jobs with a piece on these `clusters`; \"parent\" means all workflows")
	cmd.Flags().StringSliceVar(&f.words, "state", nil, "only these `states`: "+choices)
	return f
}

func (f *filter) parse() error {
	for _, word := range f.words {
		switch state, ok := jobspec.StateNamed(strings.TrimSpace(word)); {
		case !ok:
			return badInput(fmt.Errorf("unknown state %.40q%s", word, suggest.Hint(word, jobspec.StateWords())))
		case jobspec.Finished(state) == f.finished:
			f.states = append(f.states, state)
		case f.finished:
			return badInput(fmt.Errorf("a job in the state %q has not finished; use `tutti queue`", word))
		default:
			return badInput(fmt.Errorf("a job leaves the queue in the state %q; use `tutti history`", word))
		}
	}
	return nil
}

// schedulers returns those that must be asked, or nil for all.
func (f *filter) schedulers() []string {
	if len(f.clusters) == 0 {
		return nil
	}
	return append(slices.Clone(f.clusters), site.ParentName)
}

func (f *filter) drops(job *tuttiv1.Summary) bool {
	uses := func(name string) bool {
		if name == site.ParentName {
			return strings.Contains(job.Where, "+")
		}
		for piece := range jobspec.Sizes(job.Where) {
			// A piece that has ended before its workflow is in none of the queue's states.
			over := !f.finished && len(f.states) > 0 && piece < len(job.Uses) && job.Uses[piece].Ended != 0
			if slices.Contains(jobspec.ClustersIn(jobspec.Place(job), piece), name) && !over {
				return true
			}
		}
		return f.finished && slices.ContainsFunc(job.Earlier, func(use *tuttiv1.ClusterUse) bool { return use.Cluster == name })
	}
	return len(f.states) > 0 && !slices.Contains(f.states, job.State) || len(f.clusters) > 0 && !slices.ContainsFunc(f.clusters, uses)
}
