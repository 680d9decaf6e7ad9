package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/text/term"
)

type standingJSON struct {
	Cluster string  `json:"cluster"`
	Rank    int32   `json:"rank"`
	User    string  `json:"user"`
	Account string  `json:"account"`
	Share   float64 `json:"share"`
	Usage   float64 `json:"usage"`
	Queued  int32   `json:"queued"`
}

func newShareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "share",
		Short: "Show each user's fair-share standing",
		Long: `Show fair-share standings, which each cluster keeps for itself. At equal priority,
the user with the lower rank goes first. SHARE is the part of the cluster that a
user is entitled to. NODE-HOURS is past usage, which fades with the site's
half-life, plus running jobs and holds at their full limits.`,
		Example: `  tutti share --me
  tutti share --cluster basalt`,
		Args: cobra.NoArgs,
	}
	user := cmd.Flags().StringP("user", "u", "", "only this `user`")
	mine := cmd.Flags().Bool("me", false, "only yourself")
	clusters := cmd.Flags().StringSliceP("cluster", "M", nil, "only these `clusters`")
	cmd.MarkFlagsMutuallyExclusive("user", "me")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		if *mine {
			*user = v.User()
		}
		ctx, cancel := v.timed(ctx)
		defer cancel()
		rows, err := client.Each(ctx, v.Client, *clusters, func(ctx context.Context, cluster string) ([]standingJSON, error) {
			standings, err := v.Share(ctx, cluster, *user)
			return eachAsJSON(standings, func(s *tuttiv1.Standing) standingJSON {
				return standingJSON{cluster, s.Rank, s.User, s.Account, s.Share, s.Usage, s.Queued}
			}), err
		})
		if err != nil {
			return err
		}
		if v.json {
			return v.printJSON(orEmpty(rows))
		}
		table := term.NewTable(7, len(rows)+1)
		table.Add("CLUSTER", "RANK", "USER", "ACCOUNT", "SHARE", "NODE-HOURS", "QUEUED")
		for _, r := range rows {
			table.Add(r.Cluster, fmt.Sprint(r.Rank), r.User, cmp.Or(r.Account, "-"),
				fmt.Sprintf("%.3g%%", 100*r.Share), fmt.Sprintf("%.1f", r.Usage/3600), fmt.Sprint(r.Queued))
		}
		return table.Print(v.stdout)
	})
}
