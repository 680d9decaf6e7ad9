package watchdog

import (
	"cmp"
	"net"
	"path/filepath"
	"slices"
	"sync"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/step"
)

// An allocator is where a script's processes learn where its nodes are, and take turns
// at their CPUs and GPUs. It is open until the watchdog begins to stop the script.
type allocator struct {
	folder folder
	memory *memory
	order  *wire.StartShare
	// The lock on reading guards latest, and the slot of each node that the script has had.
	reading sync.Mutex
	latest  *layout
	slots   map[string]int32
	// lost is called when a step's supervisor has been killed.
	lost func()
	// compare answers the timing of the script's watchdog.
	compare func(*wire.Timing) *wire.Timing
	routes  *routes

	mu      sync.Mutex
	used    []int32      // the CPUs that steps have, by slot
	gpus    map[gpu]bool // those that steps have
	steps   int32
	waiting []*turn
}

// A gpu is one device, on the node that has a slot.
type gpu struct{ node, device int32 }

// A turn is one step's claim.
type turn struct {
	*wire.Claim
	// layout is the one that its nodes are positions in.
	layout  *layout
	grant   *wire.Grant
	granted chan struct{}
	gpus    []gpu
}

func openAllocator(f folder, m *memory, spec *rows.WatchdogSpec, lost func(), compare func(*wire.Timing) *wire.Timing, r *routes) (*socket, error) {
	a := &allocator{folder: f, memory: m, order: spec.Order, lost: lost, compare: compare, routes: r, gpus: map[gpu]bool{}, slots: map[string]int32{}}
	return openSocket(step.Allocator(filepath.Base(spec.Scratch)), a.serve)
}

func (a *allocator) serve(conn *net.UnixConn) {
	link := step.NewLink(conn, conn)
	caller, err := step.PeerOf(conn)
	ours, allocates := err == nil && isOurs(caller), a.order.Task.GetScript() != nil
	t := &turn{Claim: &wire.Claim{}, granted: make(chan struct{})}
	if ours && allocates {
		t.layout = a.layout()
		link.Send(a.withNews(t.layout.Layout))
	} else {
		link.Send(&wire.Layout{Wish: wire.Wish(a.memory.wish.Load()), Refusal: "only a job's script, and the processes that it starts on its own node, can run commands on the job's nodes"})
	}
	if !ours || link.Receive(t.Claim) != nil {
		return
	}
	if t.Timing != nil {
		link.Send(&wire.Grant{Timing: a.compare(t.Timing)})
		return
	}
	if allocates && t.Watch {
		a.watch(link, t.layout)
		return
	}
	if !allocates || !a.enter(t) {
		return
	}
	defer a.leave(t)
	gone := make(chan struct{})
	go func() {
		// However the connection ends, the step is over.
		for link.Receive(&wire.Loss{}) == nil {
			a.lost()
		}
		close(gone)
	}()
	select {
	case <-t.granted:
		link.Send(t.grant)
		<-gone
	case <-gone:
	}
}

// withNews adds what has been wished here, which pieces have answered, and which of a hetjob's pieces have been cancelled.
func (a *allocator) withNews(layout *wire.Layout) *wire.Layout {
	layout = &wire.Layout{Refusal: layout.Refusal, Order: layout.Order, Roster: layout.Roster, Version: layout.Version, Places: layout.Places, Wish: wire.Wish(a.memory.wish.Load())}
	layout.Reached = a.routes.reached()
	if a.order.Task.Script.Hetjob {
		layout.Cancelled = findCues(a.memory).Cancelled
	}
	return layout
}

// enter queues a claim, unless it is malformed.
func (a *allocator) enter(t *turn) bool {
	if t.Required < 0 || int(t.Required) > len(t.Cpus) || len(t.Cpus) > len(t.Candidates) || len(t.Gpus) > 0 && len(t.Gpus) != len(t.Cpus) ||
		slices.ContainsFunc(t.Candidates, func(n int32) bool { return n < 0 || int(n) >= len(t.layout.slots) }) {
		return false
	}
	present := a.layout()
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, slot := range t.layout.slots {
		a.used = append(a.used, make([]int32, max(0, int(slot)+1-len(a.used)))...)
	}
	if !a.admit(t, present) {
		a.waiting = append(a.waiting, t)
	}
	return true
}

// leave gives a step's CPUs and GPUs to the oldest claims that they can meet.
func (a *allocator) leave(t *turn) {
	present := a.layout()
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, n := range t.grant.GetNodes() {
		a.used[t.layout.slots[n]] -= t.Cpus[i]
	}
	for _, g := range t.gpus {
		delete(a.gpus, g)
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(next *turn) bool { return next == t || a.admit(next, present) })
}

// admit grants a claim if there is room, on the least used nodes. A step that
// wants more CPUs than a node has may have it to itself. One that chose among
// other nodes than the present ones is sent back to choose again.
func (a *allocator) admit(t *turn, present *layout) bool {
	if len(t.Cpus) > 0 && t.layout.Roster.GetVersion() < present.Roster.GetVersion() && jobspec.Outlives(a.order.Task.OnNodeLoss) {
		t.grant = &wire.Grant{Stale: true}
		close(t.granted)
		return true
	}
	cpus, used := t.layout.Roster.GetCpus(), func(n int32) int32 { return a.used[t.layout.slots[n]] }
	byUse := func(m, n int32) int { return cmp.Compare(used(m), used(n)) }
	rest := slices.Clone(t.Candidates)
	slices.SortStableFunc(rest[:t.Required], byUse)
	slices.SortStableFunc(rest[t.Required:], byUse)
	var nodes []int32
	var gpus []gpu
	for place, n := range rest {
		if len(nodes) == len(t.Cpus) {
			break
		}
		free, enough := a.freeGPUs(t, len(nodes), n)
		if need := t.Cpus[len(nodes)]; enough && (need == 0 || used(n) == 0 || used(n)+need <= cpus[n]) {
			nodes, gpus = append(nodes, n), append(gpus, free...)
		} else if place < int(t.Required) {
			return false
		}
	}
	if len(nodes) < len(t.Cpus) {
		return false
	}
	for i, n := range nodes {
		a.used[t.layout.slots[n]] += t.Cpus[i]
	}
	t.grant, t.gpus = &wire.Grant{Step: a.steps, Nodes: nodes}, gpus
	for _, g := range gpus {
		a.gpus[g], t.grant.Gpus = true, append(t.grant.Gpus, g.device)
	}
	a.steps++
	close(t.granted)
	return true
}

// freeGPUs finds on a node the GPUs that one entry of a claim wants.
func (a *allocator) freeGPUs(t *turn, entry int, node int32) (free []gpu, enough bool) {
	if len(t.Gpus) == 0 {
		return nil, true
	}
	for device := range min(t.GpusOnNode, step.GPUsOn(t.layout.Layout, node)) {
		if g := (gpu{t.layout.slots[node], device}); len(free) < int(t.Gpus[entry]) && !a.gpus[g] {
			free = append(free, g)
		}
	}
	return free, len(free) == int(t.Gpus[entry])
}
