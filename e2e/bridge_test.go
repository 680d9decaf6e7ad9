//go:build slurm

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/server/launch"
)

// owner is an account that every Debian has, with no rights in Slurm.
const owner = "games"

// A bridgedSite is a site whose ash, and maybe birch, keep a real Slurm of three nodes.
type bridgedSite struct {
	*site
	slurms map[int]*slurmlocal.Cluster
}

func startSlurm(t *testing.T, name string, settings ...string) *slurmlocal.Cluster {
	check(t, slurmlocal.Check())
	awaitSlot(t)
	c := must(slurmlocal.Start(t.Context(), name, 3, settings...))(t)
	t.Cleanup(func() {
		if t.Failed() {
			keep(t, filepath.Dir(c.Conf))
		}
		check(t, c.Stop())
	})
	return c
}

// emptyBridgedSite has nothing running yet.
func emptyBridgedSite(t *testing.T) *bridgedSite {
	return &bridgedSite{site: emptySite(t, 5*time.Minute, openFolder(t)), slurms: map[int]*slurmlocal.Cluster{}}
}

// table returns a Slurm cluster's part of the site file.
func (s *bridgedSite) table(group int) string {
	return s.slurms[group].SiteTable() + fmt.Sprintf("program = %q\n", filepath.Join(s.work, "tutti"))
}

func newBridgedSite(t *testing.T, mixed bool, settings ...string) *bridgedSite {
	t.Parallel()
	s, text := emptyBridgedSite(t), "name = 'bridged'\n"
	for group, name := range []string{ash: "ash", birch: "birch"} {
		if group == birch && mixed {
			text += "[[cluster]]\nname = 'birch'\n[[cluster.nodes]]\nnames = 'birch[1-3]'\ncpus = 1\nmemory = '1G'\n"
		} else if name != "" {
			s.slurms[group] = startSlurm(t, name, settings...)
			text += s.table(group)
		}
	}
	s.up(text)
	return s
}

func (s *bridgedSite) workflow(scripts ...string) *tuttiv1.JobSpec {
	spec := s.spec(2, 3*time.Minute, scripts...)
	spec.User = owner
	return spec
}

func (s *bridgedSite) slurm(group int, command ...string) string {
	s.Helper()
	return strings.TrimSpace(must(s.slurms[group].Run(command[0], command[1:]...))(s))
}

// reservation waits until ash has one of the bridge's, and returns its name.
func (s *bridgedSite) reservation() (name string) {
	s.eventually("a reservation", func() bool {
		left, _ := s.slurms[ash].Leftovers() // The controller may be down.
		for _, word := range left {
			if rest, ok := strings.CutPrefix(word, "ReservationName="); ok {
				name = rest
			}
		}
		return name != ""
	})
	return name
}

// nothingLeft waits until the bridges have nothing in Slurm, and returns when that was.
func (s *bridgedSite) nothingLeft() time.Time {
	s.Helper()
	return s.eventually("Slurm to be rid of the bridge's jobs and reservations", func() bool {
		for _, c := range s.slurms {
			if left, err := c.Leftovers(); left != nil || err != nil {
				return false
			}
		}
		return true
	})
}

// stamp is a script that leaves the time of its start in a file.
const stamp = "date +%s.%N > start-$TUTTI_PIECE\n"

func (s *bridgedSite) wantJointStart(job *tuttiv1.Job) {
	s.Helper()
	var promised float64
	for _, event := range job.History {
		if event.Start != 0 {
			promised = event.Start
		}
	}
	for piece := range job.Spec.Pieces {
		started := must(strconv.ParseFloat(s.read(fmt.Sprint("start-", piece)), 64))(s)
		s.within(fmt.Sprint("the start of piece ", piece), timeOf(promised), timeOf(started), startWindow)
	}
}

