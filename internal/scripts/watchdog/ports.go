package watchdog

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// longestArming is ample for the time from a share's Reserve to its Start.
const longestArming = time.Minute

// A reservation is a port that was found free for a share.
type reservation struct {
	// listener is nil once the port is free to bind.
	listener *net.TCPListener
	host     string
	// claim keeps the machine's agents from giving the port to another share, for as long as
	// any process has it open. The share's watchdog does, since its script may bind the port at any time.
	claim *os.File
	made  core.Time
}

// Reserve listens on a free port for a share, until Start or Release. It tries any wanted one first, and returns zero if it finds none.
func (s *Scripts) Reserve(share uint64, host string, wanted int32) int32 {
	for old, r := range s.reserved {
		if r.listener == nil && Now().Sub(r.made) > longestArming {
			r.claim.Close()
			delete(s.reserved, old)
		}
	}
	r, err := reserveFrom(host, cmp.Or(int(wanted), jobenv.FirstPort+rand.IntN(jobenv.Ports)))
	if err != nil {
		return 0
	}
	s.reserved[share] = r
	return int32(portOf(r.listener))
}

// Release lets a share's port be bound.
func (s *Scripts) Release(share uint64) {
	if r := s.reserved[share]; r != nil && r.listener != nil {
		r.listener.Close()
		r.listener = nil
	}
}

// takePort ends a share's reservation, and returns its claim. It also returns the socket, so that nobody
// else can bind its port in between, unless the partners were told another: that of a share which this
// one replaces, or one on a host that the site file has named since the agent started.
func (s *Scripts) takePort(order *wire.StartShare) (socket, claim *os.File) {
	r := s.reserved[order.Share]
	if r == nil {
		return nil, nil
	}
	if l := r.listener; l != nil && portOf(l) == jobenv.Port(order, int(order.Task.Piece)) && step.AddressFor(r.host) == step.AddressFor(order.Setting.GetHost()) {
		socket, _ = l.File() // Without it, the launcher listens afresh.
	}
	s.Release(order.Share)
	delete(s.reserved, order.Share)
	return socket, r.claim
}

// handedEndpoint returns the socket that this process's parent has passed on, or nil.
func handedEndpoint(spec *rows.WatchdogSpec) *os.File {
	if !spec.HasEndpoint {
		return nil
	}
	return os.NewFile(inherited+1, "door")
}

// withFreePort gives a port to an ordinary job's script, which was never armed and has no
// partner to agree with. It returns the claim to that too, or nil.
func withFreePort(order *wire.StartShare) (*wire.StartShare, *os.File) {
	if order.Lease != 0 || standsBy(order) || order.Setting.GetMeeting() == nil {
		return order, nil
	}
	r, err := reserveFrom(order.Setting.Host, jobenv.Port(order, 0))
	if err != nil {
		return order, nil
	}
	defer r.listener.Close()
	order = proto.CloneOf(order)
	order.Setting.Meeting.Ports = []int32{int32(portOf(r.listener))}
	return order, r.claim
}

// reserveFrom goes round the jobs' ports, from first, until one is free and unclaimed.
func reserveFrom(host string, first int) (r *reservation, err error) {
	r = &reservation{host: host, made: Now()}
	for i := range jobenv.Ports {
		port := jobenv.FirstPort + (first-jobenv.FirstPort+i)%jobenv.Ports
		if r.claim, err = claimPort(port); err == nil {
			if r.listener, err = step.Listen(host, port); err != nil {
				r.claim.Close()
			}
		}
		if !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return r, err
}

// claimPort takes an abstract address, which is as wide as ports are, and goes with its last holder.
func claimPort(port int) (*os.File, error) {
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Net: "unixgram", Name: "@tutti-port-" + strconv.Itoa(port)})
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	return socket.File()
}

func portOf(listener net.Listener) int { return listener.Addr().(*net.TCPAddr).Port }
