package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/text/term"
)

type nodeSetJSON struct {
	Cluster     string `json:"cluster"`
	State       string `json:"state"`
	Count       int32  `json:"count"`
	Names       string `json:"names"`
	Description string `json:"description"`
	Busy        bool   `json:"busy"`
	Down        bool   `json:"down"`
	Drained     bool   `json:"drained"`
	Reason      string `json:"reason,omitempty"`
	Window      string `json:"window,omitempty"`
}

func newNodesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "nodes",
		Short: "Show which nodes are idle, busy, down or drained, and why",
		Long: `Show nodes by cluster, kind and state. A node is idle, busy, down, draining (it is
finishing its last job), drained, or in maintenance. For a moment after a change of
leader it may be unknown. If a cluster does not answer, the others are still shown,
and the exit code is 5.

For a partner's cluster, named as SITE/CLUSTER, it shows the kinds of node that are
offered. The partner does not tell their names, or which are busy.`,
		Example: `  tutti nodes
  tutti nodes -M basalt --json | jq -r '.[] | select(.drained) | .names'`,
		Args: cobra.NoArgs,
	}
	clusters := cmd.Flags().StringSliceP("cluster", "M", nil, "only these `clusters`")
	return asUserVerb(cmd, usualTimeout, func(ctx context.Context, v *userVerb, _ []string) error {
		ctx, cancel := v.timed(ctx)
		defer cancel()
		rows, err := client.Each(ctx, v.Client, *clusters, func(ctx context.Context, cluster string) ([]nodeSetJSON, error) {
			if strings.Contains(cluster, "/") {
				return v.offeredNodes(ctx, cluster)
			}
			nodes, err := v.Nodes(ctx, cluster)
			return eachAsJSON(nodes.GetSets(), func(s *tuttiv1.NodeSet) nodeSetJSON {
				return nodeSetJSON{
					cluster, site.StateOf(s).String(), s.Count, s.Names, site.Need(s.Attributes).String(), s.Busy, s.Down, s.Drained, s.Reason, s.Window,
				}
			}), err
		})
		if v.json {
			return errors.Join(err, v.printJSON(orEmpty(rows)))
		}
		table := term.NewTable(6, len(rows)+1)
		table.Widest = 120 // Descriptions and reasons are often long.
		table.Add("CLUSTER", "STATE", "COUNT", "EACH NODE", "REASON", "NODES")
		for _, r := range rows {
			table.Add(r.Cluster, r.State, fmt.Sprint(r.Count), r.Description, cmp.Or(r.Reason, r.Window, "-"), cmp.Or(r.Names, "-"))
		}
		return errors.Join(err, table.Print(v.stdout))
	})
}

// offeredNodes gives what a partner last said of one of its clusters.
func (v *userVerb) offeredNodes(ctx context.Context, name string) ([]nodeSetJSON, error) {
	partners, err := v.Partners(ctx, &tuttiv1.PartnersRequest{})
	if err != nil {
		return nil, err
	}
	for _, partner := range partners {
		for _, cluster := range partner.Terms.GetClusters() {
			if partner.Name+"/"+cluster.Name != name || partner.State == tuttiv1.Partner_STATE_ENDED {
				continue
			} else if cluster.KeepsSlurm {
				return nil, fmt.Errorf("%s keeps its own Slurm, and its site does not tell which nodes that has", name)
			}
			return eachAsJSON(cluster.Kinds, func(kind *tuttiv1.Piece) nodeSetJSON {
				return nodeSetJSON{Cluster: name, State: "offered", Count: kind.Nodes, Description: site.Need(kind).String()}
			}), nil
		}
	}
	return nil, badInput(fmt.Errorf("no partner offers the cluster %.80q: `tutti partner list` shows those that are offered", name))
}
