package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/jobfile"
	"tutti/internal/frontend/slurm"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// typed runs a line in a shell that has tutti and Slurm's commands, and returns all that it printed.
func (s *site) typed(line string) string {
	links, program := s.TempDir(), must(os.Executable())(s)
	check(s, slurm.Link(links, program))
	check(s, os.Symlink(program, filepath.Join(links, "tutti")))
	shell := exec.CommandContext(s.ctx, "/bin/sh", "-c", line)
	shell.Dir, shell.Env = s.work, s.slurmEnv(links)
	output, _ := shell.CombinedOutput() // It prints why it fails.
	return strings.TrimSpace(string(output))
}

func (s *site) wantTyped(line string, wants ...string) {
	s.Helper()
	said := s.typed(line)
	for _, want := range wants {
		if !strings.Contains(said, want) {
			s.Errorf("%s\nprinted %s\nwant %q", line, said, want)
		}
	}
}

// submitFile submits a file with a limit of two minutes, whose pieces have one node each and take turns at the two first clusters.
func (s *site) submitFile(top string, pieces ...string) uint64 {
	s.Helper()
	text := "limit = '2m'\n" + top
	for i, piece := range pieces {
		text += fmt.Sprintf("\n[[piece]]\ncluster = %q\nnodes = 1\ndir = %q\n%s\n", s.Config.Clusters[i%2].Name, s.work, strings.ReplaceAll(piece, " | ", "\n"))
	}
	spec := must(jobfile.Load(writeFile(s.T, "workflow.toml", text)))(s)
	return s.submit(spec).Id
}

func (s *site) exists(name string) bool {
	_, err := os.Stat(filepath.Join(s.work, name))
	return err == nil
}

// stamp reads a file that has the output of date +%s.%N.
func (s *site) stamp(name string) time.Time {
	return timeOf(must(strconv.ParseFloat(s.read(name), 64))(s))
}

// Each piece notes its runs. The database is ready once the test has touched "up", and the cache needs it as it stops.
var threeTiers = []string{
	`name = "db" | service = true | ready = "test -e up && date +%s.%N >db.ready"
	command = "echo run >>db.runs; trap 'test -e cache.stopped && echo saved >db.saved; exit 3' TERM; sleep 600 & wait"`,
	`name = "cache" | service = true | needs = ["db"]
	command = "date +%s.%N >cache.began; echo run >>cache.runs; trap 'sleep 0.2; touch cache.stopped; exit' TERM; sleep 600 & wait"`,
	`name = "the-model" | needs = ["cache"]
	command = "echo $TUTTI_PIECE_NAME $TUTTI_PIECE $TUTTI_HOST_DB; echo run >>model.runs; until test -e finish; do sleep 0.05; done"`,
}

// playThreeTiers calls between at each step: while the scripts wait, as they are let go, and as the services are to stop.
func (s *site) playThreeTiers(between func()) {
	id := s.submitFile("no_requeue = true", threeTiers...)
	after := s.spec(1, time.Minute, "cat db.saved >seen")
	after.Pieces[0].Cluster = s.Config.Clusters[len(s.Config.Clusters)-1].Name
	after.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id}}
	dependent := s.submit(after).Id
	job := s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	s.read("db.runs")
	if want := "piece cache waits for db to be ready"; job.Summary.Reason != want || job.Runs[2].Started == 0 || !job.Runs[2].Waiting {
		s.Errorf("want every piece started, and the reason %q: %v", want, job)
	}
	between()
	if s.exists("cache.runs") || s.exists("model.runs") {
		s.Fatal("a script began before what it needs was ready")
	}
	s.touch("up")
	between()
	s.read("model.runs")
	s.touch("finish")
	between()
	job = s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.finish(dependent, tuttiv1.State_STATE_COMPLETED)
	if got := s.read("db.runs") + s.read("cache.runs") + s.read("model.runs") + s.read("seen"); got != "runrunrunsaved" || job.ExitCode != 0 || job.Runs[0].ExitCode != 0 {
		s.Errorf("the scripts noted %q: %v", got, job)
	}
	if got := s.read(fmt.Sprintf("tutti-%d-the-model.out", id)); !strings.HasPrefix(got, "the-model 2 ") {
		s.Errorf("the model was told %q", got)
	}
}

