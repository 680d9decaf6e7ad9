package slurmcli

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

// preemption is whom Slurm ends for an urgent piece. Slurm cannot be asked that about some nodes, so this follows its rules.
type preemption struct {
	// by is the field of a job that decides, and graces has those of its values that are preempted.
	by           string
	graces       map[string]time.Duration
	longestGrace time.Duration
	// exempt is how long a job runs first, unless a QOS says otherwise. One over mostPriority is never preempted.
	exempt       time.Duration
	mostPriority int64
	qoses        map[string]record
	warnings     []string
	// outranks, unless it is "", is the value of that field for urgent pieces, which then end only jobs of a lower priority.
	outranks string
}

var qosFields = []string{"Name", "Preempt", "PreemptMode", "GraceTime", "PreemptExemptTime", "Flags", "UsageFactor", "LimitFactor"}

// askQOSes returns those in the database, by name.
func (c *Client) askQOSes(settings string) map[string]record {
	if !strings.Contains(settings, "accounting_storage/slurmdbd") {
		return nil
	}
	return readQOSes(c.listQOSes(qosFields...))
}

func readQOSes(output string) map[string]record {
	all := map[string]record{}
	for line := range strings.Lines(output) {
		r := record{}
		for i, value := range strings.SplitN(strings.TrimSpace(line), "|", len(qosFields)) {
			r[qosFields[i]] = value
		}
		all[r["Name"]] = r
	}
	return all
}

func readPreemption(urgent *site.Slurm, all record, partitions string, qoses map[string]record) preemption {
	p := preemption{
		graces: map[string]time.Duration{}, exempt: all.limit("PreemptExemptTime"), qoses: qoses,
		mostPriority: cmp.Or(readTuning(all.text("PreemptParameters")).number("min_exempt_priority"), math.MaxInt64),
	}
	add := func(name, mode string, grace time.Duration) {
		// A job that is only suspended keeps its memory, and a piece has whole nodes.
		if mode = strings.ToUpper(mode); !strings.Contains(mode, "REQUEUE") && !strings.Contains(mode, "CANCEL") {
			return
		}
		if grace > 0 {
			grace += all.seconds("KillWait") + all.seconds("MessageTimeout") // Slurm looks at its victims only so often.
		}
		p.graces[name], p.longestGrace = grace, max(p.longestGrace, grace)
	}
	switch all["PreemptType"] {
	case "preempt/partition_prio":
		p.by = "Partition"
		for line := range strings.Lines(partitions) {
			if r := pairs(line); r["PartitionName"] == urgent.UrgentPartition && needsPriority(all, r) {
				p.outranks = urgent.UrgentPartition
			}
		}
		for _, r := range partitionsBelow(urgent.UrgentPartition, partitions) {
			add(r["PartitionName"], r["PreemptMode"], r.seconds("GraceTime"))
		}
	case "preempt/qos":
		p.by = "QOS"
		own := strings.ToLower(urgent.UrgentQOS)
		if needsPriority(all, qoses[own]) {
			p.outranks = own
		}
		for name := range strings.SplitSeq(qoses[own]["Preempt"], ",") {
			if r := qoses[name]; r != nil && name != own {
				add(name, strings.ReplaceAll(r["PreemptMode"], "cluster", all["PreemptMode"]), r.limit("GraceTime"))
			}
		}
	}
	if len(p.graces) == 0 {
		p.warnings = []string{"Slurm is not known to requeue or cancel any job for its urgent_partition or urgent_qos, so urgent pieces wait for those that run"}
	}
	return p
}

func needsPriority(all, preemptor record) bool {
	return strings.Contains(strings.ToUpper(all["PreemptMode"]+","+preemptor["PreemptMode"]), "PRIORITY")
}

// urgentPriority returns the one that a victim must be below. If that counts, it is the lowest of the urgent probes', and zero without any.
func (c *Client) urgentPriority(p *preemption, jobs []record) (lowest int64) {
	if p.outranks == "" {
		return math.MaxInt64
	}
	for _, r := range jobs {
		if priority := r.number("PriorityLong"); r[p.by] == p.outranks && priority > 0 && isPending(r["State"]) && strings.HasPrefix(c.labelOf(r["Name"]), "rank-") {
			lowest = min(cmp.Or(lowest, priority), priority)
		}
	}
	return lowest
}

// partitionsBelow returns those of a lower tier than one.
func partitionsBelow(name, partitions string) (lower []record) {
	var tier int64
	for line := range strings.Lines(partitions) {
		r := pairs(line)
		if lower = append(lower, r); r["PartitionName"] == name {
			tier = r.number("PriorityTier")
		}
	}
	return slices.DeleteFunc(lower, func(r record) bool { return r.number("PriorityTier") >= tier })
}

// dateRequeues gives an end to each job that is leaving its nodes to be requeued. Backfill clears such a job's times, and
// it would then pass for one that has been stuck for ever. The last scan may be nil.
func dateRequeues(s, last *bridge.Scan, now core.Time) {
	var ends map[uint64]core.Time
	for i, j := range s.Jobs {
		if j.State != bridge.Completing || j.End != 0 {
			continue
		}
		if ends == nil {
			ends = map[uint64]core.Time{}
			for _, before := range cmp.Or(last, s).Jobs {
				if before.State == bridge.Completing {
					ends[before.ID] = before.End
				}
			}
		}
		s.Jobs[i].End = min(cmp.Or(ends[j.ID], now), now)
	}
}

// victimFields returns those that a scan needs for markVictim alone.
func (p *preemption) victimFields() []string {
	if len(p.graces) == 0 {
		return nil
	}
	return []string{"QOS", "HetJobID"}
}

// victimStates are all that Slurm counts as running. The notice of preemption itself makes a job SIGNALING for a moment.
var victimStates = []string{"RUNNING", "SIGNALING", "STOPPED", "RESIZING"}

// markVictim says from when a job may be preempted, if ever. A hetjob is left out, since any one component can exempt it.
func (c *config) markVictim(j *bridge.Job, r record) {
	grace, yields := c.graces[r[c.by]]
	if !yields || !slices.Contains(victimStates, r["State"]) || r.number("HetJobID") != 0 || j.Priority > c.mostPriority {
		return
	}
	exempt, order := c.exempt, []string{r["QOS"], c.partitionQOS[r["Partition"]]}
	if slices.Contains(c.overriding, r["QOS"]) {
		slices.Reverse(order)
	}
	for _, name := range order {
		if qos := c.qoses[name]; qos["PreemptExemptTime"] != "" {
			exempt = qos.limit("PreemptExemptTime")
		}
	}
	j.Preemptible, j.Grace = j.Start.Add(exempt), grace
}
