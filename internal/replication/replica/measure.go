package replica

import (
	"errors"

	"tutti/internal/contract/core"
)

// Measure implements core.Measurer. Only a leader has its scheduler's figures.
func (r *Replica) Measure(gauge core.Gauge) {
	term, _ := r.store.Vote()
	gauge.Flag("leading", r.Serving())
	gauge.Flag("recovered", r.Ready())
	gauge("raft_leader", float64(r.Leader()))
	gauge("raft_term", float64(term))
	gauge("raft_last_index", float64(r.store.Last().GetIndex()))
	gauge("raft_applied_index", float64(r.store.Applied()))
	gauge("raft_log_bytes", float64(r.store.LogBytes()))
	r.node.Measure(gauge)
	r.clock.Measure(gauge)
	if r.Serving() {
		if scheduler, ok := r.host.scheduler.(core.Measurer); ok {
			scheduler.Measure(gauge)
		}
	}
}

// Ailment says why this replica cannot do its part now, or is nil.
func (r *Replica) Ailment() error {
	switch {
	case !r.Recovered():
		return errors.New("not caught up with the other replicas")
	case r.Leader() == 0:
		return errors.New("no leader is known")
	case r.store.Full():
		return errors.New("the disk is nearly full")
	case r.node.DiskHangs():
		return errors.New("the disk hangs")
	}
	return nil
}
