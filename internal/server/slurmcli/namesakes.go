package slurmcli

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/scheduling/bridge"
	"tutti/internal/scripts/batchjob"
)

// Anyone can give a job the name of one of the bridge's. Only one that has no script but the bridge's counts as that.
// So a job that has any work of its own is left alone. Until the script is known the folder decides, though a plug-in may change it.

// namesakeField is set in the record of any other.
const namesakeField = "namesake"

// rankComment is the comment of a job that shows a priority.
const rankComment = "Shows Tutti your priority. It never starts."

// scriptsTime is how long one scan goes on asking for scripts.
const scriptsTime = 500 * time.Millisecond

// jobID has the owner's number for a name.
func (r record) jobID() bridge.JobID {
	return bridge.JobID{Number: uint64(r.number("JobID")), User: r[ownerField], Submitted: r.time("SubmitTime")}
}

// markNamesakes reads the script of each job that has such a name and could run or has another folder, until Slurm has given it once.
func (c *Client) markNamesakes(jobs []record, pilots map[bridge.JobID]string) {
	found, began := map[bridge.JobID]bool{}, time.Now()
	c.mu.Lock()
	given := c.given
	c.given = nil
	c.mu.Unlock()
	// The pulse goes first, since a reaper that misses it sweeps.
	isPulse := func(r record) bool { return c.labelOfJob(r) == bridge.Pulse }
	jobs = slices.DeleteFunc(slices.Clone(jobs), func(r record) bool { return c.labelOfJob(r) == "" })
	pulses := slices.DeleteFunc(slices.Clone(jobs), func(r record) bool { return !isPulse(r) })
	for _, r := range append(pulses, slices.DeleteFunc(slices.Clone(jobs), isPulse)...) {
		// A comment says more than a folder. A piece whose receipt is missed gets a false verdict, and a rank job would be submitted again.
		label := c.labelOfJob(r)
		moved := r[folderField] != "/" && r.receipt(label) == nil && r["Comment"] != rankComment
		if !moved && (label == bridge.Pulse || label == starterLabel || r.time("StartTime") > now().Add(forEver)) {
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
		if is || moved && !known {
			r[namesakeField] = "yes"
		}
	}
	c.namesakes = found
}

// labelOfJob is "" for a job that only has the name of one of the bridge's.
func (c *Client) labelOfJob(r record) string {
	if r[namesakeField] != "" {
		return ""
	}
	return c.labelOf(r["Name"])
}
