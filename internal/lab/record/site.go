package record

import (
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

func (f *finisher) describeSite() *Site {
	s := &Site{
		Name: f.site.Name, Zero: int64(f.zero), Accounts: len(f.site.AccountNames()),
		HalfLife: f.site.Policy.HalfLife.Seconds(), NodeTimeout: f.site.Policy.NodeTimeout.Seconds(), Keep: f.site.Policy.Keep.Seconds(),
		Uncoupled: slices.ContainsFunc(f.submitted, func(j *job) bool { return j.line.Whole != nil }),
	}
	s.PreemptibleRate, s.UrgentNodeHours = f.site.Policy.PreemptibleRate, urgentRights(f.site)
	for _, c := range f.site.Clusters {
		described := describeCluster(c)
		if in := f.site.FacilityOf(c.Group); in != nil {
			described.Facility = in.Name
		}
		s.Clusters = append(s.Clusters, described)
	}
	return s
}

// urgentRights returns nil if no account has any.
func urgentRights(s *site.Site) (hours map[string]float64) {
	for _, a := range s.Accounts {
		if a.UrgentNodeHours == 0 {
			continue
		}
		if hours == nil {
			hours = map[string]float64{}
		}
		hours[a.Name] = a.UrgentNodeHours
	}
	return hours
}

func describeCluster(c *site.Cluster) Cluster {
	var names []string
	byClass := make([][]string, len(c.Classes))
	for _, node := range c.Nodes {
		names, byClass[node.Class] = append(names, node.Name), append(byClass[node.Class], node.Name)
	}
	described := Cluster{Name: c.Name, Nodes: len(names), Names: hostlist.Compress(names), Health: c.Health.Set()}
	described.PrologLimit, described.EpilogLimit = c.Prolog.Limit.Seconds(), c.Epilog.Limit.Seconds()
	for i, class := range c.Classes {
		described.Kinds = append(described.Kinds, Kind{hostlist.Compress(byClass[i]), trace.Piece{
			Cluster: c.Name, Nodes: int32(class.Count), CPUs: int32(class.CPUs), Memory: trace.Size(class.Memory),
			GPUs: int32(class.GPUs), GPUType: class.GPUType, Storage: trace.Size(class.Storage), Features: class.Features,
		}, class.Slices})
	}
	return described
}
