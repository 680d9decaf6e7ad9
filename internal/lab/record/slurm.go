package record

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
