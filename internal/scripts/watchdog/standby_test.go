package watchdog

import (
	"crypto/tls"
	"strings"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// standBy makes the rig's share one without the script, and returns its door.
func (r *rig) standBy() *wire.Door {
	r.order.Task.Script, r.order.Setting = nil, &wire.Setting{Host: "127.0.0.1"}
	r.scripts.Start(r.order)
	return r.await(func(s *wire.ShareState) bool { return s.Ran }).Door
}

func TestTasksRunAsTheOwner(t *testing.T) {
	r := newRig(t, "")
	nobody := asNobody(r)
	door := r.standBy()
	config, err := step.Lock(door.Key)
	if err != nil {
		t.Fatal(err)
	}
	conn, err := tls.Dial("tcp", door.Address, config)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	link, output := step.NewLink(conn, conn), ""
	link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: &wire.Launch{
		Tasks: []*wire.Launch_Member{{}}, Args: []byte("/bin/sh\x00-c\x00id -u; id -G\x00"), Dir: []byte("/"),
	}}})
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
	r.order.Task.User = "no-such-user"
	if door := r.standBy(); door.Address != "" || !strings.Contains(door.Trouble, "no account") {
		t.Errorf("the door is %v", door)
	}
	r.scripts.Kill(&wire.KillShare{Share: r.order.Share, Outcome: wire.Outcome_OUTCOME_COMPLETED})
	if end := r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED); end.ExitCode != 0 {
		t.Errorf("got %v", end)
	}
}
