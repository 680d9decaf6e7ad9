package watchdog

import (
	"cmp"
	"encoding/binary"
	"io"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A request is all that an agent has asked of a watchdog since its start. A watchdog
// outlives an upgrade, so its fields must not change.
type request struct {
	Lease  int64
	Kill   wire.Outcome
	AtOnce bool
	Fence  agent.Fence
}

func (w request) with(more request) request {
	if w.Kill == EndedBySlurm && more.Kill == wire.Outcome_OUTCOME_NODE_FAILURE {
		w.Kill = more.Kill // It cuts the grace short, and leaves a verdict that the watchdog has already.
	}
	return request{max(w.Lease, more.Lease), cmp.Or(w.Kill, more.Kill), w.AtOnce || more.AtOnce, w.Fence.With(more.Fence)}
}

func (w request) write(to io.Writer) error { return binary.Write(to, binary.NativeEndian, w) }

func readRequest(from io.Reader) (w request, err error) {
	err = binary.Read(from, binary.NativeEndian, &w)
	return w, err
}
