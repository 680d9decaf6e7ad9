package watchdog

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// fillDisk makes every write in the share's folder fail, by putting folders where its drafts would go.
func (r *rig) fillDisk() {
	for _, name := range []string{reportFile, rosterFile, receiptFile} {
		draft := r.scripts.handles[r.order.Share].folder.path(name + ".new")
		r.eventually("no draft is being written", func() bool { return os.Mkdir(draft, 0o700) == nil })
	}
}

// forgetAtLast keeps a watchdog that could not save its end from writing that as the test's folders are removed.
func (r *rig) forgetAtLast() {
	watchdog := r.watchdogPid()
	r.alive(watchdog)
	r.Cleanup(func() {
		r.scripts.Forget(r.order.Share)
		r.eventually("the watchdog is gone", func() bool { return !r.alive(watchdog) })
	})
}

func TestAFullDiskHoldsUpNoWordBetweenAgentAndWatchdog(t *testing.T) {
	r := newRig(t, "trap 'exit 3' USR1; echo $$ >pids; while :; do sleep 0.02; done")
	r.order.Lease, r.order.Setting.Cpus = int64(10*time.Minute), []int32{1, 1}
	r.scripts.Start(r.order)
	r.pids(1)
	r.fillDisk()
	longer := int64(20 * time.Minute)
	r.scripts.Extend(&wire.ExtendShare{Share: r.order.Share, Lease: longer})
	r.await(func(s *wire.ShareState) bool { return s.Lease == longer })

	watchdog := r.watchdogPid()
	r.signal(nil, toScript(syscall.SIGUSR1))
	if end := r.awaitEnd(wire.Outcome_OUTCOME_FAILED); end.ExitCode != 3 {
		t.Errorf("it ended with %v", end)
	}
	r.scripts.Close()
	r.open()
	if news := r.scripts.News(); len(news) != 1 || news[0].ExitCode != 3 {
		t.Errorf("a new agent first hears %v", news)
	}
	r.scripts.Forget(r.order.Share)
	r.eventually("the watchdog is gone", func() bool { return !r.alive(watchdog) })
	r.eventually("the record is gone for good", func() bool {
		records, _ := filepath.Glob(filepath.Join(r.dir, "*", specFile))
		return len(records) == 0
	})
}

func TestAFullDiskHoldsUpNoReceipt(t *testing.T) {
	r := newRig(t, "echo $$ >pids; "+awaitsEnd)
	r.scripts.Start(r.order)
	r.pids(1)
	r.fillDisk()
	r.write("end", "")
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
	left := func() bool {
		receipts, _ := filepath.Glob(filepath.Join(r.work, ".tutti-*-completed-*"))
		return len(receipts) > 0
	}
	r.eventually("there is a receipt", left)
	r.scripts.Forget(r.order.Share)
	r.eventually("it is removed", func() bool { return !left() })
}

func TestAFullDiskHoldsUpNoRoster(t *testing.T) {
	r := newRig(t, `echo $$ >pids; "$PROGRAM" `+layoutWord)
	program, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	r.order.Task.Script.Env, r.order.Setting.Cpus = []string{"PROGRAM=" + program}, []int32{1, 1}
	r.scripts.Start(r.order)
	r.pids(1)
	r.forgetAtLast()
	r.fillDisk()
	r.scripts.Introduce(&wire.Roster{Share: r.order.Share, Nodes: "b[1-2]", Cpus: []int32{1, 1}, Endpoints: []*wire.Endpoint{{}, {}}})
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
}

// layoutWord makes the test program wait until its job's nodes are known.
const layoutWord = "layout"

func awaitLayout() error {
	_, err := (&step.Job{}).Join()
	return err
}

func TestALostRecordIsRemovedThoughItsWatchdogStillWritesThere(t *testing.T) {
	for range 20 {
		f, writing, done := folder(filepath.Join(t.TempDir(), "7")), make(chan struct{}), make(chan struct{})
		if err := os.Mkdir(string(f), 0o700); err != nil {
			t.Fatal(err)
		}
		go func() {
			defer close(done)
			close(writing)
			for range 1000 {
				_ = f.write(reportFile, &wire.ShareState{}, false)
			}
		}()
		<-writing
		s := &Scripts{}
		if err := s.adopt(f); err != nil {
			t.Error(err)
		}
		<-done
	}
}
