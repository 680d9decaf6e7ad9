package watchdog

import (
	"io"
	"net"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

func TestAllOfAnOwnersCommandsDieFirst(t *testing.T) {
	r := newRig(t, "cat /proc/self/oom_score_adj >script; echo $$ >pids; sleep 600")
	asNobody(r)
	r.order.Task.Script.Ready = "cat /proc/self/oom_score_adj >ready"
	r.order.Task.Readiness = &wire.Readiness{Limit: int64(time.Hour)}
	r.scripts.Start(r.order)
	r.pids(1)
	r.eventually("the ready command has run", func() bool { return r.file("ready") != "" })
	conn, err := enter(r.mark())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	link, news := step.NewLink(conn, conn), &wire.FromTasks{}
	link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: &wire.Launch{
		Tasks: []*wire.Launch_Member{{}}, Args: step.JoinWords([]string{"/bin/cat", "/proc/self/oom_score_adj"}),
	}}})
	for news.GetOutput() == nil && !news.GetDone() && news.GetRefusal() == "" {
		if err := link.Receive(news); err != nil {
			t.Fatal(err)
		}
	}
	for whose, score := range map[string]string{"script": r.file("script"), "ready command": r.file("ready"), "visitor": string(news.GetOutput())} {
		if score != "1000\n" {
			t.Errorf("the %s has the score %q", whose, score)
		}
	}
}

func TestASupervisorThatIsKilledForMemoryLosesNoNode(t *testing.T) {
	for _, ranOut := range []bool{true, false} {
		caller, node := net.Pipe()
		died := make(chan bool, 1)
		go func() {
			defer node.Close()
			died <- startSupervisor(exec.Command("sh", "-c", "kill -9 $$")).attend(node, step.NewLink(node, node), nil, func() bool { return ranOut })
		}()
		news := &wire.FromTasks{}
		_ = step.NewLink(caller, io.Discard).Receive(news) // A lost node says nothing.
		if lost := <-died; lost == ranOut || strings.Contains(news.GetRefusal(), "out of memory") != ranOut {
			t.Errorf("memory ran out: %v; the node is lost: %v; its caller hears %v", ranOut, lost, news)
		}
	}
}