func TestServicesAreReadyFirstAndStoppedLast(t *testing.T) {
	s := newSite(t)
	s.playThreeTiers(func() {})
	s.within("from ready to the next script", s.stamp("db.ready"), s.stamp("cache.began"), startWindow)
}

func TestServicesOutlastRestartsAtEachStep(t *testing.T) {
	s := newSite(t)
	s.playThreeTiers(func() {
		for _, undo := range []func() error{s.kill(parent, trace.Leader), s.kill(ash, trace.WholeCluster), s.kill(birch, trace.WholeCluster)} {
			check(s, undo())
		}
	})
}

func (s *site) wantUnready(db string, said ...string) {
	s.Helper()
	id := s.submitFile("", `name = "db" | `+db, `name = "model" | needs = ["db"] | command = "touch began"`)
	s.wantTyped(fmt.Sprint("tutti wait ", id), append(said, "piece db on ")...)
	if s.exists("began") {
		s.Error("the model began")
	}
}

func TestAPieceThatIsNeverReadyFailsItsWorkflow(t *testing.T) {
	s := newSite(t)
	for db, want := range map[string][]string{
		`command = "sleep 600" | ready = "echo first; echo no answer >&2; false" | ready_limit = "1s"`: {"was not ready within 1s", "last said: no answer"},
		`command = "sleep 600" | ready = "printf stuck; sleep 600" | ready_limit = "1s"`:               {"was not ready within 1s", "last said: stuck"},
		`command = "sleep 600 &" | ready = "false" | service = true`:                                   {"a service must stay in the foreground"},
		`command = "true" | ready = "ls missing"`:                                                      {"was not ready when its script exited", "No such file"},
		`command = "exit 7" | ready = "false"`:                                                         {"failed with exit code 7"},
		`command = "sleep 600" | ready = "false" | limit = "1s"`:                                       {"reached its time limit, and was never ready"},
	} {
		s.wantUnready(db, want...)
	}
}

func TestHowServicesAndNeededPiecesMayEnd(t *testing.T) {
	s := newSite(t)
	s.finish(s.submitFile("", `name = "inputs" | command = "sleep 0.5; touch made" | ready = "test -e made"`, `needs = ["inputs"] | command = "test -e made"`), tuttiv1.State_STATE_COMPLETED)
	s.finish(s.submitFile("", `service = true | command = "true"`, `command = "sleep 0.5; echo all >done"`), tuttiv1.State_STATE_COMPLETED)
	s.read("done")
	if job := s.finish(s.submitFile("", `service = true | command = "exit 4"`, `command = "sleep 600"`), tuttiv1.State_STATE_FAILED); job.ExitCode != 4 {
		s.Errorf("want the service's exit code: %v", job)
	}
	if job := s.finish(s.submitFile("", `service = true | command = "sleep 600"`, `command = "exit 5"`), tuttiv1.State_STATE_FAILED); job.ExitCode != 5 {
		s.Errorf("want the model's exit code: %v", job)
	}
}

