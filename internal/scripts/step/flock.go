package step

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// A flock is one agent's tasks, as the step's caller sees them.
type flock struct {
	// way has the doors that lead to its shepherd: none on the caller's own agent, and
	// two beyond the first agent of another het group.
	way    []*wire.Door
	name   string // that of its first node
	launch *wire.Launch

	link  *Link
	close func() error
	// more holds a token when its shepherd wants more input, and ended is closed once it is gone.
	more, ended chan struct{}
}

func newFlock(way []*wire.Door, name string, r *Request, env []string) *flock {
	launch := &wire.Launch{
		Args: JoinWords(r.Args), Env: JoinWords(env), Path: []byte(r.Path), Dir: []byte(r.Dir),
		Unbuffered: r.Unbuffered, Umask: int32(jobenv.Self().Umask), Limits: jobenv.Self().Limits,
	}
	return &flock{way: way, name: name, launch: launch, more: make(chan struct{}, 1), ended: make(chan struct{})}
}

// connect reaches a shepherd, and starts no task.
func (f *flock) connect(ctx context.Context) error {
	if len(f.way) == 0 {
		shepherd := Shepherd(os.Environ(), len(f.launch.Tasks))
		out, outErr := shepherd.StdinPipe()
		in, inErr := shepherd.StdoutPipe()
		if err := cmp.Or(outErr, inErr); err != nil {
			return err
		}
		f.link, f.close = NewLink(in, out), out.Close
		return shepherd.Start()
	}
	if trouble := f.way[len(f.way)-1].Trouble; trouble != "" {
		return errors.New(trouble)
	}
	conn, err := Dial(ctx, f.way[0])
	if err != nil {
		return err
	}
	f.link, f.close = NewLink(conn, conn), conn.Close
	for _, door := range f.way[1:] {
		if _, err := ask(ctx, conn, f.link, &wire.Errand{Body: &wire.Errand_Onward{Onward: door}}); err != nil {
			return err
		}
	}
	f.link.Send(&wire.Errand{Body: &wire.Errand_Tasks{Tasks: int32(len(f.launch.Tasks))}})
	return nil
}

// follow passes on the news of the tasks, until the last.
func (f *flock) follow(hear func(*flock, *wire.FromTasks)) error {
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
			hear(f, news)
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
