package report

import "fmt"

// A Slurm is what coupling asked of one cluster's own.
type Slurm struct {
	Name string `json:"name"`
	// Calls are the bridge's on the controller. They and ReservationChanges are for each second.
	Calls              float64 `json:"calls_per_second"`
	ReservationChanges float64 `json:"reservation_changes_per_second"`
	// AtGate is the share of capacity that pilots had while their pieces were not running.
	AtGate float64 `json:"at_gate"`
	// Depth is the mean number of jobs that a pass of backfill tried.
	Depth          float64 `json:"backfill_depth"`
	UncoupledDepth float64 `json:"uncoupled_backfill_depth,omitempty"`
}

func (r *run) slurms(clusters []Cluster) (all []Slurm) {
	for i, c := range r.Site.Clusters {
		if c.Slurm == nil {
			continue
		}
		all = append(all, Slurm{
			Name: c.Name, Calls: share(float64(c.Slurm.Calls), r.stop), ReservationChanges: share(float64(c.Slurm.ReservationChanges), r.stop),
			AtGate: max(0, share(c.Slurm.PilotSeconds, r.stop*float64(c.Nodes))-clusters[i].Coupled), Depth: share(c.Slurm.Depth, c.Slurm.Passes),
		})
	}
	return all
}

func (s *Summary) slurmTable() *table {
	t := &table{Title: "Clusters that keep their own Slurm"}
	t.add("cluster", "bridge's calls a second", "reservations changed a second", "idle at the gate", "backfill's depth")
	if s.Compared {
		t.Rows[0] = append(t.Rows[0], "uncoupled")
	}
	for _, c := range s.Slurms {
		cells := []any{c.Name, fmt.Sprintf("%.1f", c.Calls), fmt.Sprintf("%.2f", c.ReservationChanges), percent(c.AtGate, 2), fmt.Sprintf("%.0f", c.Depth)}
		if s.Compared {
			cells = append(cells, fmt.Sprintf("%.0f", c.UncoupledDepth))
		}
		t.add(cells...)
	}
	return t
}
