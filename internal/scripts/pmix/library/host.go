package library

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"unsafe"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// A host does for libpmix what takes other nodes. The library calls it on a thread of its own.
type host struct {
	*calls
	link  *step.Link
	order *wire.PmixOrder
	// module must outlive the library. Fetched and released are for it to call back.
	module            *module
	fetched, released uintptr

	mu sync.Mutex
	// waiting has the library's barriers by their ranks, and its fetches by their tickets.
	waiting map[any]callback
	// asked has other nodes' fetches, and lent has the data that the library is reading.
	asked   sync.Map
	lent    sync.Map
	tickets uint64
}

// A callback is a pmix_modex_cbfunc_t, and the pointer to give it.
type callback struct{ function, data uintptr }

func (h *host) newModule() *module {
	say := func(news *wire.WireUp) status {
		h.link.Send(news)
		return done
	}
	h.module = &module{
		connected: purego.NewCallback(func(p *proc) status {
			return say(&wire.WireUp{Rank: int32(p.rank), Body: &wire.WireUp_Joined{Joined: wire.WireUp_PROTOCOL_PMIX}})
		}),
		finalized: purego.NewCallback(func(p *proc) status {
			return say(&wire.WireUp{Rank: int32(p.rank), Body: &wire.WireUp_Left{Left: true}})
		}),
		// The rank is not answered, and waits to be stopped with the others.
		abort: purego.NewCallback(func(p *proc, _ uintptr, code int32) status {
			say(step.Abort(int32(p.rank), int(code), step.Aborted(int(code))))
			return success
		}),
		barrier: purego.NewCallback(h.barrier),
		fetch:   purego.NewCallback(h.ask),
	}
	h.fetched = purego.NewCallback(h.answer)
	h.released = purego.NewCallback(func(ticket uint64) {
		if pin, lent := h.lent.LoadAndDelete(ticket); lent {
			pin.(*runtime.Pinner).Unpin()
		}
	})
	return h.module
}

// speaker is a rank of this node.
func (h *host) speaker() int32 { return int32(slices.Index(h.order.World.NodeOf, h.order.Node)) }

func (h *host) inWorld(p *proc) bool {
	return unix.ByteSliceToString(p.namespace[:]) == h.order.World.Key && (p.rank == everyRank || int(p.rank) < len(h.order.World.NodeOf))
}

func (h *host) newTicket() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tickets++
	return h.tickets
}

func (h *host) await(name any, then callback) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.waiting[name] = then
}

// barrier is called once all of this node's ranks that take part have reached one.
func (h *host) barrier(first *proc, n uint64, _, _ uintptr, data *byte, size uint64, function, callbackData uintptr) status {
	var ranks []int32
	everyone := false
	for _, p := range unsafe.Slice(first, n) {
		if !h.inWorld(&p) {
			return notSupported
		}
		ranks, everyone = append(ranks, int32(p.rank)), everyone || p.rank == everyRank
	}
	slices.Sort(ranks)
	ranks = slices.Compact(ranks)
	if everyone {
		ranks = nil
	}
	barrier := &wire.WireUp_Barrier{Ranks: ranks, Data: unsafe.Slice(data, size)}
	for rank, node := range h.order.World.NodeOf {
		if _, listed := slices.BinarySearch(ranks, int32(rank)); node == h.order.Node && (everyone || listed) {
			barrier.Arrived++
		}
	}
	h.await(fmt.Sprint(ranks), callback{function, callbackData})
	h.link.Send(&wire.WireUp{Rank: h.speaker(), Body: &wire.WireUp_Barrier_{Barrier: barrier}})
	return success
}

// ask is called for the data of another node's rank, if no barrier has brought it.
func (h *host) ask(owner *proc, _, _, function, callbackData uintptr) status {
	if !h.inWorld(owner) || owner.rank == everyRank {
		return notSupported
	}
	ticket := h.newTicket()
	h.await(ticket, callback{function, callbackData})
	h.link.Send(&wire.WireUp{Rank: h.speaker(), Body: &wire.WireUp_Fetch_{Fetch: &wire.WireUp_Fetch{Owner: int32(owner.rank), Ticket: ticket}}})
	return success
}

// answer is called with the data that another node has asked for.
func (h *host) answer(outcome status, data *byte, size, ticket uint64) {
	if found, asked := h.asked.LoadAndDelete(ticket); asked {
		question := found.(*wire.WireUp)
		answer := &wire.WireUp_Fetch{Ticket: question.GetFetch().Ticket, Status: outcome, Data: bytes.Clone(unsafe.Slice(data, size))}
		h.link.Send(&wire.WireUp{Rank: question.Rank, Body: &wire.WireUp_Answer{Answer: answer}})
	}
}

func (h *host) hear(news *wire.WireUp) {
	switch body := news.Body.(type) {
	case *wire.WireUp_Barrier_:
		h.deliver(fmt.Sprint(body.Barrier.Ranks), success, body.Barrier.Data)
	case *wire.WireUp_Answer:
		h.deliver(body.Answer.Ticket, body.Answer.Status, body.Answer.Data)
	case *wire.WireUp_Fetch_:
		ticket := h.newTicket()
		h.asked.Store(ticket, news)
		if outcome := h.fetch(newProc(h.order.World.Key, body.Fetch.Owner), h.fetched, uintptr(ticket)); outcome != success {
			h.answer(outcome, nil, 0, ticket)
		}
	}
}

// deliver lends data to the library, if it is waiting for that.
func (h *host) deliver(name any, outcome status, data []byte) {
	h.mu.Lock()
	then, waits := h.waiting[name]
	delete(h.waiting, name)
	h.mu.Unlock()
	if !waits {
		return
	}
	var b infos
	var address uintptr
	if len(data) > 0 {
		address = b.pin(unsafe.Pointer(&data[0]))
	}
	ticket := h.newTicket()
	h.lent.Store(ticket, &b.Pinner)
	purego.SyscallN(then.function, uintptr(outcome), address, uintptr(len(data)), then.data, h.released, uintptr(ticket))
}
