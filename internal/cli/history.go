package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

// historyTimeout allows for reading millions of jobs.
const historyTimeout = 2 * time.Minute

// historyFlags pick finished jobs.
type historyFlags struct {
	search       client.Search
	mine         bool
	since, until string
}

func addHistoryFlags(cmd *cobra.Command, since string) *historyFlags {
	h, flags := &historyFlags{}, cmd.Flags()
	flags.StringVarP(&h.search.User, "user", "u", "", "only the jobs of this `user`")
	flags.BoolVar(&h.mine, "me", false, "only your own jobs")
	flags.StringVarP(&h.search.Account, "account", "A", "", "only the jobs of this `account`")
	flags.StringVar(&h.search.Name, "name", "", "only the jobs with this `name`")
	flags.StringVar(&h.since, "since", since, "only jobs whose end was heard of at this `time` or later: 7d (ago), 09:00 or 2027-03-01")
	flags.StringVar(&h.until, "until", "", "only jobs whose end was heard of before this `time`")
	cmd.MarkFlagsMutuallyExclusive("user", "me")
	return h
}

// parse completes the search.
func (h *historyFlags) parse(v *userVerb) (err error) {
	now, since := time.Now(), time.Unix(0, 0)
	if h.since != "" {
		if since, err = units.ParsePast(h.since, now); err != nil {
			return badInput(fmt.Errorf("--since: %w", err))
		}
	}
	if h.until != "" {
		end, err := units.ParsePast(h.until, now)
		if err != nil {
			return badInput(fmt.Errorf("--until: %w", err))
		} else if !end.After(since) {
			return badInput(errors.New("--until is not after --since, which is " + since.Format(time.DateTime)))
		}
		h.search.Until = float64(max(end.UnixMilli(), 1)) / 1000 // Zero would mean none.
	}
	h.search.Since, h.search.ByRecorded = float64(since.UnixMilli())/1000, true
	if h.mine {
		h.search.User = v.User()
	}
	return nil
}

func (h *historyFlags) jobs(ctx context.Context, v *userVerb) ([]*tuttiv1.Summary, error) {
	if err := h.parse(v); err != nil {
		return nil, err
	}
	h.search.Expired = func(until float64) { fmt.Fprintln(v.stderr, "tutti:", expiredUntil(until)) }
	defer term.Gather()()
	ctx, cancel := v.timed(ctx)
	defer cancel()
	return v.History(ctx, h.search)
}

func expiredUntil(until float64) string {
	return "some jobs up to " + showTime(until) + " have expired, and are left out"
}

type pastJSON struct {
	summaryJSON
	Account   string   `json:"account,omitempty"`
	Ended     float64  `json:"ended"`
	Recorded  float64  `json:"recorded"`
	ExitCode  *int32   `json:"exit_code,omitempty"`
	Nodes     []string `json:"nodes,omitempty"`
	NodeHours float64  `json:"node_hours"`
}

func pastAsJSON(job *tuttiv1.Summary) pastJSON {
	exit := jobspec.ExitOf(&tuttiv1.Job{Summary: job, ExitCode: job.ExitCode})
	return pastJSON{summaryAsJSON(job), job.Account, job.Ended, jobspec.Recorded(job), exit, job.Nodes, job.NodeSeconds / 3600}
}

func newHistoryCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history",
		Short: "List finished jobs",
		Long: `List finished jobs, in the order of their ends. NODE-HOURS covers all of a job's
pieces and attempts. The list is whole, or the command fails. It says so if jobs of
the period have expired. A job whose end was heard of late is in the period in which
it was heard, so adjoining periods miss none.`,
		Example: `  tutti history --me --state failed,timeout
  tutti history --account physics --since 2027-03-01 --until 2027-04-01`,
		Args: cobra.NoArgs,
	}
	wanted := addHistoryFlags(cmd, "1d")
	kept := addFilter(cmd, true)
	return asUserVerb(cmd, historyTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		if err := kept.parse(); err != nil {
			return err
		}
		wanted.search.Schedulers = kept.schedulers()
		jobs, err := wanted.jobs(ctx, v)
		if err != nil {
			return err
		}
		jobs = slices.DeleteFunc(jobs, kept.drops)
		sortJobs(jobs, func(i int) (float64, uint64) { return jobs[i].Ended, uint64(i) })
		if v.json {
			return printJobsJSON(v.stdout, jobs, pastAsJSON)
		}
		header := []string{"ID", "NAME", "USER", "ACCOUNT", "STATE", "WHERE", "START", "END", "NODE-HOURS"}
		return printJobs(v.stdout, jobs, header, func(table *term.Table, job *tuttiv1.Summary) {
			table.Add(jobspec.Label(job), cmp.Or(job.Name, "-"), job.User, cmp.Or(job.Account, "-"), jobspec.Word(job.State),
				job.Where, showStart(startKind(job), job.Start), showTime(job.Ended), showHours(job.NodeSeconds/3600))
		})
	})
}

func showHours(hours float64) string { return strconv.FormatFloat(hours, 'f', 2, 64) }
