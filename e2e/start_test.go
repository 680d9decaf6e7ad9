package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// clockIn is a script that writes down when it started.
const clockIn = "date +%s.%N >> started-$TUTTI_PIECE"

// startedAtT checks, by the scripts' own word, that both started once, at T.
func (s *site) startedAtT(promise *tuttiv1.Summary) {
	s.Helper()
	if job := s.finish(promise.Id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 {
		s.Errorf("the appointment was broken: %v", job)
	}
	for piece := range 2 {
		started := must(strconv.ParseFloat(s.read(fmt.Sprint("started-", piece)), 64))(s)
		s.within(fmt.Sprint("the start of piece ", piece), timeOf(promise.Start), timeOf(started), startWindow)
	}
}

func TestJointStartAfterAJobThatIgnoresSIGTERM(t *testing.T) {
	s := newSite(t)
	before := s.submit(s.spec(4, 3*time.Second, stubborn))
	pid := s.read("pid")
	// Another test may have reused the id, but not the folder.
	alone := "[ /proc/" + pid + "/cwd -ef . ] && exit 1; " + clockIn
	s.startedAtT(s.promise(s.spec(4, time.Minute, alone, clockIn), 0))
	s.finish(before.Id, tuttiv1.State_STATE_TIMEOUT)
}

func TestStartMovesEarlierWhenAJobEndsEarly(t *testing.T) {
	s := newSite(t)
	s.submit(s.spec(4, time.Hour, "echo > running; until [ -e done ]; do sleep 0.1; done"))
	s.read("running")
	id := s.submit(s.spec(4, time.Minute, clockIn, clockIn)).Id
	first := s.await(id, "a promise", inState(tuttiv1.State_STATE_PROMISED)).Summary
	if notice := time.Until(timeOf(first.Start)); notice < 55*time.Minute {
		t.Fatalf("promised in %v, while a job of an hour has the nodes", notice)
	}
	s.touch("done")
	for _, event := range s.finish(id, tuttiv1.State_STATE_COMPLETED).History {
		if event.Start != 0 {
			first.Start = event.Start
		}
	}
	s.startedAtT(first)
}

func TestLosingALeaderJustBeforeTCostsNoStart(t *testing.T) {
	t.Parallel()
	for name, group := range map[string]int{"parent": parent, "child": birch} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			promise := s.promise(s.spec(4, time.Minute, clockIn, clockIn), 5*time.Second)
			time.Sleep(time.Until(timeOf(promise.Start)) - 2100*time.Millisecond)
			s.kill(group, trace.Leader)
			s.startedAtT(promise)
		})
	}
}

func TestRequeuedPiecesMeetAfreshUsingOnlyTheirEnvironment(t *testing.T) {
	s := newSite(t)
	script := `env | grep ^TUTTI_ > env-$TUTTI_ATTEMPT-$TUTTI_PIECE
"$TUTTI" climate %s || exit
[ $TUTTI_ATTEMPT = 1 ] || exit 0
echo > met-$TUTTI_PIECE
sleep 600`
	id := s.submit(s.spec(2, 10*time.Minute, fmt.Sprintf(script, "atmosphere"), fmt.Sprintf(script, "ocean"))).Id
	s.read("met-0")
	s.read("met-1")
	first := s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	must(s.FailNodes(must(hostlist.Expand(first.Runs[1].Nodes))(t)[1]))(t)

	job := s.finish(id, tuttiv1.State_STATE_COMPLETED)
	earlier, ocean := s.environment("env-1-0"), s.environment("env-2-1")
	for name, want := range map[string]string{
		"JOB_ID": fmt.Sprint(id), "ATTEMPT": "2", "PIECE": "1", "NODES": job.Runs[1].Nodes,
		"RENDEZVOUS": s.environment("env-2-0")["RENDEZVOUS"], "START": s.environment("env-2-0")["START"],
	} {
		if ocean[name] != want || want == "" {
			t.Errorf("TUTTI_%s = %q, want %q", name, ocean[name], want)
		}
	}
	if ocean["RENDEZVOUS"] == earlier["RENDEZVOUS"] {
		t.Error("the second attempt has the first one's rendezvous")
	}
	if output := s.read(fmt.Sprintf("tutti-%d-1.out", id)); strings.Count(output, "year 3") != 2 {
		t.Errorf("the ocean's output is:\n%s", output)
	}
}

// environment reads a file of TUTTI_ variables, by their names without the prefix.
func (s *site) environment(file string) map[string]string {
	env := map[string]string{}
	for line := range strings.SplitSeq(s.read(file), "\n") {
		name, value, _ := strings.Cut(strings.TrimPrefix(line, "TUTTI_"), "=")
		env[name] = value
	}
	return env
}
