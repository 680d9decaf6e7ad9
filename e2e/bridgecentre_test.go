//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
)

// program returns the path of a script of the admin's.
func program(t *testing.T, text string) string {
	dir := must(os.MkdirTemp("", "program"))(t) //nolint:usetesting // Slurm wants a path that everyone can reach.
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	check(t, os.Chmod(dir, 0o755))
	check(t, os.WriteFile(dir+"/program", []byte("#!/bin/sh\n"+text+"\n"), 0o755))
	return dir + "/program"
}

// wantFirstStartKept waits for a workflow to complete, and returns how far off its first promise was.
func (s *bridgedSite) wantFirstStartKept(id uint64) time.Duration {
	s.Helper()
	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if s.wantJointStart(job); job.Attempt != 1 {
		s.Fatalf("its history is %v", job.History)
	}
	first := job.History[slices.IndexFunc(job.History, func(e *tuttiv1.Event) bool { return e.Start != 0 })]
	return timeOf(first.Start).Sub(timeOf(first.At))
}

func TestBridgeLearnsItsPrologsAndKeepsAStartWhenOneFails(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string]string{"at once": "PrologFlags=Alloc", "one after another": ""} {
		t.Run(name, func(t *testing.T) {
			prolog := program(t, `sleep 2; [ ! -e $0-$SLURMD_NODENAME ]`)
			s := newBridgedSite(t, true, "Prolog="+prolog, "Epilog="+program(t, "sleep 2"), flags)
			script := stamp + "srun printenv SLURMD_NODENAME | sort | xargs > nodes"
			guess := s.wantFirstStartKept(s.submit(s.workflow(script, stamp)).Id)
			s.nothingLeft()
			check(t, s.kill(ash, trace.AllReplicas)())
			check(t, os.WriteFile(prolog+"-ash2", nil, 0o644))
			learned := s.wantFirstStartKept(s.submit(s.workflow(script, stamp)).Id)
			if nodes := s.read("nodes"); nodes != "ash1 ash3" || learned >= guess-time.Minute {
				t.Errorf("it ran on %s, and was promised a start in %v after one in %v", nodes, learned, guess)
			}
			s.nothingLeft()
		})
	}
}

func TestBridgeStartsOnNodesThatSmallJobsShareAndInAnotherPartition(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.SharedNodes, "PartitionName=long Nodes=ash3 MaxTime=2-0", "SchedulerParameters=bf_interval=2")
	s.slurm(ash, "scontrol", "update", "PartitionName=batch", "Nodes=ash[1-2]")
	small := []string{"sbatch", "--time=1", "--chdir=" + s.work, "--output=/dev/null"}
	s.slurm(ash, append(small, "--array=1-16", "--wrap=sleep $((3 + SLURM_ARRAY_TASK_ID % 3)); echo >> higher")...)
	time.Sleep(2 * time.Second) // Slurm's times are whole seconds.
	script := stamp + "echo $SLURM_JOB_PARTITION $SLURM_JOB_NODELIST $SLURM_CPUS_ON_NODE $(squeue -h -t R -w $SLURM_JOB_NODELIST | wc -l) $(wc -l < higher) > said-$TUTTI_PIECE"
	spec := s.workflow(script, stamp)
	spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: "ash", Nodes: 1, Partition: "long", Script: spec.Pieces[0].Script})
	id := s.submit(spec).Id
	time.Sleep(2 * time.Second)
	s.slurm(ash, append(small, "--array=1-400", "--wrap=sleep $((3 + SLURM_ARRAY_TASK_ID % 3))")...)
	s.wantFirstStartKept(id)
	if said, want := s.read("said-0")+", "+s.read("said-2"), "batch ash[1-2] 4 1 16, long ash3 4 1 16"; said != want {
		t.Errorf("the pieces said %q, want %q", said, want)
	}
}

// newAccountedSite has limits of each sort: one job's, a user's, an ancestor's and a budget.
func newAccountedSite(t *testing.T) *bridgedSite {
	s := newBridgedSite(t, true, slurmlocal.Accounting, "AccountingStorageEnforce=safe,qos", "DisableRootJobs=YES", `PartitionName=dear Nodes=ALL TRESBillingWeights="CPU=100"`)
	s.addToAccounts(2,
		"add qos short MaxWall=5 MaxJobsPerUser=1", "add qos wide MinTRESPerJob=node=3",
		"add account science GrpTRES=node=2 GrpTRESMins=billing=500", "add account ocean parent=science", "add account land",
		"add user "+owner+" account=land,ocean DefaultAccount=land qos=normal,short,wide")
	return s
}

