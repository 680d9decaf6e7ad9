package step

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
)

// A machine's kernel takes or refuses a connection at once, however busy or stopped its processes are. So no answer means a cut.

const (
	// probePatience leaves a node time to be asked, and then to wait for its own tries.
	probePatience = time.Second + secondTry
	// surveyPatience is the same, when no verdict waits for the answer.
	surveyPatience = 10 * time.Second
)

// cutOff reports whether a call that was allowed some time never reached the other machine.
func cutOff(err error, allowed time.Duration) bool {
	dial, ok := errors.AsType[*net.OpError](err)
	if !ok || dial.Op != "dial" {
		return false
	}
	if lookup, ok := errors.AsType[*net.DNSError](err); ok && lookup.IsNotFound {
		return false
	}
	if dial.Timeout() && !errors.Is(err, syscall.ETIMEDOUT) {
		return allowed > secondTry
	}
	return outOfReach(err)
}

// cutAmong has each node of a roster try the others, and reports whether any got no answer.
// Through leads to the first of them, unless that is this one.
func cutAmong(ctx context.Context, through []*wire.Endpoint, roster *wire.Roster) bool {
	var cut atomic.Bool
	var calls errgroup.Group
	calls.SetLimit(rollWidth)
	deadline, _ := ctx.Deadline()
	for i, endpoint := range roster.GetEndpoints() {
		way, probe := through, &wire.Probe{Addresses: peersOf(roster, i)}
		if i > 0 {
			way = append(slices.Clip(through), endpoint)
		}
		if way == nil || probe.Addresses == nil {
			continue
		}
		calls.Go(func() error {
			began := time.Now()
			err := callFor(ctx, nil, way, &wire.Errand{Body: &wire.Errand_Probe{Probe: probe}}, func(_ *Link, answer *wire.Reception) error {
				cut.CompareAndSwap(false, answer.CutOff)
				return nil
			})
			cut.CompareAndSwap(false, cutOff(err, deadline.Sub(began)))
			return nil
		})
	}
	_ = calls.Wait() // None returns an error.
	return cut.Load()
}

// Survey has each node of a roster watch its routes to the others, and reports whether all took that up.
// The first node's are watched at its endpoint if it has one, and otherwise in own.
func Survey(roster *wire.Roster, first *wire.Endpoint, own *Routes, more ...string) bool {
	var checks sync.WaitGroup
	firstTold := true
	checks.Go(func() {
		if peers := peersOf(roster, 0); first == nil {
			own.Check(append(peers, more...))
		} else if first.Address != "" && peers != nil {
			firstTold = askToWatch(nil, first, peers) == nil
		}
	})
	var endpoints []*wire.Endpoint
	var peers [][]string
	for i, endpoint := range roster.Endpoints {
		if theirs := peersOf(roster, i); i > 0 && endpoint.Address != "" && theirs != nil {
			endpoints, peers = append(endpoints, endpoint), append(peers, theirs)
		}
	}
	told := make([]bool, len(endpoints))
	tell := func(via forwarders, i int) (err error) {
		if !told[i] {
			err = askToWatch(via, endpoints[i], peers[i])
			told[i] = err == nil
		}
		return err
	}
	restTold := len(endpoints) >= fewestForwarded && callEach(nil, endpoints, true, tell) == nil || callEach(nil, endpoints, false, tell) == nil
	checks.Wait()
	return firstTold && restTold
}

func askToWatch(via forwarders, endpoint *wire.Endpoint, addresses []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), surveyPatience)
	defer cancel()
	probe := &wire.Errand{Body: &wire.Errand_Probe{Probe: &wire.Probe{Addresses: addresses}}}
	return callFor(ctx, via, []*wire.Endpoint{endpoint}, probe, func(*Link, *wire.Reception) error { return nil })
}

// PieceAddresses returns those of the first nodes of a script's other het groups.
func PieceAddresses(order *wire.StartShare) (addresses []string) {
	for i := range otherPieces(order) {
		addresses = append(addresses, EndpointOfPiece(order, i+1).Address)
	}
	return addresses
}

// peersOf returns the addresses that one of a roster's endpoints tries: all the others, or an even spread of them.
func peersOf(roster *wire.Roster, own int) (addresses []string) {
	all := len(roster.Endpoints)
	for gap := 1; gap < all; gap += 1 + all/rollWidth {
		if address := roster.Endpoints[(own+gap)%all].Address; address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}
