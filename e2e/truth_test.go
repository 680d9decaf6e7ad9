package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/knownbug"
	"tutti/internal/upkeep/folder"
)

func TestOutputIsNotThatOfARecentLocalFile(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Hour, "echo from the job")
	spec.Pieces[0].Script.Output = "log"
	id := s.submit(spec).Id
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	for _, local := range []string{"echo stale", "true"} {
		cmd := s.apart(s.visitor("output", id))
		for i, word := range cmd.Args {
			cmd.Args[i] = strings.NewReplacer("-d yesterday", "", "echo stale", local).Replace(word)
		}
		s.wantFrom(cmd, 0, "from the job")
	}
}

func TestReportsOfAJobThatIsCancelledAfterRequeues(t *testing.T) {
	t.Parallel()
	for pieces := 1; pieces <= 2; pieces++ {
		t.Run(fmt.Sprint(pieces), func(t *testing.T) {
			s := newSite(t)
			const script = `trap 'sleep 3; exit 1' TERM; echo run $TUTTI_ATTEMPT; echo >began$TUTTI_ATTEMPT-$TUTTI_PIECE; sleep 600 & wait`
			spec := s.spec(1, time.Hour, []string{script, script}[:pieces]...)
			spec.Pieces[0].Script.Output, spec.Pieces[0].Script.Patterns = "on-%N", true
			id := s.submit(spec).Id
			for i, verb := range []string{"requeue", "requeuehold"} {
				for piece := range pieces {
					s.read(fmt.Sprint("began", i+1, "-", piece))
				}
				s.await(id, "its start", inState(tuttiv1.State_STATE_RUNNING))
				s.says(0, "scontrol", verb, fmt.Sprint(id))
			}
			s.await(id, "the hold", func(job *tuttiv1.Job) bool { return job.Attempt-job.FalseStarts > 2 })
			must(s.client.Cancel(s.ctx, id))(t)
			job := s.finish(id, tuttiv1.State_STATE_CANCELLED)
			s.wantFrom(s.visitor("output", "--only-piece=0", id), 0, "run 2")
			if len(job.Summary.Cpus) != pieces {
				t.Fatalf("it has the CPUs %v", job.Summary.Cpus)
			}
			recorded, shown := 0.0, 0.0
			for _, event := range job.History {
				for _, seconds := range event.NodeSeconds {
					recorded += seconds
				}
			}
			for piece, cpus := range job.Summary.Cpus {
				for word := range strings.FieldsSeq(s.says(0, "sacct", "-nPD", "-j", fmt.Sprint(id, "+", piece), "-o", "CPUTimeRAW")) {
					shown += must(strconv.ParseFloat(word, 64))(t) / float64(cpus)
				}
			}
			// Each of the two runs is in whole seconds.
			if billed := job.Summary.NodeSeconds; math.Abs(shown-billed) > 2*float64(pieces) || math.Abs(recorded-billed) > 1 {
				t.Errorf("it is billed %v node-seconds; its history has %v, and sacct %v", billed, recorded, shown)
			}
		})
	}
}

func TestAMachinesNameFindsWhatRunsOnItsSlices(t *testing.T) {
	s := newSiteFrom(t, slicedInto(4))
	job, workflow := s.running(small(1, 50*time.Second, "ash")), s.running(small(1, 50*time.Second, "ash", "birch"))
	for _, id := range []uint64{job.Summary.Id, workflow.Summary.Id} {
		s.wantFrom(s.atLogin("squeue", "-h", "-w", "ash[1-4]", "-o", "%A"), 0, fmt.Sprint(id))
	}
}

func TestATerminalFromOutsideIsRefusedForSeveralTasks(t *testing.T) {
	s := newSite(t)
	id := strings.TrimSpace(s.says(0, "sbatch", "--parsable", "-p", "ash", "-t", "9", "-n2", "--wrap", "sleep 600"))
	s.await(must(strconv.ParseUint(id, 10, 64))(t), "its start", inState(tuttiv1.State_STATE_RUNNING))
	s.wantFrom(s.atLogin("srun", "--jobid", id, "--pty", "true"), 1, "--pty is for one task")
	s.says(0, "srun", "--jobid", id, "-n1", "--pty", "true")
}

