//go:build slurm

package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
)

// awaitReason fails if the workflow ends first.
func (s *bridgedSite) awaitReason(id uint64, words string) {
	s.Helper()
	s.eventually("a reason with "+words, func() bool {
		job, _ := s.client.Get(s.ctx, id) // It is refused while the bridge is away.
		if job.GetEnded() != 0 {
			s.Fatalf("it is %v", job.Summary)
		}
		return strings.Contains(job.GetSummary().GetReason(), words)
	})
}

func TestBridgeFailsNoPieceUntilItKnowsWhatItsQOSAllows(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.Accounting, "AccountingStorageEnforce=qos", "PartitionName=brief Nodes=ALL MaxTime=1")
	s.addToAccounts(1, "add qos long Flags=PartitionTimeLimit", "add account land", "add user "+owner+" account=land qos=long DefaultQOS=long")
	s.signal("slurmdbd", syscall.SIGSTOP)
	check(t, s.kill(ash, trace.AllReplicas)())
	named, byDefault := s.submit(s.charged("true", 1, "", "brief", "long")).Id, s.submit(s.charged("true", 1, "", "brief", "")).Id
	s.awaitReason(named, "database has yet to say")
	s.signal("slurmdbd", syscall.SIGCONT)
	s.finish(named, tuttiv1.State_STATE_COMPLETED)
	s.finish(byDefault, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeCountsAQOSsFactors(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.Accounting, "AccountingStorageEnforce=safe,qos")
	s.addToAccounts(2, "add qos double LimitFactor=2", "add qos cheap UsageFactor=0.1 Flags=UsageFactorSafe",
		"add account narrow GrpTRES=node=1", "add account poor GrpTRESRunMins=node=5", "add user "+owner+" account=narrow,poor qos=normal,double,cheap")
	check(t, s.kill(ash, trace.AllReplicas)()) // The bridge reads Slurm's settings afresh.
	long := s.charged("true", 1, "poor", "", "cheap")
	long.Limit = 1200
	for _, job := range []*tuttiv1.Summary{s.submit(s.charged("true", 2, "narrow", "", "double")), s.submit(long)} {
		s.finish(job.Id, tuttiv1.State_STATE_COMPLETED)
	}
}

