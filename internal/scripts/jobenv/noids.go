package jobenv

import (
	"slices"
	"strings"
)

var jobIDs = []string{"SLURM_JOB_ID", "SLURM_JOBID", "TUTTI_JOB_ID", "SLURM_ARRAY_JOB_ID", "TUTTI_ARRAY_ID"}

// WithoutIDs changes each of a job's ids to 0, which no job has. To leave one out would turn `rm -r /scratch/$SLURM_JOB_ID` on all of /scratch.
func WithoutIDs(env []string) []string {
	for i, entry := range env {
		if name, _, _ := strings.Cut(entry, "="); slices.Contains(jobIDs, name) {
			env[i] = name + "=0"
		}
	}
	return env
}
