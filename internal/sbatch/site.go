package sbatch

import (
	"context"
	"fmt"
	"strings"
	"time"

	"tutti/client"
	"tutti/internal/core"
	"tutti/internal/jobspec"
	"tutti/internal/site"
)

// A Site is where a job could go.
type Site struct {
	// Clusters are in the order of the site file.
	Clusters []string
	// Describe is called at most once for a cluster. It is not called for a job
	// that fixes its cluster, its nodes and its time limit.
	Describe func(cluster string) (Cluster, error)
	// Resolve reads the name of a job or of an array's task, such as 123 or 123_4.
	Resolve func(name string) (uint64, error)
}

// A Cluster is what reading a script needs to know of one.
type Cluster struct {
	// Classes are in order of scarcity, the least scarce first.
	Classes  []site.Class
	MaxLimit time.Duration
}

// FromFile returns the site that a site file describes.
func FromFile(s *site.Site) Site {
	return Site{s.ClusterNames(), func(name string) (Cluster, error) {
		return Cluster{s.Cluster(name).Classes, s.Policy.MaxLimit}, nil
	}, func(name string) (uint64, error) {
		// Only a scheduler knows a task's id, so its array stands in for it.
		array, _, _ := strings.Cut(name, "_")
		return jobspec.ParseID(array)
	}}
}

// Live returns the site that a client calls.
func Live(ctx context.Context, c *client.Client) Site {
	return Site{c.ClusterNames(), func(name string) (Cluster, error) {
		status, err := c.Status(ctx, name)
		if err != nil {
			return Cluster{}, fmt.Errorf("asking %s about its nodes: %w", name, err)
		}
		cluster := Cluster{MaxLimit: core.DurationOf(status.MaxLimit)}
		for _, nodes := range status.Classes {
			class := site.Need(nodes.Attributes)
			class.Count = int(nodes.Nodes)
			cluster.Classes = append(cluster.Classes, class)
		}
		return cluster, nil
	}, func(name string) (uint64, error) { return c.Resolve(ctx, name) }}
}

func (r *reader) describe(name string) Cluster {
	cluster, known := r.described[name]
	if !known && r.err == nil {
		cluster, r.err = r.Site.Describe(name)
		r.described[name] = cluster
	}
	return cluster
}
