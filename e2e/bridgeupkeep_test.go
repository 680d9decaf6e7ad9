//go:build slurm

package e2e

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
)

// keepsItsReservation watches that of the only workflow for a while.
func (s *bridgedSite) keepsItsReservation(length time.Duration) {
	s.Helper()
	for name, began := s.reservation(), time.Now(); time.Since(began) < length; time.Sleep(time.Second / 2) {
		var deadline int64
		_, _ = fmt.Sscan(s.slurm(ash, "squeue", "--noheader", "--user=root", "--name="+name[:len("tutti-01234567-")]+"pulse", "--format=%k"), &deadline) // Zero will do.
		if deadline < time.Now().Unix() || !strings.Contains(s.slurm(ash, "scontrol", "show", "reservation"), name) {
			s.Fatalf("after %v the pulse has stopped, or the reservation has gone", time.Since(began))
		}
	}
}

func TestBridgeKeepsItsPromisesWhileSlurmsDatabaseHangs(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.Accounting, "AccountingStorageEnforce=limits", "PartitionName=other Nodes=ALL QOS=normal")
	s.addToAccounts(1, "add account land", "add user "+owner+" account=land")
	s.promise(s.workflow("true", "true"), 15*time.Minute)
	s.signal("slurmdbd", syscall.SIGSTOP)
	defer s.signal("slurmdbd", syscall.SIGCONT)
	s.keepsItsReservation(55 * time.Second)
}

func TestBridgeKeepsItsPromisesWhileSlurmsQueueIsFull(t *testing.T) {
	const most = 10
	s := newBridgedSite(t, true, fmt.Sprint("MaxJobCount=", most+1)) // Slurm stays below that.
	s.promise(s.workflow("true", "true"), 15*time.Minute)
	for len(strings.Fields(s.slurm(ash, "squeue", "--noheader", "--states=all", "--format=%i"))) < most {
		s.queue("--hold")
	}
	check(t, s.kill(ash, "leader")()) // A new one calls for a reaper at once.
	s.keepsItsReservation(30 * time.Second)
}

func TestBridgeRunsAPieceInAnotherPartitionWhileItsOwnIsClosed(t *testing.T) {
	s := newBridgedSite(t, true, "PartitionName=other Nodes=ALL")
	s.slurm(ash, "scontrol", "update", "PartitionName=batch", "State=INACTIVE")
	check(t, s.kill(ash, trace.AllReplicas)()) // The bridge reads Slurm's settings afresh.
	waits := s.submit(s.workflow("true", "true")).Id
	s.finish(s.submit(s.charged("true", 1, "", "other", "")).Id, tuttiv1.State_STATE_COMPLETED)
	s.promise(s.charged("true", 1, "", "other", ""), 15*time.Minute)
	s.awaitReaper()
	s.eventually("the reason", func() bool { return strings.Contains(must(s.client.Get(s.ctx, waits))(t).Summary.Reason, "INACTIVE") })
}

func TestBridgeLetsNoGuessAtItsLeadFailADeadline(t *testing.T) {
	s := newBridgedSite(t, true, "Prolog=/bin/true", "Epilog=/bin/true")
	spec := s.workflow(stamp, stamp)
	spec.Deadline = float64(time.Now().Add(10 * time.Minute).Unix())
	s.wantFirstStartKept(s.submit(spec).Id)
}

