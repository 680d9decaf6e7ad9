package daemon

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/upkeep/folder"
)

// A world is the real core.World, for one life of a core.Process.
type world struct {
	*daemon
	// tasks carries work for the loop from other goroutines.
	tasks chan func()
	// over is closed when the loop has ended.
	over chan struct{}
	// quick is a replica's clock, which each batch corrects.
	quick *quickClock
	// mayOversleep, if set, reports whether the process has no deadline that must be kept.
	mayOversleep func() bool
}

func (d *daemon) newWorld() *world {
	return &world{daemon: d, tasks: make(chan func(), batchSize), over: make(chan struct{}), quick: newQuickClock()}
}

func bootID() (uint64, error) {
	id, err := folder.Boot()
	sum := sha256.Sum256([]byte(id))
	return binary.BigEndian.Uint64(sum[:]), err
}

// Mono is the watchdogs' clock, since an agent hands its deadlines on to them.
func (w *world) Mono() core.Time {
	if w.Addr.Agent != 0 {
		return watchdog.Now()
	}
	return w.quick.now()
}

func (w *world) Boot() uint64 { return w.boot + w.hooks.faults().Boots }

func (w *world) Wall() core.Time { return wallNow().Add(w.hooks.faults().Skew) }

// Synchronised implements clock.Vouchers. The kernel knows nothing of a test's skew.
func (w *world) Synchronised() bool { return w.hooks.faults().Skew == 0 && folder.ClockSynchronised() }

func (w *world) Confirmed() bool { return w.Folder.ClockConfirmed() }

func (w *world) Truth() core.Time { return w.bootTime + w.Mono() }

func wallNow() core.Time { return core.Time(time.Now().UnixNano()) }

func (w *world) Send(to core.Addr, envelope *wire.Envelope) {
	switch {
	case w.hooks.faults().cutsOff(to):
	case to.Partner() != 0:
		w.border.Send(to, envelope)
	default:
		w.network.Send(to, envelope)
	}
}

func (w *world) Background(work, done func()) {
	go func() {
		work()
		w.post(done)
	}()
}

// post has the loop run task in a batch, unless it has ended.
func (w *world) post(task func()) {
	select {
	case w.tasks <- task:
	case <-w.over:
	}
}

func (w *world) Witnessing() bool { return w.witnesses != nil }

func (w *world) Witness(witness *wire.Witness) {
	if !w.Witnessing() {
		return
	}
	if err := w.witnesses.Write(witness); err != nil {
		w.stop(fmt.Errorf("cannot record a witness: %w", err))
	}
}

func (w *world) Random() uint64 {
	var bits [8]byte
	_, _ = rand.Read(bits[:]) // It never fails.
	return binary.BigEndian.Uint64(bits[:])
}