// addToAccounts runs sacctmgr, and waits until the controller knows so many of the owner's associations.
func (s *bridgedSite) addToAccounts(associations int, commands ...string) {
	for _, words := range commands {
		s.slurm(ash, append([]string{"sacctmgr", "--immediate"}, strings.Fields(words)...)...)
	}
	s.eventually("the controller to know the user", func() bool {
		return strings.Count(s.slurm(ash, "scontrol", "show", "assoc_mgr", "flags=assoc"), "UserName="+owner) == associations
	})
}

// charged returns a workflow whose piece on ash has some nodes, and an account, partition and QOS.
func (s *bridgedSite) charged(script string, nodes int32, account, partition, qos string) *tuttiv1.JobSpec {
	spec := s.workflow(script, stamp)
	piece := spec.Pieces[0]
	piece.Nodes, piece.Account, piece.Partition, piece.Qos, spec.Pieces[1].Nodes = nodes, account, partition, qos, 1
	return spec
}

func TestBridgeShowsALimitOfSlurmsAccountingBeforeItPromises(t *testing.T) {
	s := newAccountedSite(t)
	long := s.charged("true", 1, "", "", "short")
	long.Limit = 600
	for want, spec := range map[string]*tuttiv1.JobSpec{
		"MaxWall in minutes of the QOS short is 5, and it asks for 10":           long,
		"MinTRESPerJob node of the QOS wide is 3, and it asks for 2":             s.charged("true", 2, "", "", "wide"),
		"GrpTRES node of the account science is 2, and it asks for 3":            s.charged("true", 3, "ocean", "", ""),
		"GrpTRESMins billing of the account science is 500, and it asks for 600": s.charged("true", 2, "ocean", "dear", ""),
		"Invalid account": s.charged("true", 1, "science", "", ""), "Invalid qos": s.charged("true", 1, "", "", "nope"),
		`no partition "nope"`: s.charged("true", 1, "", "nope", ""),
	} {
		job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_FAILED)
		if !strings.Contains(job.Summary.Reason, want) || slices.ContainsFunc(job.History, func(e *tuttiv1.Event) bool { return e.Start != 0 }) {
			t.Errorf("the reason is %q, want %q; its history is %v", job.Summary.Reason, want, job.History)
		}
	}

	other := s.queue("--uid="+owner, "--qos=short", "--time=5")
	s.eventually("the other job", func() bool { return s.slurm(ash, "squeue", "--noheader", "--states=R") != "" })
	script := stamp + "echo $SLURM_JOB_ACCOUNT $SLURM_JOB_PARTITION $SLURM_JOB_QOS >> said"
	longest := s.charged("true", 1, "", "", "short")
	longest.Limit = 300 // The wait at its gate takes it past the QOS's.
	ids := []uint64{s.submit(s.charged(script, 1, "ocean", "dear", "short")).Id, s.submit(longest).Id}
	for _, id := range ids {
		s.eventually("the limit as its reason", func() bool {
			job := must(s.client.Get(s.ctx, id))(t) // As tutti show does, this asks the bridge afresh.
			if job.Summary.State != tuttiv1.State_STATE_WAITING {
				t.Fatalf("it is %v", job.Summary)
			}
			return strings.Contains(job.Summary.Reason, "MaxJobsPerUser of the QOS short for "+owner+" is 1")
		})
	}
	s.slurm(ash, "scancel", other)
	for _, id := range ids {
		if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
			t.Errorf("its history is %v", job.History)
		}
	}
	if said := s.read("said"); said != "ocean dear short" {
		t.Errorf("the piece said %q", said)
	}
	s.nothingLeft()
}

