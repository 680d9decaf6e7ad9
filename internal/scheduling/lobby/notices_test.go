package lobby

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
)

// A mailRig has only a lobby's notices. Its program fails for the address "nobody".
type mailRig struct {
	core.StateMachine
	lobby *Lobby
	env   *coretest.Env
	runs  []uint64
}

func newMailRig() *mailRig {
	r := &mailRig{env: coretest.NewEnv(core.TimeOf(1e9))}
	r.failOver()
	return r
}

func (r *mailRig) failOver() {
	r.lobby = &Lobby{env: r.env, timers: &timers.Queue{}}
	r.lobby.DeliverWith(func(notices []*rows.Notice, done func([]string)) {
		failures := make([]string, len(notices))
		for i, notice := range notices {
			if r.runs = append(r.runs, notice.Event.Id); notice.To == "nobody" {
				failures[i] = "no such user"
			}
		}
		r.env.Background(func() {}, func() { done(failures) })
	})
	r.lobby.startNotices()
}

func (r *mailRig) Advance() core.Time {
	r.lobby.timers.Run(r.env.Now())
	return r.lobby.timers.Next()
}

// pass returns the jobs for which the program has run by some time from now.
func (r *mailRig) pass(d time.Duration) []uint64 {
	r.env.Time, r.runs = r.env.Time.Add(d), nil
	r.env.Settle(r)
	return r.runs
}

func TestNoNoticeLeavesBeforeItIsSaved(t *testing.T) {
	r := newMailRig()
	r.env.DiskStalled = true
	r.lobby.Notify(&tuttiv1.JobSpec{User: "ann"}, &tuttiv1.JobEvent{Id: 1})
	if runs := r.pass(time.Minute); runs != nil {
		t.Fatalf("the program ran for %v", runs)
	}
	r.env.DiskStalled = false
	if runs := r.pass(0); !slices.Equal(runs, []uint64{1}) {
		t.Fatalf("the program ran for %v", runs)
	}
	if r.failOver(); r.pass(time.Hour) != nil {
		t.Error("a new leader sent it again")
	}
}

func TestANoticeThatFailsIsRepeatedAndDelaysNoOther(t *testing.T) {
	r := newMailRig()
	r.lobby.Notify(&tuttiv1.JobSpec{User: "ann", NotifyTo: "nobody"}, &tuttiv1.JobEvent{Id: 1})
	want := []uint64{1}
	for id := uint64(2); id < 5*noticesAtOnce; id++ {
		r.lobby.Notify(&tuttiv1.JobSpec{User: "ann"}, &tuttiv1.JobEvent{Id: id})
		want = append(want, id)
	}
	if runs := r.pass(0); !slices.Equal(runs, want) {
		t.Fatalf("the program ran for %v", runs)
	}
	if said := strings.Join(r.lobby.outbox.warnings(), ""); !strings.Contains(said, "1 notice could not") || !strings.Contains(said, "no such user") {
		t.Errorf("the warning is %q", said)
	}
	r.failOver()
	for _, step := range []struct {
		after time.Duration
		runs  int
	}{{noticeRest - 1, 0}, {1, 1}, {noticeRest, 1}, {noticeLife, 1}, {time.Hour, 0}} {
		if runs := r.pass(step.after); len(runs) != step.runs {
			t.Fatalf("after %v more the program ran for %v", step.after, runs)
		}
	}
	if len(r.env.Rows) != 2 || r.lobby.outbox.warnings() != nil {
		t.Errorf("what is left is %v", r.env.Rows)
	}
}
