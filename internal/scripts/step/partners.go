package step

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// The pieces of a workflow's world each run a step of their own, with their own tasks and output. Their callers meet
// at the last piece's port, and number their ranks on from each other. Each then has a hub for all ranks, and tells the
// others what its own tasks say. The last piece passes that on in one order, so no hub hears of a barrier before the one ahead.

// partners are the callers of the other pieces' steps. The driver's calls do nothing if there are none, and it is nil.
type partners struct {
	// links has one to each of them in the last piece, and elsewhere one to that.
	links   []*Link
	closers []io.Closer
	// names says whom each link leads to, and others is how many pieces there are besides.
	names  []string
	others int
	// pieces has what each brought, this one's too, in the order of their ranks.
	pieces []*wire.Joining
	// ranks stands for all of their tasks.
	ranks *taskSet

	telling, arriving sync.Mutex
	// heard is done once all have said so, or once closed is.
	heard  sync.WaitGroup
	closed chan struct{}
	close  func()
}

// SharesWorld reports whether a step that offers MPI is to join its ranks to those of other pieces.
func (g *Group) SharesWorld() bool {
	task := g.layout.Order.Task
	return slices.Contains(task.World, task.Piece)
}

// joinWorld waits for the other pieces' steps, and returns the world and the tasks of them all.
func (j *Job) joinWorld(own *Part, tasks []*task) (*wire.World, []*task, error) {
	order, p := own.layout.Order, &partners{closed: make(chan struct{})}
	j.partners, p.others = p, len(order.Task.World)-1
	p.close = sync.OnceFunc(func() {
		close(p.closed)
		for _, c := range p.closers {
			c.Close()
		}
	})
	hint := time.AfterFunc(absenceNoted, func() { j.Warn("still waiting for the other pieces of the MPI world to call srun") })
	defer hint.Stop()
	addresses, err := p.awaitFar(order)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot listen for the other pieces of the MPI world: %w", err)
	}
	mine := &wire.Joining{Piece: order.Task.Piece, Caller: jobenv.PlaceOfScript(order).Node, Addresses: addresses}
	for _, t := range tasks {
		if mine.NodeOf = append(mine.NodeOf, int32(t.NodeID)); t.local == 0 {
			mine.Nodes, mine.Hosts = append(mine.Nodes, t.Node), append(mine.Hosts, own.hostOf(t.node))
			mine.Cpus = append(mine.Cpus, own.layout.Roster.Cpus[t.node])
		}
	}
	meet := p.call
	if order.Task.Piece == slices.Max(order.Task.World) {
		meet = p.receive
	}
	joined, err := meet(own.layout, mine)
	if err == nil {
		p.pieces, err = joined.Pieces, tryFar(order, joined)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("cannot join the other pieces' MPI world: %w", err)
	}
	parts, all := p.renumber(joined, own, tasks)
	world := worldOf(parts, all)
	world.Key = joined.Key
	return world, all, nil
}

// call tries until it is answered, since the last piece may call srun much later, or be in its previous step.
func (p *partners) call(layout *wire.Layout, mine *wire.Joining) (*wire.Joined, error) {
	order := layout.Order
	last := int(slices.Max(order.Task.World))
	for ; ; time.Sleep(redial) {
		conn, err := dialPiece(layout, int32(last))
		if err != nil {
			return nil, err
		}
		link, joined := NewLink(conn, conn), &wire.Joined{}
		if link.Send(mine); link.Receive(joined) == nil {
			p.links, p.closers, p.names = []*Link{link}, append(p.closers, conn), []string{jobenv.PieceWord(order.Task, last)}
			return joined, nil
		}
		conn.Close()
	}
}

// An arrival is a caller that has shown the key.
type arrival struct {
	net.Conn
	link    *Link
	joining *wire.Joining
}

// receive is the last piece's side.
func (p *partners) receive(layout *wire.Layout, mine *wire.Joining) (*wire.Joined, error) {
	order := layout.Order
	lock, err := Lock(EndpointOfPiece(order, int(mine.Piece)).Key)
	if err != nil {
		return nil, err
	}
	socket, err := Listen(order.Setting.Host, jobenv.Port(order, int(mine.Piece)))
	if err != nil {
		return nil, fmt.Errorf("a piece runs one such step at a time, and its port must be free for that: %w", err)
	}
	listener, arrivals, full := Guard(socket, lock), make(chan arrival), make(chan struct{})
	p.closers = append(p.closers, listener)
	defer close(full)
	go admit(listener, arrivals, full)
	met := map[int32]arrival{mine.Piece: {joining: mine}}
	for len(met) < len(order.Task.World) {
		next := <-arrivals
		if _, twice := met[next.joining.Piece]; twice || !slices.Contains(order.Task.World, next.joining.Piece) {
			next.Close() // It is for the next step, and will call again.
			continue
		}
		met[next.joining.Piece] = next
	}
	joined := &wire.Joined{Key: "tutti-" + rand.Text()}
	for _, piece := range order.Task.World {
		a := met[piece]
		if joined.Pieces = append(joined.Pieces, a.joining); piece != mine.Piece {
			p.links, p.closers, p.names = append(p.links, a.link), append(p.closers, a), append(p.names, jobenv.PieceWord(order.Task, int(piece)))
		}
	}
	for _, link := range p.links {
		link.Send(joined)
	}
	return joined, nil
}