func (s *site) playSinglePieces(birchNodes int32) {
	const script = `command = "trap 'echo $1 >>$TUTTI_PIECE_NAME.got' USR1; echo up >$TUTTI_PIECE_NAME.up; until test -e finish; do sleep 0.05; done"`
	id := s.submitFile("", `name = "model" | `+strings.ReplaceAll(script, "$1", "one"), `name = "viewer" | `+strings.ReplaceAll(script, "$1", "one"))
	s.read("model.up")
	s.read("viewer.up")
	s.wantTyped(fmt.Sprintf("tutti signal USR1 %d+viewer", id), "sent signal USR1 to its script in piece viewer")
	s.read("viewer.got")
	s.wantTyped(fmt.Sprintf("scancel -b -s USR1 %d", id))
	s.eventually("the second signal", func() bool { return s.read("viewer.got") == "one\none" })
	s.wantTyped(fmt.Sprintf("tutti cancel %d+veiwer", id), `has no piece "veiwer", only model, viewer`)
	s.wantTyped(fmt.Sprintf("scancel %d+viewer && tutti cancel %[1]d+1", id), "running", "cancelled piece 1")
	s.await(id, "the viewer's end", func(job *tuttiv1.Job) bool { return job.Runs[1].Ended != 0 })
	whole := s.spec(1, time.Minute, "true", "true")
	whole.Pieces[1].Nodes = birchNodes
	s.finish(s.submit(whole).Id, tuttiv1.State_STATE_COMPLETED)
	s.touch("finish")
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Summary.Reason != "it ran on without piece viewer" || s.read("model.got") != "one" {
		s.Errorf("the model got %q: %v", s.read("model.got"), job)
	}
}

func TestOnePieceIsSignalledAndCancelled(t *testing.T) { newSite(t).playSinglePieces(4) }

func TestAHetjobGoesOnWithoutACancelledGroup(t *testing.T) {
	newSite(t).wantPrinted(twoGroups, map[string]string{
		`srun -n1 sh -c 'until test -e cancelled; do sleep 0.1; done; sleep 1; echo went on' : -n4 sh -c 'touch up; sleep 600' 2>/dev/null &
		until test -e up; do sleep 0.1; done; scancel $SLURM_JOB_ID_HET_GROUP_1; touch cancelled; wait $! || echo failed
		sbatch --quiet --wait -p birch -N4 -t1 -o /dev/null --wrap true; echo $?; srun --het-group=1 true`: "went on\nfailed\n0\n" +
			"srun: error: cannot run tasks in het group 1: it has been cancelled",
	})
}

func TestPiecesOfAWorldNumberTheirRanksTogether(t *testing.T) {
	s := newSite(t)
	member := func(name, tasks, then string) string {
		return fmt.Sprintf(`name = %q | world = true | output = %[1]q
			command = '''for step in 1 2; do srun -n%s sh -c 'echo $PMI_RANK/$PMI_SIZE.$SLURM_NODEID' |sort; done |xargs; srun --mpi=none printenv SLURM_PROCID; %s'''`, name, tasks, then)
	}
	s.finish(s.submitFile("", member("a", "2", ""), member("b", "1", ""), `command = "srun true"`, member("c", "2", "")), tuttiv1.State_STATE_COMPLETED)
	for name, want := range map[string]string{"a": "0/5.0 1/5.0 0/5.0 1/5.0\n0", "b": "2/5.1 2/5.1\n0", "c": "3/5.2 4/5.2 3/5.2 4/5.2\n0"} {
		if got := s.read(name); got != want {
			s.Errorf("%s printed %q, want %q", name, got, want)
		}
	}
	s.finish(s.submitFile("", `world = true | command = "srun sleep 600 2>&1 |tee left"`, `name = "quitter" | world = true | command = "timeout -s KILL 1 srun sleep 600; true"`), tuttiv1.State_STATE_COMPLETED)
	if got := s.read("left"); !strings.Contains(got, "the step of piece quitter has left the MPI world") {
		s.Errorf("the other step printed %q", got)
	}
}

func TestThePiecesOfAWorldNameOneFirstNode(t *testing.T) {
	s := newSite(t)
	const member = `world = true | command = "srun sh -c 'echo $SLURM_JOB_NODELIST $SLURM_JOB_NUM_NODES $SLURM_JOB_CPUS_PER_NODE >list$SLURM_PROCID'"`
	job := s.finish(s.submitFile("", member, member), tuttiv1.State_STATE_COMPLETED)
	want := hostlist.Compress([]string{job.Runs[0].Nodes, job.Runs[1].Nodes}) + " 2 4(x2)"
	if first, second := s.read("list0"), s.read("list1"); first != want || second != want {
		t.Errorf("the ranks were told %q and %q, want %q", first, second, want)
	}
}

