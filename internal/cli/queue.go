package cli

import (
	"cmp"
	"context"
	"io"
	"math"
	"net"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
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
	kept := addSieve(cmd, false)
	flags.BoolVar(&filter.SkipEstimates, "no-estimates", false, "leave estimates out, which spares the scheduler")
	cmd.MarkFlagsMutuallyExclusive("user", "me")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		if err := kept.parse(); err != nil {
			return err
		}
		if *mine {
			filter.User = v.User()
		}
		filter.Schedulers = kept.schedulers()
		// Nearly all that a listing allocates is needed until the command ends.
		defer debug.SetGCPercent(debug.SetGCPercent(-1))
		ctx, cancel := v.timed(ctx)
		defer cancel()
		jobs, err := v.List(ctx, filter)
		if err != nil {
			return err
		}
		jobs = slices.DeleteFunc(jobs, kept.drops)
		sortByStart(jobs)
		if v.json {
			return printQueueJSON(v.stdout, jobs)
		}
		return printQueue(v.stdout, jobs)
	})
}

// sortByStart puts jobs without a start last. Sorting copies of the keys is
// much faster than following a pointer for each comparison.
func sortByStart(jobs []*tuttiv1.Summary) {
	type entry struct {
		start float64
		id    uint64
		job   *tuttiv1.Summary
	}
	entries := make([]entry, len(jobs))
	for i, job := range jobs {
		entries[i] = entry{cmp.Or(job.Start, math.MaxFloat64), job.Id, job}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if a.start == b.start {
			return cmp.Compare(a.id, b.id)
		}
		return cmp.Compare(a.start, b.start)
	})
	for i, e := range entries {
		jobs[i] = e.job
	}
}

func printQueue(w io.Writer, jobs []*tuttiv1.Summary) error {
	const columns = 8
	head := term.NewTable(columns, 1)
	head.Add("ID", "NAME", "USER", "STATE", "WHERE", "LIMIT", "START", "REASON")
	tables := term.InChunks(jobs, func(jobs []*tuttiv1.Summary) *term.Table {
		table := term.NewTable(columns, len(jobs))
		for _, job := range jobs {
			table.Add(jobspec.Label(job), cmp.Or(job.Name, "-"), job.User, jobspec.Word(job.State),
				job.Where, showDuration(job.Limit), showStart(startKind(job), job.Start), job.Reason)
		}
		return table
	})
	return head.Print(w, tables...)
}

func printQueueJSON(w io.Writer, jobs []*tuttiv1.Summary) error {
	type array struct {
		text []byte
		err  error
	}
	pieces := net.Buffers{[]byte("[")}
	for i, a := range term.InChunks(jobs, func(jobs []*tuttiv1.Summary) (a array) {
		a.text, a.err = term.JSON(eachAsJSON(jobs, summaryAsJSON))
		return a
	}) {
		if a.err != nil {
			return a.err
		} else if i > 0 {
			pieces = append(pieces, []byte(","))
		}
		pieces = append(pieces, a.text[1:len(a.text)-1])
	}
	pieces = append(pieces, []byte("]\n"))
	_, err := pieces.WriteTo(w)
	return err
}
