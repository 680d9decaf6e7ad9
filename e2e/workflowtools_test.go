//go:build workflowtools

package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

func TestParslRunsTasksThroughLeadersDeaths(t *testing.T) { driveTool(t, "drive_parsl.py", 3) }

func TestDaskRunsTasksThroughLeadersDeaths(t *testing.T) { driveTool(t, "drive_dask.py", 2) }

func TestSubmititCheckpointsAndResumes(t *testing.T) {
	s, python := toolOnSite(t, "drive_submitit.py")
	check(t, python.Run())
	for _, job := range must(s.client.Jobs(s.ctx, client.Search{}))(t) {
		s.finish(job.Id, tuttiv1.State_STATE_COMPLETED)
	}
}

// toolOnSite returns a new site, and a Python program that will find its commands.
func toolOnSite(t *testing.T, driver string) (*site, *exec.Cmd) {
	tools := os.Getenv("TUTTI_TEST_TOOLS")
	if tools == "" {
		t.Fatal("set TUTTI_TEST_TOOLS to a conda environment with parsl, dask-jobqueue and submitit, as .ci/run does")
	}
	s := newSite(t)
	links, program := t.TempDir(), filepath.Join(t.TempDir(), "tutti")
	for _, args := range [][]string{{"go", "build", "-o", program, "../cmd/tutti"}, {program, "slurm-links", links}} {
		if output, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, output)
		}
	}
	python := exec.CommandContext(s.ctx, filepath.Join(tools, "bin", "python"), must(filepath.Abs(filepath.Join("testdata", driver)))(t))
	python.Dir, python.Stderr = s.work, t.Output()
	python.Env = append(s.slurmEnv(links+":"+filepath.Join(tools, "bin")), "PYTHONDONTWRITEBYTECODE=1")
	return s, python
}

// driveTool runs a Python program that submits a number of jobs, two of them
// workers, and kills ash's leader whenever the program asks.
func driveTool(t *testing.T, driver string, submissions int) {
	s, python := toolOnSite(t, driver)
	requests, replies := bufio.NewScanner(must(python.StdoutPipe())(t)), must(python.StdinPipe())(t)
	check(t, python.Start())

	var workers []string
	restart, kills := func() error { return nil }, 0
	for requests.Scan() {
		if ids, ok := strings.CutPrefix(requests.Text(), "ran in "); ok {
			workers = strings.Fields(ids)
		} else if requests.Text() == "kill the leader" {
			check(t, restart())
			check(t, s.AwaitReady(s.ctx))
			restart, kills = s.kill(ash, trace.Leader), kills+1
			fmt.Fprintln(replies, "done")
		}
	}
	check(t, python.Wait())

	jobs := must(s.client.Jobs(s.ctx, client.Search{}))(t)
	if kills != 3 || len(workers) != 2 || len(jobs) != submissions {
		t.Fatalf("after %d kills, tasks ran in %v, and the site has %v", kills, workers, jobs)
	}
	for _, job := range jobs {
		worker := slices.Contains(workers, fmt.Sprint(job.Id))
		attempt := must(s.client.Peek(s.ctx, job.Id))(t).Attempt
		if attempt != 1 || !jobspec.Finished(job.State) || worker == (job.State == tuttiv1.State_STATE_FAILED) {
			t.Errorf("after %d attempts, the tool left %v", attempt, job)
		}
	}
}
