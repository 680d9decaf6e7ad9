package daemon

import (
	"sync/atomic"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/replication/replica/consensus"
)

// A standIn sends a leader's pulses while its loop is in a long batch, so that the
// followers can tell a busy leader from one that is gone.
type standIn struct {
	timer   *time.Timer
	working atomic.Bool
}

func newStandIn(pulse func()) *standIn {
	s := &standIn{}
	s.timer = time.AfterFunc(time.Duration(core.Never), func() {
		if s.working.Load() {
			pulse()
			s.timer.Reset(consensus.Pulse / 2)
		}
	})
	return s
}

// begin and end are called around a leader's batch.
func (s *standIn) begin() {
	s.working.Store(true)
	s.timer.Reset(consensus.Pulse / 2)
}

func (s *standIn) end() {
	s.working.Store(false)
	s.timer.Stop()
}

// pulse tells the other replicas that this process runs. Any goroutine may call it.
func (w *world) pulse() {
	for i := range w.Site.Replicas(w.Addr.Group) {
		w.Send(core.Addr{Peer: w.Addr.Peer, Replica: i + 1}, consensus.Alive())
	}
}
