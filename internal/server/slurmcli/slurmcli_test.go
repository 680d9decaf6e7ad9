package slurmcli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
)

const usualSettings = `KillWait                = 30 sec
OverTimeLimit           = 0 min
Epilog                  = (null)
Prolog                  = (null)
PriorityType            = priority/basic
SchedulerParameters     = (null)
SchedulerType           = sched/backfill
SlurmUser               = slurm(64030)
SLURM_VERSION           = 22.05.8
`

const usualPartition = "PartitionName=batch Default=YES MaxNodes=UNLIMITED MaxTime=1-00:00:00 RootOnly=NO OverTimeLimit=NONE State=UP\n"

func parse(c *Client, settings, partitions string) *config {
	now := time.Now()
	return c.parseConfig(fmt.Sprint("Configuration data as of ", now.Unix(), "\n", usualSettings, settings), partitions, now, now)
}

func TestLeadFollowsFromSlurmsSettings(t *testing.T) {
	for settings, want := range map[string]int{
		"":                      75,
		"KillWait = 120 sec":    165,
		"OverTimeLimit = 2 min": 195,
		"Prolog = /etc/slurm/prolog\nEpilog[0] = /etc/slurm/epilog":      90,
		"SchedulerParameters = bf_continue,defer,batch_sched_delay=20":   107,
		"SchedulerParameters = Defer_Batch":                              90,
		"ResumeProgram = /usr/local/bin/wake\nResumeTimeout = 600 sec\n": 675,
		"ResumeProgram = /wake\nResumeTimeout = INFINITE\n":              1875,
		"ResumeProgram = /wake\nResumeTimeout = 60\nSuspendTimeout = 30": 165,
	} {
		if read := parse(&Client{}, settings, usualPartition); read.LeadTime != time.Duration(want)*time.Second || read.Obstacles != nil {
			t.Errorf("with %q the lead is %v, want %d s; the obstacles are %q", settings, read.LeadTime, want, read.Obstacles)
		}
	}
}

func TestEachObstacleIsNamed(t *testing.T) {
	for _, test := range []struct{ settings, partitions, want string }{
		{"SLURM_VERSION = 21.08.5", usualPartition, "22.05 or later"},
		{"SchedulerParameters = bf_interval=-1", usualPartition, "makes no plan"},
		{"", strings.Replace(usualPartition, "NONE", "UNLIMITED", 1), "OverTimeLimit"},
		{"", strings.Replace(usualPartition, "Default=YES", "Default=NO", 1), "give the site file one of batch"},
		{"", strings.Replace(usualPartition, "UP", "DRAIN", 1), "is DRAIN"},
		{"Configuration data as of 1000", usualPartition, "NTP"},
	} {
		if got := parse(&Client{}, test.settings, test.partitions).Obstacles; len(got) != 1 || !strings.Contains(got[0], test.want) {
			t.Errorf("the obstacles are %q, want one with %q", got, test.want)
		}
	}
}

func TestACapOnCPUsIsNamedIfItLeavesNoWholeNode(t *testing.T) {
	const nodes = "NodeName=a CPUEfctv=6 CPUTot=8 Partitions=debug,batch\nNodeName=b CPUTot=16 Partitions=batch\nNodeName=c CPUTot=2 Partitions=debug\n"
	for most, want := range map[string]int{"4": 1, "6": 0, "UNLIMITED": 0} {
		for _, plugin := range []string{"cons_tres", "cons_res"} {
			read := parse(&Client{}, "SelectType = select/"+plugin, "MaxCPUsPerNode="+most+" "+usualPartition)
			if read.checkCPUs(nodes); len(read.unusable) != want || len(read.Obstacles) != want {
				t.Errorf("under %s and %s the obstacles are %q", most, plugin, read.Obstacles)
			}
		}
	}
}

func TestCheckNamesAllThatTheMachineLacks(t *testing.T) {
	dir := t.TempDir()
	err := New(site.Slurm{Conf: dir + "/slurm.conf", Commands: dir, Program: dir + "/my tutti"}, &wire.PilotTicket{}).Check()
	for _, want := range []string{"cannot read Slurm's configuration", "scontrol is not in", "not a program", "no path with a space"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error lacks %q: %v", want, err)
		}
	}
}

