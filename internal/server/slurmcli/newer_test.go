package slurmcli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
)

// jobLine returns what squeue prints for a job of the partition that has some fields.
func jobLine(fields string) string {
	job := record{"JobID": "1", "State": "PENDING", "PriorityLong": "9", "NumNodes": "1", "Partition": "batch", "Reason": "Resources"}
	maps.Copy(job, pairs(fields))
	var line strings.Builder
	for _, field := range jobFields {
		line.WriteString(job[field] + "¦")
	}
	return line.String()
}

func nodeLine(state string) string {
	return "n1¦" + state + "¦32¦1024¦0¦(null)¦(null)¦none¦n1¦"
}

func TestAJobInAStateThatIsNotKnownKeepsAllThatItMayNeed(t *testing.T) {
	for fields, want := range map[string]bridge.JobState{
		"State=EXPEDITING":                                bridge.Queued,
		"State=DREAMING Reason=Whim":                      bridge.Queued,
		"State=DREAMING NodeList=n1":                      bridge.Running,
		"State=DREAMING NodeList=n1 Name=OURS-1000-1-1-0": bridge.Completing,
	} {
		s, err := canned(t, nodeLine("idle"), jobLine(fields), "").Scan(nil)
		if err != nil || len(s.Jobs) != 1 || s.Jobs[0].State != want || strings.Contains(fmt.Sprint(s.Warnings), "DREAMING") != strings.Contains(fields, "DREAMING") {
			t.Errorf("with %s the scan is %+v: %v", fields, s, err)
		}
	}
}

func TestANodeThatIsBlockedOrInAStateThatIsNotKnownIsNotDown(t *testing.T) {
	elsewhere := jobLine("State=RUNNING Partition=other NodeList=x1 EndTime=900")
	s, err := canned(t, nodeLine("blocked"), elsewhere, "").Scan(nil)
	if err != nil || s.Nodes[0] != (bridge.Node{Name: "n1", Blocked: core.TimeOf(900)}) || s.Warnings != nil {
		t.Errorf("the scan is %+v: %v", s, err)
	}
	s, err = canned(t, nodeLine("dreaming"), "", "").Scan(nil)
	if err != nil || s.Nodes[0].Down || !s.Nodes[0].Drained || !strings.Contains(fmt.Sprint(s.Warnings), "dreaming") {
		t.Errorf("the scan is %+v: %v", s, err)
	}
}

func TestBlocksAreIslandsAndOtherTopologiesAreRefused(t *testing.T) {
	read := parse(&Client{}, "", "Topology=racks "+usualPartition)
	read.takeTopology("BlockName=b1 BlockIndex=0 Nodes=n[0-1] BlockSize=2\nBlockName=b2 BlockIndex=1 Nodes=n[2-3] BlockSize=2\nAggregatedBlock=b[1-2] Nodes=n[0-3]\n")
	if got := fmt.Sprint(read.topology, read.trees, read.Obstacles); got != "racks[n[0-1] n[2-3]] []" {
		t.Errorf("it read %s", got)
	}
	read.takeTopology("RingName=r1 Nodes=n[0-3]\n")
	if !strings.Contains(fmt.Sprint(read.unusable), "RingName") {
		t.Errorf("the obstacles are %q", read.unusable)
	}
}

func TestTheLeadAllowsForTheSlowestPartitionOfANodeToWakeIt(t *testing.T) {
	const others = "PartitionName=shares Nodes=n2 ResumeTimeout=300\nPartitionName=apart Nodes=x1 ResumeTimeout=9000\n"
	for own, want := range map[string]time.Duration{"GLOBAL": 375 * time.Second, "600": 675 * time.Second} {
		read := parse(&Client{}, "ResumeProgram = /wake\nResumeTimeout = 60 sec\n", others+"Nodes=n[1-2] ResumeTimeout="+own+" "+usualPartition)
		if read.LeadTime != want {
			t.Errorf("with %s the lead is %v", own, read.LeadTime)
		}
	}
}

func TestADailyReservationKeepsItsHourWhenTheClocksChange(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	noon := core.Time(time.Date(2027, time.March, 27, 12, 0, 0, 0, zone).UnixNano())
	all := record{"Flags": "DAILY"}.repeats(bridge.Reservation{From: noon, Until: noon.Add(2 * time.Hour)}, zone, false)
	winter := all[len(all)-1]
	winter.From, winter.Until = winter.Later(240 * winter.Every)
	for _, r := range append(all, winter) {
		if from := time.Unix(0, int64(r.From)).In(zone); from.Hour() != 12 || r.Until != r.From.Add(2*time.Hour) {
			t.Errorf("one begins at %v, for %v", from, r.Until.Sub(r.From))
		}
	}
}

