package replica

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/session"
)

// outputs holds what the scheduler has said until it is safe to hear. Sends and
// replies each keep their order, and a send never waits behind a reply.
type outputs struct {
	sends   heldQueue[send]
	replies heldQueue[reply]
	// notices are for the scheduler itself.
	notices heldQueue[func()]
	// calls numbers the calls that have not been answered, in order of arrival.
	calls    map[*core.Call]uint64
	arrivals uint64
}

type send struct {
	session *session.Session
	msg     *wire.Message
}

type reply struct {
	call  *core.Call
	build func() proto.Message
	err   error
}

func replyOf(call *core.Call, response proto.Message, err error) reply {
	if err != nil {
		return reply{call: call, err: err}
	}
	return reply{call: call, build: func() proto.Message { return response }}
}

// A heldQueue is the outputs of the open batch, and of those sealed before it.
type heldQueue[T any] struct {
	open   []T
	sealed []heldBatch[T]
}

// A heldBatch waits for a log index to commit, and a ticket to be confirmed.
type heldBatch[T any] struct {
	index, ticket uint64
	items         []T
}

func (q *heldQueue[T]) seal(index, ticket uint64) {
	if len(q.open) > 0 {
		q.sealed = append(q.sealed, heldBatch[T]{index, ticket, q.open})
		q.open = nil
	}
}

// release gives each output that need wait no longer, and reports whether there was one.
func (q *heldQueue[T]) release(index, ticket uint64, give func(T)) (gave bool) {
	for len(q.sealed) > 0 && q.sealed[0].index <= index && q.sealed[0].ticket <= ticket {
		for _, item := range q.sealed[0].items {
			give(item)
		}
		q.sealed[0], q.sealed, gave = heldBatch[T]{}, q.sealed[1:], true
	}
	return gave
}

func newOutputs() outputs { return outputs{calls: map[*core.Call]uint64{}} }

func (o *outputs) open(call *core.Call) {
	o.arrivals++
	o.calls[call] = o.arrivals
}

func (o *outputs) give(answer reply) {
	if _, open := o.calls[answer.call]; open {
		delete(o.calls, answer.call)
		answer.call.Done(answer.build, answer.err)
	}
}

func (o *outputs) unanswered() []*core.Call {
	return slices.SortedFunc(maps.Keys(o.calls), func(a, b *core.Call) int { return cmp.Compare(o.calls[a], o.calls[b]) })
}

// Send implements core.Env.
func (h *host) Send(peer core.Peer, msg *wire.Message) {
	if h.sessions == nil {
		return
	}
	if s := h.sessions.Session(peer); s != nil {
		h.outputs.sends.open = append(h.outputs.sends.open, send{s, msg})
	}
}

// Advise implements core.SchedulerEnv.
func (h *host) Advise(peer core.Peer, msg *wire.Message) {
	if h.sessions != nil {
		h.sessions.Session(peer).Send(msg)
	}
}

// WhenSaved implements core.SchedulerEnv.
func (h *host) WhenSaved(done func()) { h.outputs.notices.open = append(h.outputs.notices.open, done) }

// Reply implements core.SchedulerEnv.
func (h *host) Reply(call *core.Call, response proto.Message, err error) {
	if status, ok := response.(*tuttiv1.StatusResponse); ok && err == nil && h.replica.node.LeaderTerm() == h.term {
		status.Leader, status.Term = int32(h.replica.config.Addr.Replica), h.term
		status.Warnings = slices.Concat(status.Warnings, h.replica.node.Warnings(h.groupName()), h.replica.clock.Warnings())
	}
	h.outputs.replies.open = append(h.outputs.replies.open, replyOf(call, response, err))
}

// ReplyAtOnce implements core.SchedulerEnv.
func (h *host) ReplyAtOnce(call *core.Call, build func() proto.Message) {
	h.outputs.give(reply{call: call, build: build})
}

// ReplyLater implements core.SchedulerEnv.
func (h *host) ReplyLater(call *core.Call, build func() proto.Message) {
	h.outputs.replies.open = append(h.outputs.replies.open, reply{call: call, build: build})
}

// seal ends the batch. A reply must also know that no other leader had taken
// over when its call arrived. If the batch has a log entry, committing it proves
// that. A send needs no proof, because sessions are fenced by term.
func (h *host) seal() {
	var ticket uint64
	if wrote := h.propose(); !wrote && len(h.outputs.replies.open)+len(h.browsers.open) > 0 {
		ticket = h.replica.node.Confirm()
	}
	h.outputs.sends.seal(h.writes.index, 0)
	h.outputs.notices.seal(h.writes.index, 0)
	h.outputs.replies.seal(h.writes.index, ticket)
	h.browsers.seal(h.writes.index, ticket)
}

// release lets out whatever is now safe, and reports whether that included a send.
func (h *host) release() bool {
	r := h.replica
	if r.store.Err() != nil {
		return false
	}
	h.outputs.replies.release(r.store.Applied(), r.node.Confirmed(), h.outputs.give)
	return h.outputs.sends.release(r.store.Applied(), 0, func(s send) { s.session.Send(s.msg) })
}
