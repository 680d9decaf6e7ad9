package slurmcli

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

func TestScanSaysWhichNodesAPendingJobCanUse(t *testing.T) {
	const nodes = `n0¦idle¦4¦1000¦0¦(null)¦ib¦none¦n0¦
n1¦idle¦4¦1000¦0¦(null)¦ib¦none¦n1¦
n2¦idle¦8¦4000¦0¦(null)¦ib,fat¦none¦n2¦
n3¦idle¦4¦1000¦0¦gpu:a100:2¦nvme¦none¦n3¦`
	for fields, want := range map[string]string{
		"":                                    "any",
		"ReqNodes=n1":                         "[1]",
		"ReqNodes=n1 NumNodes=2":              "any",
		"ExcNodes=n[0,2]":                     "[1 3]",
		"Feature=ib&fat":                      "[2]",
		"Feature=fat|nvme":                    "[2 3]",
		"Feature=[fat*1&nvme*1]":              "any",
		"Feature=afterreboot":                 "any",
		"MinCpus=5":                           "[2]",
		"MinMemory=3.91G":                     "[2]",
		"MinMemory=1000M":                     "any",
		"tres-per-node=gres:gpu:1":            "[3]",
		"tres-per-node=gres:gpu:0":            "any",
		"tres-per-job=gres/gpu:a100":          "[3]",
		"tres-per-task=cpu=1,gres/gpu:a100=2": "[3]",

		"Feature=fat StartTime=900 SchedNodes=n3":          "any",
		"Partition=batch,wide SchedNodes=x1 StartTime=900": "left out",
		"Partition=wide":                                       "left out",
		"Partition=wide StartTime=900":                         "[0 1] and beyond",
		"Partition=wide StartTime=900 SchedNodes=n1":           "[0 1] and beyond",
		"Partition=wide StartTime=900 ReqNodes=x1":             "left out",
		"Partition=wide StartTime=900 tres-per-job=gres:gpu:1": "left out",

		"Reservation=course StartTime=900 SchedNodes=n3": "left out",
		"Reservation=loose":         "any",
		"Reservation=course,course": "left out",
		"Reservation=course,loose":  "any",

		// These are arrays whose later tasks are beyond backfill's window.
		"SchedNodes=n1":                "[0 1]",
		"Partition=wide SchedNodes=n1": "[0 1] and beyond",
	} {
		c := canned(t, nodes, jobLine(fields), "ReservationName=course Nodes=n3 Flags=SPEC_NODES\nReservationName=loose Nodes=n3 Flags=FLEX")
		c.config = parse(c, "", usualPartition+"PartitionName=wide Nodes=n[0-1],x1\n")
		c.config.excluded = record{"1": pairs(fields)["ExcNodes"]}
		s, err := c.Scan(nil)
		if err != nil {
			t.Fatal(err)
		}
		got := "left out"
		for _, j := range s.Jobs {
			if got = fmt.Sprint(j.Usable); j.Usable == nil {
				got = "any"
			} else if j.Beyond {
				got += " and beyond"
			}
		}
		if got != want {
			t.Errorf("with %q the job can use %s, want %s", fields, got, want)
		}
	}
}

func TestAPendingJobCanUseOnlyTheTypeOfGPUThatItNames(t *testing.T) {
	q := readRequest(record{"tres-per-node": "gres:gpu:a100:2"})
	for kind, want := range map[string]bool{"a100": true, "a10": false, "": true} {
		if got := q.suits(site.Class{GPUs: 2, GPUType: kind}); got != want {
			t.Errorf("a node with GPUs of type %q suits it: %v", kind, got)
		}
	}
}

func TestAPendingJobCanUseOnlyNodesWithEnoughGPUs(t *testing.T) {
	for fields, least := range map[string]int{
		"tres-per-node=gres:gpu:4": 4, "tres-per-node=gres/gpu:a100:2": 2, "tres-per-task=cpu=8,gres/gpu=3": 3, "tres-per-job=gres:gpu:8": 1,
	} {
		if q := readRequest(pairs(fields)); q.suits(site.Class{GPUs: least - 1}) || !q.suits(site.Class{GPUs: least}) {
			t.Errorf("%s is not read as %d on each node", fields, least)
		}
	}
}

func TestAWrongPartitionNamesNoneThatIsHidden(t *testing.T) {
	const partitions = "PartitionName=batch Default=YES\nPartitionName=secret Hidden=YES\nPartitionName=staff AllowGroups=wheel\n"
	for private, want := range map[string]string{"none": "batch", "jobs,partitions": "those that sinfo shows"} {
		got := new(Client).parseConfig("SLURM_VERSION = 22\nPrivateData = "+private, partitions, time.Unix(0, 0), time.Unix(0, 0)).of("nope").Obstacles[0]
		if got != `Slurm has no partition "nope", only `+want {
			t.Error(got)
		}
	}
}

func TestAReaperLeavesOnceSlurmsConfigurationHasGone(t *testing.T) {
	began, dir := time.Now(), t.TempDir()
	if err := (&Client{Slurm: site.Slurm{Conf: dir + "/slurm.conf", Commands: dir}}).reap(time.Second); err == nil || time.Since(began) >= reaperGrace {
		t.Errorf("it left after %v, with %v", time.Since(began), err)
	}
}

func TestScanSaysWhichPendingJobsAskForTotals(t *testing.T) {
	for fields, want := range map[string]bool{
		"tres-per-job=gres:gpu:8": true, "tres-per-task=gres/gpu=2": true, "Feature=[fat*1&nvme*1]": true,
		"tres-per-job=gres:gpu:1": false, "tres-per-node=gres:gpu:4": false, "Feature=ib&fat": false,
	} {
		var j bridge.Job
		if readPending(pairs(fields), &j, nil); j.Totals != want {
			t.Errorf("with %s it is %v", fields, j.Totals)
		}
	}
}

func TestScanReadsCountsOfFeatures(t *testing.T) {
	for features, want := range map[string]string{"rare*1": "[{rare 1}]", "[fat*2&nvme*4]": "[{fat 2} {nvme 4}]", "ib&fat": "[]"} {
		var j bridge.Job
		if readPending(record{"Feature": features}, &j, nil); fmt.Sprint(j.Counted) != want {
			t.Errorf("%s is read as %v", features, j.Counted)
		}
	}
}
