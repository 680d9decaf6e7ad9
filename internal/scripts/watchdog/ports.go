package watchdog

import (
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// Reserve listens on a free port for a share, until Start or Release. It returns zero if it cannot.
func (s *Scripts) Reserve(share uint64, host string) int32 {
	listener, err := listenFrom(host, jobenv.FirstPort+rand.IntN(jobenv.Ports))
	if err != nil {
		return 0
	}
	s.reserved[share] = listener
	return int32(portOf(listener))
}

// Release frees a share's port, if it is still reserved.
func (s *Scripts) Release(share uint64) {
	if listener := s.reserved[share]; listener != nil {
		listener.Close()
		delete(s.reserved, share)
	}
}

// takeEndpoint ends a share's reservation. It returns the socket, so that nobody else can bind its
// port in between, unless the partners were told that of a share which this one replaces.
func (s *Scripts) takeEndpoint(order *wire.StartShare) *os.File {
	defer s.Release(order.Share)
	listener := s.reserved[order.Share]
	if listener == nil || portOf(listener) != jobenv.Port(order, int(order.Task.Piece)) {
		return nil
	}
	socket, _ := listener.File() // Without it, the launcher listens afresh.
	return socket
}

// handedEndpoint returns the socket that this process's parent has passed on, or nil.
func handedEndpoint(spec *rows.WatchdogSpec) *os.File {
	if !spec.HasEndpoint {
		return nil
	}
	return os.NewFile(inherited+1, "door")
}

// withFreePort gives a port to an ordinary job's script, which was never armed and has no
// partner to agree with.
func withFreePort(order *wire.StartShare) *wire.StartShare {
	if order.Lease != 0 || standsBy(order) || order.Setting.GetMeeting() == nil {
		return order
	}
	listener, err := listenFrom(order.Setting.Host, jobenv.Port(order, 0))
	if err != nil {
		return order
	}
	defer listener.Close()
	order = proto.CloneOf(order)
	order.Setting.Meeting.Ports = []int32{int32(portOf(listener))}
	return order
}

// listenFrom goes round the jobs' ports, from first, until one is free.
func listenFrom(host string, first int) (listener *net.TCPListener, err error) {
	for i := range jobenv.Ports {
		listener, err = listen(host, jobenv.FirstPort+(first-jobenv.FirstPort+i)%jobenv.Ports)
		if !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return listener, err
}

// listen takes every address unless the host is on loopback, because a host's name need
// not mean the same address on the host as it does to others.
func listen(host string, port int) (*net.TCPListener, error) {
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
	if err != nil {
		return nil, err
	}
	return listener.(*net.TCPListener), nil
}

func portOf(listener net.Listener) int { return listener.Addr().(*net.TCPAddr).Port }