// admit reads what each caller brings, until the listener is closed. Once the world is full, it turns them away.
func admit(listener net.Listener, arrivals chan<- arrival, full <-chan struct{}) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(redial) // It is out of descriptors.
			continue
		}
		go func() {
			a := arrival{conn, NewLink(conn, conn), &wire.Joining{}}
			silent := time.AfterFunc(timingPatience, func() { conn.Close() })
			if err := a.link.Receive(a.joining); silent.Stop() && err == nil {
				select {
				case arrivals <- a:
					return
				case <-full:
				}
			}
			conn.Close()
		}()
	}
}

// renumber puts this piece's tasks among the others', in the order of the pieces.
func (p *partners) renumber(joined *wire.Joined, own *Part, tasks []*task) (parts []*Part, all []*task) {
	p.ranks = &taskSet{launch: &wire.Launch{}, link: NewLink(nil, io.Discard)}
	firstNode := 0
	for _, piece := range joined.Pieces {
		part, siblings := own, make([][]string, len(piece.Nodes))
		if piece.Piece != own.layout.Order.Task.Piece {
			part = &Part{Group: &Group{hosts: piece.Hosts}, Request: &Request{Output: "none", MPI: own.MPI}}
		}
		for i, node := range piece.NodeOf {
			t := &task{Place: jobenv.Place{Step: tasks[0].Step, Node: piece.Nodes[node]}, node: node, local: len(siblings[node]), part: part}
			if part == own {
				t = tasks[i]
			} else {
				p.ranks.launch.Tasks = append(p.ranks.launch.Tasks, &wire.Launch_Member{Rank: int32(len(all))})
			}
			siblings[node] = append(siblings[node], strconv.Itoa(len(all)))
			t.Rank, t.NodeID, t.siblings = len(all), firstNode+int(node), &siblings[node]
			all = append(all, t)
		}
		parts, firstNode = append(parts, part), firstNode+len(piece.Nodes)
	}
	return parts, all
}

// with adds the others' ranks to this piece's task sets, for its hub.
func (p *partners) with(own []*taskSet) []*taskSet {
	if p == nil {
		return own
	}
	return append(slices.Clip(own), p.ranks)
}

// share passes on what the others' hubs need of the news of this piece's tasks.
func (p *partners) share(from *taskSet, news *wire.FromTasks) {
	if _, exit := news.Body.(*wire.FromTasks_ExitCode); p.isOwn(from) && (exit || news.GetWireUp() != nil) {
		p.tell(news, nil)
	}
}

// isOwn reports whether there are partners, and some tasks are this piece's.
func (p *partners) isOwn(tasks *taskSet) bool { return p != nil && tasks != p.ranks }

// arrive has this piece's hub count its own tasks at a barrier before the others hear of them. Those could otherwise
// pass it, and be counted here at the next. The lock keeps this piece's arrivals in one order for all hubs.
func (p *partners) arrive(h *hub, from *taskSet, news *wire.FromTasks) {
	p.arriving.Lock()
	defer p.arriving.Unlock()
	h.hear(from, news.GetWireUp())
	p.tell(news, nil)
}

func (p *partners) leave() {
	if p != nil {
		p.close()
	}
}

// tell passes news on to all but the one that it came from, which is nil for this piece's own.
func (p *partners) tell(news *wire.FromTasks, from *Link) {
	p.telling.Lock()
	defer p.telling.Unlock()
	for _, link := range p.links {
		if link != from {
			link.Send(news)
		}
	}
}

// listen gives a driver the news of the other pieces' tasks.
func (p *partners) listen(d *driver) {
	if p == nil {
		return
	}
	for i, link := range p.links {
		p.heard.Go(func() {
			for left := p.others / len(p.links); left > 0; {
				news := &wire.FromTasks{}
				if link.Receive(news) != nil {
					p.lose(d, p.names[i])
					return
				}
				if len(p.links) > 1 {
					p.tell(news, link)
				}
				if news.GetDone() {
					left--
				} else {
					d.hear(p.ranks, news)
				}
			}
		})
	}
}

// lose ends the world for a step that has gone from it. If that was for a rank's failure, this hub is about to name it.
func (p *partners) lose(d *driver, name string) {
	select {
	case <-p.closed:
	case <-time.After(notice):
		d.collapsed(&collapse{fmt.Errorf("the step of piece %s has left the MPI world, so the other ranks were stopped", name), 1})
	}
}

// finish follows the end of this piece's tasks. As in a hetjob, a step that has gone well lasts until every rank has ended.
func (p *partners) finish(well bool) {
	if p != nil && well {
		p.tell(&wire.FromTasks{Body: &wire.FromTasks_Done{Done: true}}, nil)
		p.heard.Wait()
	}
	p.leave()
}