func TestBridgeRunsAPieceAsItsOwnersSlurmJob(t *testing.T) {
	s := newBridgedSite(t, false)
	script := stamp + `echo $(id -un) $SLURM_JOB_ID $(srun printenv SLURMD_NODENAME | sort) "$SLURM_JOB_NAME" > said-$TUTTI_PIECE` + "\n"
	spec := s.workflow(script, script+"while [ ! -e said-0 ]; do sleep 0.1; done; sleep 2; exit 3")
	spec.Name = `--wrap=x; $(touch /tmp/x) | 'a' "b" #SBATCH`
	job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_FAILED)
	s.wantJointStart(job)
	if job.ExitCode != 3 {
		t.Errorf("the exit code is %d", job.ExitCode)
	}
	s.nothingLeft()
	for group, want := range map[int]string{ash: "COMPLETED", birch: "FAILED"} {
		id := s.slurm(group, "squeue", "--noheader", "--states="+want, "--user="+owner, "--format=%i")
		name := s.slurms[group].Name
		if got, want := s.read(fmt.Sprint("said-", group-1)), fmt.Sprintf("%s %s %s1 %s2 %s", owner, id, name, name, spec.Name); got != want {
			t.Errorf("the script said %q, want %q", got, want)
		}
	}
}

func TestBridgePassesSignalsAndWarningsToSlurmsTasks(t *testing.T) {
	s := newBridgedSite(t, true)
	spec := s.workflow(`srun sh -c 'for signal in USR1 USR2; do trap "echo > $signal-$SLURM_PROCID" $signal; done
echo > up-$SLURM_PROCID; while :; do sleep 0.1; done'`, "true")
	spec.Pieces[0].Script.Warning = &tuttiv1.Warning{Signal: &tuttiv1.Signal{Number: int32(syscall.SIGUSR2)}, Before: spec.Limit - 15}
	id := s.submit(spec).Id
	s.read("up-0")
	s.read("up-1")
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	must(s.client.Signal(s.ctx, &tuttiv1.SignalRequest{Id: id, Signal: &tuttiv1.Signal{Number: int32(syscall.SIGUSR1)}}))(t)
	for _, name := range []string{"USR1-0", "USR1-1", "USR2-0", "USR2-1"} {
		s.read(name)
	}
}

func TestBridgeStartsBesideATuttiCluster(t *testing.T) {
	s := newBridgedSite(t, true)
	s.wantJointStart(s.finish(s.submit(s.workflow(stamp, stamp)).Id, tuttiv1.State_STATE_COMPLETED))
	s.nothingLeft()
}

func TestBridgeWaitsBehindHigherJobsAndMovesUp(t *testing.T) {
	s := newBridgedSite(t, false)
	wide := func(script string) {
		s.slurm(ash, "sbatch", "--nodes=3", "--time=10", "--chdir="+s.work, "--output=/dev/null", "--wrap="+script)
	}
	wide("echo > first; while [ ! -e enough ]; do sleep 0.1; done")
	s.read("first")
	wide("date +%s.%N > higher; sleep 2")
	id := s.submit(s.workflow(stamp, stamp)).Id
	promised := s.await(id, "a promise", inState(tuttiv1.State_STATE_PROMISED)).Summary
	if wait := time.Until(timeOf(promised.Start)); wait < 19*time.Minute || wait > 24*time.Minute {
		t.Errorf("behind two jobs of 10 minutes, it was promised a start in %v", wait)
	}
	s.touch("enough")
	s.wantJointStart(s.finish(id, tuttiv1.State_STATE_COMPLETED))
	if s.read("higher") > s.read("start-0") {
		t.Error("it started before the higher job")
	}
	s.nothingLeft()
}

func TestBridgeRanksByTheOwnersPriority(t *testing.T) {
	s := newBridgedSite(t, false, "PriorityType=priority/multifactor", "PriorityWeightJobSize=10000", "PriorityFavorSmall=YES")
	sbatch := []string{"sbatch", "--nodes=3", "--chdir=" + s.work, "--output=/dev/null"}
	s.slurm(ash, append(sbatch, "--time=10", "--wrap=echo > first; sleep 600")...)
	s.read("first")
	s.slurm(ash, append(sbatch, "--time=600", "--wrap=true")...)
	promised := s.await(s.submit(s.workflow("true", "true")).Id, "a promise", inState(tuttiv1.State_STATE_PROMISED)).Summary
	if wait := time.Until(timeOf(promised.Start)); wait > 12*time.Minute {
		t.Errorf("it outranks the wide job that came first, and was promised a start in %v", wait)
	}
}

