package watchdog

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

// hangDisk makes every write in the share's folder wait until the test ends, by putting pipes where its drafts would go.
func (r *rig) hangDisk() {
	for _, name := range []string{reportFile, receiptFile, signalsFile} {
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
	handle, watchdog := r.scripts.handles[r.order.Share], r.watchdogPid()
	r.Cleanup(func() {
		r.scripts.Forget(r.order.Share)
		r.eventually("the watchdog is gone", func() bool { return !r.alive(watchdog) })
	})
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

func TestKnownAHungDiskHoldsUpASignal(t *testing.T) {
	r := newRig(t, "trap 'echo >signalled' USR1; echo $$ >pids; while :; do sleep 0.02; done")
	r.scripts.Start(r.order)
	r.pids(1)
	r.await(func(s *wire.ShareState) bool { return s.Ran })
	r.hangDisk()
	r.signal(nil, toScript(syscall.SIGUSR1))
	wrong := errors.New("the script has not had it")
	for deadline := time.Now().Add(3 * time.Second); wrong != nil && time.Now().Before(deadline); time.Sleep(killRetry) {
		if r.file("signalled") != "" {
			wrong = nil
		}
	}
	knownbug.Expect(t, "T76-6: a hung disk holds up signals", wrong)
}
