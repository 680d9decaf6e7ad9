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
	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
)

// A machine's kernel takes or refuses a connection at once, however busy or stopped its processes are. So no answer means a cut.

// probePatience leaves a node time to be asked, and then to wait for its own tries.
const probePatience = time.Second + secondTry

// Answering reports which of some addresses have a machine that answers. Only the kernel
// gives up on one, so a pause of this process is not taken for a cut.
func Answering(addresses []string) []bool {
	dialer := net.Dialer{Timeout: probePatience, Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { setOption(fd, unix.TCP_USER_TIMEOUT, secondTry.Milliseconds()) })
	}}
	answers := make([]bool, len(addresses))
	var tries sync.WaitGroup
	for i, address := range addresses {
		tries.Go(func() {
			conn, err := dialer.Dial("tcp", address)
			if answers[i] = !cutOff(err, 0); err == nil {
				conn.Close()
			}
		})
	}
	tries.Wait()
	return answers
}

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
			err := callFor(ctx, way, &wire.Errand{Body: &wire.Errand_Probe{Probe: probe}}, func(_ *Link, answer *wire.Reception) error {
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
