package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

func newShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show ID",
		Short: "Describe one job: its state, why it waits, and its history",
		Long: `Describe one job, finished or not. With --json, its owner and admins also get its
scripts and their environments.`,
		Example: `  tutti show 17000
  tutti show 17000 --json | jq -r .state`,
	}
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		ctx, cancel := v.timed(ctx)
		defer cancel()
		ids, err := v.jobIDs(ctx, args)
		if err != nil {
			return err
		}
		if len(ids) > 1 {
			return badInput(errors.New("give one job id"))
		}
		job, err := v.Get(ctx, ids[0])
		if err != nil {
			return err
		}
		if v.json {
			return v.printJSON(jobAsJSON(job))
		}
		sheet := jobSheet{term.NewTable(2, 0)}
		sheet.addFacts(job)
		sheet.addPieces(job)
		sheet.addHistory(job.History)
		return sheet.Print(v.stdout)
	})
}

// A jobSheet is a table of labels and values.
type jobSheet struct{ *term.Table }

func (s jobSheet) addIf(present bool, label, value string) {
	if present {
		s.Add(label, value)
	}
}

func (s jobSheet) addFacts(job *tuttiv1.Job) {
	summary, spec := job.Summary, job.Spec
	s.Add("Job", strconv.FormatUint(summary.Id, 10))
	s.addIf(summary.Name != "", "Name", summary.Name)
	s.addIf(spec.GetArray() != nil, "Array", jobspec.FormatArray(spec.GetArray()))
	s.addIf(jobspec.IsTask(summary), "Task", jobspec.Label(summary))
	s.addIf(summary.Comment != "", "Comment", summary.Comment)
	s.Add("User", summary.User)
	s.addIf(spec.GetSubmittedBy() != "", "Submitted by", spec.GetSubmittedBy())
	s.addIf(spec.GetAccount() != "", "Account", spec.GetAccount())
	s.addIf(summary.Priority != 0, "Priority", fmt.Sprint(summary.Priority))
	s.Add("State", jobspec.Word(summary.State))
	s.addIf(summary.Reason != "", "Reason", summary.Reason)
	s.addIf(summary.Staging.GetActive() && jobspec.Finished(summary.State), "Fetching", cmp.Or(jobspec.DescribeProgress(summary.Staging), "its results"))
	s.addIf(summary.Silence != nil, "Last word", showTime(summary.Silence.GetSince())+" from "+summary.Silence.GetNodes())
	restarts := jobspec.Restarts(job.Attempt, job.FalseStarts)
	s.addIf(restarts > 0, "Restarts", fmt.Sprint(restarts))
	s.addIf(summary.Choices != "", "Choices", summary.Choices)
	s.Add("Limit", showDuration(summary.Limit))
	s.Add("Submitted", showTime(summary.Submitted))
	s.addIf(spec.GetBegin() != 0, "Not before", showTime(spec.GetBegin()))
	s.addIf(len(spec.GetAfter()) > 0, "After", jobspec.FormatAfter(spec.GetAfter()...))
	s.addIf(spec.GetNoRequeue(), "Requeue", "no")
	s.addIf(len(spec.GetRetryOn()) > 0, "Retries", jobspec.DescribeRetries(spec))
	s.addIf(spec != nil && spec.Grace != nil, "Grace", showDuration(spec.GetGrace()))
	s.addStart(summary)
	s.addIf(spec.GetBook(), "Booking", "yes")
	s.addIf(summary.Reservation != "", "Reservation", summary.Reservation)
	s.addIf(summary.Deadline != 0, "Deadline", showTime(summary.Deadline))
	s.addIf(job.Spec.GetMaxIdle() != 0, "Max idle", showDuration(job.Spec.GetMaxIdle()))
	s.addIf(summary.Urgent, "Urgent", "yes")
	s.addIf(summary.Preemptible, "Preemptible", "yes")
	s.addIf(len(spec.GetNotify()) > 0, "Notices", strings.Join(spec.GetNotify(), ", ")+", to "+cmp.Or(spec.GetNotifyTo(), spec.GetUser()))
	s.addIf(spec.GetFixedStart(), "Fixed start", "yes")
	s.addIf(job.Ended != 0, "Ended", showTime(job.Ended))
	s.addIf(jobspec.ExitOf(job) != nil, "Exit code", fmt.Sprint(job.ExitCode))
}

