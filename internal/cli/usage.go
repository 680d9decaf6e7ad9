package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/text/term"
)

type usageJSON struct {
	Cluster   string  `json:"cluster,omitempty"`
	Account   string  `json:"account,omitempty"`
	User      string  `json:"user,omitempty"`
	Jobs      int64   `json:"jobs"`
	NodeHours float64 `json:"node_hours"`
}

func newUsageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Add up node-hours by user and account",
		Long: `Add up the node-hours of finished jobs, largest first. A job counts in full, with
all its attempts, in the period in which its end was heard of. A later correction
of its charge counts in the period in which that was. With --cluster or
--by cluster, each cluster counts only its own pieces of a workflow. Jobs that have
expired still count, but cannot be picked by --name.`,
		Example: `  tutti usage --me
  tutti usage --by cluster
  tutti usage --by account --since 2027-03-01 --until 2027-04-01`,
		Args: cobra.NoArgs,
	}
	by := cmd.Flags().String("by", "", "give one line for each `user`, account or cluster, and not for each user under each account")
	clusters := cmd.Flags().StringSliceP("cluster", "M", nil, "count only what was used on these `clusters`")
	wanted := addHistoryFlags(cmd, "30d")
	return asUserVerb(cmd, historyTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		lines, known := usageLines[*by]
		if !known {
			return badInput(fmt.Errorf("--by is user, account or cluster, not %.40q", *by))
		}
		if err := wanted.parse(v); err != nil {
			return err
		}
		s := wanted.search
		totals, err := v.usage(ctx, &tuttiv1.UsageRequest{User: s.User, Account: s.Account, Since: s.Since, Until: s.Until, Clusters: *clusters, By: lines}, s.Name)
		if err != nil {
			return err
		}
		if v.json {
			return v.printJSON(totals)
		}
		return usageTable(totals, *by).Print(v.stdout)
	})
}

func usageTable(totals []usageJSON, by string) *term.Table {
	header, names := []string{"ACCOUNT", "USER"}, func(t usageJSON) []string { return []string{cmp.Or(t.Account, "-"), cmp.Or(t.User, "-")} }
	if by == "cluster" {
		header, names = []string{"CLUSTER"}, func(t usageJSON) []string { return []string{t.Cluster} }
	}
	table := term.NewTable(len(header)+2, len(totals)+1)
	table.Add(append(header, "JOBS", "NODE-HOURS")...)
	for _, t := range totals {
		table.Add(append(names(t), strconv.FormatInt(t.Jobs, 10), showHours(t.NodeHours))...)
	}
	return table
}

var usageLines = map[string]tuttiv1.UsageRequest_By{
	"": tuttiv1.UsageRequest_BY_UNSPECIFIED, "user": tuttiv1.UsageRequest_BY_USER,
	"account": tuttiv1.UsageRequest_BY_ACCOUNT, "cluster": tuttiv1.UsageRequest_BY_CLUSTER,
}

func (v *userVerb) usage(ctx context.Context, request *tuttiv1.UsageRequest, name string) (_ []usageJSON, err error) {
	ctx, cancel := v.timed(ctx)
	defer cancel()
	var lines []*tuttiv1.UsageLine
	if name == "" {
		lines, err = v.Usage(ctx, request)
	} else {
		lines, err = v.UsageOfName(ctx, request, name)
	}
	return eachAsJSON(lines, func(l *tuttiv1.UsageLine) usageJSON {
		return usageJSON{l.Cluster, l.Account, l.User, l.Jobs, l.NodeSeconds / 3600}
	}), err
}
