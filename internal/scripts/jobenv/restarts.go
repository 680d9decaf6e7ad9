package jobenv

import (
	"fmt"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// OfRestarts returns Slurm's count of a job's earlier runs, which a first run lacks.
func OfRestarts(order *wire.StartShare) []string {
	if restarts := jobspec.RestartsOf(order) + order.Task.GetRestarts(); restarts > 0 {
		return []string{fmt.Sprint("SLURM_RESTART_COUNT=", restarts)}
	}
	return nil
}