// canned returns a client whose commands print some text, in which each ¦ ends a field. Every job has the root folder.
func canned(t *testing.T, nodes, jobs, reservations string) *Client {
	dir := t.TempDir()
	c := New(site.Slurm{Conf: dir + "/slurm.conf", Commands: dir}, &wire.PilotTicket{})
	c.config, c.ticket = parse(c, "", usualPartition), nil
	for name, text := range map[string]string{"sinfo": nodes, "squeue": jobs, "scontrol": reservations, "strigger": ""} {
		script := "#!/bin/sh\nfor last; do :; done\ncase $last in *WorkDir*) folder='s,¦$,¦/¦,;';; esac\nsed \"${folder}s/¦/${last##*:}/g\" <<'END'\n" + strings.ReplaceAll(text, "OURS-", c.prefix) + "\nEND\n"
		if err := os.WriteFile(filepath.Join(dir, name), []byte(script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	return c
}

func TestScanReadsWhatSlurmPrints(t *testing.T) {
	s, err := canned(t, `g1¦mixed¦64¦512000¦0¦gpu:a100:4(S:0-1,3),shard:8¦nvme,ib¦none¦node.example¦
n1¦idle~¦32¦1024¦0¦(null)¦(null)¦none¦node.example¦
n2¦idle*¦32¦1024¦0¦(null)¦(null)¦Not responding¦node.example¦
n3¦draining¦32¦1024¦0¦(null)¦(null)¦bad | disk¦node.example¦`, `1¦N/A¦RUNNING¦9¦100¦110¦710¦10:00¦2¦n[1,3]¦(null)¦batch¦0¦ann¦None¦x
2|N/A|RUNNING|OURS-1000-1-1-0¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
3¦4-9:2%2¦PENDING¦8¦100¦710¦N/A¦1-02:00:00¦1¦¦g1¦batch,long¦0¦bob¦Resources¦array¦(null)¦g1¦¦n1¦¦¦¦¦¦¦¦¦
4¦N/A¦PENDING¦7¦100¦N/A¦N/A¦UNLIMITED¦1¦¦(null)¦batch¦0¦bob¦Dependency¦later¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
5¦N/A¦PENDING¦7¦100¦N/A¦N/A¦5:00¦1¦¦(null)¦other¦0¦bob¦Priority¦elsewhere¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
6¦N/A¦FAILED¦6¦100¦110¦120¦5:00¦1¦n1¦(null)¦batch¦768¦ann¦NonZeroExitCode¦OURS-1000-1-1-0¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
7¦N/A¦NODE_FAIL¦6¦100¦110¦120¦5:00¦1¦n1¦(null)¦batch¦9¦ann¦NodeDown¦OURS-2000-1-1-0¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
8¦N/A¦COMPLETED¦6¦100¦110¦120¦5:00¦1¦n1¦(null)¦batch¦0¦ann¦None¦OURS-$(id)¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
9¦N/A¦PENDING¦0¦100¦N/A¦N/A¦1:00¦1¦¦(null)¦batch¦0:0¦ann¦JobHeldUser¦OURS-3000-1-1-0-end¦{"share":{"exitCode":4}}¦¦¦n1¦¦¦¦¦¦¦¦¦`,
		`ReservationName=OURS-1000-1-1 StartTime=100 EndTime=200 Nodes=n1 Flags=SPEC_NODES,PURGE_COMP=00:00:05
ReservationName=weekly StartTime=300 EndTime=400 Nodes=g1,x7 Flags=MAINT,WEEKLY
ReservationName=licences StartTime=300 EndTime=400 Nodes=(null) Flags=ANY_NODES`).Scan(nil)
	if err != nil {
		t.Fatal(err)
	}
	var lines []string
	for _, n := range s.Nodes {
		lines = append(lines, fmt.Sprintf("%s: %v; down %v, drained %q", n.Name, s.Classes[n.Class], n.Down, n.Reason))
	}
	for _, j := range s.Jobs {
		state := []string{bridge.Deferred: "deferred", bridge.Queued: "queued", bridge.Running: "running", bridge.Over: "over"}[j.State]
		lines = append(lines, fmt.Sprintf("%d %q: %s, %d of %v on %v; %d, %d", j.ID, j.Label, state, j.Count, j.Limit, j.Nodes, j.Verdict, j.ExitCode))
		if j.Named || j.Receipt != nil {
			lines = append(lines, fmt.Sprintf("  names nodes: %v; tells of code %d", j.Named, j.Receipt.GetShare().GetExitCode()))
		}
	}
	for _, r := range s.Reservations {
		lines = append(lines, fmt.Sprintf("%q: %v from %g", r.Label, r.Nodes, r.From.Seconds()))
	}
	const want = `g1: 64 CPUs, 500G memory, 4 a100 GPUs, ib, nvme; down false, drained ""
n1: 32 CPUs, 1G memory; down false, drained ""
n2: 32 CPUs, 1G memory; down true, drained ""
n3: 32 CPUs, 1G memory; down false, drained "bad | disk"
1 "": running, 1 of 10m0s on [1 3]; 0, 0
3 "": queued, 3 of 26h0m0s on [0]; 0, 0
  names nodes: true; tells of code 0
4 "": deferred, 1 of 8760h0m0s on []; 0, 0
6 "1000-1-1-0": over, 1 of 5m0s on []; 0, 3
7 "2000-1-1-0": over, 1 of 5m0s on []; 5, 137
9 "3000-1-1-0-end": deferred, 1 of 1m0s on []; 0, 0
  names nodes: false; tells of code 4
"1000-1-1": [1] from 100
"": [0] from 300
"": [0] from 605100`
	if got := strings.Join(lines, "\n"); got != want {
		t.Errorf("the scan has\n%s\nwant\n%s", got, want)
	}
}

func TestOnlyANodeThatSlurmHasYetToAskIsUnheard(t *testing.T) {
	for state, unheard := range map[string]bool{"unknown": true, "unknown*": false, "idle*": false, "allocated*": false, "down*": false, "down": false} {
		s, err := canned(t, "n1¦"+state+"¦32¦1024¦0¦(null)¦(null)¦none¦n1¦", "", "").Scan(nil)
		if err != nil || !s.Nodes[0].Down || s.Nodes[0].Unheard != unheard {
			t.Errorf("%s gives %+v: %v", state, s, err)
		}
	}
}

func TestExitCodeIsReadAsEachVersionPrintsIt(t *testing.T) {
	for text, want := range map[string]int32{"0": 0, "1792": 7, "9": 137, "0:0": 0, "7:0": 7, "255:0": 255, "0:9": 137} {
		if got := (record{"exit_code": text}).exitCode(); got != want {
			t.Errorf("%q is read as %d, want %d", text, got, want)
		}
	}
}

func TestAnotherAccountsJobIsNeverThePulse(t *testing.T) {
	c := canned(t, "", `1¦N/A¦PENDING¦0¦100¦N/A¦N/A¦1:00¦1¦¦(null)¦batch¦0¦root¦JobHeldUser¦OURS-pulse¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
2¦N/A¦PENDING¦0¦100¦N/A¦N/A¦1:00¦1¦¦(null)¦batch¦0¦eve¦JobHeldUser¦OURS-pulse¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
3¦N/A¦PENDING¦0¦100¦N/A¦N/A¦1:00¦1¦¦(null)¦batch¦0¦eve¦JobHeldUser¦OURS-reaper¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦`, "")
	s, err := c.Scan(nil)
	if err != nil {
		t.Fatal(err)
	}
	if c.pulse.ID != 1 || s.Jobs[1].Label+s.Jobs[2].Label != "" {
		t.Errorf("the pulse is job %d, of %+v", c.pulse.ID, s.Jobs)
	}
}

func TestANewLeaderKnowsThatNoReaperHasComeForAnOldPulse(t *testing.T) {
	for _, test := range []struct {
		age       time.Duration
		signature string
		want      error
	}{{time.Hour, "", bridge.ErrNoReaper}, {time.Hour, signature, nil}, {0, "", nil}} {
		c := canned(t, "", fmt.Sprintf("1¦N/A¦PENDING¦0¦%d¦N/A¦N/A¦1:00¦1¦¦(null)¦batch¦0¦root¦JobHeldUser¦OURS-pulse¦(null)¦¦%s¦n1¦¦¦¦¦¦¦¦¦",
			time.Now().Add(-test.age).Unix(), test.signature), "")
		s, err := c.Scan(nil)
		if err != nil {
			t.Fatal(err)
		}
		if !errors.Is(s.Unreaped, test.want) {
			t.Errorf("for %+v its first scan says %v", test, s.Unreaped)
		}
	}
	if err := new(Client).checkReaper(&bridge.Job{Label: bridge.Pulse}); !errors.Is(err, bridge.ErrNoReaper) {
		t.Errorf("for another's triggers it says %v", err)
	}
}

func TestAKnownJobKeepsItsLabelUnderAnyName(t *testing.T) {
	// The second and third have the numbers of pilots that a crash of Slurm has lost.
	s, err := canned(t, "n1¦allocated¦32¦1024¦0¦(null)¦(null)¦none¦node.example¦", `1¦N/A¦FAILED¦6¦100¦110¦120¦5:00¦1¦n1¦(null)¦batch¦768¦ann¦None¦ my run ¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
2¦N/A¦RUNNING¦6¦101¦110¦410¦5:00¦1¦n1¦(null)¦batch¦0¦ann¦None¦later¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦
3¦N/A¦RUNNING¦6¦100¦110¦410¦5:00¦1¦n1¦(null)¦batch¦0¦bob¦None¦his¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦`, "").Scan(map[bridge.JobID]string{
		{Number: 1, User: "ann", Submitted: 100e9}: "1000-1-1-0",
		{Number: 2, User: "ann", Submitted: 100e9}: "1000-1-1-1",
		{Number: 3, User: "ann", Submitted: 100e9}: "1000-1-1-2",
	})
	if err != nil {
		t.Fatal(err)
	}
	if j := s.Jobs; len(j) != 3 || j[0].Label != "1000-1-1-0" || j[0].Name != " my run " || j[1].Label+j[2].Label != "" {
		t.Errorf("the jobs are %+v", j)
	}
}

func TestScanGivesAPilotsAddress(t *testing.T) {
	s, err := canned(t, "n1¦allocated¦32¦1024¦0¦(null)¦(null)¦none¦node.example¦",
		"2¦N/A¦RUNNING¦6¦101¦110¦410¦5:00¦1¦n1¦(null)¦batch¦0¦ann¦None¦OURS-1000-1-1-0¦(null)¦¦¦n1¦¦¦¦¦¦¦¦¦", "").Scan(nil)
	if err != nil || s.Jobs[0].First != "n1" || s.Jobs[0].Address != "node.example" {
		t.Errorf("the scan is %+v: %v", s, err)
	}
}

func TestAJobAsksForAllTheMemoryThatItMayHave(t *testing.T) {
	s := &bridge.Scan{
		Classes: []site.Class{{CPUs: 4, Memory: 16384 << 20}, {CPUs: 4, Memory: 8000 << 20}},
		Nodes:   []bridge.Node{{Name: "big"}, {Name: "small", Class: 1}},
	}
	for _, test := range []struct{ setting, partition, names, want string }{
		{"MaxMemPerNode = UNLIMITED", "", "", "--mem=0"},
		{"MaxMemPerCPU = 4000", "", "big", "--mem-per-cpu=4000"},
		{"MaxMemPerCPU = 4000", "", "small", "--mem-per-cpu=2000"},
		{"MaxMemPerCPU = 4096", "", "small", "--mem=0"},
		{"MaxMemPerNode = 9000", "", "small", "--mem=8000"},
		{"MaxMemPerNode = 16384", "", "big small", "--mem=0"},
		{"MaxMemPerCPU = 4000", "", "", "--mem-per-cpu=2000"},
		{"MaxMemPerCPU = 4000", " MaxMemPerNode=9000", "big", "--mem=9000"},
		{"MaxMemPerNode = 9000", " MaxMemPerNode=UNLIMITED", "big small", "--mem=8000"},
	} {
		read := parse(&Client{}, test.setting, strings.TrimSpace(usualPartition)+test.partition)
		if got := read.memoryOption(s, slices.Collect(strings.FieldsSeq(test.names)), 0); got != test.want {
			t.Errorf("%+v gives %s", test, got)
		}
	}
}

func TestEachOfAJobsUnlikeNodesGivesItTheMemoryThatAllMay(t *testing.T) {
	s := &bridge.Scan{
		Classes: []site.Class{{CPUs: 2, Memory: 8000 << 20}, {CPUs: 8, Memory: 4000 << 20}},
		Nodes:   []bridge.Node{{Name: "deep"}, {Name: "wide", Class: 1}},
	}
	for asked, want := range map[int64]string{3 << 30: "--mem=4000", 1000 << 20: "--mem-per-cpu=500", 0: "--mem-per-cpu=500"} {
		if got := parse(&Client{}, "MaxMemPerCPU = 2000", usualPartition).memoryOption(s, []string{"deep", "wide"}, asked); got != want {
			t.Errorf("for %d bytes it asks for %s", asked, got)
		}
	}
}

func TestANodeCountsAsWhatAJobCanHaveOfIt(t *testing.T) {
	c := canned(t, `n1¦idle¦4¦6144¦0¦(null)¦(null)¦none¦n1¦
n2¦idle¦4¦6144¦0¦(null)¦(null)¦none¦n2¦
n3¦idle¦4¦6144¦0¦(null)¦(null)¦none¦n3¦`, "", "")
	c.config.memory.perNode = 6000
	c.config.overheads = readOverheads(`NodeName=n1 CPUEfctv=4 CPUTot=4 RealMemory=6144
NodeName=n2 CPUEfctv=4 CPUTot=4 RealMemory=6144 MemSpecLimit=1024 State=IDLE
NodeName=n3 CPUEfctv=3 CPUTot=4 RealMemory=6144 CoreSpecCount=1 CPUSpecList=3`)
	s, err := c.Scan(nil)
	if err != nil {
		t.Fatal(err)
	}
	for n, want := range []string{"4 CPUs, 6G memory --mem=6000", "4 CPUs, 5G memory --mem=5120", "3 CPUs, 6G memory --mem=6000"} {
		node := s.Nodes[n]
		if got := fmt.Sprintf("%v %s", s.Classes[node.Class], c.config.memoryOption(s, []string{node.Name}, 0)); got != want {
			t.Errorf("%s has %s, want %s", node.Name, got, want)
		}
	}
}

func TestSlurmIsGivenNoTextAfterARange(t *testing.T) {
	if got := slurmList("ash[1-2]-ib,r1n[1-3],login"); got != "ash1-ib,ash2-ib,login,r1n[1-3]" {
		t.Errorf("the list is %s", got)
	}
}

func TestScanHasPendingJobsOfPartitionsThatShareNodes(t *testing.T) {
	c := canned(t, "n1¦draining¦32¦1024¦0¦(null)¦(null)¦L\xfcfter¦node.example¦", `4¦N/A¦PENDING¦7¦100¦900¦N/A¦5:00¦1¦¦(null)¦long¦0¦bob¦Resources¦a¦(null)¦¦¦n/a¦¦¦¦¦¦¦¦¦
6¦N/A¦PENDING¦7¦100¦N/A¦N/A¦5:00¦1¦¦(null)¦long¦0¦bob¦Priority¦c¦(null)¦¦¦n/a¦¦¦¦¦¦¦¦¦
5¦N/A¦PENDING¦7¦100¦900¦N/A¦5:00¦1¦¦(null)¦apart¦0¦bob¦Resources¦b¦(null)¦¦¦n/a¦¦¦¦¦¦¦¦¦`, "")
	c.config = parse(c, "", usualPartition+"PartitionName=long Nodes=n[1-2]\nPartitionName=apart Nodes=n2\n")
	s, err := c.Scan(nil)
	if err != nil || len(s.Jobs) != 1 || !slices.Equal(s.Jobs[0].Usable, []int32{0}) || !s.Jobs[0].Beyond {
		t.Fatalf("the scan is %+v: %v", s, err)
	}
	if reason := s.Nodes[0].Reason; reason != "L?fter" {
		t.Errorf("a reason in Latin-1 is read as %q", reason)
	}
}

func TestReaperSweepsBehindASlowController(t *testing.T) {
	c := canned(t, "", "", "")
	swept := filepath.Join(c.Commands, "swept")
	script := fmt.Sprintf("#!/bin/sh\nif [ $1 = delete ]; then touch %[1]s; elif [ ! -e %[1]s ]; then sleep 2.2; echo ReservationName=%[2]s1000-1-1; fi\n", swept, c.prefix)
	if err := os.WriteFile(filepath.Join(c.Commands, "scontrol"), []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	err := c.reap(2 * time.Minute)
	if _, missing := os.Stat(swept); err != nil || missing != nil {
		t.Errorf("the reservation is still there: %v", err)
	}
}

func TestReaperWatchesJobsThatMayBeRenamedPilots(t *testing.T) {
	c := canned(t, "", `1¦RUNNING¦ann¦in a reservation¦(null)¦(null)¦OURS-1000-1-1¦0¦0¦¦¦¦
2¦COMPLETING¦ann¦named by a receipt¦(null)¦(null)¦(null)¦0¦0¦¦¦¦
3¦PENDING¦ann¦OURS-2000-1-1-0-end¦{"job":"2"}¦(null)¦(null)¦0¦0¦¦¦¦
4¦COMPLETING¦ann¦seen before¦(null)¦(null)¦(null)¦0¦0¦¦¦¦
5¦PENDING¦ann¦not started¦(null)¦(null)¦OURS-1000-1-1¦0¦0¦¦¦¦
6¦RUNNING¦ann¦no concern¦(null)¦(null)¦course¦0¦0¦¦¦¦`, "")
	found, err := c.findLeftovers(map[uint64]bool{4: true})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.EqualFunc(found.guests, []uint64{1, 2, 4}, func(j bridge.Job, id uint64) bool { return j.ID == id }) || found.jobs != nil {
		t.Errorf("it watches %+v, and may cancel %+v", found.guests, found.jobs)
	}
}

func TestReaperTakesItsOwnCancelOfARequeuedPilotForNoVerdict(t *testing.T) {
	found, err := canned(t, "", `1¦CANCELLED¦ann¦OURS-1000-1-1-0¦(null)¦(null)¦(null)¦1¦0¦¦¦¦
2¦CANCELLED¦ann¦OURS-2000-1-1-0¦(null)¦(null)¦(null)¦0¦0¦¦¦¦`, "").findLeftovers(map[uint64]bool{})
	if err != nil || found.ends[receiptKey{number: 1, user: "ann"}] != "" || readCopy(2, found.ends[receiptKey{number: 2, user: "ann"}]).Verdict != wire.Outcome_OUTCOME_CANCELLED {
		t.Errorf("it found %+v: %v", found, err)
	}
}

func TestAPilotThatSlurmHoldsForItsReservationIsNotRunning(t *testing.T) {
	s, err := canned(t, "", "7¦N/A¦RESV_DEL_HOLD¦0¦100¦N/A¦N/A¦5:00¦1¦¦(null)¦batch¦0¦ann¦Reservation x was deleted¦OURS-1000-1-1-0¦(null)¦¦¦n/a¦¦¦¦¦¦¦¦¦", "").Scan(nil)
	if err != nil || s.Jobs[0].State != bridge.Deferred {
		t.Errorf("the scan is %+v: %v", s, err)
	}
	found, err := canned(t, "", "7¦RESV_DEL_HOLD¦ann¦OURS-1000-1-1-0¦(null)¦(null)¦(null)¦0¦0¦¦¦¦", "").findLeftovers(map[uint64]bool{})
	if err != nil || found.jobs[0].State == bridge.Running {
		t.Errorf("the reaper would leave %+v: %v", found, err)
	}
}

func TestTheReapersCopyOfAnEndReadsAsTheJobDid(t *testing.T) {
	for fields, killed := range map[string]bool{"State=FAILED exit_code=32": true, "State=FAILED exit_code=0:9": true, "State=FAILED exit_code=35072": false, "State=TIMEOUT exit_code=9": false} {
		r, j := pairs(fields+" StartTime=110 EndTime=420 TimeLimit=5:00"), bridge.Job{ID: 7}
		r.readEnd(&j)
		if copied := readCopy(7, r.copyEnd()); j.Killed != killed || j.End == 0 || !reflect.DeepEqual(copied, &j) {
			t.Errorf("with %s it is %+v, and its copy %+v", fields, j, copied)
		}
	}
}

func TestAProbeIsRefusedIfThePartitionWouldLeaveItPending(t *testing.T) {
	c := canned(t, "", "Job's account not permitted to use this partition (batch allows chem not physics)¦physics¦", "")
	if err := os.WriteFile(filepath.Join(c.Commands, "sbatch"), []byte("#!/bin/sh\necho 7\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	for setting, refused := range map[string]bool{"AllowAccounts=ALL AllowQos=ALL ": false, "AllowAccounts=chem ": true, "DenyQos=low ": true} {
		err := c.checkAdmission(parse(c, "", setting+usualPartition), "rank", c.sbatch("rank"))
		if _, is := errors.AsType[bridge.Refusal](err); is != refused {
			t.Errorf("with %s it is told %v", setting, err)
		}
	}
}
