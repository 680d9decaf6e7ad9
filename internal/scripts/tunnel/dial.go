package tunnel

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A call that finds the script's queue full is made again after a tenth of its wait so far, within these. The kernel's own next try takes a second.
const soonestRedial, latestRedial = 2 * time.Millisecond, 100 * time.Millisecond

// dial connects to the script, one at a time. The kernel lets more of a burst in than the listener's queue holds, and later resets some.
func (e *End) dial(ctx context.Context) (net.Conn, error) {
	if err := e.dialling.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.dialling.Release(1)
	for since := time.Now(); ; {
		conn, full, err := call(ctx, e.own, min(max(time.Since(since)/10, soonestRedial), latestRedial))
		if !full || ctx.Err() != nil {
			return conn, err
		}
	}
}

// call gives up only a connection that has had no answer. A timeout would also close one that
// was made while this process did not run, and the script would take that for a caller.
func call(ctx context.Context, address string, patience time.Duration) (_ net.Conn, full bool, _ error) {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		go func() {
			for sleep(ctx, patience) {
				if tcpInfo(raw).State == unix.BPF_TCP_SYN_SENT {
					giveUp()
				}
			}
		}()
		return nil
	}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	return conn, err != nil && ctx.Err() != nil, err
}

// tcpInfo is empty for a socket that is closed.
func tcpInfo(raw syscall.RawConn) (info unix.TCPInfo) {
	_ = raw.Control(func(fd uintptr) { // It fails only if it is closed.
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}
