package record

import "slices"

// Slurm has the totals of a cluster that keeps its own, up to the stop.
type Slurm struct {
	// Calls counts the bridge's on the controller, and ReservationChanges those that made, changed or removed one.
	Calls              int `json:"calls"`
	ReservationChanges int `json:"reservation_changes"`
	// Passes counts backfill's that had a job to try, and Depth the jobs that they tried.
	Passes int `json:"backfill_passes"`
	Depth  int `json:"backfill_depth"`
	// PilotSeconds adds up the nodes of pilots over time, whether or not their pieces were running.
	PilotSeconds float64 `json:"pilot_node_seconds"`
}

// NeverShown returns a test for the promises of each attempt that a bridge gave up before it was sure of its hold.
// The parent shows a start only once every bridge is.
func (r *Record) NeverShown() func(*Promise) bool {
	type part struct {
		id      string
		attempt uint32
		cluster string
	}
	sure := map[part]bool{}
	for _, h := range r.Holds {
		key := part{h.ID, h.Attempt, h.Cluster}
		sure[key] = sure[key] || h.Committed != nil
	}
	return func(p *Promise) bool {
		return r.Site != nil && slices.ContainsFunc(r.Site.Clusters, func(c Cluster) bool {
			isSure, held := sure[part{p.ID, p.Attempt, c.Name}]
			return c.Slurm != nil && held && !isSure
		})
	}
}
