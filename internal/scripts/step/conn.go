package step

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A step's connections must outlast a cut in the network, and carry on soon after it heals.

const (
	// probe is how often the kernel tests a quiet connection.
	probe = 15 * time.Second

	// briskRetry and usualRetry bound the pause before TCP tries again. Linux before 6.15
	// knows only the second.
	briskRetry, usualRetry = time.Second, 2 * time.Minute
	// usualPersistence is for how long TCP tries again at the usual pace.
	usualPersistence = Endurance + probe
)

// keepAlive makes both ends of a quiet connection outlast a cut of Endurance.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: probe, Interval: probe, Count: int(Endurance/probe) + 1}

// Guard makes an endpoint of a TCP listener, with a configuration from Lock.
func Guard(listener net.Listener, lock *tls.Config) net.Listener {
	if socket, ok := listener.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			// Every caller speaks first. So the tries of Routes, which say nothing, need not wake this process.
			_ = raw.Control(func(fd uintptr) { setOption(fd, unix.TCP_DEFER_ACCEPT, int64(probe/time.Second)) }) // One that is closed has no callers.
		}
	}
	return tls.NewListener(&junction{Listener: listener, lock: lock, streams: map[streamName]*incoming{}}, lock)
}

// knock tries an endpoint once.
func knock(ctx context.Context, dialer net.Dialer, address string, lock *tls.Config) (net.Conn, error) {
	plain, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	stream := newOutgoing(plain.(*net.TCPConn))
	conn := tls.Client(stream, lock)
	// The endpoint may not know of the stream yet, so a handshake that meets a cut is given up.
	handshake, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	go stream.outrunCuts(func() error {
		giveUp(syscall.ETIMEDOUT)
		return stream.openLane(plain.RemoteAddr().String(), lock)
	})
	if err := conn.HandshakeContext(handshake); err != nil {
		stream.Close()
		return nil, cmp.Or(context.Cause(handshake), err)
	}
	return conn, nil
}

// giveUpSoon makes a dial time out after its first few packets, so that the next dial
// follows before TCP's own pauses have grown long.
func giveUpSoon(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { setOption(fd, unix.TCP_SYNCNT, 1) })
}

func endure(conn *net.TCPConn) {
	_ = conn.SetKeepAliveConfig(keepAlive) // It fails only if the connection is already broken.
	go hurry(conn)
}

// hurry keeps the pauses short whenever the connection is sending data again, until it is closed.
//
// They cannot be short for good. The kernel probes a peer that has stopped reading at the
// same pace, and gives up after 15 probes in vain, however little time those took.
func hurry(conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	for brisk := false; err == nil; time.Sleep(briskRetry / 2) {
		err = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if resending := err == nil && info.Retransmits > 0 && info.Snd_wnd > 0; resending != brisk {
				brisk = resending
				setPace(fd, brisk)
			}
		})
	}
}

// setPace never leaves short pauses without a time limit to replace the count of tries.
func setPace(fd uintptr, brisk bool) {
	if brisk {
		setOption(fd, unix.TCP_USER_TIMEOUT, usualPersistence.Milliseconds())
		setOption(fd, unix.TCP_RTO_MAX_MS, briskRetry.Milliseconds())
	} else {
		setOption(fd, unix.TCP_RTO_MAX_MS, usualRetry.Milliseconds())
		setOption(fd, unix.TCP_USER_TIMEOUT, 0)
	}
}

func setOption(fd uintptr, option int, value int64) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, int(value)) // Without it, a step is only slower.
}