func TestBridgePromisesNothingMoreWhileItHasNoReaper(t *testing.T) {
	t.Parallel()
	s := emptyBridgedSite(t)
	s.slurms[ash] = startSlurm(t, "ash")
	tutti := program(t, `[ $1 = reaper ] && exit 1; exec `+s.work+`/tutti "$@"`)
	s.up("name = 'bridged'\n" + s.slurms[ash].SiteTable() + "program = '" + tutti + "'\n" + ownBirch)
	s.promise(s.workflow("true", "true"), 15*time.Minute)
	time.Sleep(55 * time.Second)
	first := s.submit(s.workflow("true", "true")).Id
	s.awaitReason(first, "runs no reaper")
	must(s.client.Cancel(s.ctx, first))(s)
	check(t, s.kill(ash, trace.AllReplicas)()) // A new leader knows it too.
	s.awaitReason(s.submit(s.workflow("true", "true")).Id, "runs no reaper")
	s.keepsItsReservation(time.Second)
	check(t, os.WriteFile(tutti, []byte("#!/bin/sh\nexec "+s.work+`/tutti "$@"`), 0o755))
	check(t, s.kill(ash, trace.AllReplicas)()) // A new leader calls for one at once.
	s.finish(s.submit(s.workflow("true", "true")).Id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeKeepsAStartOnOtherNodesThanOneThatStaysCompleting(t *testing.T) {
	epilog := program(t, `while [ -e $0-$SLURMD_NODENAME ]; do sleep 0.1; done`)
	t.Parallel()
	s := emptyBridgedSite(t)
	s.slurms[ash] = startSlurm(t, "ash", "Epilog="+epilog)
	s.up("name = 'bridged'\n" + s.table(ash) + "lead = '75s'\n" + ownBirch)
	check(t, os.WriteFile(epilog+"-ash1", nil, 0o644))
	s.slurm(ash, "scontrol", "update", "NodeName=ash3", "State=DRAIN", "Reason=later")
	other := s.slurm(ash, "sbatch", "--parsable", "--nodelist=ash1", "--time=1", "--output=/dev/null", "--wrap=sleep 600")
	s.eventually("its start", func() bool { return s.slurm(ash, "squeue", "--noheader", "--states=R") != "" })
	spec := s.workflow(stamp, stamp)
	spec.FixedStart = true
	id := s.submit(spec).Id
	start := timeOf(s.await(id, "a promise", inState(tuttiv1.State_STATE_PROMISED)).Summary.Start)
	s.slurm(ash, "scontrol", "update", "NodeName=ash3", "State=RESUME")
	time.Sleep(time.Until(start.Add(-70 * time.Second)))
	s.slurm(ash, "scancel", "--quiet", other)
	s.wantFirstStartKept(id)
}

// plugIn restarts ash's controller with a job_submit plug-in, which runs some Lua for each job.
func (s *bridgedSite) plugIn(lua string) {
	c := s.slurms[ash]
	text := "function slurm_job_modify() return slurm.SUCCESS end\nfunction slurm_job_submit(job)\n" + lua + "\nreturn slurm.SUCCESS end\n"
	check(s, os.WriteFile(filepath.Join(filepath.Dir(c.Conf), "job_submit.lua"), []byte(text), 0o644))
	check(s, os.WriteFile(c.Conf, append(must(os.ReadFile(c.Conf))(s), "JobSubmitPlugins=lua\n"...), 0o644))
	s.signal(slurmlocal.Controller, syscall.SIGKILL)
	check(s, c.Revive(slurmlocal.Controller))
}

func TestBridgeFailsAPieceThatItsPartitionRefusesAndGivesAPluginsReason(t *testing.T) {
	s := newBridgedSite(t, true, "PartitionName=kept Nodes=ALL ReqResv=YES", "PartitionName=vetted Nodes=ALL")
	s.plugIn(`if job.partition == "vetted" then slurm.log_user("ask the desk"); return slurm.ERROR end`)
	s.finish(s.submit(s.charged("true", 1, "", "kept", "")).Id, tuttiv1.State_STATE_FAILED)
	s.awaitReason(s.submit(s.charged("true", 1, "", "vetted", "")).Id, "ask the desk")
}

func TestBridgeSaysHowAPluginHasMadeItsJobsUseless(t *testing.T) {
	s := newBridgedSite(t, true, "PartitionName=held Nodes=ALL", "PartitionName=loose Nodes=ALL")
	s.plugIn(`if job.partition == "held" then job.priority = 0 end
if job.partition == "loose" and job.reservation then job.reservation = "" end`)
	loose := s.submit(s.charged("true", 1, "", "loose", "")).Id
	if job := s.finish(s.submit(s.charged("true", 1, "", "held", "")).Id, tuttiv1.State_STATE_FAILED); !strings.Contains(job.Summary.Reason, "holds its jobs") {
		t.Errorf("it failed with %q", job.Summary.Reason)
	}
	s.awaitReason(loose, "out of their reservations")
}

func TestBridgeWorksWithANewPluginThatEditsScriptsAndRefusesRoot(t *testing.T) {
	s := newBridgedSite(t, true)
	s.plugIn(`if job.account == nil then return slurm.ESLURM_INVALID_ACCOUNT end
if job.script then job.script = string.gsub(job.script, "\n", "\nexport SITE=1\n", 1) end`)
	s.finish(s.submit(s.charged("true", 1, "lab", "", "")).Id, tuttiv1.State_STATE_COMPLETED)
	s.nothingLeft()
}

func TestBridgeWorksWithAPluginThatChangesFolders(t *testing.T) {
	s := newBridgedSite(t, true)
	s.plugIn(`job.work_dir = "/tmp"`)
	id := s.submit(s.workflow("true", "true")).Id
	s.await(id, "its end", func(job *tuttiv1.Job) bool {
		check(t, s.flood())
		return job.Ended != 0
	})
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.nothingLeft()
}
