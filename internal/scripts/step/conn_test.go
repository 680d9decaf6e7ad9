package step

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func control(t *testing.T, socket syscall.Conn, do func(fd int) error) {
	t.Helper()
	raw, err := socket.SyscallConn()
	if err == nil {
		var failed error
		err = raw.Control(func(fd uintptr) { failed = do(int(fd)) })
		err = errors.Join(err, failed)
	}
	switch {
	case errors.Is(err, unix.ENOPROTOOPT):
		t.Skip("this kernel is too old")
	case errors.Is(err, unix.EPERM) && os.Geteuid() != 0:
		t.Skip("this kernel lets only root put a filter on a TCP socket")
	case err != nil:
		t.Fatal(err)
	}
}

func dropAll(fd int) error {
	filter := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, filter)
}

// cut makes a socket drop every packet that reaches it.
func cut(t *testing.T, socket syscall.Conn) (heal func()) {
	control(t, socket, dropAll)
	return func() {
		control(t, socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

// socketOf returns the lane that a connection writes on.
func socketOf(conn net.Conn) *net.TCPConn {
	return conn.(*tls.Conn).NetConn().(interface{ current() *lane }).current().TCPConn
}

// awaitSocket waits until a connection's state, and the longest pause that it allows, meet a condition.
func awaitSocket(t *testing.T, conn net.Conn, met func(info *unix.TCPInfo, longest time.Duration) bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(redial) {
		var info *unix.TCPInfo
		var longest int
		control(t, socketOf(conn), func(fd int) (err error) {
			if longest, err = unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS); err == nil {
				info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			}
			return err
		})
		if met(info, time.Duration(longest)*time.Millisecond) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("after %d tries, the pause is %d µs, and may be %d ms", info.Retransmits, info.Rto, longest)
		}
	}
}

func TestBothEndsKeepTryingBrisklyThroughACut(t *testing.T) {
	// By default the kernel gives up after 15 tries, which at the usual pace take 15 minutes.
	const tries = 18
	t.Parallel()
	endpoint, accepted := openEndpoint(t)
	caller, err := dial(t.Context(), net.Dialer{}, endpoint, 0)
	if err != nil {
		t.Fatal(err)
	}
	ends := []net.Conn{caller, <-accepted}
	heals := []func(){cut(t, socketOf(ends[0])), cut(t, socketOf(ends[1]))}
	for _, conn := range ends {
		defer conn.Close()
		if _, err := conn.Write([]byte("x")); err != nil {
			t.Fatal(err)
		}
	}
	for _, conn := range ends {
		awaitSocket(t, conn, func(info *unix.TCPInfo, _ time.Duration) bool { return info.Retransmits >= tries })
	}
	for _, heal := range heals {
		heal()
	}
	for _, conn := range ends {
		if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		// Otherwise a short cut would break the connection once its reader was slow.
		awaitSocket(t, conn, func(_ *unix.TCPInfo, longest time.Duration) bool { return longest == usualRetry })
	}
}

func TestADialInACutEndsInTimeToBeTriedAgain(t *testing.T) {
	t.Parallel()
	var plain net.ListenConfig
	plain.SetMultipathTCP(false) // Such a socket takes no filter.
	listener, err := plain.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	cut(t, listener.(*net.TCPListener))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := knock(ctx, net.Dialer{Control: giveUpSoon}, listener.Addr().String(), nil); !outOfReach(err) {
		t.Errorf("the dial gave %v", err)
	}
}
