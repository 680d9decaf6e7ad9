package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// standBy makes the rig's share one without the script, and returns its endpoint.
func (r *rig) standBy() *wire.Endpoint {
	r.order.Task.Script, r.order.Setting = nil, &wire.Setting{Host: "127.0.0.1"}
	r.scripts.Start(r.order)
	return r.await(func(s *wire.ShareState) bool { return s.Ran }).Endpoint
}

func TestTasksRunAsTheOwner(t *testing.T) {
	r := newRig(t, "")
	nobody := asNobody(r)
	link, output := r.launch(r.standBy(), "/bin/sh", "-c", "id -u; id -G"), ""
	for news := (&wire.FromTasks{}); !news.GetDone(); output += string(news.GetOutput()) {
		if err := link.Receive(news); err != nil {
			t.Fatal(err)
		}
	}
	if want := nobody.Uid + "\n" + nobody.Gid + "\n"; output != want {
		t.Errorf("the task printed %q, want %q", output, want)
	}
}

func TestNodesAreKeptEvenIfTheyCanRunNoTasks(t *testing.T) {
	r := newRig(t, "")
	r.order.Task.User, r.order.Task.NoRequeue = "no-such-user", true
	if endpoint := r.standBy(); endpoint.Address != "" || !strings.Contains(endpoint.Trouble, "no account") {
		t.Errorf("the endpoint is %v", endpoint)
	}
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_COMPLETED})
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.ExitCode != 0 {
		t.Errorf("got %v", end)
	}
}

// The window can close after the watchdog has looked at it, and before the launcher does.
func TestALateLauncherSaysThatNothingStarted(t *testing.T) {
	r := newRig(t, "true")
	r.order.Window.Closes, r.order.Setting = int64(Now()), &wire.Setting{Host: "127.0.0.1"}
	// The machine may have been paused for so long that a later attempt has written this.
	output := filepath.Join(r.work, "output")
	r.order.Task.Script.Output = output
	if err := os.WriteFile(output, []byte("results"), 0o600); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if text, err := os.ReadFile(output); string(text) != "results" {
			t.Errorf("the output file has %q: %v", text, err)
		}
	}()
	for _, scripted := range []bool{true, false} {
		if !scripted {
			r.order.Task.Script = nil
		}
		run := folder(filepath.Join(t.TempDir(), "run"))
		said, say, err := os.Pipe()
		if err := cmp.Or(err, run.create(&rows.WatchdogSpec{Version: formatVersion, Order: r.order, Scratch: string(run) + "-scratch"})); err != nil {
			t.Fatal(err)
		}
		// The shell stands in for the watchdog, which leads the launcher's session.
		launcher := exec.Command("/bin/sh", "-c", `"$@"; exit`, "sh", fmt.Sprintf("/proc/%d/exe", os.Getpid()), "watchdog", string(run), launchWord)
		launcher.ExtraFiles, launcher.SysProcAttr = r.withOpenGate(say), &syscall.SysProcAttr{Setsid: true}
		ended := launcher.Run()
		say.Close()
		word := &wire.ShareState{}
		err = readWords(said, func(more *wire.ShareState) { proto.Merge(word, more) })
		said.Close()
		if err != nil || word.Outcome != wire.Outcome_OUTCOME_NOT_STARTED {
			t.Errorf("with a script: %v; the launcher ended with %v, and said %v, %v", scripted, ended, word, err)
		}
	}
}

// With no watchdog at its mark, a supervisor is where it would be if the stop came as it started.
func TestATaskThatStartsAsItsJobIsStoppedGetsSIGTERM(t *testing.T) {
	supervisor := step.Supervisor([]string{step.MarkName + "=" + t.TempDir()}, 1)
	orders, inErr := supervisor.StdinPipe()
	said, outErr := supervisor.StdoutPipe()
	if err := cmp.Or(inErr, outErr, supervisor.Start()); err != nil {
		t.Fatal(err)
	}
	link, news := step.NewLink(said, orders), &wire.FromTasks{}
	link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: &wire.Launch{
		Tasks: []*wire.Launch_Member{{}}, Args: []byte("/bin/sleep\x0010\x00"), Dir: []byte("/"),
	}}})
	if err := cmp.Or(link.Receive(news), supervisor.Wait()); err != nil || news.GetExitCode() != 128+int32(syscall.SIGTERM) {
		t.Errorf("the task ended with %v, %v", news, err)
	}
}

func TestATaskHasItsJobsGraceThoughItsCallerTellsOfNone(t *testing.T) {
	r := newRig(t, "")
	r.order.Task.Grace = new(int64(patience))
	conn, err := step.Dial(t.Context(), r.standBy(), patience)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const task = `trap 'trap "" TERM; sleep 7; echo > saved; exit' TERM; echo $$ > pids; while :; do sleep 0.02; done`
	link := step.NewLink(conn, conn)
	link.Send(&wire.Errand{Body: &wire.Errand_Tasks{Tasks: 1}})
	link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: &wire.Launch{
		Args: step.JoinWords([]string{"/bin/sh", "-c", task}), Dir: []byte(r.work), Tasks: []*wire.Launch_Member{{}},
	}}})
	pid := r.pids(1)[0]
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_CANCELLED})
	r.eventually("the task has ended", func() bool { return !r.alive(pid) })
	if r.file("saved") == "" {
		t.Error("it was killed before it had saved")
	}
}