func TestAScriptWaitsForAServiceThatStartsAgain(t *testing.T) {
	s := newSiteWithPrograms(t, machines("5s"), "", map[string]string{"prolog": noted("")})
	id := s.submitFile("",
		`name = "db" | service = true | on_node_loss = "replace" | ready = "test -e up.${TUTTI_RESTARTS:-0}"
		command = "echo >began.${TUTTI_RESTARTS:-0}; exec sleep 600"`,
		`name = "input" | ready = "test -e written" | command = "until test -e written; do sleep 0.05; done"`,
		`name = "model" | needs = ["db", "input"] | command = "ls up.* >seen; until test -e finish; do sleep 0.05; done"`)
	isReady := func(job *tuttiv1.Job) bool { return len(job.Runs) > 0 && job.Runs[0].Ready }
	s.touch("up.0")
	s.lose(s.await(id, "the service", isReady).Runs[0].Nodes)
	s.read("began.1")
	s.touch("written")
	job := s.await(id, "the input", func(job *tuttiv1.Job) bool { return job.Runs[1].Ready })
	if isReady(job) || !strings.Contains(job.Summary.Reason, "model waits for db") {
		t.Fatalf("the service is not back, and the job is %v", job)
	}
	// A signal that its script would trap is refused, and must not end a piece that waits.
	s.wantTyped(fmt.Sprintf("! tutti signal INT %d+model && tutti exec %[1]d+db -- printenv TUTTI_RESTARTS && tutti exec %[1]d+model -- printenv TUTTI_PIECE_NAME", id), "1\nmodel")
	s.touch("up.1")
	if seen := s.read("seen"); seen != "up.0\nup.1" {
		t.Errorf("the model saw %q", seen)
	}
	s.wantTyped(fmt.Sprintf("tutti restart-piece %d+db", id), "restarting")
	s.read("began.2")
	s.touch("finish")
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		t.Error(job)
	}
}

func TestAWorkflowRunsAgainIfAnOutageTakesItsWaitingPiecesTime(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, 12*time.Second, "sleep 600", "echo $TUTTI_ATTEMPT > began")
	spec.Pieces[0].Name, spec.Pieces[0].Service, spec.Pieces[0].Script.Ready, spec.Pieces[1].Needs = "db", true, "test -e up", []string{"db"}
	id := s.running(spec).Summary.Id
	undo := s.kill(ash, trace.AllReplicas)
	s.touch("up")
	time.Sleep(13 * time.Second)
	check(s, undo())
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if began := s.read("began"); began == "1" {
		t.Error("it began in the outage")
	}
}

func TestAnEnsemblesMemberIsNotFailedByAServiceThatEndsWithItsModel(t *testing.T) {
	s := newSite(t)
	// The model sees its input end as the service exits. One member in several will do, since a busy machine may date the two far apart.
	const members = 8
	array := s.submitFile(fmt.Sprintf(`array = "1-%d%%1"`, members),
		`name = "db" | service = true | command = "mkfifo pipe$TUTTI_JOB_ID; exec 3>pipe$TUTTI_JOB_ID; exit 1" | ready = "test -p pipe$TUTTI_JOB_ID"`,
		`needs = ["db"] | command = "cat pipe$TUTTI_JOB_ID; sleep 0.03"`)
	for place := range members {
		job := s.await(jobspec.TaskID(array, place), "a verdict", func(job *tuttiv1.Job) bool {
			return jobspec.Finished(job.Summary.State) || jobspec.Held(job.Summary.Cause)
		})
		if strings.Contains(job.Summary.Reason, "just as the other pieces completed") {
			return
		}
	}
	t.Error("no member was held")
}
