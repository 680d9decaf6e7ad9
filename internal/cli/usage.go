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
	"tutti/internal/text/term"
)

type usageJSON struct {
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
all its pieces and attempts, in the period in which it ended.`,
		Example: `  tutti usage --me
  tutti usage --by account --since 2027-03-01 --until 2027-04-01`,
		Args: cobra.NoArgs,
	}
	by := cmd.Flags().String("by", "", "give one line for each `user` or account, and not for each pair")
	wanted := addHistoryFlags(cmd, "30d")
	return asUserVerb(cmd, historyTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		if !slices.Contains([]string{"", "user", "account"}, *by) {
			return badInput(fmt.Errorf("--by is user or account, not %.40q", *by))
		}
		jobs, err := wanted.jobs(ctx, v)
		if err != nil {
			return err
		}
		totals := addUp(jobs, *by)
		if v.json {
			return v.printJSON(totals)
		}
		table := term.NewTable(4, len(totals)+1)
		table.Add("ACCOUNT", "USER", "JOBS", "NODE-HOURS")
		for _, t := range totals {
			table.Add(cmp.Or(t.Account, "-"), cmp.Or(t.User, "-"), strconv.Itoa(t.Jobs), showHours(t.NodeHours))
		}
		return table.Print(v.stdout)
	})
}

func addUp(jobs []*tuttiv1.Summary, by string) []usageJSON {
	totals := map[[2]string]usageJSON{}
	for _, job := range jobs {
		account, user := job.Account, job.User
		switch by {
		case "user":
			account = ""
		case "account":
			user = ""
		}
		sum := totals[[2]string{account, user}]
		totals[[2]string{account, user}] = usageJSON{account, user, sum.Jobs + 1, sum.NodeHours + job.NodeSeconds/3600}
	}
	sorted := slices.AppendSeq([]usageJSON{}, maps.Values(totals))
	slices.SortFunc(sorted, func(a, b usageJSON) int {
		return cmp.Or(cmp.Compare(b.NodeHours, a.NodeHours), cmp.Compare(a.Account, b.Account), cmp.Compare(a.User, b.User))
	})
	return sorted
}
