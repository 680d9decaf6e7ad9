package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/text/term"
)

func newPlanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan [flags] [SCRIPT [ARGUMENT...] | WORKFLOW.toml | -]",
		Short: "Say when a job would start, without submitting it",
		Long: `Ask the scheduler when a job would start if it were submitted now. It takes the
same job as submit, and checks it in the same way. Nothing is saved or held, so
the answer is always an estimate.`,
		Example: `  tutti plan --cluster basalt --nodes 512 --limit 6h
  tutti plan --piece basalt:512 --piece corvid:64,gpus=4 --limit 2h
  tutti plan climate.toml`,
	}
	flags := addSpecFlags(cmd.Flags())
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		spec, err := flags.spec(ctx, v, args)
		if err != nil {
			return err
		}
		return v.printPlan(ctx, spec)
	})
}

func (v *userVerb) printPlan(ctx context.Context, spec *tuttiv1.JobSpec) error {
	ctx, cancel := v.timed(ctx)
	defer cancel()
	answer, err := v.Plan(ctx, spec)
	if err != nil {
		return err
	}
	if v.json {
		return v.printJSON(struct {
			Start      float64 `json:"start,omitempty"`
			Likely     float64 `json:"likely,omitempty"`
			Latest     float64 `json:"latest,omitempty"`
			Promisable bool    `json:"promisable"`
			Reason     string  `json:"reason,omitempty"`
			Where      string  `json:"where,omitempty"`
		}{answer.Start, answer.Forecast.GetLikely(), answer.Forecast.GetLatest(), answer.Promisable, answer.Reason, answer.Where})
	}
	if spec.Book && !answer.Promisable {
		_, err = fmt.Fprintln(v.stdout, "The booking would be refused:", term.Escape(answer.Reason))
		return err
	}
	text, forecast := "No start can be estimated", cmp.Or(answer.Forecast, &tuttiv1.Forecast{Likely: answer.Start, Latest: answer.Start})
	if answer.Start != 0 && spec.Array != nil {
		text = "Its first task would start " + describeForecast(forecast)
	} else if answer.Start != 0 {
		text = "Would start " + describeForecast(forecast)
	}
	if answer.Start != 0 && answer.Where != "" {
		text = strings.Replace(text, " start ", " start on "+answer.Where+", ", 1)
	}
	if answer.Reason != "" {
		text += "; " + term.Escape(answer.Reason)
	}
	if workflow := len(spec.Pieces) > 1; (workflow || spec.Book || spec.Urgent || spec.Reservation != "") && answer.Promisable {
		text += "\nSubmitted now, it would be promised a start."
	} else if workflow && answer.Cause == 0 {
		text += "\nSubmitted now, it would wait for a promise."
	}
	_, err = fmt.Fprintln(v.stdout, text)
	return err
}
