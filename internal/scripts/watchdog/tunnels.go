package watchdog

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/tunnel"
)

// UseBoards gives the ways to the cluster's replicas, before the first Start or Visit. Adopted scripts get their tunnels back.
func (s *Scripts) UseBoards(boards tunnel.Boards) {
	s.Host.Boards = boards
	for _, order := range s.adopted {
		s.withTunnels(order)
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

// withTunnels opens a port on this machine for each piece at another site, and returns the order that gives those for the pieces' own.
// Each has the number that the order gave, if that is free, so an adopted script's are where they were.
func (s *Scripts) withTunnels(order *wire.StartShare) *wire.StartShare {
	far := farPieces(order)
	if far == nil {
		return order
	}
	order = proto.CloneOf(order)
	end, meeting := tunnel.NewEnd(order, s.Host.Boards), order.Setting.Meeting
	s.tunnels[order.Share] = end
	for _, piece := range far {
		if r, err := reserveFrom(order.Setting.Host, jobenv.Port(order, int(piece))); err == nil {
			meeting.Leads[piece], meeting.Ports[piece] = order.Setting.Host, int32(portOf(r.listener))
			end.Lead(piece, r.listener, r.claim)
		}
	}
	return order
}

// tellTunnels returns the news that it is given.
func (s *Scripts) tellTunnels(news []*wire.ShareState) []*wire.ShareState {
	for _, state := range news {
		if end := s.tunnels[state.Share]; end != nil {
			end.Follow(state)
		}
	}
	return news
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
