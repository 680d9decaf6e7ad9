package step

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// redial is the pause before a door is tried again.
const redial = 50 * time.Millisecond

// A flock is one agent's tasks, as the step's caller sees them.
type flock struct {
	door   *wire.Door
	name   string // that of its first node
	launch *wire.Launch

	link  *Link
	close func() error
	// more holds a token when its shepherd wants more input, and ended is closed once it is gone.
	more, ended chan struct{}
}

func newFlock(door *wire.Door, name string, r *Request, env []string) *flock {
	launch := &wire.Launch{
		Args: joinWords(r.Args), Env: joinWords(env), Path: []byte(r.Path), Dir: []byte(r.Dir),
		Unbuffered: r.Unbuffered, Umask: int32(syscall.Umask(0o077)), Limits: map[int32]uint64{},
	}
	syscall.Umask(int(launch.Umask))
	for _, resource := range []int{unix.RLIMIT_STACK, unix.RLIMIT_CORE, unix.RLIMIT_MEMLOCK} {
		var limit syscall.Rlimit
		if syscall.Getrlimit(resource, &limit) == nil {
			launch.Limits[int32(resource)] = limit.Cur
		}
	}
	return &flock{door: door, name: name, launch: launch, more: make(chan struct{}, 1), ended: make(chan struct{})}
}

// connect reaches a shepherd, and starts no task.
func (f *flock) connect(ctx context.Context) error {
	if f.door.Trouble != "" {
		return errors.New(f.door.Trouble)
	}
	if f.door.Address == "" {
		shepherd := Shepherd(os.Environ())
		out, outErr := shepherd.StdinPipe()
		in, inErr := shepherd.StdoutPipe()
		if err := cmp.Or(outErr, inErr); err != nil {
			return err
		}
		f.link, f.close = NewLink(in, out), out.Close
		return shepherd.Start()
	}
	conn, err := f.dial(ctx, net.Dialer{Control: giveUpSoon})
	if err == nil {
		f.link, f.close = NewLink(conn, conn), conn.Close
	}
	return err
}

// dial tries the flock's door until it opens, is known to be shut, or ctx ends.
func (f *flock) dial(ctx context.Context, dialer net.Dialer) (net.Conn, error) {
	config, err := Lock(f.door.Key)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; time.Sleep(redial) {
		conn, err := knock(ctx, dialer, f.door.Address, config)
		if err == nil {
			return conn, nil
		}
		// Another piece of a hetjob may be replacing a node. Any other door was open when we heard of it.
		early := f.launch.Relay && time.Since(began) <= 2*core.StartWindow
		if ctx.Err() != nil || !early && !outOfReach(err) {
			return nil, lostError{err}
		}
	}
}

// outOfReach reports whether a dial failed without any word from the node or about its name.
func outOfReach(err error) bool {
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		return lookup.Temporary()
	}
	return errors.Is(err, syscall.ETIMEDOUT) || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

// A lostError is a node that is out of reach, or on which the job is being stopped.
type lostError struct{ error }

// follow passes on the news of the tasks, until the last.
func (f *flock) follow(hear func(*wire.FromTasks)) error {
	defer close(f.ended)
	defer f.close() //nolint:errcheck // Everything has been read.
	for {
		news := &wire.FromTasks{}
		if err := f.link.Receive(news); errors.Is(err, io.EOF) {
			return lostError{errors.New("its tasks were stopped")}
		} else if err != nil {
			return lostError{err}
		}
		switch body := news.Body.(type) {
		case *wire.FromTasks_Done:
			return nil
		case *wire.FromTasks_Refusal:
			return errors.New(body.Refusal)
		case *wire.FromTasks_WantsInput:
			f.more <- struct{}{}
		default:
			hear(news)
		}
	}
}

// feed copies input to the flocks, no faster than the slowest takes it.
func feed(input io.Reader, flocks []*flock) {
	buffer := make([]byte, Chunk)
	for len(flocks) > 0 {
		n, _ := io.ReadAtLeast(input, buffer, 1) // An error ends the input, as it does for a program that reads it.
		for _, f := range flocks {
			f.link.Send(&wire.ToTasks{Body: &wire.ToTasks_Input{Input: buffer[:n]}})
		}
		if n == 0 {
			return
		}
		for _, f := range flocks {
			select {
			case <-f.more:
			case <-f.ended:
			}
		}
	}
}
