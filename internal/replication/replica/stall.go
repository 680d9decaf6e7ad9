package replica

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// Heartbeats show that a leader leads, but whatever it has to say waits for a commit. While
// commits are overdue, another scheduler would take its silence for no news. So it leaves its
// sessions with them, as if it were cut off, until a commit is on time again. It goes on
// leading, since a group that can hardly save could hardly elect.

// overdue is how long a commit may take. With a session's timeout, it is within the 5 s that news may take.
const overdue = 2500 * time.Millisecond

// commits times a leader's batches.
type commits struct {
	// pending has those that have not committed, oldest first.
	pending []proposal
	stalled bool
}

type proposal struct {
	index uint64
	due   core.Time
}

// proposeBatch gives Raft a batch, and returns where it ends in the log.
func (h *host) proposeBatch(batch *rows.ReplicaBatch) uint64 {
	index := h.replica.node.Propose(batch)
	h.commits.pending = append(h.commits.pending, proposal{index, h.replica.config.World.Mono().Add(overdue)})
	return index
}

// watchCommits is called in every batch, and so at least once in each of Raft's beats.
func (h *host) watchCommits() {
	c, r := &h.commits, h.replica
	now, stalled := r.config.World.Mono(), c.stalled
	for ; len(c.pending) > 0 && c.pending[0].index <= r.store.Applied(); c.pending = c.pending[1:] {
		stalled = stalled && now >= c.pending[0].due
	}
	if len(c.pending) > 0 && now >= c.pending[0].due {
		stalled = true
	} else if len(c.pending) == 0 && stalled {
		h.proposeBatch(&rows.ReplicaBatch{})
	}
	if stalled == c.stalled {
		return
	}
	c.stalled = stalled
	h.sessions.Withdraw(stalled)
	if stalled {
		r.config.Log.Warn("this group cannot save in time, so it has left the other schedulers: check its replicas' disks")
	} else {
		r.config.Log.Info("this group saves in time again")
	}
}
