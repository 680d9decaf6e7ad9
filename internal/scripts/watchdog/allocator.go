package watchdog

import (
	"cmp"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/step"
)

// rosterPoll is how often a step that is early looks for the roster.
const rosterPoll = 2 * time.Millisecond

// An allocator is where a script's processes learn where its nodes are, and take turns
// at their CPUs and GPUs. It is open until the watchdog begins to stop the script.
type allocator struct {
	folder folder
	memory *memory
	order  *wire.StartShare
	layout func() *wire.Layout
	// lost is called when a step's supervisor has been killed.
	lost func()
	// compare answers the timing of the script's watchdog.
	compare func(*wire.Timing) *wire.Timing

	mu      sync.Mutex
	used    []int32      // the CPUs that steps have on each node
	gpus    map[gpu]bool // those that steps have
	steps   int32
	waiting []*turn
}

// A gpu is one device, on the node at a position in the roster.
type gpu struct{ node, device int32 }

// A turn is one step's claim.
type turn struct {
	*wire.Claim
	grant   *wire.Grant
	granted chan struct{}
	gpus    []gpu
}

func openAllocator(f folder, m *memory, spec *rows.WatchdogSpec, lost func(), compare func(*wire.Timing) *wire.Timing) (*socket, error) {
	a := &allocator{folder: f, memory: m, order: spec.Order, lost: lost, compare: compare, gpus: map[gpu]bool{}}
	a.layout = sync.OnceValue(a.awaitLayout)
	return openSocket(step.Allocator(filepath.Base(spec.Scratch)), a.serve)
}

func (a *allocator) serve(conn *net.UnixConn) {
	link := step.NewLink(conn, conn)
	caller, err := step.PeerOf(conn)
	ours, allocates := err == nil && isOurs(caller), a.order.Task.GetScript() != nil
	if ours && allocates {
		link.Send(a.latestLayout())
	} else {
		link.Send(&wire.Layout{Refusal: "only a job's script, and the processes that it starts on its own node, can run commands on the job's nodes"})
	}
	t := &turn{Claim: &wire.Claim{}, granted: make(chan struct{})}
	if !ours || link.Receive(t.Claim) != nil {
		return
	}
	if t.Timing != nil {
		link.Send(&wire.Grant{Timing: a.compare(t.Timing)})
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

// latestLayout adds which of a hetjob's pieces have been cancelled.
func (a *allocator) latestLayout() *wire.Layout {
	layout := a.layout()
	if !a.order.Task.Script.Hetjob {
		return layout
	}
	return &wire.Layout{Refusal: layout.Refusal, Order: layout.Order, Roster: layout.Roster, Version: layout.Version, Cancelled: findCues(a.folder, a.memory).Cancelled}
}

func (a *allocator) awaitLayout() *wire.Layout {
	order := proto.CloneOf(a.order)
	order.Task.Script = &tuttiv1.Script{Hetjob: order.Task.Script.Hetjob}
	setting := order.Setting
	roster := &wire.Roster{
		Nodes: setting.Nodes, Cpus: setting.Cpus, NodeGpus: setting.NodeGpus, Endpoint: make([]int32, len(order.Nodes)), Endpoints: []*wire.Endpoint{{}},
	}
	if setting.BatchEnv != nil {
		return &wire.Layout{Refusal: "on a Slurm cluster only Slurm starts tasks: use srun"}
	}
	if len(setting.Cpus) > len(order.Nodes) {
		roster = a.awaitRoster()
	}
	a.used = make([]int32, len(roster.Cpus))
	return &wire.Layout{Order: order, Roster: roster, Version: step.Version}
}

func (a *allocator) awaitRoster() *wire.Roster {
	for ; ; time.Sleep(rosterPoll) {
		if roster := findRoster(a.folder, a.memory); roster != nil {
			return roster
		}
	}
}

// findRoster returns nil until all of the script's nodes have started.
func findRoster(f folder, m *memory) *wire.Roster {
	if roster := (&wire.Roster{}); f.read(rosterFile, roster) == nil {
		return roster
	}
	for _, order := range m.orders() {
		if len(order.GetRoster().GetEndpoints()) > 0 {
			return order.GetRoster()
		}
	}
	return nil
}

// enter queues a claim, unless it is malformed.
func (a *allocator) enter(t *turn) bool {
	if t.Required < 0 || int(t.Required) > len(t.Cpus) || len(t.Cpus) > len(t.Candidates) || len(t.Gpus) > 0 && len(t.Gpus) != len(t.Cpus) ||
		slices.ContainsFunc(t.Candidates, func(n int32) bool { return n < 0 || int(n) >= len(a.used) }) {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.admit(t) {
		a.waiting = append(a.waiting, t)
	}
	return true
}

// leave gives a step's CPUs and GPUs to the oldest claims that they can meet.
func (a *allocator) leave(t *turn) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, n := range t.grant.GetNodes() {
		a.used[n] -= t.Cpus[i]
	}
	for _, g := range t.gpus {
		delete(a.gpus, g)
	}
	a.waiting = slices.DeleteFunc(a.waiting, func(next *turn) bool { return next == t || a.admit(next) })
}

// admit grants a claim if there is room, on the least used nodes. A step that
// wants more CPUs than a node has may have it to itself.
func (a *allocator) admit(t *turn) bool {
	cpus := a.layout().Roster.Cpus
	byUse := func(m, n int32) int { return cmp.Compare(a.used[m], a.used[n]) }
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
		if need := t.Cpus[len(nodes)]; enough && (need == 0 || a.used[n] == 0 || a.used[n]+need <= cpus[n]) {
			nodes, gpus = append(nodes, n), append(gpus, free...)
		} else if place < int(t.Required) {
			return false
		}
	}
	if len(nodes) < len(t.Cpus) {
		return false
	}
	for i, n := range nodes {
		a.used[n] += t.Cpus[i]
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
	for device := range min(t.GpusOnNode, step.GPUsOn(a.layout(), node)) {
		if g := (gpu{node, device}); len(free) < int(t.Gpus[entry]) && !a.gpus[g] {
			free = append(free, g)
		}
	}
	return free, len(free) == int(t.Gpus[entry])
}
