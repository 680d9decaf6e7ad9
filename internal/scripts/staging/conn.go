package staging

import (
	"bufio"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"tutti/internal/contract/wire"
)

// largestFrame has room for a batch of entries with the longest names.
const largestFrame = 4 << 20

var errStranger = errors.New("the other end does not know the token")

// A conn is one connection, encrypted from end to end. Any goroutine may send, and one receives.
type conn struct {
	socket *socket
	in     *bufio.Reader
	mu     sync.Mutex
	out    *bufio.Writer
}

// tlsConfig gives both ends one key, which is made from the token. The replicas between them then need not decrypt anything.
func tlsConfig(token string) (*tls.Config, error) {
	seed := sha256.Sum256([]byte("tutti staging " + token))
	key := ed25519.NewKeyFromSeed(seed[:])
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	return &tls.Config{
		MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true, SessionTicketsDisabled: true,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: key}},
		ClientAuth:   tls.RequireAnyClientCert, InsecureSkipVerify: true, // The key is checked instead.
		VerifyConnection: func(state tls.ConnectionState) error {
			if !key.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey) {
				return errStranger
			}
			return nil
		},
	}, err
}

// greetAll fails unless all the connections lead to one process. An end that has been replaced may still be calling.
func greetAll(connections []net.Conn, order *wire.CopyOrder) ([]*conn, error) {
	config, err := tlsConfig(order.Token)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	own, conns, heard := rand.Text(), make([]*conn, len(connections)), make([]string, len(connections))
	for i, raw := range connections {
		group.Go(func() error {
			conns[i] = newConn(raw, config, order.Sends)
			if err := conns[i].send(&wire.CopyFrame{Hello: own}); err != nil {
				return err
			}
			frame, err := conns[i].receive()
			heard[i] = frame.GetHello()
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	} else if len(slices.Compact(heard)) > 1 {
		return nil, errGarbled
	}
	return conns, nil
}

func newConn(raw net.Conn, config *tls.Config, client bool) *conn {
	s := &socket{Conn: raw, in: bufio.NewReaderSize(raw, blockSize), out: bufio.NewWriterSize(raw, 2*blockSize)}
	secure := tls.Server(s, config)
	if client {
		secure = tls.Client(s, config)
	}
	_ = secure.Handshake() // Sending fails too.
	s.gathers.Store(true)
	return &conn{socket: s, in: bufio.NewReader(secure), out: bufio.NewWriter(secure)}
}

func (c *conn) send(frame *wire.CopyFrame) error {
	if err := c.queue(frame, nil); err != nil {
		return err
	}
	return c.flush()
}

// queue sends a frame and the bytes that follow it, by the next flush.
func (c *conn) queue(frame *wire.CopyFrame, data []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := protodelim.MarshalTo(c.out, frame)
	if err == nil {
		_, err = c.out.Write(data)
	}
	return broken(err)
}

func (c *conn) flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return broken(errors.Join(c.out.Flush(), c.socket.flush()))
}

func (c *conn) receive() (*wire.CopyFrame, error) {
	frame := &wire.CopyFrame{}
	return frame, broken(protodelim.UnmarshalOptions{MaxSize: largestFrame}.UnmarshalFrom(c.in, frame))
}

// fill reads the bytes that follow a frame.
func (c *conn) fill(data []byte) error {
	_, err := io.ReadFull(c.in, data)
	return broken(err)
}

func broken(err error) error {
	if err == nil {
		return nil
	}
	return brokenError{err}
}

// A socket lies below TLS, which would otherwise make a system call for each record of 16 kB.
type socket struct {
	net.Conn
	in *bufio.Reader
	// patient is set if the other end may be silent for any time.
	patient bool
	// gathers is set after the handshake. Writes then wait for a flush.
	gathers atomic.Bool
	mu      sync.Mutex
	out     *bufio.Writer
}

func (s *socket) Read(data []byte) (int, error) {
	if s.in.Buffered() == 0 {
		var deadline time.Time
		if !s.patient {
			deadline = time.Now().Add(silence)
		}
		_ = s.SetReadDeadline(deadline) // Reading fails too.
	}
	return s.in.Read(data)
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.gathers.Load() {
		return s.Conn.Write(data)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.Write(data)
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.out.Flush()
}
