package report

// steps is how many points a chart over time has.
const steps = 144

// A Cluster is how well one cluster was used between zero and the stop.
type Cluster struct {
	Name  string `json:"name"`
	Nodes int    `json:"nodes"`
	Use
	Uncoupled *Use `json:"uncoupled,omitempty"`
	// Coupled is the share of capacity that ran workflows.
	Coupled float64 `json:"coupled"`
	// Tentative is the share of capacity under holds that were not yet decided.
	// It counts each as if its nodes were idle meanwhile, so it is an upper bound.
	Tentative float64 `json:"tentative"`
}

// Use is the share of nodes that ran jobs. Nodes that were down count as idle.
type Use struct {
	Utilisation float64   `json:"utilisation"`
	OverTime    []float64 `json:"over_time"`
}

// step returns the step that a time falls in, or steps for one after the stop.
func (r *run) step(at float64) int {
	if at >= r.stop {
		return steps
	}
	return int(max(at, 0) / r.stop * steps)
}

func (r *run) clusters() []Cluster {
	clusters := make([]Cluster, len(r.Site.Clusters))
	byName := map[string]*Cluster{}
	for i, c := range r.Site.Clusters {
		clusters[i] = Cluster{Name: c.Name, Nodes: c.Nodes, Use: Use{OverTime: make([]float64, steps)}}
		byName[c.Name] = &clusters[i]
	}
	width := r.stop / steps
	for i := range r.Runs {
		line := &r.Runs[i]
		c, from, until := byName[line.Cluster], max(line.Start, 0), r.end(line)
		if until <= from {
			continue
		}
		part := share(line.Count, c.Nodes)
		c.Utilisation += part * (until - from) / r.stop
		if j := r.byID[line.ID]; j != nil && j.coupled() {
			c.Coupled += part * (until - from) / r.stop
		}
		for s := r.step(from); s <= min(r.step(until), steps-1); s++ {
			c.OverTime[s] += part * max(0, min(until, float64(s+1)*width)-max(from, float64(s)*width)) / width
		}
	}
	for _, h := range r.Holds {
		decided := r.stop
		for _, at := range []*float64{h.Committed, h.Armed, h.Released} {
			if at != nil {
				decided = min(decided, *at)
			}
		}
		c := byName[h.Cluster]
		c.Tentative += share(int(h.Count), c.Nodes) * share(max(0, decided-max(h.Placed, 0)), r.stop)
	}
	return clusters
}
