package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/cli"
	"tutti/internal/lab/trace"
)

// output runs `tutti output`, which writes to the files "out" and "err", and returns its exit code.
func (s *site) output(args ...any) <-chan int {
	words := []string{"output", "--credential", s.Folder.Credential(), "--timeout", "2m"}
	for _, arg := range args {
		words = append(words, fmt.Sprint(arg))
	}
	out, errs := must(os.Create(filepath.Join(s.work, "out")))(s), must(os.Create(filepath.Join(s.work, "err")))(s)
	code := make(chan int, 1)
	go func() {
		defer out.Close()
		defer errs.Close()
		code <- cli.Main(words, nil, out, errs)
	}()
	return code
}

func TestFollowingRidesOutAnOutageAndARequeue(t *testing.T) {
	s := newSite(t)
	spec := s.spec(4, time.Hour, `echo start $TUTTI_ATTEMPT; echo early >&2; until [ -e more ]; do sleep 0.1; done; echo more
		[ $TUTTI_ATTEMPT = 1 ] && sleep 600; echo oops >&2; printf end; exit 3`)
	spec.Begin, spec.Pieces[0].Script.Error = float64(time.Now().Unix()+2), "errors"
	code := s.output("-f", s.submit(spec).Id)
	s.read("out")
	s.read("err")
	restart := s.kill(ash, trace.AllReplicas)
	s.touch("more")
	s.words("out", 3)
	check(t, restart())
	check(t, must(s.FailNodes("ash4"))(t)())
	got, out := <-code, string(must(os.ReadFile(filepath.Join(s.work, "out")))(t))
	if errs := s.read("err"); got != 0 || out != "start 1\nmore\nstart 2\nmore\nend" || !strings.Contains(errs, "requeued") || !strings.Contains(errs, "oops") {
		t.Errorf("it exited with %d, and printed %q and %q", got, out, errs)
	}
}

func TestFollowingShowsACancelledJobsLastWords(t *testing.T) {
	s := newSite(t)
	id := s.submit(s.spec(1, time.Hour, `trap 'sleep 1; echo saved; exit' TERM; echo working; sleep 600 & wait`)).Id
	code := s.output("-f", id)
	s.read("out")
	must(s.client.Cancel(s.ctx, id))(t)
	if got, out := <-code, s.read("out"); got != 0 || out != "working\nsaved" {
		t.Errorf("it exited with %d, and printed %q", got, out)
	}
}

func TestOutputOfWorkflowsAndArrays(t *testing.T) {
	s := newSite(t)
	want := func(code int, file, text string, args ...any) {
		t.Helper()
		got := <-s.output(args...)
		lines := slices.Sorted(strings.SplitSeq(s.read(file), "\n"))
		if got != code || !strings.Contains(strings.Join(lines, "|"), text) || code == 0 && strings.Join(lines, "|") != text {
			t.Errorf("output %v exited with %d and printed %q, want %d and %q", args, got, lines, code, text)
		}
	}
	workflow := s.submit(s.spec(1, time.Minute, "echo air", "printf sea; sleep 0.3; printf ' ice'")).Id
	want(0, "out", "tutti-1000001000-0.out: air|tutti-1000001000-1.out: sea ice", "-f", workflow)
	want(0, "out", "air", "--only-piece", 0, workflow)
	want(2, "err", "from 0 to 1", "--only-piece", 2, workflow)
	check(t, os.Remove(filepath.Join(s.work, "tutti-1000001000-0.out")))
	want(1, "err", "tutti-1000001000-0.out is not on this machine", workflow)
	want(4, "err", "no job 1000099001", 1000099001)

	spec := s.spec(1, time.Minute, "echo $TUTTI_ARRAY_INDEX of $SLURM_ARRAY_TASK_COUNT")
	spec.Array, spec.Held = &tuttiv1.Array{Indices: "2-6:2", Throttle: 1}, true
	spec.Pieces[0].Script.Output, spec.Pieces[0].Script.Patterns = "%A_%2a", true
	array := s.submit(spec).Id
	want(1, "err", "no output yet", array)
	must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: array, Held: new(false)}))(t)
	want(0, "out", "1000001001_02: 2 of 3|1000001001_04: 4 of 3|1000001001_06: 6 of 3", "-f", array)
	want(0, "out", "4 of 3", fmt.Sprint(array, "_4"))
}

func TestOutputShowsWhatARequeuedJobHasWrittenSoFar(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	const script = "echo run $TUTTI_ATTEMPT; echo >>began; sleep 600"
	plain, array := s.spec(1, time.Hour, script), s.spec(1, time.Hour, script)
	array.Array, array.Pieces[0].Script.Output, array.Pieces[0].Script.Patterns = &tuttiv1.Array{Indices: "1-2"}, "task-%a", true
	job, tasks := fmt.Sprint(s.submit(plain).Id), fmt.Sprint(s.submit(array).Id)
	s.eventually("three scripts to begin", func() bool {
		began, _ := os.ReadFile(filepath.Join(s.work, "began"))
		return len(began) == 3
	})
	sh.run(0, "drain", "ash[1-4]")
	sh.run(0, "down")
	sh.run(0, "up")
	s.eventually("the requeues", func() bool {
		return !slices.ContainsFunc(must(s.client.List(s.ctx, client.Filter{}))(t), func(job *tuttiv1.Summary) bool { return job.State != tuttiv1.State_STATE_PENDING })
	})
	sh.shows(sh.run(0, "output", job), "^run 1\n$")
	sh.shows(sh.run(0, "output", tasks), "^task-1: run 1\ntask-2: run 1\n$")
	sh.run(0, "cancel", job)
	sh.shows(sh.run(0, "output", "-f", job), "^run 1\n$")
}
