package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/frontend/slurm"
	"tutti/internal/lab/trace"
)

func (s *site) slurmEnv(path string) []string {
	return []string{"PATH=" + path + ":/usr/bin:/bin", "HOME=" + s.work, "TUTTI_CREDENTIAL=" + s.Folder.Credential()}
}

// slurmShell returns a way to run a command line that has Slurm's commands.
func (s *site) slurmShell() func(line string) (stdout string, code int) {
	links := s.TempDir()
	check(s, slurm.Link(links, must(os.Executable())(s)))
	check(s, os.WriteFile(filepath.Join(s.work, "job.sh"), []byte("#!/bin/sh\n#SBATCH -t 10 -J script\nsleep 600\n"), 0o600))
	return func(line string) (string, int) {
		shell := exec.CommandContext(s.ctx, "/bin/sh", "-c", line)
		shell.Dir, shell.Env, shell.Stderr = s.work, s.slurmEnv(links), s.Output()
		output, err := shell.Output()
		if _, exited := errors.AsType[*exec.ExitError](err); !exited {
			check(s, err)
		}
		return string(output), shell.ProcessState.ExitCode()
	}
}

func TestSlurmsCommandsFollowJobsToTheirEnds(t *testing.T) {
	s := newSite(t)
	run := s.slurmShell()
	for _, step := range []struct {
		line, want string
		code       int
	}{
		{"sbatch -W -p ash -t 1 --wrap 'printf $SLURMD_NODENAME >node; exit 3'", "Submitted batch job 1000001001\n", 3},
		{"sbatch --parsable -M ash -N4 --mem 1G <job.sh", "1000002001;ash\n", 0},
		{"until [ $(squeue -h -j 1000002001 -o %t) = R ]; do sleep 0.1; done; squeue -h -o '%j %l %R %C'", "script 10:00 ash[1-4] 16\n", 0},
		{"sbatch --test-only -p birch -d afterok:1000002001 job.sh 2>&1", "sbatch: Job 0 has no start yet: it waits for afterok:1000002001\n", 0},
		{"sbatch --test-only -H -p ash : -p birch job.sh 2>&1", "sbatch: Job 0 has no start yet: it is held\n", 0},
		{"sbatch -Q -p ash -a 1-5%2 job.sh && sbatch -p ash : -p birch job.sh", "Submitted batch job 1000001000\n", 0},
		{"scancel 1000003001_4 && scontrol hold 1000003001_5 1000001000 && squeue -h -t PD -o '%i %P'", "1000001000+0 ash\n1000003001_[1-3%2] ash\n1000003001_5 ash\n1000001000+1 birch\n", 0},
		{"scontrol release 1000003001_5 && squeue -h -j 1000003001 -o %i", "1000003001_[1-3,5%2]\n", 0},
		{"scancel 1000001000+1", "", 1},
		{"squeue -h -j 1000002001,1000003001_1 -o '%i %m %Z' | sed \"s|$HOME|~|\"", "1000003001_1 0 ~\n1000002001 1G ~\n", 0},
		{"sinfo -h -o '%P %t %N %F'", "ash* alloc ash[1-4] 4/0/0/4\nbirch idle birch[1-4] 0/4/0/4\n", 0},
		{"scontrol show job 1000002001 | grep -o 'JobState=[A-Z]*'", "JobState=RUNNING\n", 0},
		{"scancel --me -t PD && squeue -h -o %i", "1000002001\n", 0},
		{"scancel -n script && scancel 1000002001 999999 && squeue -h -j 1000002001", "", 0},
		{"squeue -h -t all -j 1000001001,1000002001,1000003001_4 -o '%i %t' -S i", "1000001001 F\n1000002001 CA\n1000003001_4 CA\n", 0},
		{"sacct -XnP -S now-1hour --name wrap -o JobID,State,ExitCode,NodeList | sed s/$(cat node)/ITS_NODE/", "1000001001|FAILED|3:0|ITS_NODE\n", 0},
		{"sacct -XnP -s CA -S now-1hour -o JobID,AllocNodes | head -n 2", "1000002001|4\n1000003001_1|0\n", 0},
		{"squeue -j 999999", "", 1},
	} {
		if got, code := run(step.line); got != step.want || code != step.code {
			t.Fatalf("%s\nprinted %q and exited %d, want %q and %d", step.line, got, code, step.want, step.code)
		}
	}
}

