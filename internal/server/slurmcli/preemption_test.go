package slurmcli

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

func TestOnlyJobsThatSlurmWouldEndAreVictims(t *testing.T) {
	const partitions = `PartitionName=now PriorityTier=5 PreemptMode=REQUEUE GraceTime=0
PartitionName=peer PriorityTier=5 PreemptMode=REQUEUE GraceTime=0
PartitionName=low PriorityTier=1 PreemptMode=CANCEL GraceTime=60
PartitionName=naps PriorityTier=1 PreemptMode=GANG,SUSPEND GraceTime=0
PartitionName=safe PriorityTier=1 PreemptMode=OFF GraceTime=0
`
	qoses := readQOSes("now|low,naps,old|cluster|00:00:00|\nlow||cluster|00:02:00|\nnaps||suspend|00:00:00|\nold||cancel|00:00:00|01:00:00\nsafe||cluster|00:00:00|\n")
	for _, test := range []struct{ plugin, job, want string }{
		{"partition_prio", "Partition=low", "5m0s 1m40s"},
		{"partition_prio", "Partition=low QOS=old", "1h0m0s 1m40s"},
		{"partition_prio", "Partition=low HetJobID=7", ""},
		{"partition_prio", "Partition=low State=SUSPENDED", ""},
		{"partition_prio", "Partition=low State=SIGNALING", "5m0s 1m40s"},
		{"partition_prio", "Partition=low Priority=901", ""},
		{"partition_prio", "Partition=peer", ""},
		{"partition_prio", "Partition=naps", ""},
		{"partition_prio", "Partition=safe QOS=low", ""},
		{"qos", "QOS=low", "5m0s 2m40s"},
		{"qos", "QOS=old", "1h0m0s 0s"},
		{"qos", "QOS=naps", ""},
		{"qos", "QOS=safe Partition=low", ""},
		{"none", "QOS=low Partition=low", ""},
	} {
		all := pairs("PreemptMode=REQUEUE PreemptExemptTime=00:05:00 KillWait=30 MessageTimeout=10 PreemptParameters=min_exempt_priority=900 PreemptType=preempt/" + test.plugin)
		c := config{preemption: readPreemption(&site.Slurm{UrgentPartition: "now", UrgentQOS: "Now"}, all, partitions, qoses)}
		r, got := pairs(test.job+" State=RUNNING"), ""
		j := bridge.Job{Start: 1e9, Priority: r.number("Priority")}
		if c.markVictim(&j, r); j.Preemptible != 0 {
			got = fmt.Sprint(time.Duration(j.Preemptible-j.Start), j.Grace)
		}
		if got != test.want || (c.warnings != nil) != (test.plugin == "none") {
			t.Errorf("under %s, %s is %q, want %q; the warnings are %q", test.plugin, test.job, got, test.want, c.warnings)
		}
	}
}

func TestARequeuedJobWithNoEndIsDatedFromWhenItWasFirstSeenLeaving(t *testing.T) {
	var last *bridge.Scan
	for i, j := range []bridge.Job{{State: bridge.Running, End: 1}, {State: bridge.Completing}, {State: bridge.Completing}} {
		s := &bridge.Scan{Jobs: []bridge.Job{j}}
		if dateRequeues(s, last, core.Time(100+i)); i > 0 && s.Jobs[0].End != 101 {
			t.Errorf("scan %d has its end at %d", i, s.Jobs[0].End)
		}
		last = s
	}
}