func TestBridgeKnowsThatAPieceElsewhereIsLonger(t *testing.T) {
	home, coast, _ := newBridgedHost(t, "Prolog=/bin/true", "Epilog=/bin/true")
	spec := home.across(coast, "true", "true")
	spec.Limit, spec.Pieces[1].Limit = 600, 300
	spec.Deadline = float64(time.Now().Add(home.ahead + 14*time.Minute).Unix())
	home.finish(home.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeKnowsAGuestsDeadline(t *testing.T) {
	home, coast, _ := newBridgedHost(t, "Prolog=/bin/true", "Epilog=/bin/true")
	spec := home.across(coast, "true", "true")
	spec.Deadline = float64(time.Now().Add(home.ahead + 10*time.Minute).Unix())
	home.finish(home.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeLeavesAJobThatOnlyHasAPilotsName(t *testing.T) {
	s := newBridgedSite(t, true)
	id := s.running(s.workflow("squeue --noheader --jobs=$SLURM_JOB_ID --format=%j > named; mv named name; "+untilEnd, untilEnd)).Summary.Id
	other := s.slurm(ash, "sbatch", "--parsable", "--uid="+owner, "--chdir="+s.work, "--time=1", "--job-name="+s.read("name"), "--wrap=sleep 5; echo yes > whole")
	s.eventually("its end", func() bool { return s.slurm(ash, "squeue", "--noheader", "--jobs="+other) == "" })
	must(os.Stat(filepath.Join(s.work, "whole")))(t)
	other = s.slurm(ash, "sbatch", "--parsable", "--uid="+owner, "--chdir=/", "--output=/dev/null", "--time=1", "--job-name="+s.read("name"), "--wrap=sleep 5; touch "+s.work+"/also")
	s.eventually("the end of one with its folder too", func() bool { return s.slurm(ash, "squeue", "--noheader", "--jobs="+other) == "" })
	must(os.Stat(filepath.Join(s.work, "also")))(t)
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeReadsOutputThatOnlyANodeHas(t *testing.T) {
	t.Parallel()
	s := emptyBridgedSite(t)
	scratch := filepath.Join(s.work, "scratch")
	check(t, os.Mkdir(scratch, 0o755))
	s.slurms[ash] = must(slurmlocal.StartOn(t.Context(), func(string) (string, []string) {
		return "127.0.0.1", []string{"unshare", "--mount", "sh", "-c", `mount -t tmpfs scratch "$0" && exec "$@"`, scratch}
	}, "ash", 3))(t)
	t.Cleanup(func() { check(t, s.slurms[ash].Stop()) })
	s.up("name = 'bridged'\n" + s.table(ash) + "[[cluster]]\nname = 'birch'\n[[cluster.nodes]]\nnames = 'birch[1-3]'\ncpus = 1\nmemory = '1G'\n")
	spec := s.workflow("echo hello; echo yes > said; "+untilEnd, untilEnd)
	spec.Pieces[0].Script.Output = "scratch/log"
	id := s.submit(spec).Id
	s.read("said")
	s.await(id, "its output", func(job *tuttiv1.Job) bool { return len(job.Runs) == 2 && job.Runs[0].Output != "" })
	s.wantFrom(s.visitor("output", "--only-piece", 0, id), 0, "hello\n")
	s.touch("end")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantFrom(s.visitor("output", "--only-piece", 0, id), 1, "only while the piece runs")
}

func TestBridgeAnswersForAPilotThatHasGone(t *testing.T) {
	home, coast, _ := newBridgedHost(t)
	spec := home.across(coast, "echo $TUTTI_HOST_FAR:$TUTTI_PORT_FAR > address; exec sleep 600", "true")
	spec.Limit, spec.Pieces[1].Name = 300, "far"
	both := &spread{facility: home, id: home.submit(spec).Id, told: [][]string{{"", home.read("address")}}}
	home.await(both.id, "the guest's end", func(job *tuttiv1.Job) bool { return len(job.Runs) == 2 && job.Runs[1].Ended != 0 })
	conn, err := net.Dial("tcp", both.told[0][1])
	if errors.Is(err, syscall.ECONNRESET) { // The reset can come before connect has returned.
		return
	}
	check(t, err)
	defer conn.Close()
	deadline, _ := home.ctx.Deadline()
	check(t, conn.SetDeadline(deadline))
	both.isReset(conn)
}

// processesWith returns those of the site's own program that have some words among their arguments.
func (s *bridgedSite) processesWith(words string) (found []int) {
	for _, p := range must(procfs.AllProcs())(s) {
		program, _ := p.Executable() // It may have ended.
		if args, _ := p.CmdLine(); program == filepath.Join(s.work, "tutti") && strings.Contains(strings.Join(args, " "), words) {
			found = append(found, p.PID)
		}
	}
	return found
}

func TestBridgeIsNotTakenForDeadWhereSlurmHidesItsPulse(t *testing.T) {
	s := newBridgedSite(t, true, "PrivateData=jobs")
	spec := s.workflow(stamp, stamp)
	spec.FixedStart = true
	s.submit(spec)
	s.eventually("the guards", func() bool { return len(s.processesWith("pilot guard")) >= 2 })
	time.Sleep(2 * time.Second)
	job, pilot := s.slurm(ash, "squeue", "--noheader", "--states=R", "--format=%i"), s.processesWith("pilot run")[0]
	check(t, syscall.Kill(pilot, syscall.SIGSTOP))
	time.Sleep(11 * time.Second)
	comment := s.slurm(ash, "squeue", "--noheader", "--states=all", "--jobs="+job, "--format=%T %k")
	_ = syscall.Kill(pilot, syscall.SIGCONT) // Slurm may have ended it.
	if !strings.HasPrefix(comment, "RUNNING") {
		t.Errorf("its job is %s", comment)
	}
}

func TestBridgeHasALimitRoundedUpThoughTheControllerRestarts(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow("echo $SLURM_JOB_ID > job; sleep 90", "true")
	spec.Limit = 75
	s.submit(spec)
	job, prefix, minutes := s.read("job"), s.reservation()[:len("tutti-01234567-")], 0
	rounders := func() []int { return s.processesWith(fmt.Sprint(prefix, " ", minutes, " ")) }
	s.eventually("the rounder", func() bool {
		minutes = minutes%2 + 1 // That depends on the wait at the gate.
		return rounders() != nil
	})
	time.Sleep(10 * time.Second) // The lease comes to cover the limit, and Slurm saves its triggers.
	s.kill(ash, trace.AllReplicas)
	s.signal(slurmlocal.Controller, syscall.SIGKILL)
	for _, pid := range rounders() {
		_ = syscall.Kill(pid, syscall.SIGKILL) // A service manager would. It may have ended.
	}
	check(t, s.slurms[ash].Revive(slurmlocal.Controller))
	s.eventually("the next minute", func() bool {
		limit, _ := s.slurms[ash].Run("squeue", "--noheader", "--states=all", "--jobs="+job, "--format=%l") // The controller may not listen yet.
		return strings.TrimSpace(limit) == fmt.Sprint(minutes+1, ":00")
	})
}

func TestBridgeKeepsAStartThoughALowerJobFillsItsAccountsLimit(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.Accounting, "AccountingStorageEnforce=limits")
	s.addToAccounts(1, "add account land GrpJobs=1", "add user "+owner+" account=land")
	s.promise(s.charged("true", 1, "", "", ""), 15*time.Minute)
	lower, wrong := s.queue("--uid="+owner, "--time=60"), error(nil)
	s.eventually("Slurm's answer", func() bool {
		state := s.slurm(ash, "squeue", "--noheader", "--jobs="+lower, "--format=%T %r")
		if strings.HasPrefix(state, "RUNNING") {
			wrong = errors.New("it has the account's one place until after the promised start")
		}
		return wrong != nil || strings.HasSuffix(state, "Limit")
	})
	knownbug.Expect(t, "E74", wrong)
}

func TestBridgeLetsAQOSPassItsPartitionsLimits(t *testing.T) {
	s := newBridgedSite(t, true, slurmlocal.Accounting, "AccountingStorageEnforce=qos", "PartitionName=brief Nodes=ALL MaxTime=1 MaxNodes=1")
	s.addToAccounts(1, "add qos long Flags=PartitionTimeLimit,PartitionMaxNodes", "add account land", "add user "+owner+" account=land qos=normal,long")
	check(t, s.kill(ash, trace.AllReplicas)()) // The bridge reads Slurm's settings afresh.
	s.finish(s.submit(s.charged("true", 2, "", "brief", "normal")).Id, tuttiv1.State_STATE_FAILED)
	s.finish(s.submit(s.charged("true", 2, "", "brief", "long")).Id, tuttiv1.State_STATE_COMPLETED)
}

func TestBridgeKeepsAPilotOnlyUntilALateListenerHasItsBytes(t *testing.T) {
	home, coast, s := newBridgedHost(t)
	spec := home.across(coast, "echo ${TUTTI_LEADS%,*}:$TUTTI_PORT > address; sleep 600", "#!/bin/bash\nhead -c 1000000 /dev/zero > /dev/tcp/${TUTTI_LEADS%,*}/$TUTTI_PORT; echo > sent")
	spec.Limit = 300
	id := home.submit(spec).Id
	coast.read("sent")
	home.await(id, "the sender's exit", func(job *tuttiv1.Job) bool {
		return strings.Contains(job.Summary.Reason, "last bytes have yet to reach")
	})
	heard := make(chan string, 1)
	serveAll(t, must(net.Listen("tcp", home.read("address")))(t), func(conn net.Conn) { heard <- fmt.Sprint(io.Copy(io.Discard, conn)) })
	home.eventually("the message", func() bool { return len(heard) > 0 })
	home.sh.shows(<-heard, "^1000000 <nil>$")
	s.within("freeing the nodes", time.Now(), s.nothingLeft(), time.Minute)
}

func TestBridgeBlamesNoScriptThatIsSignalledJustBeforeItsWatchdog(t *testing.T) {
	s := newBridgedSite(t, true)
	const script = "[ $TUTTI_ATTEMPT = 1 ] || exit 0\n(while kill -0 $$; do :; done; sleep 0.1; kill $PPID) &\nkill $$"
	job := s.await(s.submit(s.workflow(script, "sleep 10")).Id, "its end or its requeue", func(job *tuttiv1.Job) bool { return job.Attempt > 1 || job.Ended != 0 })
	if job.Attempt == 1 {
		t.Errorf("it is %v", job.Summary)
	}
}
