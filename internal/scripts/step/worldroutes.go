package step

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// Pieces at different sites meet through a tunnel, but their ranks call each other directly, and would wait for ever
// without a route. So each caller first tries what an MPI library would: a port that the kernel picks, at every address.

const (
	// routePatience is how long a route that has never answered is tried.
	routePatience = 20 * time.Second
	// mostAddresses bounds those that are tried for one machine.
	mostAddresses = 16
)

// isFar reports whether a piece is at another site than an order's own.
func isFar(order *wire.StartShare, piece int32) bool {
	sites := order.Setting.GetMeeting().GetSites()
	return int(max(piece, order.Task.Piece)) < len(sites) && sites[piece] != sites[order.Task.Piece]
}

// noRoute names the two ends of a route that is missing.
func noRoute(order *wire.StartShare, piece int32, node string, cause error) error {
	return fmt.Errorf("%s has no route to %s, of piece %s, and the ranks of a world need one: %w",
		jobenv.PlaceOfScript(order).Node, node, jobenv.PieceWord(order.Task, int(piece)), cause)
}

// awaitFar answers the tries of far pieces for as long as the step lasts, and returns the addresses for those.
func (p *partners) awaitFar(order *wire.StartShare) (addresses []string, _ error) {
	if !slices.ContainsFunc(order.Task.World, func(piece int32) bool { return isFar(order, piece) }) {
		return nil, nil
	}
	lock, err := Lock(EndpointOfPiece(order, int(order.Task.Piece)).Key)
	if err != nil {
		return nil, err
	}
	socket, err := Listen(order.Setting.Host, 0)
	if err != nil {
		return nil, err
	}
	listener, full := Guard(socket, lock), make(chan struct{})
	p.closers = append(p.closers, listener)
	close(full)
	go admit(listener, nil, full)

	hosts := []string{order.Setting.Host}
	own, _ := net.InterfaceAddrs() // The host's name may do.
	for _, address := range own {
		if network, ok := address.(*net.IPNet); ok && network.IP.IsGlobalUnicast() && AddressFor(hosts[0]) == "" {
			hosts = append(hosts, network.IP.String())
		}
	}
	for _, host := range slices.Compact(hosts[:min(len(hosts), mostAddresses)]) {
		addresses = append(addresses, net.JoinHostPort(host, strconv.Itoa(socket.Addr().(*net.TCPAddr).Port)))
	}
	return addresses, nil
}

// tryFar fails if some far piece answers at none of its addresses.
func tryFar(order *wire.StartShare, joined *wire.Joined) error {
	ctx, cancel := context.WithTimeout(context.Background(), routePatience)
	defer cancel()
	var tries errgroup.Group
	for _, piece := range joined.Pieces {
		if isFar(order, piece.Piece) && len(piece.Addresses) > 0 {
			tries.Go(func() error {
				if err := tryAny(ctx, piece.Addresses, EndpointOfPiece(order, int(piece.Piece)).Key); err != nil {
					return noRoute(order, piece.Piece, piece.Caller, err)
				}
				return nil
			})
		}
	}
	return tries.Wait()
}

// tryAny returns once one address has shown the key, which another machine of the same address cannot.
func tryAny(ctx context.Context, addresses []string, key string) (err error) {
	addresses = addresses[:min(len(addresses), mostAddresses)]
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() {
			conn, err := Dial(ctx, &wire.Endpoint{Address: address, Key: key}, secondTry)
			if err == nil {
				conn.Close()
			}
			results <- err
		}()
	}
	for range addresses {
		if err = <-results; err == nil {
			break
		}
	}
	return err
}

// dialPiece waits for a piece to listen. It outlasts a cut as any step does, but soon gives up on a route that has never answered.
func dialPiece(layout *wire.Layout, piece int32) (net.Conn, error) {
	order := layout.Order
	endpoint := EndpointOfPiece(order, int(piece))
	if isFar(order, piece) || slices.Contains(layout.Reached, piece) {
		return Dial(context.Background(), endpoint, math.MaxInt64)
	}
	ctx, cancel := context.WithTimeout(context.Background(), routePatience)
	defer cancel()
	conn, err := Dial(ctx, endpoint, 0)
	if err == nil {
		return conn, nil
	}
	lost, _ := errors.AsType[lostError](err)
	if dial, ok := errors.AsType[*net.OpError](lost.error); !ok || dial.Op != "dial" || !dial.Timeout() && !outOfReach(dial) {
		return Dial(context.Background(), endpoint, math.MaxInt64) // Its machine has answered.
	}
	return nil, noRoute(order, piece, firstNodeOf(order, piece), err)
}

// firstNodeOf asks afresh, since a step can begin before its node has been told where the other pieces are.
func firstNodeOf(order *wire.StartShare, piece int32) string {
	node := order.Setting.Meeting.Leads[piece]
	_ = Watch(context.Background(), func(latest *wire.Layout) bool { // Without an answer, the host names it.
		for _, place := range latest.Places {
			if names := jobenv.NodeNames(place.Nodes); place.Piece == piece && len(names) > 0 {
				node = names[0]
			}
		}
		return false
	})
	return node
}