func TestBridgeRefusesWhatSlurmCouldNeverRun(t *testing.T) {
	s := newBridgedSite(t, true)
	for want, change := range map[string]func(*tuttiv1.JobSpec){
		"ash has 3":            func(spec *tuttiv1.JobSpec) { spec.Pieces[0].Nodes = 4 },
		"over the partition's": func(spec *tuttiv1.JobSpec) { spec.Limit = 2 * 86400 },
		"no account named":     func(spec *tuttiv1.JobSpec) { spec.User = "-root,x" },
	} {
		spec := s.workflow("true", "true")
		change(spec)
		if job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_FAILED); !strings.Contains(job.Summary.Reason, want) {
			t.Errorf("the reason is %q, want %q", job.Summary.Reason, want)
		}
	}
	if _, err := s.client.Submit(s.ctx, s.workflow("true")); err == nil || !strings.Contains(err.Error(), "sbatch") {
		t.Errorf("an ordinary job got %v", err)
	}
	booking := s.workflow("true", "true")
	booking.Book, booking.Begin = true, float64(time.Now().Add(time.Hour).Unix())
	if _, err := s.client.Submit(s.ctx, booking); err == nil || !strings.Contains(err.Error(), "cannot be booked there") {
		t.Errorf("a booking got %v", err)
	}
	for _, size := range []string{"--nodes=1 --time=1", "--ntasks=1"} {
		script := writeFile(t, "job.sh", "#!/bin/sh\n#SBATCH -M birch "+size+"\n#SBATCH hetjob\n#SBATCH -M ash "+size+"\nsrun true\n")
		if output, err := s.tuttisSbatch(script); err == nil || !strings.Contains(string(output), "each piece has its own script") {
			t.Errorf("a hetjob got %v: %s", err, output)
		}
	}
	s.nothingLeft()
}

func (s *bridgedSite) tuttisSbatch(args ...string) ([]byte, error) {
	cmd := exec.Command(filepath.Join(s.work, "tutti"), args...)
	cmd.Args[0], cmd.Dir, cmd.Env = "sbatch", s.work, []string{"TUTTI_CREDENTIAL=" + s.Folder.Credential()}
	return cmd.CombinedOutput()
}

func TestBridgeIsPassedOverByAnSbatchThatNamesNoCluster(t *testing.T) {
	s := newBridgedSite(t, true)
	if output, err := s.tuttisSbatch("--time=1", "--wrap=echo $TUTTI_CLUSTER > where"); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	if where := s.read("where"); where != "birch" {
		t.Errorf("it ran on %s", where)
	}
}

func TestBridgeNamesEachSettingThatItLacks(t *testing.T) {
	t.Parallel()
	c := startSlurm(t, "ash", "SchedulerType=sched/builtin", "OverTimeLimit=UNLIMITED")
	text := "name = 'x'\n" + c.SiteTable() + "partition = 'bath'\n"
	_, err := launch.Up(t.Context(), launch.Options{Dir: t.TempDir(), SiteFile: writeFile(t, "site.toml", text), Test: true})
	for _, want := range []string{`no partition "bath", only batch`, "SchedulerType=sched/backfill", "OverTimeLimit=UNLIMITED"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error lacks %q: %v", want, err)
		}
	}
}

func TestBridgeLeavesAJobThatItDidNotMake(t *testing.T) {
	s := newBridgedSite(t, true)
	promised := s.promise(s.workflow("true", "true"), 4*time.Minute)
	name := s.reservation()
	squatter := s.slurm(ash, "sbatch", "--parsable", "--uid="+owner, "--reservation="+name, "--time=1", "--output=/dev/null", "--wrap=true")
	must(s.client.Cancel(s.ctx, promised.Id))(t)
	cancelled := time.Now()
	s.within("freeing the nodes", cancelled, s.eventually("the reservation to end", func() bool {
		_, err := s.slurms[ash].Run("scontrol", "create", "reservation", "Users=root", "Nodes=ALL", "StartTime=now+120", "Duration=10")
		return err == nil
	}), aloneLimit)
	if state := s.slurm(ash, "squeue", "--noheader", "--jobs="+squatter, "--format=%T"); state != "PENDING" {
		t.Errorf("the owner's other job is %s", state)
	}
}
