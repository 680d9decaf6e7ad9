package slurm

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"tutti/api/tuttiv1"
	"tutti/internal/text/suggest"
)

const clustersVariable = "SLURM_CLUSTERS"

// A scope is the clusters that -M and -p leave. Each cluster is one partition.
type scope struct {
	named, partitions list
	// overridden is set if the variable does not count.
	overridden bool
	// ofJobs is set if it picks jobs, which may be on partners' clusters, and not nodes.
	ofJobs bool
	// all is set by settle for -M all, which takes in partners' clusters too.
	all bool
	// clusters is set by settle, in the site's order, if any option was given.
	clusters []string
}

func (s *scope) declareClusters(flags *pflag.FlagSet) {
	flags.VarP(&s.named, "clusters", "M", "only these clusters, or all")
}

// everywhere reports whether nothing narrows a settled scope.
func (s *scope) everywhere() bool { return (s.all || len(s.named) == 0) && len(s.partitions) == 0 }

func (s *scope) admits(cluster string) bool {
	return (s.all || s.named.admits(cluster)) && s.partitions.admits(cluster)
}

// settle asks the site for its clusters only if the credential does not explain a name.
func (s *scope) settle(ctx context.Context, c *command) error {
	if len(s.named) == 0 && !s.overridden {
		s.named = splitList(os.Getenv(clustersVariable))
	}
	if s.everywhere() {
		return nil
	}
	known := c.ClusterNames()
	if slices.ContainsFunc(slices.Concat(s.named, s.partitions), func(name string) bool { return !slices.Contains(known, name) }) {
		known = c.AllClusters(ctx)
	}
	if slices.Equal(s.named, list{"all"}) {
		s.named, s.all = known, true
	}
	for _, name := range slices.Concat(s.named, s.partitions) {
		switch {
		case slices.Contains(known, name):
		case s.ofJobs && c.isOffered(ctx, name):
			known = append(slices.Clip(known), name)
		default:
			return fmt.Errorf("no cluster or partition is named %.80q%s", name, suggest.Hint(name, known))
		}
	}
	s.clusters = slices.DeleteFunc(slices.Clone(known), func(name string) bool { return !s.admits(name) })
	return nil
}

func isPartners(cluster string) bool { return strings.Contains(cluster, "/") }

// isOffered reports whether a partner may offer a cluster. If the parent is away, the listing fails and says so.
func (c *command) isOffered(ctx context.Context, name string) bool {
	if !isPartners(name) {
		return false
	}
	partners, err := c.Partners(ctx, &tuttiv1.PartnersRequest{})
	return err != nil || slices.ContainsFunc(partners, func(p *tuttiv1.Partner) bool {
		return slices.ContainsFunc(p.Terms.GetClusters(), func(c *tuttiv1.Terms_Cluster) bool { return p.Name+"/"+c.Name == name })
	})
}

// sections prints a table for each cluster that -M names, or else one for all.
func sections[T any](c *command, s *scope, l *layout[T], rows []*T, clusterOf func(*T) string) {
	if len(s.named) == 0 {
		l.print(c, rows)
		return
	}
	clusters := slices.Clone(s.clusters)
	for _, r := range rows {
		if !slices.Contains(clusters, clusterOf(r)) {
			clusters = append(clusters, clusterOf(r))
		}
	}
	for i, cluster := range clusters {
		if !l.headless && i > 0 {
			c.printf("\n")
		}
		if !l.headless {
			c.printf("CLUSTER: %s\n", cluster)
		}
		l.print(c, slices.DeleteFunc(slices.Clone(rows), func(r *T) bool { return clusterOf(r) != cluster }))
	}
}