func TestSlurmsListingsFailWhileAClusterIsLost(t *testing.T) {
	s := newSite(t)
	run := s.slurmShell()
	run("sbatch -p ash job.sh; sbatch -p birch job.sh")
	s.await(1000001001, "a start", inState(tuttiv1.State_STATE_RUNNING))
	restart := s.kill(birch, trace.AllReplicas)
	lines := []string{"squeue", "squeue -t all --me", "squeue -j 1000001001,1000001002", "sacct -X", "sacct -j 1000001001,1000001002", "sinfo", "scancel 1000001002", "sbatch -p birch job.sh"}
	if got, _ := run("(" + strings.Join(lines, "; echo $?) & (") + "; echo $?) & wait"); got != strings.Repeat("1\n", len(lines)) {
		t.Errorf("the commands and their exit codes gave %q", got)
	}
	if got, code := run("sacct -nP -j 1000001001 -o State"); got != "RUNNING\n" || code != 0 {
		t.Errorf("a job on the other cluster gave %q and %d", got, code)
	}
	check(t, restart())
	if jobs := must(s.client.List(s.ctx, client.Filter{}))(t); len(jobs) != 2 {
		t.Errorf("jobs = %v", jobs)
	}
}

func TestAListingsPiecesHaveNoScripts(t *testing.T) {
	s := newSite(t)
	array := s.spec(2, time.Minute, "secret")
	array.Array = &tuttiv1.Array{Indices: "1-2"}
	ids := []uint64{s.submit(s.spec(2, time.Minute, "secret")).Id, s.submit(array).Id}
	jobs := must(s.client.List(s.ctx, client.Filter{IDs: ids, Pieces: true}))(t)
	if len(jobs) != 3 || slices.ContainsFunc(jobs, func(job *tuttiv1.Summary) bool { return job.Piece.GetNodes() != 2 || job.Piece.Script != nil }) {
		t.Errorf("jobs = %v", jobs)
	}
}

// Each client submits jobs that end at once, and so cross from the queue to the
// history while it lists them.
func TestNoJobLooksAbsentOrDoubledWhileLeadersDie(t *testing.T) {
	s := newSite(t)
	run := s.slurmShell()
	killing, stop := context.WithCancel(s.ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	for i, listing := range []string{"squeue -h -t all -o %A -n", "sacct -XnP -S now-1hour -o JobIDRaw --name", "squeue -h -t all -o %i --me -n", "sacct -nP -S yesterday -o JobID --name"} {
		clients.Go(func() {
			var acknowledged []string
			for killing.Err() == nil || len(acknowledged) == 0 {
				id, code := run(fmt.Sprintf("sbatch --parsable -t 1 -p %s -J c%d --wrap true", s.Config.Clusters[i%2].Name, i))
				acknowledged = append(acknowledged, strings.TrimSpace(id))
				listed, listCode := run(fmt.Sprintf("%s c%d", listing, i))
				slices.Sort(acknowledged)
				if code != 0 || listCode != 0 || !slices.Equal(slices.Sorted(strings.FieldsSeq(listed)), acknowledged) {
					t.Errorf("with exit codes %d and %d, %s gave %q after %v", code, listCode, listing, listed, acknowledged)
					return
				}
			}
			t.Logf("%s: %d jobs", listing, len(acknowledged))
		})
	}
	for _, group := range []int{ash, birch, parent, ash} {
		time.Sleep(300 * time.Millisecond)
		restart := s.kill(group, trace.Leader)
		time.Sleep(time.Second)
		check(t, restart())
		check(t, s.AwaitReady(s.ctx))
	}
}

func TestSlurmsCommandsFindAClusterThatIsNewerThanTheCredential(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", smallSite+elm+"gpus = 1\n[[account]]\nname = \"lab\"\nusers = [\"ann\"]\n"))
	run := s.slurmShell()
	for _, step := range [][2]string{
		{"sbatch --parsable --gres gpu:1 -H job.sh", "1000001003\n"},
		{"squeue -h -o %i", "1000001003\n"},
		{"squeue -h -p elm -o %i", "1000001003\n"},
		{"squeue -h -M all -o %i", "1000001003\n"},
		{"SLURM_CLUSTERS=, squeue -h -o %i", "1000001003\n"},
		{"sinfo -h -o %R", "ash\nbirch\nelm\n"},
		{"sacctmgr -nP list user ann format=cluster", "ash\nbirch\nelm\n"},
	} {
		if got, code := run("export TUTTI_CREDENTIAL=" + filepath.Join(sh.home, "ann.pem") + "; " + step[0]); got != step[1] || code != 0 {
			t.Errorf("%s exited %d and printed %q, want %q", step[0], code, got, step[1])
		}
	}
	sh.shows(sh.run(0, "drain", "elm1,ash1"), "elm1 on elm", "ash1 on ash")
}
