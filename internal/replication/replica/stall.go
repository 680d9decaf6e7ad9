package replica

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// Heartbeats show that a leader leads, but whatever it has to say waits for a commit. Another
// scheduler must not take that silence for no news, so each segment says how long news has been
// held. Slow commits still start workflows and extend leases, so the sessions go on.
//
// Once a commit is overdue, the leader leaves them as if it were cut off, until one is on time
// again. It goes on leading, since a group that can hardly save could hardly elect.

// overdue leaves time for the partners to miss this scheduler, and give up undecided holds within their lease.
const overdue = 20 * time.Second

// commits times a leader's batches.
type commits struct {
	// pending has those that have not committed, oldest first.
	pending []proposal
	stalled bool
	// latest has the last two writes that committed any.
	latest [2]timedWrite
}

// A timedWrite took its time from the end of the one before, or from the first batch that it carried.
type timedWrite struct {
	took  time.Duration
	ended core.Time
}

type proposal struct {
	index uint64
	at    core.Time
}

// proposeBatch gives Raft a batch, and returns where it ends in the log.
func (h *host) proposeBatch(batch *rows.ReplicaBatch) uint64 {
	index := h.replica.node.Propose(batch)
	h.commits.pending = append(h.commits.pending, proposal{index, h.replica.config.World.Mono()})
	return index
}

// SaveTime implements core.SchedulerEnv.
func (h *host) SaveTime(group int) time.Duration {
	switch {
	case group == h.replica.config.Addr.Group:
		return h.ownSaveTime()
	case h.sessions == nil || core.Remote(group):
		return 0
	}
	return h.sessions.Session(core.Peer{Group: group}).SaveTime()
}

// saveMemory is how long a save's time is a guide to the next. It outlasts the arming and the window of a start.
const saveMemory = 8 * time.Second

// ownSaveTime allows for two writes, since a change can come just after one has begun.
func (h *host) ownSaveTime() time.Duration {
	now := h.replica.config.World.Mono()
	longest := h.commits.writing(now)
	for _, w := range h.commits.latest {
		if now.Sub(w.ended) < saveMemory {
			longest = max(longest, w.took)
		}
	}
	return 2 * longest
}

// noteWrite leaves out what commits just behind a write that it waited for, since one write's batches are acknowledged separately.
func (c *commits) noteWrite(now core.Time) {
	if took, last := c.writing(now), c.latest[0]; c.pending[0].at >= last.ended || took > last.took/8 {
		c.latest = [...]timedWrite{{took, now}, last}
	}
}

// writing returns how long the present write has taken.
func (c *commits) writing(now core.Time) time.Duration {
	if len(c.pending) == 0 {
		return 0
	}
	return now.Sub(max(c.pending[0].at, c.latest[0].ended))
}

// watchCommits is called in every batch, and so at least once in each of Raft's beats. The
// sends of the batches that have committed must have been released.
func (h *host) watchCommits() {
	c, r := &h.commits, h.replica
	now, stalled := r.config.World.Mono(), c.stalled
	if len(c.pending) > 0 && c.pending[0].index <= r.store.Applied() {
		c.noteWrite(now)
	}
	for ; len(c.pending) > 0 && c.pending[0].index <= r.store.Applied(); c.pending = c.pending[1:] {
		stalled = stalled && now.Sub(c.pending[0].at) >= overdue
		h.sessions.SetConfirmed(c.pending[0].at)
	}
	heldSince := core.Never
	if len(c.pending) > 0 {
		heldSince = c.pending[0].at
		stalled = stalled || now.Sub(heldSince) >= overdue
	} else if stalled {
		h.proposeBatch(&rows.ReplicaBatch{})
	}
	h.sessions.SetHeld(heldSince)
	h.sessions.SetSaveTime(h.SaveTime(r.config.Addr.Group))
	if stalled == c.stalled {
		return
	}
	c.stalled = stalled
	h.sessions.Withdraw(stalled)
	if stalled {
		r.config.Log.Warn("this group cannot save, so it has left the other schedulers: check its replicas' disks")
	} else {
		r.config.Log.Info("this group saves in time again")
	}
}
