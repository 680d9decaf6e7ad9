package slurmcli

import (
	"cmp"
	"strings"
	"time"

	"tutti/internal/text/hostlist"
)

const (
	// Slurm looks for jobs that have passed their limits every limitCheck.
	limitCheck = 30 * time.Second
	// scriptTime is allowed for an epilog, beside what the bridge learns.
	scriptTime = 15 * time.Second
	// deferTime is allowed if jobs start only in periodic passes, and gateTime for the pilot.
	deferTime = 15 * time.Second
	gateTime  = 12 * time.Second
	// unboundedPowerTime is allowed for waking a node, or powering it down, if Slurm would wait for ever.
	unboundedPowerTime = 30 * time.Minute
)

// leadTime adds up what comes between one job's limit and the next job's being at its gate.
func leadTime(all, tuning record) (overrun, leadTime time.Duration) {
	overrun = limitCheck + all.seconds("KillWait") + time.Duration(all.number("OverTimeLimit"))*time.Minute
	if all.names("Epilog") {
		overrun += scriptTime
	}
	leadTime = overrun + max(3*time.Second, tuning.seconds("batch_sched_delay")) + gateTime
	if tuning["defer"]+tuning["defer_batch"] != "" {
		leadTime += deferTime
	}
	if all.text("ResumeProgram") != "" {
		// A node that has begun to power down must finish that first.
		leadTime += all.seconds("SuspendTimeout") + all.seconds("ResumeTimeout")
	}
	return overrun, leadTime
}

// names reports whether the settings give a program. Newer versions number them.
func (r record) names(program string) bool { return r.text(program)+r.text(program+"[0]") != "" }

// countPrologs returns how many may run one after another, before a pilot is at its gate.
func countPrologs(all record) (count int) {
	if all.names("PrologSlurmctld") {
		count++
	}
	if all.names("Prolog") {
		count++
		// It then runs on the first node for the job, and on the others for the first step.
		if !strings.Contains(all["PrologFlags"], "Alloc") {
			count++
		}
	}
	return count
}

// readTuning reads SchedulerParameters, in any case. One that has no value gets "yes".
func readTuning(list string) record {
	tuning := record{}
	for word := range strings.SplitSeq(strings.ToLower(list), ",") {
		name, value, _ := strings.Cut(strings.TrimSpace(word), "=")
		tuning[name] = cmp.Or(value, "yes")
	}
	return tuning
}

// powerTimeout returns the most seconds that a node of a partition may take to wake or to power down. It has the longest of all its partitions'.
func powerTimeout(setting string, all, home record, partitions string) int64 {
	of := func(r record) int64 {
		if r[setting] == "INFINITE" {
			return int64(unboundedPowerTime.Seconds())
		}
		return r.number(setting)
	}
	names, _ := hostlist.Expand(home.text("Nodes")) // Slurm wrote it.
	places := make(map[string]int32, len(names))
	for n, name := range names {
		places[name] = int32(n)
	}
	longest := cmp.Or(of(home), of(all))
	for line := range strings.Lines(partitions) {
		if other := pairs(line); of(other) > longest && other.nodes("Nodes", places) != nil {
			longest = of(other)
		}
	}
	return longest
}
