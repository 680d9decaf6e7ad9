package sbatch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/suggest"
)

// A Site is where a job could go.
type Site struct {
	// Clusters are in the order of the site file.
	Clusters []string
	// Describe is called at most once for a cluster. It is not called for a job
	// that fixes its cluster, its nodes and its time limit.
	Describe func(cluster string) (Cluster, error)
	// Glance, if set, is Describe for one of several clusters, which gives up sooner. Any goroutine may call it.
	Glance func(cluster string) (Cluster, error)
	// Free is set if Describe costs nothing, so that every job may as well be checked against it.
	Free bool
	// Resolve reads the name of a job or of an array's task, such as 123 or 123_4.
	Resolve func(name string) (uint64, error)
	// Recount, if set, gives Clusters afresh. It is called at most once, for a name that
	// they lack or a job that suits none of them.
	Recount func() []string
	// OverSSH, if set, reports whether a cluster is reached that way.
	OverSSH func(cluster string) bool
}

// IsFar reports whether a piece runs where this machine's folders and variables mean nothing.
func (s Site) IsFar(piece *tuttiv1.Piece) bool {
	return jobspec.Remote(piece) || s.OverSSH != nil && s.OverSSH(piece.Cluster)
}

// A Cluster is what reading a script needs to know of one: its name, its classes
// with the least scarce first, and the longest time limit that it takes.
type Cluster struct {
	*site.Cluster
	MaxLimit time.Duration
}

// FromFile returns the site that a site file describes.
func FromFile(s *site.Site) Site {
	return Site{
		Clusters: s.ClusterNames(), Free: true,
		OverSSH:  func(name string) bool { return s.Cluster(name).OverSSH() },
		Describe: func(name string) (Cluster, error) { return Cluster{s.Cluster(name), s.Policy.MaxLimit}, nil },
		// Only a scheduler knows a task's id, so its array stands in for it.
		Resolve: func(name string) (uint64, error) {
			array, _, _ := strings.Cut(name, "_")
			return jobspec.ParseID(array)
		},
	}
}

// glancePatience outlasts a change of leader.
const glancePatience = 3 * time.Second

// Live returns the site that a client calls.
func Live(ctx context.Context, c *client.Client) Site {
	describe := func(ctx context.Context, name string) (Cluster, error) {
		if isAbroad(name) {
			return describeAbroad(ctx, c, name)
		}
		status, err := c.Status(ctx, name)
		cluster := Cluster{&site.Cluster{Name: name}, core.DurationOf(status.GetMaxLimit())}
		if status.GetKeepsSlurm() {
			cluster.Slurm = &site.Slurm{}
		}
		for _, nodes := range status.GetClasses() {
			class := site.Need(nodes.Attributes)
			class.Count = int(nodes.Nodes)
			cluster.Classes = append(cluster.Classes, class)
		}
		return cluster, err
	}
	// The site refuses a far script that was taken for a near one, so an outage need not be waited out here.
	lookAgain := sync.OnceFunc(func() {
		ctx, cancel := context.WithTimeout(ctx, glancePatience)
		defer cancel()
		c.AllClusters(ctx)
	})
	return Site{
		Clusters: c.ClusterNames(),
		OverSSH: func(name string) bool {
			if !slices.Contains(c.ClusterNames(), name) {
				lookAgain()
			}
			return c.OverSSH(name)
		},
		Describe: func(name string) (Cluster, error) { return describe(ctx, name) },
		Glance: func(name string) (Cluster, error) {
			ctx, cancel := context.WithTimeout(ctx, glancePatience)
			defer cancel()
			return describe(ctx, name)
		},
		Resolve: func(name string) (uint64, error) { return c.Resolve(ctx, name) },
		Recount: func() []string { return c.AllClusters(ctx) },
	}
}

// lookFor makes sure that any of some names that is a cluster is among the site's.
func (r *reader) lookFor(names ...string) {
	if slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(r.Site.Clusters, name) }) {
		r.recount()
	}
}

// mayName reports whether a cluster may be named. A site file knows of no partners.
func (r *reader) mayName(cluster string) bool {
	return slices.Contains(r.Site.Clusters, cluster) || isAbroad(cluster) && !r.Site.Free
}

func (r *reader) unknownCluster(name string) string {
	return fmt.Sprintf("unknown cluster %.40q%s", name, suggest.Hint(name, r.Site.Clusters))
}

// recount reports whether the site turns out to have other clusters.
func (r *reader) recount() bool {
	known := r.Site.Clusters
	if r.Site.Recount != nil {
		r.Site.Clusters, r.Site.Recount = r.Site.Recount(), nil
	}
	return !slices.Equal(r.Site.Clusters, known)
}

// inReach leaves out the clusters that cannot be described, as Slurm does, unless none can.
// It also returns why the first was left out.
func (r *reader) inReach(clusters []string) (reached []string, silence error) {
	if r.Site.Glance == nil {
		return clusters, nil
	}
	descriptions, errs := make([]Cluster, len(clusters)), make([]error, len(clusters))
	var asking sync.WaitGroup
	for i, name := range clusters {
		if known, ok := r.described[name]; ok {
			descriptions[i] = known
		} else {
			asking.Go(func() { descriptions[i], errs[i] = r.Site.Glance(name) })
		}
	}
	asking.Wait()
	if !slices.Contains(errs, nil) {
		return clusters, nil
	}
	for i, name := range clusters {
		if errs[i] != nil {
			r.warn("", "%s is left out, because it did not answer: %v", name, errs[i])
		} else {
			r.described[name], reached = descriptions[i], append(reached, name)
		}
	}
	return reached, cmp.Or(errs...)
}

// describe returns an empty cluster after an error.
func (r *reader) describe(name string) Cluster {
	if _, known := r.described[name]; !known && r.err == nil {
		r.described[name], r.err = r.Site.Describe(name)
	}
	if r.err != nil {
		return Cluster{Cluster: &site.Cluster{}}
	}
	return r.described[name]
}
