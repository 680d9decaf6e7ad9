package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/sooner"
	"tutti/internal/text/term"
)

func newPlanCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "plan [flags] [SCRIPT [ARGUMENT...] | WORKFLOW.toml | -]",
		Short: "Say when a job would start, without submitting it",
		Long: `Ask the scheduler when a job would start if it were submitted now. It takes the
same job as submit, and checks it in the same way. Nothing is saved or held, so
the answer is always an estimate.

With --suggest, it also tries shorter limits, fewer nodes and other clusters, and
lists the smallest changes that would at least halve the wait.`,
		Example: `  tutti plan --cluster basalt --nodes 512 --limit 6h
  tutti plan --piece basalt:512 --piece corvid:64,gpus=4 --limit 2h
  tutti plan climate.toml --suggest`,
	}
	flags := addSpecFlags(cmd.Flags())
	suggest := cmd.Flags().Bool("suggest", false, "list small changes that would start it much sooner")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, args []string) error {
		spec, err := flags.spec(ctx, v, args)
		if err != nil {
			return err
		}
		return v.printPlan(ctx, spec, *suggest)
	})
}

func (v *userVerb) printPlan(ctx context.Context, spec *tuttiv1.JobSpec, suggest bool) error {
	ctx, cancel := v.timed(ctx)
	defer cancel()
	answer, err := v.Plan(ctx, spec)
	if err != nil {
		return err
	}
	var suggestions []sooner.Suggestion
	if suggest = suggest && !spec.Book; suggest {
		search := sooner.Search{Spec: spec, AsIs: answer, Now: float64(time.Now().UnixMilli()) / 1000, Clusters: v.ClusterNames(), Plan: v.Plan}
		if suggestions, err = search.Run(ctx); err != nil {
			v.warn("some changes could not be tried: " + err.Error())
		}
	}
	if v.json {
		return v.printJSON(struct {
			Start       float64          `json:"start,omitempty"`
			Likely      float64          `json:"likely,omitempty"`
			Latest      float64          `json:"latest,omitempty"`
			Promisable  bool             `json:"promisable"`
			Reason      string           `json:"reason,omitempty"`
			Where       string           `json:"where,omitempty"`
			Suggestions []suggestionJSON `json:"suggestions,omitempty"`
		}{answer.Start, answer.Forecast.GetLikely(), answer.Forecast.GetLatest(), answer.Promisable, answer.Reason, answer.Where, eachAsJSON(suggestions, suggestionAsJSON)})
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
	if answer.Start != 0 && showMinute(answer.Start) != showMinute(forecast.Likely) {
		text += fmt.Sprintf("\nIf every job ran to its limit and none arrived, it would start at %s (%s).", showMinute(answer.Start), showFromNow(answer.Start))
	}
	if workflow := len(spec.Pieces) > 1; (workflow || spec.Book || spec.Urgent || spec.Reservation != "") && answer.Promisable {
		text += "\nSubmitted now, it would be promised a start."
	} else if workflow && answer.Cause == 0 {
		text += "\nSubmitted now, it would wait for a promise."
	}
	if suggest {
		text += "\n" + describeSuggestions(suggestions)
	}
	_, err = fmt.Fprintln(v.stdout, text)
	return err
}
