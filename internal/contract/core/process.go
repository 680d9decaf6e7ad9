package core

import (
	"fmt"

	"tutti/internal/contract/wire"
)

// ParentGroup is the parent's group number. Clusters are numbered from 1, in
// the order of the site file.
const ParentGroup = 0

// A Peer is the other end of a session: a group's scheduler, whichever replica
// leads it, or one of the group's agents.
type Peer struct {
	Group int
	// Agent counts from 1, and is 0 for the scheduler.
	Agent int
}

// An Addr names a process.
type Addr struct {
	Peer
	// Replica counts from 1, and is 0 for an agent.
	Replica int
}

// A Process is a replica or an agent, as its driver sees it. It is called from
// one goroutine.
type Process interface {
	// Deliver hands over an envelope, which the process must not change.
	Deliver(from Addr, envelope *wire.Envelope)
	// Advance follows each batch of other calls, and returns the World.Mono time
	// at which it is next due. After an error, the process must be restarted.
	Advance() (Time, error)
}

// World is a process's view of its machine.
type World interface {
	// Mono is a clock that never steps, and that runs while the process is
	// paused or down. It restarts when Boot changes. Background work may read it.
	Mono() Time
	// Boot identifies the machine's current boot.
	Boot() uint64
	// Wall is the wall clock, which may be wrong by any amount.
	Wall() Time
	// Truth is the time for witnesses, which no injected fault affects.
	Truth() Time
	// Send never blocks. Nothing that envelope points to may change afterwards.
	Send(to Addr, envelope *wire.Envelope)
	// Background runs work on any goroutine, and then done as part of a batch.
	Background(work, done func())
	Witnessing() bool
	Witness(w *wire.Witness)
	Random() uint64
}

// NotLeaderError turns a call away from a replica that cannot answer it. A
// change that the call asked for may have been made, so a retry must be safe.
type NotLeaderError struct {
	// Leader is the replica to try next, or 0 if none is known.
	Leader int
	// Unseen is set if no scheduler saw the call, so that it changed nothing.
	Unseen bool
}

func (e *NotLeaderError) Error() string {
	if e.Leader == 0 {
		return "the scheduler has no leader at the moment"
	}
	return fmt.Sprintf("replica %d leads this scheduler", e.Leader)
}
