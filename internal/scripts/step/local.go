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
func DialAllocator(mark string) (*net.UnixConn, error) { return awaitWatchdog(Allocator(mark)) }

// Stopping reports whether a watchdog has begun to stop its processes, or is gone.
func Stopping(mark string) bool {
	conn, err := dialWatchdog(Allocator(mark))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, errStranger)
}

// awaitWatchdog waits for room in the watchdog's queue, which is full when thousands of steps wait.
func awaitWatchdog(address *net.UnixAddr) (*net.UnixConn, error) {
	for ; ; time.Sleep(time.Second) {
		if conn, err := dialWatchdog(address); !errors.Is(err, syscall.EAGAIN) {
			return conn, err
		}
	}
}

func dialWatchdog(address *net.UnixAddr) (*net.UnixConn, error) {
	conn, err := net.DialUnix("unix", nil, address)
	if err != nil {
		return nil, err
	}
	// In a user namespace, root has a stranger's id. But no stranger is above this process.
	peer, err := PeerOf(conn)
	if err != nil || peer.Uid != 0 && int(peer.Uid) != os.Geteuid() && !lineage.IsAbove(int(peer.Pid), peer.Uid) {
		conn.Close()
		return nil, errStranger
	}
	return conn, nil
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
// until they are released. A watchdog that is gone, or is of an earlier version, keeps none.
func TakeDevices(mark string, devices *wire.Devices) (release func()) {
	if len(devices.GetGpus()) == 0 {
		return func() {}
	}
	conn, err := awaitWatchdog(DevicesOf(mark))
	if err != nil {
		return func() {}
	}
	link := NewLink(conn, conn)
	link.Send(devices)
	_ = link.Receive(&wire.Devices{}) // It fails only once the watchdog is gone.
	return func() { conn.Close() }
}
