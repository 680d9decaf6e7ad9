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

// A mailRig has only a lobby's notices. Its program fails for the address "nobody", and hangs for "silent".
type mailRig struct {
	core.StateMachine
	lobby *Lobby
	env   *coretest.Env
	runs  []uint64
	// hung end the runs that hang.
	hung []func(failure string)
}

func newMailRig() *mailRig {
	r := &mailRig{env: coretest.NewEnv(core.TimeOf(1e9))}
	r.failOver()
	return r
}

func (r *mailRig) failOver() {
	r.lobby = &Lobby{env: r.env, timers: &timers.Queue{}}
	r.lobby.DeliverWith(func(notice *rows.Notice, done func(string)) {
		failure := ""
		if r.runs = append(r.runs, notice.Event.Id); notice.To == "nobody" {
			failure = "no such user"
		}
		if notice.To == "silent" {
			r.hung = append(r.hung, done)
		} else {
			r.env.Background(func() {}, func() { done(failure) })
		}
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
	if len(r.env.Rows) != 0 || r.lobby.outbox.warnings() != nil {
		t.Errorf("what is left is %v", r.env.Rows)
	}
}

func (r *mailRig) notify(to string, first, count uint64) (ids []uint64) {
	for id := first; id < first+count; id++ {
		r.lobby.Notify(&tuttiv1.JobSpec{User: "ann", NotifyTo: to}, &tuttiv1.JobEvent{Id: id})
		ids = append(ids, id)
	}
	return ids
}

func (r *mailRig) endHung(failure string) {
	for _, done := range r.hung {
		done(failure)
	}
	r.hung = nil
}

func TestRepeatsThatHangDelayNoOtherNotice(t *testing.T) {
	r := newMailRig()
	r.notify("silent", 1, noticesAtOnce)
	r.pass(0)
	r.endHung("it took too long")
	if runs := r.pass(noticeRest); len(runs) != repeatsAtOnce {
		t.Fatalf("the program ran again for %v", runs)
	}
	if want, runs := r.notify("ann", 100, 40), r.pass(0); !slices.Equal(runs, want) {
		t.Errorf("the program ran for %v", runs)
	}
	if said := strings.Join(r.lobby.outbox.warnings(), ""); !strings.Contains(said, "8 notices could not") {
		t.Errorf("the warning is %q", said)
	}
}

func TestAFirstTryThatHangsDelaysOnlyItsOwnJobsNotices(t *testing.T) {
	r := newMailRig()
	want := r.notify("silent", 1, 1)
	r.notify("ann", 1, 1)
	want = append(want, r.notify("ann", 100, 40)...)
	if runs := r.pass(0); !slices.Equal(runs, want) {
		t.Fatalf("the program ran for %v", runs)
	}
	r.hung = nil
	r.failOver()
	if runs := r.pass(time.Hour); len(runs) != 1 || len(r.hung) != 1 {
		t.Fatalf("a new leader ran it for %v", runs)
	}
	r.endHung("")
	if runs := r.pass(0); !slices.Equal(runs, []uint64{1}) || len(r.env.Rows) != 0 {
		t.Errorf("it then ran for %v, and left %v", runs, r.env.Rows)
	}
}
