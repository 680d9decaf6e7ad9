package web

import (
	"context"

	"tutti/api/tuttiv1"
	"tutti/client"
)

// A partner is another site, whose partnership has not ended.
type partner struct {
	Name string `json:"name"`
	// Trouble is empty while it is connected.
	Trouble  string   `json:"trouble"`
	Clusters []remote `json:"clusters,omitempty"`
}

// A remote is a cluster that a partner offers. One that keeps its Slurm does not say how many nodes it has.
type remote struct {
	Name  string `json:"name"`
	Nodes int32  `json:"nodes"`
}

func fetchPartners(ctx context.Context, c *client.Client) (shown []partner, _ error) {
	all, err := c.Partners(ctx, &tuttiv1.PartnersRequest{})
	for _, each := range all {
		p := partner{Name: each.Name}
		switch {
		case each.State == tuttiv1.Partner_STATE_ENDED:
			continue
		case each.State == tuttiv1.Partner_STATE_PAUSED:
			p.Trouble = "paused"
		case !each.Connected:
			p.Trouble = "unreachable"
		}
		for _, cluster := range each.Terms.GetClusters() {
			r := remote{Name: each.Name + "/" + cluster.Name}
			for _, kind := range cluster.Kinds {
				r.Nodes += kind.Nodes
			}
			p.Clusters = append(p.Clusters, r)
		}
		shown = append(shown, p)
	}
	return shown, err
}
