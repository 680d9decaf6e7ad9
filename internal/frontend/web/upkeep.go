package web

import (
	"context"

	"tutti/client"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/term"
)

// upkeep is what operators have taken out of use on a cluster.
type upkeep struct {
	Drained int32    `json:"drained"`
	Windows []window `json:"windows"`
}

type window struct {
	Name   string  `json:"name"`
	Count  int     `json:"count"`
	From   float64 `json:"from"`
	Until  float64 `json:"until"`
	Reason string  `json:"reason"`
}

func fetchUpkeep(ctx context.Context, c *client.Client, cluster string) (u upkeep, _ error) {
	nodes, err := c.Nodes(ctx, cluster)
	if err != nil {
		return u, err
	}
	all := 0
	for _, set := range nodes.Sets {
		all += int(set.Count)
		if set.Drained {
			u.Drained += set.Count
		}
	}
	for _, w := range nodes.Windows {
		count := all
		if w.Nodes != "" {
			names, err := hostlist.Expand(w.Nodes)
			if err != nil {
				return u, err
			}
			count = len(names)
		}
		u.Windows = append(u.Windows, window{term.Escape(w.Name), count, w.From, w.Until, term.Escape(w.Reason)})
	}
	return u, nil
}
