package step

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
)

// openEndpoint returns an endpoint that takes one caller, and the endpoint's end of that connection.
func openEndpoint(t *testing.T) (*wire.Endpoint, <-chan net.Conn) {
	t.Helper()
	lock, err := Lock("key")
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	endpoint := Guard(listener, lock)
	t.Cleanup(func() { endpoint.Close() })
	accepted := make(chan net.Conn, 1)
	go func() {
		defer close(accepted)
		if conn, err := endpoint.Accept(); err == nil && conn.(*tls.Conn).Handshake() == nil {
			accepted <- conn
		}
	}()
	return &wire.Endpoint{Address: endpoint.Addr().String(), Key: "key"}, accepted
}

// failing returns a dialer whose first tries fail with cause.
func failing(tries int, cause error) net.Dialer {
	return net.Dialer{Control: func(string, string, syscall.RawConn) error {
		if tries--; tries >= 0 {
			return cause
		}
		return nil
	}}
}

func TestAStepWaitsForANodeThatIsOutOfReach(t *testing.T) {
	for cause, waits := range map[error]bool{
		syscall.ETIMEDOUT: true, syscall.EHOSTUNREACH: true, syscall.ENETUNREACH: true, &net.DNSError{IsTimeout: true}: true,
		syscall.ECONNREFUSED: false, &net.DNSError{IsNotFound: true}: false,
	} {
		endpoint, _ := openEndpoint(t)
		conn, err := dial(t.Context(), failing(2, cause), endpoint, 0)
		if err == nil {
			conn.Close()
		}
		if _, lost := errors.AsType[lostError](err); (err == nil) != waits || lost == waits {
			t.Errorf("after %#v, the dial gave %v", cause, err)
		}
	}

	endpoint, _ := openEndpoint(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*redial)
	defer cancel()
	if _, err := dial(ctx, failing(100, syscall.EHOSTUNREACH), endpoint, 0); err == nil {
		t.Error("the dial outlasted its patience")
	}
}

func TestBothEndsOfAQuietStepOutlastACut(t *testing.T) {
	endpoint, accepted := openEndpoint(t)
	caller, err := Dial(t.Context(), endpoint, 0)
	if err != nil {
		t.Fatal(err)
	}
	for end, conn := range map[string]net.Conn{"caller": caller, "endpoint": <-accepted} {
		file, err := socketOf(conn).File()
		if err != nil {
			t.Fatal(err)
		}
		interval, intervalErr := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL)
		count, countErr := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_KEEPCNT)
		// The cut may fall just before the first probe, and must heal before the last.
		if outlasts := time.Duration((count-1)*interval) * time.Second; outlasts < Endurance {
			t.Errorf("the %s outlasts a cut of only %v (%v, %v)", end, outlasts, intervalErr, countErr)
		}
		file.Close()
		conn.Close()
	}
}