func TestAnAccountThatThePartitionBarsIsRefusedThoughSlurmGivesNoReason(t *testing.T) {
	c := canned(t, "", "JobHeldUser¦optics¦", "")
	for name, output := range map[string]string{"sbatch": "7", "sacctmgr": "root|\nchem|root\nphysics|root\noptics|physics\noptics|"} {
		if err := os.WriteFile(filepath.Join(c.Commands, name), []byte("#!/bin/sh\necho '"+output+"'\n"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	for setting, refused := range map[string]bool{"AllowAccounts=chem": true, "AllowAccounts=chem,physics": false, "DenyAccounts=physics": true, "DenyAccounts=chem": false} {
		config := parse(c, "SLURM_VERSION = 24.11.5\nAccountingStorageEnforce = associations,limits\n", setting+" "+usualPartition)
		err := c.checkAdmission(config, "rank", c.sbatch("rank"))
		if _, is := errors.AsType[bridge.Refusal](err); is != refused {
			t.Errorf("with %s it is told %v", setting, err)
		}
	}
}

func TestAFlatTopologyMayShowItsSettings(t *testing.T) {
	read := parse(&Client{}, "", usualPartition)
	if read.takeTopology("AlphaStepRank=false\n"); read.Obstacles != nil || read.trees != nil {
		t.Errorf("it read %v, and the obstacles are %q", read.trees, read.Obstacles)
	}
}

func TestADegradedNodeIsInServiceButGetsNoPiece(t *testing.T) {
	for _, state := range []string{"degraded", "mixed?"} {
		s, err := canned(t, nodeLine(state), "", "").Scan(nil)
		if err != nil || s.Nodes[0] != (bridge.Node{Name: "n1", Blocked: core.Never}) {
			t.Errorf("with %s the scan is %+v: %v", state, s, err)
		}
	}
}

func TestAJobThatWaitsForTheTopologyWaitsForNodes(t *testing.T) {
	if s, err := canned(t, nodeLine("idle"), jobLine("Reason=Topology"), "").Scan(nil); err != nil || s.Jobs[0].State != bridge.Queued {
		t.Errorf("the scan is %+v: %v", s, err)
	}
}

func TestNewerLimitsAndBillsAreCountedAsSlurmDoes(t *testing.T) {
	const partition = "PartitionName=p TRESBillingWeights=CPU=1,Mem=0.6G,GRES/gpu=10"
	fields := pairs("MaxTRESPJ=billing=99 MaxTRESRunMinsPU=cpu=99(0) MaxTRESRunMinsPA=node=99(0)")
	for flags, want := range map[string]string{"": "[28 12 3]", "MAX_TRES": "[20 12 3]", "MAX_TRES_GRES": "[24 12 3]"} {
		a, needs := readAccounting(record{"PriorityFlags": flags}, partition), []float64{}
		for _, l := range (tally{&a, []site.Class{{CPUs: 4, Memory: 8 << 30, GPUs: 2}}, "p", 0}).limits([]holder{{fields: fields, isQOS: true}}) {
			needs = append(needs, l.Need(0, 1, 3*time.Minute))
		}
		if fmt.Sprint(needs) != want {
			t.Errorf("under %q a job needs %v, want %s", flags, needs, want)
		}
	}
}

func TestUnderPreemptionByPriorityOnlyLowerJobsAreVictims(t *testing.T) {
	c := canned(t, nodeLine("allocated"), jobLine("State=RUNNING NodeList=n1 StartTime=5 PriorityLong=8")+"¦¦\n"+
		jobLine("JobID=2 State=RUNNING NodeList=n1 StartTime=5 PriorityLong=10")+"¦¦\n"+jobLine("JobID=3 Partition=now Name=OURS-rank-1")+"¦¦", "")
	c.config.preemption = readPreemption(&site.Slurm{UrgentPartition: "now"}, pairs("PreemptType=preempt/partition_prio PreemptMode=REQUEUE,PRIORITY"),
		"PartitionName=now PriorityTier=5\nPartitionName=batch PriorityTier=1 PreemptMode=REQUEUE\n", nil)
	if s, err := c.Scan(nil); err != nil || s.Jobs[0].Preemptible == 0 || s.Jobs[1].Preemptible != 0 {
		t.Errorf("the scan is %+v: %v", s, err)
	}
}
