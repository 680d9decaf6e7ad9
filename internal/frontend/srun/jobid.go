package srun

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// groupIn returns the het group that an id such as 1001+1 names. The job's own id, which launchers add, names none.
func groupIn(id string, job uint64) (string, error) {
	number, group, named := strings.Cut(id, "+")
	if _, err := strconv.ParseUint(group, 10, 31); named && err != nil || number != strconv.FormatUint(job, 10) {
		return "", fmt.Errorf("%.20s cannot be honoured: a step runs in its own job, which is %d", id, job)
	}
	return group, nil
}

// readJobOption takes --jobid with a het group's id for --het-group.
func (w *words) readJobOption(job uint64) error {
	if w.job == "" {
		return nil
	}
	switch group, err := groupIn(w.job, job); {
	case err != nil:
		return fmt.Errorf("--jobid=%w", err)
	case w.groups == "":
		w.groups = group
	case group != "" && group != w.groups:
		return fmt.Errorf("--jobid=%.20s and --het-group=%.20s name different groups", w.job, w.groups)
	}
	return nil
}

// readJobID takes a het group's id in SLURM_JOB_ID for where the first line runs, unless that says so itself.
func (w *words) readJobID(job uint64, first bool) error {
	id := os.Getenv("SLURM_JOB_ID")
	if id == "" || w.job != "" || w.startsDaemons() {
		return nil
	}
	group, err := groupIn(id, job)
	if err != nil {
		return fmt.Errorf("SLURM_JOB_ID=%w", err)
	}
	if first && w.groups == "" {
		w.groups = group
	}
	return nil
}
