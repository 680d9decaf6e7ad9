package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

func newClustersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clusters",
		Short: "Show each scheduler, its nodes, and what is wrong",
		Long: `Show the parent and each cluster: its leading replica, its jobs, and its nodes by
kind. Warnings name replicas that are down, lost links and wrong clocks. If a
scheduler does not answer, the others are still shown, and the exit code is 5.`,
		Example: `  tutti clusters
  tutti clusters --json | jq '.[].warnings[]'`,
		Args: cobra.NoArgs,
	}
	// An operator looks here during an outage, so it waits for just one failover.
	return asUserVerb(cmd, 3*time.Second, func(ctx context.Context, v *userVerb, _ []string) error {
		ctx, cancel := v.timed(ctx)
		defer cancel()
		reports := v.Clusters(ctx)
		var errs []error
		for _, report := range reports {
			errs = append(errs, report.Err)
		}
		if v.json {
			return errors.Join(append(errs, v.printJSON(eachAsJSON(reports, reportAsJSON)))...)
		}
		errs = append(errs, clustersTable(reports).Print(v.stdout))
		for _, report := range reports {
			drained := 0
			for _, class := range report.Status.GetClasses() {
				drained += int(class.Drained)
			}
			if drained > 0 {
				fmt.Fprintf(v.stdout, "%s has %s: see `tutti nodes`.\n", report.Name, units.Count(drained, "drained node"))
			}
			if nodes := report.Status.GetNoCgroup(); nodes != "" {
				fmt.Fprintf(v.stdout, "Scripts get no control group on %s.\n", term.Escape(nodes))
			}
			for _, line := range report.Status.GetUnconfined() {
				fmt.Fprintf(v.stdout, "No script can be confined, so none runs, on %s.\n", term.Escape(line))
			}
			for _, warning := range report.Status.GetWarnings() {
				fmt.Fprintf(v.stdout, "Warning from %s: %s\n", report.Name, term.Escape(warning))
			}
		}
		return errors.Join(errs...)
	})
}

func clustersTable(reports []client.Report) *term.Table {
	table := term.NewTable(9, 0)
	table.Add("NAME", "LEADER", "QUEUED", "PROMISED", "RUNNING", "NODES", "BUSY", "DOWN", "EACH NODE")
	for _, report := range reports {
		row := []string{report.Name, "?", "?", "?", "?"}
		if s := report.Status; s != nil {
			row = []string{report.Name, fmt.Sprint(s.Leader), fmt.Sprint(s.Queued), fmt.Sprint(s.Held), fmt.Sprint(s.Running)}
		}
		if len(report.Status.GetClasses()) == 0 {
			table.Add(append(row, "", "", "", "")...)
		}
		for _, class := range report.Status.GetClasses() {
			down := fmt.Sprint(class.Down)
			if class.Unknown > 0 {
				down = "?"
			}
			table.Add(append(row, fmt.Sprint(class.Nodes), fmt.Sprint(class.Busy), down, class.Description)...)
			clear(row)
		}
	}
	return table
}

type classJSON struct {
	Description string `json:"description"`
	Nodes       int32  `json:"nodes"`
	Busy        int32  `json:"busy"`
	Down        int32  `json:"down"`
	Drained     int32  `json:"drained"`
	Unknown     int32  `json:"unknown,omitempty"`
}

// reportAsJSON gives no counts for a scheduler that did not answer.
func reportAsJSON(report client.Report) map[string]any {
	if report.Err != nil {
		return map[string]any{"name": report.Name, "error": report.Err.Error(), "warnings": []string{}}
	}
	s := report.Status
	return map[string]any{
		"name": report.Name, "now": s.Now, "leader": s.Leader, "term": s.Term,
		"queued": s.Queued, "held": s.Held, "running": s.Running, "warnings": orEmpty(s.Warnings), "no_cgroup": s.NoCgroup, "unconfined": orEmpty(s.Unconfined),
		"classes": eachAsJSON(s.Classes, func(c *tuttiv1.NodeClass) classJSON {
			return classJSON{c.Description, c.Nodes, c.Busy, c.Down, c.Drained, c.Unknown}
		}),
	}
}
