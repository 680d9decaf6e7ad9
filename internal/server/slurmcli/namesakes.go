package slurmcli

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/scheduling/bridge"
	"tutti/internal/scripts/batchjob"
)

// Anyone can give a job the name of one of the bridge's. Only one that has the root folder, and no script
// but the bridge's, counts as that. So a job that has any work of its own is left alone.

// namesakeField is set in the record of a job that has another script.
const namesakeField = "namesake"

// scriptsTime is how long one scan goes on asking for scripts.
const scriptsTime = 500 * time.Millisecond

func (r record) jobID() bridge.JobID {
	return bridge.JobID{Number: uint64(r.number("JobID")), User: r["UserName"], Submitted: r.time("SubmitTime")}
}

// markNamesakes reads the script of each job that has such a name and could run, until Slurm has given it once.
func (c *Client) markNamesakes(jobs []record, pilots map[bridge.JobID]string) {
	found, began := map[bridge.JobID]bool{}, time.Now()
	c.mu.Lock()
	given := c.given
	c.given = nil
	c.mu.Unlock()
	for _, r := range jobs {
		if label := c.labelOfJob(r); label == "" || label == bridge.Pulse || label == starterLabel || r.time("StartTime") > now().Add(forEver) {
			continue
		}
		is, known := c.namesakes[r.jobID()]
		known = known || slices.Contains(given, r.jobID().Number)
		if !known && !isOver(r.state()) && pilots[r.jobID()] == "" && time.Since(began) < scriptsTime {
			script, _ := c.ask("scontrol", "write", "batch_script", r["JobID"], "-") // The next scan asks again.
			known = strings.HasPrefix(script, "#!")
			is = known && !batchjob.IsOwn(script)
		}
		if known {
			found[r.jobID()] = is
		}
		if is {
			r[namesakeField] = "yes"
		}
	}
	c.namesakes = found
}

// labelOfJob is "" for a job that only has the name of one of the bridge's.
func (c *Client) labelOfJob(r record) string {
	if r[folderField] != "/" || r[namesakeField] != "" {
		return ""
	}
	return c.labelOf(r["Name"])
}
