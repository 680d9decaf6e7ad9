package slurmcli

import (
	"fmt"
	"slices"
	"strings"

	"tutti/internal/scheduling/bridge"
)

// listJobs returns the jobs that some options select. A listing can lack a job and give no sign of that, so Slurm is
// asked for each known one that it lacks, by number. It is not asked again for one that it has denied.
func (c *Client) listJobs(config *config, known map[bridge.JobID]string, only ...string) ([]record, error) {
	fields := slices.Concat(jobFields, config.victimFields(), config.noticeFields, config.payerFields, []string{folderField})
	jobs, err := c.list("squeue", fields, append(only, "--all", "--states=all")...)
	if err != nil {
		return nil, err
	}
	missing := map[uint64]bool{}
	for id := range known {
		missing[id.Number] = true
	}
	for _, r := range jobs {
		delete(missing, uint64(r.number("JobID")))
	}
	var numbers []string
	for number := range missing {
		if !c.denied[number] {
			numbers = append(numbers, fmt.Sprint(number))
		}
	}
	if numbers != nil {
		found, err := c.list("squeue", fields, "--all", "--states=all", "--jobs="+strings.Join(numbers, ","))
		if err != nil && !isUnknownJob(err) {
			return nil, err
		}
		for _, r := range found {
			if number := uint64(r.number("JobID")); missing[number] {
				jobs = append(jobs, r)
				delete(missing, number)
			}
		}
	}
	c.denied = missing
	return jobs, nil
}

// isUnknownJob reports whether squeue has been asked for one job, and the controller has none with that number.
func isUnknownJob(err error) bool { return says(err, "Invalid job id") }
