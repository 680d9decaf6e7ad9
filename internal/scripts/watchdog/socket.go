package watchdog

import (
	"net"
	"syscall"
	"time"
)

// A socket is where the processes below a watchdog reach it. It is never closed, since
// another account could then take its address.
type socket struct{ raw syscall.RawConn }

// openSocket serves each caller on a goroutine of its own.
func openSocket(address *net.UnixAddr, serve func(*net.UnixConn)) (*socket, error) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", address)
	if err != nil {
		return nil, err
	}
	// Callers must leave the watchdog the descriptors that it needs to stop them.
	seats := make(chan struct{}, files.Cur/3)
	go func() {
		for {
			conn, err := listener.AcceptUnix()
			if err != nil {
				time.Sleep(longestNap) // It is out of descriptors.
				continue
			}
			seats <- struct{}{}
			go func() {
				serve(conn)
				conn.Close()
				<-seats
			}()
		}
	}()
	raw, err := listener.SyscallConn()
	return &socket{raw}, err
}

// refuse makes every later call fail, as if nobody listened.
func (s *socket) refuse() {
	_ = s.raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RD) }) // Neither fails for an open socket.
}
