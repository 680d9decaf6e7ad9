package step

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

const (
	// MarkName is the variable that names a process's watchdog.
	MarkName = "TUTTI_RUN"
	// SupervisorWord makes the watchdog verb run one agent's tasks of a step.
	SupervisorWord = "tasks"
	// FewThreads is for a process that passes messages on. More would spin, and with one it would wait for each system call.
	FewThreads = "GOMAXPROCS=2"
	// GCPercent lets a step start with no collection.
	GCPercent = 400
	// Chunk is the most input or output in one message, and so the longest line that stays whole.
	Chunk = 32 << 10
	// Endurance is how long a step waits for a node that does not answer. It outlasts the usual
	// fence, so that a job is given up for a cut before its steps can fail for it.
	Endurance = 15 * time.Minute
	// Patience is how long it then waits for its job to be stopped, and a node for a caller to speak.
	Patience = 5 * time.Minute

	// largestMessage has room for the addresses of a million MPI ranks.
	largestMessage = 1 << 30
)

// A Link carries messages. Any goroutine may send, and one receives.
type Link struct {
	in *bufio.Reader
	// mu guards out, and encoded, which is kept for its room.
	mu      sync.Mutex
	out     io.Writer
	encoded []byte
}

// NewLink returns a link over the two halves of a connection.
func NewLink(in io.Reader, out io.Writer) *Link {
	return &Link{in: bufio.NewReader(in), out: out}
}

// Send returns no error, because Receive tells of a link that is broken.
func (l *Link) Send(m proto.Message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	encoded := encode(l.encoded[:0], m)
	_, _ = l.out.Write(encoded)
	if cap(encoded) <= 2*Chunk {
		l.encoded = encoded
	}
}

// encode appends a message with its length before it. One with text that is not UTF-8 is left out.
func encode(to []byte, m proto.Message) []byte {
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(protowire.AppendVarint(to, uint64(proto.Size(m))), m)
	if err != nil {
		return to
	}
	return encoded
}

// LoadCodecs has the tables built that a step's messages need, which takes most of a millisecond at their first use.
func LoadCodecs() {
	launch := &wire.Launch{Tasks: []*wire.Launch_Member{{}}, World: &wire.World{}}
	proto.Size(&wire.Errand{Launch: launch, Body: &wire.Errand_Onward{Onward: &wire.Endpoint{}}})
	proto.Size(&wire.ToTasks{})
	proto.Size(&wire.FromTasks{})
}

// sendAll sends one message on many links, and encodes it once. It does not wait, so
// that one node that is out of reach holds up no other.
func sendAll(links []*Link, m proto.Message) {
	encoded := encode(nil, m)
	for _, l := range links {
		go func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			_, _ = l.out.Write(encoded) // As in Send.
		}()
	}
}

// Rest returns what follows the messages that have been received.
func (l *Link) Rest() io.Reader { return l.in }

// Receive reads the next message into m.
func (l *Link) Receive(m proto.Message) error {
	return protodelim.UnmarshalOptions{MaxSize: largestMessage}.UnmarshalFrom(l.in, m)
}

// Splice joins a caller, whose bytes come from in, to another connection. It returns once
// that one ends, which the caller's own end brings about.
func Splice(caller io.Writer, in io.Reader, other io.ReadWriteCloser) {
	defer other.Close()
	go func() {
		_, _ = io.Copy(other, in) // However it ends, the caller is gone.
		other.Close()
	}()
	_, _ = io.Copy(caller, other) // The caller can tell from what it was sent.
}

// Words splits a list of a Launch.
func Words(list []byte) []string {
	words := strings.Split(string(list), "\x00")
	return words[:len(words)-1]
}

// JoinWords makes such a list.
func JoinWords(words []string) (list []byte) {
	for _, word := range words {
		list = append(append(list, word...), 0)
	}
	return list
}

// Self returns a command that runs this program with no environment. It works
// even if the program's file has been replaced.
func Self(args ...string) *exec.Cmd {
	return &exec.Cmd{Path: "/proc/self/exe", Args: append([]string{"tutti"}, args...), Env: []string{}, Dir: "/"}
}

// Supervisor returns a command that runs tasks. Its environment must have the mark.
// In a group of its own, it is spared when its caller's group is signalled.
func Supervisor(env []string, tasks int) *exec.Cmd {
	cmd := Self("watchdog", SupervisorWord)
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = append(slices.Clip(env), FewThreads), os.Stderr, &syscall.SysProcAttr{Setpgid: true}
	// Each time that a process with threads outgrows its table of descriptors, the kernel stops it for tens of
	// milliseconds. One high descriptor, set before it has threads, makes the table large enough at no such cost.
	if files := min(uint64(FilesFor(tasks)), jobenv.CurrentLimits()[syscall.RLIMIT_NOFILE]/2); files > 64 {
		cmd.ExtraFiles = append(make([]*os.File, files), os.Stderr)
	}
	return cmd
}

// FilesFor returns the most descriptors that a supervisor needs for so many tasks.
func FilesFor(tasks int) int {
	const each, besides = 12, 40
	return each*min(max(tasks, 0), MaxPerAgent) + besides
}

// PublicName turns a secret into a name for what anyone can list. A mark is such a
// secret, since it also names a folder that is yet to be made.
func PublicName(secret string) string {
	return fmt.Sprintf("tutti-%.16x", sha256.Sum256([]byte(secret)))
}

// EndpointOfPiece returns where a piece of a hetjob, other than the first, takes commands.
func EndpointOfPiece(order *wire.StartShare, piece int) *wire.Endpoint {
	meeting := order.Setting.Meeting
	return &wire.Endpoint{
		Address: net.JoinHostPort(meeting.Leads[piece], strconv.Itoa(jobenv.Port(order, piece))),
		Key:     meeting.Rendezvous + strconv.Itoa(piece),
	}
}

// Lock returns a configuration with which each end of a connection proves that it
// has an endpoint's key. Both derive one key pair from it, and accept no other.
func Lock(key string) (*tls.Config, error) {
	public, private := KeyPair(key)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}},
		ClientAuth:   tls.RequireAnyClientCert,
		// There is no authority to check against. VerifyConnection does the checking.
		InsecureSkipVerify:     true,
		SessionTicketsDisabled: true,
		VerifyConnection:       expect(public),
	}, err
}

// KeyPair derives the pair that goes with an endpoint's key.
func KeyPair(key string) (ed25519.PublicKey, ed25519.PrivateKey) {
	seed := sha256.Sum256([]byte("door " + key)) // Scripts that outlive an upgrade use this prefix.
	private := ed25519.NewKeyFromSeed(seed[:])
	return private.Public().(ed25519.PublicKey), private
}

func expect(public ed25519.PublicKey) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		if !public.Equal(state.PeerCertificates[0].PublicKey) {
			return errors.New("it is not part of this job")
		}
		return nil
	}
}

// IsOpen reports whether the process behind an endpoint proves itself, and needs no key. It does so before it turns the caller away.
func IsOpen(ctx context.Context, endpoint *wire.Endpoint) bool {
	lock, err := Lock(rand.Text())
	if err != nil {
		return false
	}
	lock.VerifyConnection = expect(endpoint.Public)
	conn, err := knock(ctx, net.Dialer{}, endpoint.Address, lock)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
