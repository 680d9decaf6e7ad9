package cli

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect/v2"
	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/frontend/sbatch"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

// withOfflineCheck adds --site, with which submit opens no client.
func withOfflineCheck(cmd *cobra.Command, flags *specFlags, check *bool) *cobra.Command {
	file := cmd.Flags().String("site", "", "with --check, use this site `file` and no server")
	online := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *file == "" {
			return online(cmd, args)
		}
		if !*check {
			return badInput(errors.New("--site goes only with --check; a job is submitted to the site of your credential"))
		}
		v := &userVerb{stdin: cmd.InOrStdin(), stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr()}
		v.json, _ = cmd.Flags().GetBool("json") // every user verb has the flag
		s, err := site.Load(*file)
		if err != nil {
			return badInput(err)
		}
		spec, err := flags.specFor(v, sbatch.FromFile(s), args)
		if err != nil {
			return err
		}
		group := core.ParentGroup
		if c := s.Cluster(spec.Pieces[0].Cluster); c != nil && !jobspec.ForParent(spec) {
			group = c.Group
		}
		// Without a credential there is no user, so the job is checked as an admin's.
		if refusal, ok := errors.AsType[*connect.Error](jobspec.Check(s, group, spec, "", true)); ok {
			return badInput(errors.New(refusal.Message()))
		}
		return v.printChecked(spec)
	}
	return cmd
}

// checkOnline has the scheduler check a job, which it does for a plan.
func (v *userVerb) checkOnline(ctx context.Context, spec *tuttiv1.JobSpec) error {
	ctx, cancel := v.timed(ctx)
	defer cancel()
	if _, err := v.Plan(ctx, spec); err != nil {
		return err
	}
	return v.printChecked(spec)
}

// checkedJSON is a job as --check prints it. It has no environment, which may hold secrets.
type checkedJSON struct {
	Name        string        `json:"name"`
	Limit       float64       `json:"limit"`
	Pieces      []trace.Piece `json:"pieces"`
	Account     string        `json:"account,omitempty"`
	Begin       float64       `json:"begin,omitempty"`
	Book        bool          `json:"book,omitempty"`
	Deadline    float64       `json:"deadline,omitempty"`
	MaxIdle     float64       `json:"max_idle,omitempty"`
	Reservation string        `json:"reservation,omitempty"`
	Urgent      bool          `json:"urgent,omitempty"`
	Preemptible bool          `json:"preemptible,omitempty"`
	Array       string        `json:"array,omitempty"`
	After       string        `json:"after,omitempty"`
	Held        bool          `json:"held,omitempty"`
	NoRequeue   bool          `json:"no_requeue,omitempty"`
	RetryOn     []int32       `json:"retry_on,omitempty"`
	Retries     int32         `json:"retries,omitempty"`
	Comment     string        `json:"comment,omitempty"`
	Dir         string        `json:"dir,omitempty"`
	Output      string        `json:"output,omitempty"`
	Error       string        `json:"error,omitempty"`
	Input       string        `json:"input,omitempty"`
}

func (v *userVerb) printChecked(spec *tuttiv1.JobSpec) error {
	script := spec.Pieces[0].Script
	job := checkedJSON{
		Name: spec.Name, Limit: cmp.Or(spec.Limit, jobspec.LongestLimit(spec)), Account: spec.Account, Begin: spec.Begin, Held: spec.Held, NoRequeue: spec.NoRequeue,
		Array: jobspec.FormatArray(spec.Array), After: jobspec.FormatAfter(spec.After...), Comment: spec.Comment, Book: spec.Book,
		Deadline: spec.Deadline, MaxIdle: spec.MaxIdle, Reservation: spec.Reservation, Urgent: spec.Urgent, Preemptible: spec.Preemptible, RetryOn: spec.RetryOn, Retries: spec.Retries,
		Dir: script.GetDir(), Output: script.GetOutput(), Error: script.GetError(), Input: script.GetInput(),
	}
	for _, p := range spec.Pieces {
		job.Pieces = append(job.Pieces, trace.PieceOf(p))
	}
	if v.json {
		return v.printJSON(job)
	}
	sheet := jobSheet{term.NewTable(2, 0)}
	for _, row := range [][2]string{
		{"Name", job.Name}, {"Limit", showDuration(job.Limit)}, {"Account", job.Account}, {"Array", job.Array}, {"After", job.After},
		{"Comment", job.Comment}, {"Output", job.Output}, {"Errors", job.Error}, {"Input", job.Input},
	} {
		sheet.addIf(row[1] != "", row[0], row[1])
	}
	sheet.addIf(job.Begin != 0, "Not before", showTime(job.Begin))
	sheet.addIf(job.Book, "Booking", "yes")
	sheet.addIf(job.Reservation != "", "Reservation", job.Reservation)
	sheet.addIf(job.Deadline != 0, "Deadline", showTime(job.Deadline))
	sheet.addIf(job.MaxIdle != 0, "Max idle", showDuration(job.MaxIdle))
	sheet.addIf(job.Urgent, "Urgent", "yes")
	sheet.addIf(job.Preemptible, "Preemptible", "yes")
	sheet.addIf(spec.Grace != nil, "Grace", showDuration(spec.GetGrace()))
	sheet.addIf(job.Held, "Held", "yes")
	sheet.addIf(job.NoRequeue, "Requeue", "no")
	sheet.addIf(len(spec.RetryOn) > 0, "Retries", jobspec.DescribeRetries(spec))
	sheet.addPieces(&tuttiv1.Job{Spec: spec})
	return sheet.Print(v.stdout)
}
