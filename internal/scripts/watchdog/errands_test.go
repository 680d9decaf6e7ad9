package watchdog

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// call gives an endpoint an errand.
func (r *rig) call(endpoint *wire.Endpoint, errand *wire.Errand) (_ *step.Link, hangUp func() error) {
	conn, err := step.Dial(r.Context(), endpoint, 0)
	if err == nil {
		r.Cleanup(func() { conn.Close() })
		err = conn.SetDeadline(time.Now().Add(patience))
	}
	if err != nil {
		r.Fatal(err)
	}
	link := step.NewLink(conn, conn)
	link.Send(errand)
	return link, conn.Close
}

func (r *rig) wantWelcome(link *step.Link) {
	r.Helper()
	if reception := (&wire.Reception{}); link.Receive(reception) != nil || reception.Trouble != "" {
		r.Fatalf("the node does not answer, or says %q", reception.Trouble)
	}
}

func (r *rig) launchOf(script string, grace time.Duration) *wire.ToTasks {
	return &wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: &wire.Launch{
		Tasks: []*wire.Launch_Member{{}}, Args: step.JoinWords([]string{"/bin/sh", "-c", script}), Dir: []byte(r.work), Grace: int64(grace),
	}}}
}

func TestANodeThatWouldRunAStepSaysSo(t *testing.T) {
	r := newRig(t, "")
	link, _ := r.call(r.standBy(), &wire.Errand{Body: &wire.Errand_Sound{Sound: true}})
	r.wantWelcome(link)
}

func TestATaskHasItsJobsGraceWhenItsCallerGoes(t *testing.T) {
	r := newRig(t, "")
	link, hangUp := r.call(r.standBy(), &wire.Errand{Body: &wire.Errand_Tasks{Tasks: 1}})
	link.Send(r.launchOf(`trap 'sleep 7; echo >saved; exit' TERM; echo $$ >pids; while :; do sleep 0.1; done`, 10*core.KillGrace))
	task := r.pids(1)[0]
	_ = hangUp()
	if r.eventually("the task has ended", func() bool { return !r.alive(task) }); r.file("saved") == "" {
		t.Error("it was killed as it saved its work")
	}
}

func TestAStepWhoseCallHasMovedRunsOnceAndEndsWithItsNewConnection(t *testing.T) {
	r := newRig(t, "")
	endpoint, launch := r.standBy(), r.launchOf(`echo $$ >>pids; echo begun; exec sleep 600`, 0)
	first, _ := r.call(endpoint, &wire.Errand{Body: &wire.Errand_Tasks{Tasks: 1}, Call: "name"})
	r.wantWelcome(first)
	first.Send(launch)
	task := r.pids(1)[0]
	direct, hangUp := r.call(endpoint, &wire.Errand{Body: &wire.Errand_Move{Move: true}, Call: "name"})
	r.wantWelcome(direct)
	direct.Send(launch)
	for news := (&wire.FromTasks{}); !strings.Contains(string(news.GetOutput()), "begun"); {
		if err := direct.Receive(news); err != nil {
			t.Fatal(err)
		}
	}
	_ = hangUp()
	r.eventually("the task has ended", func() bool { return !r.alive(task) })
	r.pids(1)
}
