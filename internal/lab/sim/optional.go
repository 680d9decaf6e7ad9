package sim

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A replica finds these methods by type assertion, so it would skip in silence any that the wrapper lacked.
var _ core.Optional = observedScheduler{}

func (s observedScheduler) Follows(table byte) bool {
	follower, ok := s.scheduler.(core.Follower)
	return ok && follower.Follows(table)
}

func (s observedScheduler) Unload(key core.Key) {
	delete(s.life.rows, key)
	s.scheduler.(core.Follower).Unload(key)
}

func (s observedScheduler) Followed() int {
	if follower, ok := s.scheduler.(core.Follower); ok {
		return follower.Followed()
	}
	return 0
}

func (s observedScheduler) Decode(key core.Key, value []byte) func() error {
	decoder, ok := s.scheduler.(core.Decoder)
	if !ok {
		return func() error { return s.Load(key, value) }
	}
	load := decoder.Decode(key, value)
	return func() error {
		s.life.rows[key] = true
		return load()
	}
}

func (s observedScheduler) Wait(waited time.Duration) {
	if waiter, ok := s.scheduler.(core.Waiter); ok {
		waiter.Wait(waited)
	}
}

func (s observedScheduler) Checkpoint() {
	if checkpointer, ok := s.scheduler.(core.Checkpointer); ok {
		checkpointer.Checkpoint()
	}
}

func (s observedScheduler) SkipNumbers() {
	if skipper, ok := s.scheduler.(core.NumberSkipper); ok {
		skipper.SkipNumbers()
	}
}

func (s observedScheduler) Renumber(parents uint64) {
	if renumberer, ok := s.scheduler.(core.Renumberer); ok {
		renumberer.Renumber(parents)
	}
}

func (s observedScheduler) Measure(gauge core.Gauge) {
	if measurer, ok := s.scheduler.(core.Measurer); ok {
		measurer.Measure(gauge)
	}
}

func (s observedScheduler) PartnerRevoked(partner int, revoked []*wire.Revocation) {
	s.scheduler.(core.Partnered).PartnerRevoked(partner, revoked)
}