func (s jobSheet) addStart(job *tuttiv1.Summary) {
	s.addIf(jobspec.Expected(job) != 0, "Start", describeStart(startKind(job), jobspec.Expected(job)))
	if f := job.Forecast; f != nil {
		s.Add("Latest", fmt.Sprintf("%s (%s), for nine in ten such jobs", showMinute(f.Latest), showFromNow(f.Latest)))
		s.addIf(job.Start != 0, "Reserved", showMinute(job.Start)+", if all jobs run to their limits and none arrives")
	}
}

func (s jobSheet) addPieces(job *tuttiv1.Job) {
	for i, piece := range job.GetSpec().GetPieces() {
		s.Add("", "")
		s.Add(strings.TrimSpace(fmt.Sprint("Piece ", i, " ", piece.Name)), describeOption(job.Spec, piece))
		for _, other := range jobspec.OtherOptions(job, i) {
			s.Add("  or", describeOption(job.Spec, other))
		}
		s.addIf(jobspec.Outlives(piece.OnNodeLoss), "  On node loss", jobspec.NodeLossWord(piece.OnNodeLoss))
		s.addIf(piece.Script.GetDir() != "", "  Folder", piece.Script.GetDir())
		s.addIf(len(piece.Script.GetStageIn()) > 0, "  Stage in", strings.Join(piece.Script.GetStageIn(), " "))
		s.addIf(len(piece.Script.GetStageOut()) > 0, "  Stage out", strings.Join(piece.Script.GetStageOut(), " "))
		if warning := piece.Script.GetWarning(); warning != nil {
			s.Add("  Warning", jobspec.DescribeSignal(warning.Signal)+", "+showDuration(warning.Before)+" before the limit")
		}
		if i < len(job.Runs) {
			run := job.Runs[i]
			s.addRole(piece, run)
			s.addIf(run.Nodes != "", "  Nodes", run.Nodes)
			s.addIf(run.Idle != 0, "  Idle", showDuration(math.Round(run.Idle))+" on its nodes, waiting for its partners")
			s.addIf(run.Started != 0, "  Started", showTime(run.Started))
			s.addIf(run.Ended != 0, "  Ended", showTime(run.Ended))
			s.addIf(run.ExitCode != 0, "  Exit code", fmt.Sprint(run.ExitCode))
			s.addIf(run.Output != "", "  Output", run.Output)
			s.addIf(run.Error != "", "  Errors", run.Error)
		} else {
			s.addRole(piece, nil)
		}
	}
}

func describeOption(spec *tuttiv1.JobSpec, option *tuttiv1.Piece) string {
	what := units.Count(int(option.Nodes), "node") + " of " + option.Cluster
	if jobspec.HasRange(option) {
		what = fmt.Sprintf("%d to %d nodes of %s", option.Nodes, option.MaxNodes, option.Cluster)
	}
	if need := site.Need(option).String(); need != "" {
		what += ", with at least " + need
	}
	for _, word := range jobspec.SlurmWords(option) {
		what += ", " + word
	}
	if limit := jobspec.LimitOf(spec, option); limit != spec.Limit {
		what += ", for " + showDuration(limit)
	}
	return what
}

func (s jobSheet) addHistory(events []*tuttiv1.Event) {
	s.addIf(len(events) > 0, "", "")
	label := "History"
	for _, event := range events {
		text := showTime(event.At) + "  " + event.Text
		if event.Start != 0 {
			text += ": " + showStart(startPromise, event.Start)
		}
		s.Add(label, text)
		label = ""
	}
}
