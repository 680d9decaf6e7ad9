package replica

import (
	"fmt"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/session"
)

const (
	// Calls wait while more than maxBacklog bytes are uncommitted. Sessions, which
	// start and end jobs, go on until there is four times as much.
	maxBacklog = 8 << 20
	// A batch takes at most batchCalls calls, or about batchBytes of them. It takes no
	// more once it has changed batchRows rows, or spent batchTime, as one call about an
	// array can. Until it ends, the followers hear nothing.
	batchCalls = 512
	batchBytes = 1 << 20
	batchRows  = 8192
	batchTime  = 5 * time.Millisecond
	// startPerRow is a generous guess at how long Start and the first Advance
	// take, which cannot be sliced.
	startPerRow = 10 * time.Microsecond
	// A job that was loaded in advance adds only startPerJob.
	startPerJob = 3 * time.Microsecond
)

// A host stands by with a scheduler, runs it for one term, and is its core.SchedulerEnv.
type host struct {
	replica   *Replica
	term      uint64
	scheduler core.Scheduler
	closed    bool

	standby
	// sessions is nil until the scheduler has started.
	sessions *session.Table
	// enrolled is set once the rows record this leader's layouts.
	enrolled bool
	// renumbered is set once the scheduler has been told of the parent's job numbers.
	renumbered bool
	// partners is what the scheduler last set, if it has.
	partners *[]core.Partner
	// waited is set if its term began with no site time.
	waited bool

	writes   writes
	commits  commits
	outputs  outputs
	browsers heldQueue[browser]
}

func newHost(r *Replica) *host {
	h := &host{replica: r, standby: standby{since: r.store.Applied()}, writes: newWrites(), outputs: newOutputs()}
	h.scheduler = r.config.NewScheduler(h)
	return h
}

// advance ends a batch, and returns when the next is due.
func (h *host) advance() core.Time {
	r := h.replica
	if h.sessions != nil {
		return h.runBatch()
	}
	if !h.catchUp() {
		return core.Never
	}
	if h.awaitClock() {
		return r.config.World.Mono().Add(waitPoll)
	}
	stall := time.Duration(h.rest.rows) * startPerRow
	if follower, ok := h.scheduler.(core.Follower); ok {
		stall += time.Duration(follower.Followed()) * startPerJob
	}
	r.node.ExpectStall(stall)
	defer r.node.ExpectStall(0)
	h.scheduler.Start()
	h.sessions = session.NewTable(session.Config{
		Site: r.config.Site, Addr: r.config.Addr, Term: h.term, World: r.router, Handler: h.scheduler, Suspect: r.router.Suspect,
		Wall: r.clock.Observe, Numbered: h.numbered(),
	})
	r.config.Log.Info("serving", "term", h.term, "rows", h.rest.rows)
	return h.runBatch()
}

// forSessions reports whether an envelope is for a leader's sessions.
func forSessions(envelope *wire.Envelope) bool {
	return envelope.GetSegment() != nil || envelope.GetRelayed() != nil
}

func (h *host) deliver(from core.Addr, envelope *wire.Envelope) {
	node := h.replica.node
	if node.LeaderTerm() != h.term || node.Backlog() >= 4*maxBacklog {
		return
	}
	if envelope.GetSegment().GetNumber() != 0 || len(envelope.GetRelayed().GetParcels()) > 0 {
		node.Stir()
	}
	if relayed := envelope.GetRelayed(); relayed != nil {
		h.sessions.DeliverRelayed(from, relayed)
	} else {
		h.sessions.Deliver(from, envelope.GetSegment())
	}
}

func (h *host) runBatch() core.Time {
	r := h.replica
	// What has just committed must not wait for the scheduler's next pass.
	if h.release() {
		h.sessions.Flush()
	}
	h.outputs.notices.release(r.store.Applied(), 0, func(done func()) { done() })
	h.enrol()
	// After a pause, no call may be answered as if the peers were still in touch.
	h.sessions.Expire()
	h.watchCommits()
	if !h.sessions.Behind() {
		h.admit()
	}
	due := h.scheduler.Advance()
	if r.store.Err() != nil {
		return core.Never
	}
	h.seal()
	h.release()
	h.browse()
	if due != core.Never {
		due = r.clock.Mono(due)
	}
	if len(r.waiting) > 0 && r.node.Backlog() < maxBacklog {
		due = r.config.World.Mono()
	}
	return min(due, h.sessions.Flush())
}

// admit gives the scheduler a batch of the waiting calls.
func (h *host) admit() {
	r := h.replica
	if len(r.waiting) == 0 || r.node.Backlog() >= maxBacklog {
		return
	}
	r.node.Stir()
	full, until := r.node.OutOfSpace(), r.config.World.Mono().Add(batchTime)
	for calls, bytes := 0, 0; len(r.waiting) > 0; calls++ {
		if calls == batchCalls || bytes >= batchBytes || len(h.writes.batch) >= batchRows || calls > 0 && r.config.World.Mono() >= until {
			return
		}
		call := r.waiting[0]
		r.waiting[0], r.waiting = nil, r.waiting[1:]
		if _, submits := call.Request.(*tuttiv1.SubmitRequest); submits && full {
			call.NoRoom = connect.NewError(connect.CodeResourceExhausted, fmt.Sprintf(
				"the disk of %s's scheduler is nearly full, so it takes no new jobs until an admin frees space", h.groupName()))
		} else if submits && !h.enrolled {
			call.Done(nil, connect.Errorf(connect.CodeUnavailable, "%s is new, and takes no jobs until the parent has been restarted with it", h.groupName()))
			continue
		}
		bytes += proto.Size(call.Request)
		h.outputs.open(call)
		h.serve(call)
	}
}

func (h *host) groupName() string {
	return h.replica.config.Site.GroupName(h.replica.config.Addr.Group)
}

// close returns the calls that have had no answer.
func (h *host) close() []*core.Call {
	h.closed = true
	h.closeBorder()
	h.followed.close()
	h.rest.close()
	return h.outputs.unanswered()
}

// Now implements core.Env.
func (h *host) Now() core.Time { return h.replica.clock.Now() }

// Random implements core.Env.
func (h *host) Random() uint64 { return h.replica.config.World.Random() }

// InStep implements core.SchedulerEnv.
func (h *host) InStep(group int) bool { return h.replica.clock.InStep(group) }

// Guessing implements core.SchedulerEnv.
func (h *host) Guessing() bool { return h.replica.clock.Unsure() }

// SteadySince implements core.SchedulerEnv.
func (h *host) SteadySince() core.Time { return h.replica.clock.SteadySince() }

// LastHeard implements core.SchedulerEnv.
func (h *host) LastHeard(peer core.Peer) core.Time {
	if h.sessions == nil {
		return 0
	}
	ago, heard := h.sessions.Quiet(peer)
	if !heard {
		return 0
	}
	return h.Now().Add(-ago)
}

// HandOver implements core.SchedulerEnv. The lead may not change in the middle of a batch.
func (h *host) HandOver(reason string) {
	h.Background(func() {}, func() { h.replica.node.Yield(reason) })
}

// Faultless implements core.SchedulerEnv.
func (h *host) Faultless() bool { return false }

// Background implements core.SchedulerEnv.
func (h *host) Background(work, done func()) {
	h.replica.config.World.Background(work, func() {
		if !h.closed {
			done()
		}
	})
}
