package step

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A Group is one piece's nodes: the caller's own, or another het group's.
type Group struct {
	// Environment is the caller's, or in another group what a script there would be told.
	Environment []string

	// endpoint is nil in the caller's own group. In another, everything goes through it.
	endpoint  *wire.Endpoint
	allocator net.Conn
	link      *Link
	layout    *wire.Layout
	names     []string
	// aliases gives those names for the slices that go by their machines'.
	aliases map[string]string
	// firstGPUs has, by position, the number of a slice's first among those of its share, which are all that its tasks can open.
	firstGPUs map[int32]int32
	// hosts takes the place of all that in a piece with a step of its own.
	hosts []string
	// cancelled reports whether another group has been, once it has been lost.
	cancelled func() bool
	// start is that of the run, and from end on another group may have ended while the job goes on.
	start, end core.Time
}

// Job returns the id of the group's job.
func (g *Group) Job() uint64 { return g.layout.Order.Job }

// CPUs returns how many the group's nodes have in all.
func (g *Group) CPUs() (total int) {
	for _, cpus := range g.layout.Roster.Cpus {
		total += int(cpus)
	}
	return total
}

// NodeCPUs returns how many the group's smallest node has, and its largest.
func (g *Group) NodeCPUs() (least, most int) {
	return int(slices.Min(g.layout.Roster.Cpus)), int(slices.Max(g.layout.Roster.Cpus))
}

// Piece returns the index of the group's piece, and how many pieces its script can
// reach: all from the first piece of a hetjob, and otherwise none.
func (g *Group) Piece() (piece, reachable int) {
	task := g.layout.Order.Task
	if task.Piece == 0 && task.Script.Hetjob {
		reachable = len(task.Sizes)
	}
	return int(task.Piece), reachable
}

func (g *Group) hetGroup() int {
	if task := g.layout.Order.Task; task.Script.GetHetjob() {
		return int(task.Piece)
	}
	return 0
}

// Reach returns one of the job's groups, once all its nodes have started. Its error is for GiveUp.
func (j *Job) Reach(piece int) (*Group, error) {
	if own, _ := j.own.Piece(); piece == own {
		return j.reachOwn()
	}
	order := j.own.layout.Order
	g := &Group{endpoint: EndpointOfPiece(order, piece), start: core.Time(order.Window.GetOpens()), end: j.endOf(piece)}
	if slices.Contains(j.own.layout.Cancelled, int32(piece)) {
		return nil, fmt.Errorf("cannot run tasks in het group %d: it has been cancelled", piece)
	}
	g.cancelled = sync.OnceValue(func() bool { return awaitCancel(piece) })
	if err := g.enter(); err != nil {
		return nil, fmt.Errorf("cannot run tasks in het group %d: %w", piece, g.explain(err, g.wayTo(&wire.Endpoint{})))
	}
	return g, nil
}

func (g *Group) enter() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), Endurance)
	defer cancel()
	if g.allocator, err = Dial(ctx, g.endpoint, g.patience()); err != nil {
		return err
	}
	g.link = NewLink(g.allocator, g.allocator)
	reception, err := ask(ctx, g.allocator, g.link, &wire.Errand{Body: &wire.Errand_Allocator{Allocator: true}})
	if err != nil {
		return err
	}
	g.Environment = Words(reception.Env)
	return g.readLayout()
}

func (g *Group) readLayout() error {
	g.layout = &wire.Layout{}
	if err := g.link.Receive(g.layout); err != nil {
		return g.gone(fmt.Errorf("the job is ending: %w", err))
	}
	if g.layout.Refusal != "" {
		return errors.New(g.layout.Refusal)
	}
	g.readNames()
	return nil
}

// await waits for a claim's turn.
func (g *Group) await(claim *wire.Claim) (*wire.Grant, error) {
	grant := &wire.Grant{}
	g.link.Send(claim)
	return grant, g.missedTurn(grant, g.link.Receive(grant))
}

func (g *Group) missedTurn(grant *wire.Grant, err error) error {
	if grant.Stale {
		return errNodesChanged
	}
	if err == nil {
		return nil
	}
	return g.gone(fmt.Errorf("the job ended before the step's turn came: %w", err))
}

// gone marks the loss of another group's watchdog as that of a node.
func (g *Group) gone(err error) error {
	if g.endpoint != nil {
		return g.explain(lostError{error: err}, []*wire.Endpoint{g.endpoint})
	}
	return err
}

// GPUsOn returns how many GPUs the node at a position in a layout's roster has.
func GPUsOn(layout *wire.Layout, node int32) int32 {
	if counts := layout.Roster.NodeGpus; int(node) < len(counts) {
		return counts[node]
	}
	return layout.Order.Setting.Gpus
}

// Nodes returns how many nodes the group has.
func (g *Group) Nodes() int { return len(g.names) }

// loopback stands for every host that is on loopback.
const loopback = "localhost"

// hostOf returns the host of a node's agent.
func (g *Group) hostOf(node int32) string {
	if g.hosts != nil {
		return g.hosts[node]
	}
	roster := g.layout.Roster
	host, _, err := net.SplitHostPort(roster.Endpoints[roster.Endpoint[node]].Address)
	if err != nil {
		host = g.layout.Order.Setting.Host
	}
	if net.ParseIP(host).IsLoopback() {
		return loopback
	}
	return host
}

// wayTo lists the endpoints that lead to one in the group's roster.
func (g *Group) wayTo(endpoint *wire.Endpoint) (way []*wire.Endpoint) {
	if g.endpoint != nil {
		way = append(way, g.endpoint)
	}
	if endpoint.Address != "" || endpoint.Trouble != "" {
		way = append(way, endpoint)
	}
	return way
}
