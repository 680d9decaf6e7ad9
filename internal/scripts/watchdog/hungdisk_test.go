package watchdog

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// hangDisk makes every write in the share's folder wait until the test ends, by putting pipes where its drafts would go.
func (r *rig) hangDisk() {
	for _, name := range []string{reportFile, receiptFile, placesFile} {
		draft := r.scripts.handles[r.order.Share].folder.path(name + ".new")
		r.eventually("no draft is being written", func() bool { return syscall.Mkfifo(draft, 0o600) == nil })
		r.Cleanup(func() {
			reader, err := os.OpenFile(draft, os.O_RDONLY|syscall.O_NONBLOCK, 0)
			if err == nil {
				_ = os.Remove(draft)
				reader.Close()
			}
		})
	}
}

func TestAHungDiskHoldsUpNeitherTheNewsOfAnEndNorItsReceipt(t *testing.T) {
	r := newRig(t, "echo $$ >pids; "+awaitsEnd)
	r.order.Lease = int64(10 * time.Minute)
	r.scripts.Start(r.order)
	r.pids(1)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	handle := r.scripts.handles[r.order.Share]
	r.forgetAtLast()
	r.hangDisk()
	r.scripts.Extend(&wire.ExtendShare{Share: r.order.Share, Lease: 2 * r.order.Lease}) // Its report is the write that hangs.
	r.await(func(s *wire.ShareState) bool { return s.Lease > r.order.Lease })
	r.eventually("it shows life, though its disk does not", func() bool {
		return handle.lastSign().Sub(handle.folder.lastHeartbeat()) > 2*heartbeatEvery
	})
	r.write("end", "")
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
	r.eventually("there is a receipt", func() bool {
		receipts, _ := filepath.Glob(filepath.Join(r.work, ".tutti-*-completed-*"))
		return len(receipts) > 0
	})
}

func TestAHungDiskHoldsUpNoCueLimitOrSignal(t *testing.T) {
	r := newRig(t, "trap 'exit 0' USR1; echo $$ >pids; while :; do sleep 0.02; done")
	r.order.Task.Waits = true
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	r.forgetAtLast()
	r.hangDisk()
	r.scripts.Introduce(&wire.Roster{Share: r.order.Share, Places: []*wire.Place{{}}})
	r.scripts.Cue(&wire.CueShare{Share: r.order.Share, Begin: true})
	r.pids(1)
	r.scripts.Prolong(&wire.ProlongShare{Share: r.order.Share, Limit: 2 * r.order.Task.Limit})
	r.await(func(s *wire.ShareState) bool { return s.Limit > r.order.Task.Limit })
	r.signal(nil, toScript(syscall.SIGUSR1))
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
}

func TestAShareWhoseRecordCannotBeMadeEndsAndBlamesItsMachine(t *testing.T) {
	r := newRig(t, "true")
	r.order.Window.Closes = int64(Now())
	r.scripts.Occupied = func() error {
		<-t.Context().Done() // It stands for the first call that the disk holds up.
		return t.Context().Err()
	}
	if end := r.run(wire.Outcome_OUTCOME_NOT_STARTED); end.Unfit == "" || end.CostsTry {
		t.Errorf("it ended as %v", end)
	}
}