func TestBridgeAgreesWithSlurmOnWhichLimitApplies(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.Accounting, "AccountingStorageEnforce=safe,qos", "PartitionName=small Nodes=ALL")
	s.addToAccounts(2, "add qos part MaxWall=2", "add qos loose MaxWall=9", "add qos over MaxWall=9 Flags=OverPartQOS", "add qos some MaxJobsPerAccount=5",
		"add account land MaxWall=2", "add account shut MaxJobs=0", "add user "+owner+" account=land,shut DefaultAccount=land qos=normal,loose,over,some")
	s.slurm(ash, "scontrol", "update", "PartitionName=small", "QOS=part")
	check(t, s.kill(ash, trace.AllReplicas)()) // The bridge reads Slurm's settings afresh.
	for payer, want := range map[[3]string]tuttiv1.State{
		{"land", "batch", "normal"}: tuttiv1.State_STATE_FAILED, {"land", "batch", "loose"}: tuttiv1.State_STATE_PROMISED,
		{"land", "small", "loose"}: tuttiv1.State_STATE_FAILED, {"land", "small", "over"}: tuttiv1.State_STATE_PROMISED,
		{"shut", "batch", "normal"}: tuttiv1.State_STATE_FAILED, {"shut", "batch", "some"}: tuttiv1.State_STATE_PROMISED,
	} {
		plain := s.slurm(ash, "sbatch", "--parsable", "--uid="+owner, "-A", payer[0], "-p", payer[1], "-q", payer[2], "--time=3", "--chdir=/", "--output=/dev/null", "--wrap=true")
		var slurms string
		s.eventually("Slurm's own answer", func() bool {
			slurms = s.slurm(ash, "squeue", "--noheader", "--states=all", "--jobs="+plain, "--format=%T %r")
			return strings.HasPrefix(slurms, "COMPLETED") || strings.HasSuffix(slurms, "Limit")
		})
		s.slurm(ash, "scancel", plain)
		spec := s.charged("true", 1, payer[0], payer[1], payer[2])
		spec.Begin = float64(time.Now().Add(4 * time.Minute).Unix())
		job := s.await(s.submit(spec).Id, "an answer", func(job *tuttiv1.Job) bool { return job.Summary.State != tuttiv1.State_STATE_WAITING })
		if job.Summary.State != want || strings.HasSuffix(slurms, "Limit") != (want == tuttiv1.State_STATE_FAILED) {
			t.Errorf("under %v Slurm's job is %s, and the workflow %v; want %v", payer, slurms, job.Summary, want)
		}
		must(s.client.Cancel(s.ctx, job.Summary.Id))(t)
	}
}

func TestBridgeWaitsOutTheSilenceOfAPieceThatMayNotRunAgain(t *testing.T) {
	t.Parallel()
	s := emptyBridgedSite(t)
	s.slurms[ash] = startSlurm(t, "ash")
	s.up(fmt.Sprint("name = 'bridged'\n[policy]\nnode_timeout = '10s'\n", s.table(ash), "[[cluster]]\nname = 'birch'\n[[cluster.nodes]]\nnames = 'birch[1-2]'\ncpus = 1\nmemory = '1G'\n"))
	spec := s.workflow(counted+"echo $$ > script; srun sh -c 'until [ -e enough ]; do sleep 0.1; done'", counted)
	spec.NoRequeue = true
	id := s.submit(spec).Id
	pilot := s.parentOf(s.parentOf(must(strconv.Atoi(s.read("script")))(s)))
	time.Sleep(5 * time.Second) // The lease comes to cover the limit.
	check(t, syscall.Kill(pilot, syscall.SIGSTOP))
	time.Sleep(18 * time.Second)
	check(t, syscall.Kill(pilot, syscall.SIGCONT))
	s.touch("enough")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantOneRun()
}

func TestBridgeStagesInOnEveryNodeBeforeTheStart(t *testing.T) {
	s := newBridgedSite(t, true)
	staging := func(command string, limit float64) uint64 {
		spec := s.workflow(stamp+counted+"cat staged-* | xargs > found", stamp+counted)
		spec.Pieces[0].Script.Prepare, spec.Pieces[0].PrepareLimit = command, limit
		return s.submit(spec).Id
	}
	s.wantFirstStartKept(staging(`sleep 8; echo $(id -un)@$SLURMD_NODENAME > staged-$SLURMD_NODENAME`, 0))
	if found, want := s.read("found"), owner+"@ash1 "+owner+"@ash2"; found != want {
		t.Errorf("the script found %q, want %q", found, want)
	}
	for want, command := range map[string]string{
		"on ash2: exit code 3":     "[ $SLURMD_NODENAME = ash1 ] || { sleep 1; exit 3; }; echo $$ > other; exec sleep 600",
		"it did not end within 5s": "sleep 600",
	} {
		if job := s.finish(staging(command, 5), tuttiv1.State_STATE_FAILED); !strings.Contains(job.Summary.Reason, want) {
			t.Errorf("the reason is %q, want %q", job.Summary.Reason, want)
		}
		s.nothingLeft()
	}
	s.deathOf(s.pidsIn("other"))
	s.wantOneRun()
}
