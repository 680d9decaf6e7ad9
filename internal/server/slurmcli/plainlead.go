package slurmcli

import (
	"fmt"
	"time"
)

// LeadTime returns a Scan's Overrun and LeadTime for a Slurm that runs none of the admin's programs. It is for the simulator.
func LeadTime(killWait, overTimeLimit time.Duration, schedulerParameters string) (overrun, lead time.Duration) {
	return leadTime(record{"KillWait": fmt.Sprint(int(killWait.Seconds())), "OverTimeLimit": fmt.Sprint(int(overTimeLimit.Minutes()))}, readTuning(schedulerParameters))
}
