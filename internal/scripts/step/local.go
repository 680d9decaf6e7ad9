package step

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/lineage"
)

// A watchdog listens at abstract addresses. Any account can take one that is free, so a watchdog
// keeps its own for as long as it lives, and its callers check who has answered.

var errStranger = errors.New("another user listens in the watchdog's place")

// Allocator returns the address at which the watchdog with this mark listens.
func Allocator(mark string) *net.UnixAddr {
	return &net.UnixAddr{Net: "unix", Name: "@" + PublicName(mark)}
}

// DialAllocator reaches the watchdog with this mark.
func DialAllocator(mark string) (*net.UnixConn, error) { return awaitWatchdog(mark, Allocator(mark)) }

// Stopping reports whether a watchdog has begun to stop its processes, or is gone.
func Stopping(mark string) bool {
	conn, err := dialWatchdog(mark, Allocator(mark))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errStranger)
}

// awaitWatchdog waits for room in the watchdog's queue, which is full when thousands of steps wait.
func awaitWatchdog(mark string, address *net.UnixAddr) (*net.UnixConn, error) {
	for ; ; time.Sleep(time.Second) {
		if conn, err := dialWatchdog(mark, address); !errors.Is(err, syscall.EAGAIN) {
			return conn, err
		}
	}
}

func dialWatchdog(mark string, address *net.UnixAddr) (*net.UnixConn, error) {
	conn, err := net.DialUnix("unix", nil, address)
	if err != nil || isTrusted(conn) {
		return conn, err
	}
	// The witness is asked second: a watchdog that lives now had its addresses a moment ago too.
	witness, err := net.DialUnix("unix", nil, Witness(mark))
	if err == nil {
		defer witness.Close()
		if isTrusted(witness) {
			return conn, nil
		}
	}
	conn.Close()
	if errors.Is(err, syscall.EAGAIN) {
		return nil, err
	}
	return nil, errStranger
}

// Witness returns the address at which the watchdog with this mark listens in the name of the script's owner.
// From a container with its own user and PID namespaces, only that tells a root watchdog from a stranger.
func Witness(mark string) *net.UnixAddr { return Allocator("witness of " + mark) }

// isTrusted reports whether root listens, or this user. In a user namespace, root has
// a stranger's id. But no stranger is above this process.
func isTrusted(conn *net.UnixConn) bool {
	peer, err := PeerOf(conn)
	return err == nil && (peer.Uid == 0 || int(peer.Uid) == os.Geteuid() || lineage.IsAbove(int(peer.Pid), peer.Uid))
}

// PeerOf returns the process at the other end of a connection.
func PeerOf(conn *net.UnixConn) (peer syscall.Ucred, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return peer, err
	}
	var found *syscall.Ucred
	closed := raw.Control(func(fd uintptr) {
		found, err = syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	if err = errors.Join(closed, err); err != nil {
		return peer, err
	}
	return *found, nil
}

// DevicesOf returns the address at which the watchdog with this mark hands out GPUs.
func DevicesOf(mark string) *net.UnixAddr { return Allocator("devices of " + mark) }

// TakeDevices waits until no other supervisor below a watchdog has any of these GPUs, and keeps them
// until they are released. A watchdog that is gone keeps none.
func TakeDevices(mark string, devices *wire.Devices) (release func()) {
	if len(devices.GetGpus()) == 0 {
		return func() {}
	}
	conn, err := awaitWatchdog(mark, DevicesOf(mark))
	if err != nil {
		return func() {}
	}
	link := NewLink(conn, conn)
	link.Send(devices)
	_ = link.Receive(&wire.Devices{}) // It fails only once the watchdog is gone.
	return func() { conn.Close() }
}
