package watchdog

import (
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/tunnel"
)

// UseBoards gives the ways to the cluster's replicas, before the first Start or Visit. Adopted scripts get their tunnels back.
func (s *Scripts) UseBoards(boards tunnel.Boards) {
	s.Host.Boards = boards
	for _, order := range s.adopted {
		s.openTunnels(s.handles[order.Share], nil)
	}
}

// farPieces returns the pieces that a script can reach only by a tunnel.
func farPieces(order *wire.StartShare) (far []int32) {
	meeting, own := order.Setting.GetMeeting(), int(order.Task.GetPiece())
	sites := meeting.GetSites()
	if own >= len(sites) || len(sites) > min(len(meeting.Leads), len(meeting.Ports)) || standsBy(order) {
		return nil
	}
	for piece, site := range sites {
		if site != sites[own] {
			far = append(far, int32(piece))
		}
	}
	return far
}

// farPorts has the port on this machine that stands for each piece at another site.
type farPorts map[int32]*reservation

// withFarPorts opens those, and returns the order that gives them for the pieces' own.
// Each has the number that the order gave, if that is free, so an adopted script's are where they were.
func withFarPorts(order *wire.StartShare) (*wire.StartShare, farPorts) {
	far := farPieces(order)
	if far == nil {
		return order, nil
	}
	order = proto.CloneOf(order)
	ports, meeting := farPorts{}, order.Setting.Meeting
	for _, piece := range far {
		if r, err := reserveFrom(order.Setting.Host, jobenv.Port(order, int(piece))); err == nil {
			meeting.Leads[piece], meeting.Ports[piece], ports[piece] = order.Setting.Host, int32(portOf(r.listener)), r
		}
	}
	return order, ports
}

func (f farPorts) close() {
	for _, r := range f {
		r.listener.Close()
		r.claim.Close()
	}
}

// lead has this process carry the ports' connections.
func (f farPorts) lead(order *wire.StartShare, boards tunnel.Boards, script folder) ownEnd {
	end := tunnel.NewEnd(order, boards)
	go end.WatchCuts(script.noteCut)
	for piece, r := range f {
		end.Lead(piece, r.listener, r.claim)
	}
	return ownEnd{end, boards}
}

// A tunnelEnd has a script's tunnels, in this process or in a porter.
type tunnelEnd interface {
	Answer(*wire.Visit)
	Follow(*wire.ShareState)
	Close()
}

type ownEnd struct {
	*tunnel.End
	boards tunnel.Boards
}

func (e ownEnd) Answer(visit *wire.Visit) { tunnel.Answer(e.End, visit, e.boards) }

// openTunnels is given no ports for an adopted script.
func (s *Scripts) openTunnels(w *handle, ports farPorts) {
	switch order := w.spec.Order; {
	case farPieces(order) == nil:
	case s.Host.PorterEnv == nil:
		s.tunnels[order.Share] = ports.lead(order, s.Host.Boards, w.folder)
	default:
		p := &tunnelPorter{
			host: &s.Host, order: proto.CloneOf(order), load: load{Mark: filepath.Base(w.spec.Scratch), Folder: w.folder},
			notes: make(chan porterNote), left: s.closed, done: make(chan struct{}),
		}
		s.tunnels[order.Share] = p
		go p.keep(ports)
	}
}

// tellTunnels returns the news that it is given, less the ends that must wait for them.
func (s *Scripts) tellTunnels(news []*wire.ShareState) []*wire.ShareState {
	for i, state := range news {
		end := s.tunnels[state.Share]
		if end == nil {
			continue
		}
		end.Follow(state)
		completed := state.Phase == wire.ShareState_PHASE_ENDED && state.Outcome == wire.Outcome_OUTCOME_COMPLETED
		if porter, is := end.(*tunnelPorter); is && completed && porter.order.Task.Feeds { // A pilot has its bridge wait instead.
			news[i] = s.awaitDelivery(porter, state)
		} else if state.Phase == wire.ShareState_PHASE_ENDED && jobspec.Foreseen(state.Outcome) && s.handles[state.Share].spec.Order.Task.Feeds {
			news[i] = s.awaitCheckpoint(end, state)
		}
	}
	return news
}

// awaitDelivery keeps a script's end back until its last bytes have crossed, since a far service is stopped for that end.
// It keeps the node up to the script's limit, but past its lease, which grows no more, only while a tunnel works. It returns what to say meanwhile, which is as in a grace.
func (s *Scripts) awaitDelivery(porter *tunnelPorter, end *wire.ShareState) *wire.ShareState {
	w, exited := s.handles[end.Share], proto.CloneOf(end)
	exited.Phase, exited.Ended = wire.ShareState_PHASE_RUNNING, 0
	lease, _ := agent.Cutoff(porter.order, core.Time(end.Started), end, agent.Fence{})
	limit := agent.Limit(porter.order, core.Time(end.Started), end, agent.Fence{})
	cutoff := func() core.Time { return max(lease, min(limit, core.Time(porter.inTouch.Load()).Add(tether.Patience))) }
	porter.inTouch.Store(int64(Now())) // A new agent has yet to hear from it.
	s.closeTunnels(end.Share)
	go func() {
		defer s.postEnd(w, end)
		for Now() < cutoff().Add(core.KillGrace/2) && !w.givenUp.Load() {
			select {
			case <-porter.done:
				return
			case <-time.After(longestNap):
			}
		}
	}()
	return exited
}

// awaitCheckpoint does the same for a script that was stopped, and may have saved its work to that service. It has only its grace.
func (s *Scripts) awaitCheckpoint(tunnels tunnelEnd, end *wire.ShareState) *wire.ShareState {
	w, exited := s.handles[end.Share], proto.CloneOf(end)
	exited.Phase, exited.Ended = wire.ShareState_PHASE_RUNNING, 0
	killAt, crossed := agent.KillTime(w.spec.Order, end, agent.Fence{}, core.Time(end.Stopped)), make(chan struct{})
	delete(s.tunnels, end.Share)
	s.draining.Go(func() {
		defer close(crossed)
		tunnels.Close()
		if porter, is := tunnels.(*tunnelPorter); is {
			select {
			case <-porter.done:
			case <-porter.left:
			}
		}
	})
	go func() {
		defer s.postEnd(w, end)
		select {
		case <-crossed:
		case <-time.After(killAt.Sub(Now())):
		}
	}()
	return exited
}

func (s *Scripts) closeTunnels(share uint64) {
	if end := s.tunnels[share]; end != nil {
		delete(s.tunnels, share)
		s.draining.Go(end.Close)
	}
}

// DrainTunnels is for a process that ends with its scripts. Its channel is closed once what they last wrote has been delivered, or is given up.
func (s *Scripts) DrainTunnels() <-chan struct{} {
	for share := range s.tunnels {
		s.closeTunnels(share)
	}
	drained := make(chan struct{})
	go func() {
		s.draining.Wait()
		close(drained)
	}()
	return drained
}
