package watchdog

import (
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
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
	meeting, own := order.GetSetting().GetMeeting(), int(order.GetTask().GetPiece())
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
	end := tunnel.NewEnd(order, boards, debtRecord{script})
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
	// Close returns once it has nothing more to carry, or the agent lets go of its scripts.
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

// closeTunnels follows a script's end. Its channel is closed once they have nothing more to carry, and is nil if there are none.
func (s *Scripts) closeTunnels(share uint64) <-chan struct{} {
	end, closed := s.tunnels[share], make(chan struct{})
	if end == nil {
		return nil
	}
	delete(s.tunnels, share)
	if own, is := end.(ownEnd); is {
		own.Count()
	}
	s.draining.Go(func() {
		defer close(closed)
		end.Close()
	})
	return closed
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
