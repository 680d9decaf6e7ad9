package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

type usageJSON struct {
	Cluster   string  `json:"cluster,omitempty"`
	Account   string  `json:"account,omitempty"`
	User      string  `json:"user,omitempty"`
	Jobs      int     `json:"jobs"`
	NodeHours float64 `json:"node_hours"`
}

func newUsageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Add up node-hours by user and account",
		Long: `Add up the node-hours of finished jobs, largest first. A job counts in full, with
all its attempts, in the period in which its end was heard of. A later correction
of its charge counts in the period in which that was. With --cluster or
--by cluster, each cluster counts only its own pieces of a workflow.`,
		Example: `  tutti usage --me
  tutti usage --by cluster
  tutti usage --by account --since 2027-03-01 --until 2027-04-01`,
		Args: cobra.NoArgs,
	}
	by := cmd.Flags().String("by", "", "give one line for each `user`, account or cluster, and not for each user under each account")
	clusters := cmd.Flags().StringSliceP("cluster", "M", nil, "count only what was used on these `clusters`")
	wanted := addHistoryFlags(cmd, "30d")
	return asUserVerb(cmd, historyTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		if !slices.Contains([]string{"", "user", "account", "cluster"}, *by) {
			return badInput(fmt.Errorf("--by is user, account or cluster, not %.40q", *by))
		}
		wanted.search.Schedulers, wanted.search.Corrected = (&filter{clusters: *clusters}).schedulers(), true
		jobs, err := wanted.jobs(ctx, v)
		if err != nil {
			return err
		}
		totals := addUp(jobs, wanted.search.Since, wanted.end, *by, *clusters)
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
		table.Add(append(names(t), strconv.Itoa(t.Jobs), showHours(t.NodeHours))...)
	}
	return table
}

// A payer is the names on one line of usage.
type payer struct{ cluster, account, user string }

func payerOf(job *tuttiv1.Summary, cluster, by string) payer {
	switch by {
	case "user":
		return payer{user: job.User}
	case "account":
		return payer{account: job.Account}
	case "cluster":
		return payer{cluster: cluster}
	}
	return payer{account: job.Account, user: job.User}
}

// addUp counts the pieces that are on the given clusters, or all if there are none.
func addUp(jobs []*tuttiv1.Summary, since, until float64, by string, clusters []string) []usageJSON {
	totals := map[payer]usageJSON{}
	var counted []payer
	for _, job := range jobs {
		counted = counted[:0]
		uses, belongs := jobspec.UsesInPeriod(job, since, until)
		for _, use := range uses {
			if len(clusters) > 0 && !slices.Contains(clusters, use.Cluster) {
				continue
			}
			p := payerOf(job, use.Cluster, by)
			sum := totals[p]
			if belongs && !slices.Contains(counted, p) {
				counted = append(counted, p)
				sum.Jobs++
			}
			totals[p] = usageJSON{p.cluster, p.account, p.user, sum.Jobs, sum.NodeHours + use.NodeSeconds/3600}
		}
	}
	sorted := slices.AppendSeq([]usageJSON{}, maps.Values(totals))
	slices.SortFunc(sorted, func(a, b usageJSON) int {
		return cmp.Or(cmp.Compare(b.NodeHours, a.NodeHours), cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.Account, b.Account), cmp.Compare(a.User, b.User))
	})
	return sorted
}
