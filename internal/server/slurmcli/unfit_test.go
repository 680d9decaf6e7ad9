package slurmcli

import (
	"testing"

	"tutti/internal/scheduling/bridge"
)

func TestAReasonSaysWhetherAPilotCouldEverStart(t *testing.T) {
	t.Parallel()
	for reason, want := range map[string]bool{
		"QOSMaxNodePerJobLimit": true, "AssocMaxGRESPerJob": true, "QOSMaxMemoryPerNode": true, "QOSMinCpuNotSatisfied": true, "PartitionNodeLimit": true,
		"QOSMaxWallDurationPerJobLimit": false, "QOSMaxCpuMinutesPerJobLimit": false, "QOSMaxNodePerUserLimit": false, "QOSMaxJobsPerUserLimit": false, "AssocGrpNodeLimit": false,
	} {
		j := bridge.Job{Label: "1000-1", Reason: reason}
		if readPending(record{}, &j, nil); j.Unfit != want {
			t.Errorf("a job that waits for %s is unfit: %v", reason, j.Unfit)
		}
	}
}
