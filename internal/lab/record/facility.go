package record

import (
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// FacilityOf returns the facility of a cluster, or "" if there are none.
func (s *Site) FacilityOf(cluster string) string {
	for i := 0; s != nil && i < len(s.Clusters); i++ {
		if s.Clusters[i].Name == cluster {
			return s.Clusters[i].Facility
		}
	}
	return ""
}

// ForParent reports whether a job is a parent's, unless it was played uncoupled.
func (s *Submit) ForParent() bool {
	return trace.ForParent(s.Pieces) || s.Book || s.Reservation != "" || s.Urgent || len(s.Hosts) > 0 || s.Singleton != ""
}

func (f *finisher) hosts(job *trace.Line, home *site.Facility) (names []string) {
	for _, piece := range job.Pieces {
		for _, option := range piece.Options() {
			if in := f.site.FacilityOf(f.site.Cluster(option.Cluster).Group); in != home && !slices.Contains(names, in.Name) {
				names = append(names, in.Name)
			}
		}
	}
	return names
}

// FaultsByGroup returns the faults, with each that struck a whole facility repeated for each of its clusters.
func (r *Record) FaultsByGroup() (all []Fault) {
	for _, f := range r.Faults {
		all = append(all, f)
		for i := 0; r.Site != nil && f.Who == trace.WholeCluster && i < len(r.Site.Clusters); i++ {
			if c := &r.Site.Clusters[i]; c.Facility != "" && c.Facility == f.Target {
				own := f
				own.Target = c.Name
				all = append(all, own)
			}
		}
	}
	return all
}