func TestOneKeyMakesOneJobOnTheWholeSite(t *testing.T) {
	s := newSite(t)
	for key := range 20 {
		specs := []*tuttiv1.JobSpec{s.spec(1, time.Minute, "true"), s.spec(1, time.Minute, "true"), s.spec(1, time.Minute, "true", "true")}
		specs[1].Pieces[0].Cluster = "birch"
		errs := make([]error, len(specs))
		var all sync.WaitGroup
		for i, spec := range specs {
			spec.Key, spec.Begin = fmt.Sprint(key), float64(time.Now().Add(time.Hour).Unix())
			all.Go(func() {
				if i == key%4 {
					errs[i] = s.client.SubmitBatch(s.ctx, specs[i:i+1])[0].Err
				} else {
					_, errs[i] = s.client.Submit(s.ctx, spec)
				}
			})
		}
		all.Wait()
		if left := slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, client.ErrRefused) }); len(left) != 1 || left[0] != nil {
			t.Fatalf("of three jobs with one key, those that were not refused gave %v", left)
		}
	}
}

func TestOutputOfASilentNodeIsPrintedOnlyFromTheVeryFileThatItWrote(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Hour, "echo from the job")
	spec.Pieces[0].Script.Output = "log"
	id := s.submit(spec).Id
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	for _, agent := range folder.Agents(s.Config, ash) {
		must(s.Die(agent))(t)
	}
	cmd := s.apart(s.visitor("output", id))
	for i, word := range cmd.Args {
		cmd.Args[i] = strings.ReplaceAll(word, "-d yesterday", "")
	}
	var said strings.Builder
	cmd.Stderr = &said
	if printed, err := cmd.Output(); err == nil || len(printed) > 0 || !strings.Contains(said.String(), "not known to be the file that the job wrote") {
		t.Errorf("it printed %q, said %q, and gave %v", printed, said.String(), err)
	}
	if all, err := s.visitor("output", id).CombinedOutput(); err != nil || string(all) != "from the job\n" {
		t.Errorf("with a shared folder it printed %q, and gave %v", all, err)
	}
}

func TestKnownSacctLacksRunsThatAHistoryHasDropped(t *testing.T) {
	const runs = 20
	s := newSite(t)
	id := s.submit(simulated(1, time.Hour, "ash")).Id
	for run := range uint32(runs) {
		s.await(id, "a start", func(job *tuttiv1.Job) bool {
			return job.Summary.State == tuttiv1.State_STATE_RUNNING && job.Attempt-job.FalseStarts > run
		})
		s.says(0, "scontrol", "requeue", fmt.Sprint(id))
	}
	var wrong error
	if rows := strings.Count(s.says(0, "sacct", "-nPD", "-j", fmt.Sprint(id), "-o", "Cluster"), "ash\n"); rows < runs {
		wrong = fmt.Errorf("it has %d rows for %d runs", rows, runs)
	}
	knownbug.Expect(t, "E33", wrong)
}

func TestOutputOutlastsARestartOfTheAgentUnderAWaitingReader(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Minute, "seq 500000")
	spec.Pieces[0].Script.Output = "log"
	job := s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	cmd := s.apart(s.visitor("output", job.Summary.Id))
	out := bufio.NewReader(must(cmd.StdoutPipe())(t))
	check(t, cmd.Start())
	must(out.Peek(1))(t)
	s.restartAgentOf(job.Runs[0].Nodes)
	s.eventually("the agent to serve files", func() bool { return s.apart(s.visitor("output", job.Summary.Id)).Run() == nil })
	if got, err := must(io.ReadAll(out))(t), cmd.Wait(); err != nil || string(got) != s.read("log")+"\n" {
		t.Errorf("it gave %d bytes, and %v", len(got), err)
	}
}

func TestMinutesAddedWithADependencyAreAddedToEachTasksLimit(t *testing.T) {
	got, _ := newSite(t).slurmShell()(`set -e; held() { sbatch --parsable --hold -p ash "$@" job.sh; }
array=$(sbatch --parsable -p ash -a 0-1 -d afterok:$(held) -t 10 --wrap true)
scontrol update JobId=${array}_1 TimeLimit=50
scontrol update JobId=$array Dependency= TimeLimit=+1
sbatch --quiet --wait -p ash -t 1 -d afterok:$array --wrap true
sacct -nP -j $array -o Timelimit`)
	if got != "00:11:00\n00:51:00\n" {
		t.Errorf("the limits are %q", got)
	}
}
