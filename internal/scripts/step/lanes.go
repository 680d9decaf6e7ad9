package step

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Only a caller can open a lane, so it looks for cuts on behalf of both ends. A stream is known by its
// first bytes, in which TLS has put a random number.
const (
	// openingSize is that of those bytes, and of a ticket, with which each later lane begins.
	openingSize = 64
	// lookEvery is how often a caller looks at its lane, and quietFor how long that may be quiet before it is probed.
	lookEvery, quietFor = time.Second, 2 * time.Second
	// cutAfter is how many looks in a row must find it unanswered.
	cutAfter = 2
)

// A streamName begins with a zero, as TLS never does.
type streamName [openingSize - 8 - sha256.Size]byte

func nameOf(opening []byte) (name streamName) {
	digest := sha256.Sum256(opening[:min(len(opening), openingSize)])
	copy(name[1:], digest[:])
	return name
}

// ticket asks for a stream's lane of some number, and proves that the caller has the endpoint's key.
func ticket(lock *tls.Config, name streamName, number uint64) []byte {
	text := binary.BigEndian.AppendUint64(name[:], number)
	proof := hmac.New(sha256.New, lock.Certificates[0].PrivateKey.(ed25519.PrivateKey))
	proof.Write(text)
	return proof.Sum(text)
}

// An outgoing is a caller's end of a stream.
type outgoing struct {
	*stream
	once sync.Once
	// opening guards its name, and the number of its last lane.
	opening sync.Mutex
	name    streamName
	number  uint64
}

func newOutgoing(conn *net.TCPConn) *outgoing {
	s := newStream(conn)
	first := s.out
	go func() { s.drained(first, s.feed(conn, 0)) }()
	return &outgoing{stream: s}
}

func (o *outgoing) Write(data []byte) (int, error) {
	o.once.Do(func() {
		o.opening.Lock()
		defer o.opening.Unlock()
		o.name = nameOf(data)
	})
	return o.stream.Write(data)
}

// outrunCuts calls mend after each cut until that succeeds, for as long as the stream lasts.
func (o *outgoing) outrunCuts(mend func() error) {
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for unanswered := 0; ; {
		<-looks.C
		switch newest := o.newest(); {
		case newest == nil:
			return
		case unanswered >= cutAfter:
			// The other end may be pausing, however well the lane now looks from here.
		case answers(newest.TCPConn):
			unanswered = 0
		default:
			unanswered++
		}
		if unanswered >= cutAfter && mend() == nil {
			unanswered = 0
		}
	}
}

func (o *outgoing) openLane(address string, lock *tls.Config) error {
	conn, err := (&net.Dialer{Timeout: 2 * lookEvery}).DialContext(context.Background(), "tcp", address)
	if err == nil {
		o.opening.Lock()
		defer o.opening.Unlock()
		o.number++
		o.add(conn.(*net.TCPConn), ticket(lock, o.name, o.number))
	}
	return err
}

// newest returns the last lane that is still open, or nil if the stream can take no other.
func (s *stream) newest() (newest *lane) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.lanes {
		if !l.drained && !s.stuck {
			newest = l
		}
	}
	return newest
}

// answers reports whether the other kernel has answered all that was sent, and has it probed if it has been quiet.
// An unanswered probe is repeated only at the usual pace, so that the count of them still outlasts a cut.
func answers(conn *net.TCPConn) (well bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // One that is closed has had its last look.
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			if well = err != nil || info.Retransmits == 0 && info.Probes == 0; well {
				setOption(fd, unix.TCP_KEEPIDLE, int64(quietFor/time.Second))
			}
		})
	}
	return well
}

// A junction is a listener that gives each new lane to its stream.
type junction struct {
	net.Listener
	lock *tls.Config

	mu      sync.Mutex
	streams map[streamName]*incoming
}

// An incoming is an endpoint's end of a stream. If its connection turns out to be another's lane, it ends at once.
type incoming struct {
	*stream
	junction *junction
	// The junction's lock guards its name, the number of its last lane, and whether it is closed.
	name   streamName
	number uint64
	closed bool
}

var errLane = errors.New("the connection is another's lane")

func (j *junction) Accept() (net.Conn, error) {
	conn, err := j.Listener.Accept()
	if err != nil {
		return nil, err
	}
	in := &incoming{stream: newStream(conn.(*net.TCPConn)), junction: j}
	first := in.out
	go func() { in.drained(first, in.open(first.TCPConn)) }()
	return in, nil
}

// open reads a new connection to its end, unless it is a lane.
func (in *incoming) open(conn *net.TCPConn) error {
	j, opening := in.junction, make([]byte, openingSize)
	if _, err := io.ReadFull(conn, opening); err != nil {
		return err
	}
	if opening[0] == 0 {
		return errors.Join(errLane, j.join(conn, opening))
	}
	j.mu.Lock()
	if in.name = nameOf(opening); j.streams[in.name] == nil && !in.closed {
		j.streams[in.name] = in
	}
	j.mu.Unlock()
	return in.feed(io.MultiReader(bytes.NewReader(opening), conn), 0)
}

// join gives a stream a copy of a connection that began with a ticket. Each ticket serves once.
func (j *junction) join(conn *net.TCPConn, shown []byte) error {
	name := streamName(shown)
	number := binary.BigEndian.Uint64(shown[len(name):])
	j.mu.Lock()
	defer j.mu.Unlock()
	in := j.streams[name]
	if in == nil || number <= in.number || !hmac.Equal(shown, ticket(j.lock, name, number)) {
		return errors.New("its ticket is not valid")
	}
	file, err := conn.File()
	if err != nil {
		return err
	}
	defer file.Close()
	twin, err := net.FileConn(file)
	if err == nil {
		in.number = number
		in.add(twin.(*net.TCPConn), nil)
	}
	return err
}

func (in *incoming) Close() error {
	j := in.junction
	j.mu.Lock()
	if in.closed = true; j.streams[in.name] == in {
		delete(j.streams, in.name)
	}
	j.mu.Unlock()
	return in.stream.Close()
}
