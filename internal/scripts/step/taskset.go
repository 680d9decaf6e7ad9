package step

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// A taskSet is one agent's tasks, as the step's caller sees them.
type taskSet struct {
	// way has the endpoints that lead to its supervisor: none on the caller's own agent, and
	// two beyond the first agent of another het group.
	way []*wire.Endpoint
	via forwarders
	// call is nil unless it was reached through one.
	call  *Call
	name  string // that of its first node
	group *Group
	// common is the launch of its whole part, which goes ahead. Launch has what is its own, and starts the tasks.
	common, launch *wire.Launch

	// supervisor is nil unless it is on the caller's own agent.
	supervisor *exec.Cmd

	link  *Link
	close func() error
	// more holds a token when its supervisor wants more input, and ended is closed once it is gone.
	more, ended chan struct{}
	// dropped is closed if its nodes leave the job.
	dropped chan struct{}
}

// describe makes the launch that all of a part's agents share.
func (p *Part) describe(env []string, world *wire.World) {
	p.launch = &wire.Launch{
		Args: JoinWords(p.Args), Env: JoinWords(env), Path: []byte(p.Path), Dir: []byte(p.Dir), World: world,
		Unbuffered: p.Unbuffered, Umask: int32(p.umask()), Limits: jobenv.Self().Limits,
		Grace: max(p.layout.GetOrder().GetTask().GetGrace(), int64(core.KillGrace)),
	}
}

func newTaskSet(way []*wire.Endpoint, name string, p *Part) *taskSet {
	return &taskSet{
		way: way, name: name, group: p.Group, common: p.launch, launch: &wire.Launch{RelaysWishes: len(way) > 0},
		more: make(chan struct{}, 1), ended: make(chan struct{}), dropped: make(chan struct{}),
	}
}

// connect reaches a supervisor, and starts no task. Late is as for Dial.
func (s *taskSet) connect(ctx context.Context, late time.Duration) error {
	if len(s.way) == 0 {
		supervisor := Supervisor(os.Environ(), len(s.launch.Tasks))
		out, outErr := supervisor.StdinPipe()
		in, inErr := supervisor.StdoutPipe()
		if err := cmp.Or(outErr, inErr); err != nil {
			return err
		}
		s.link, s.close, s.supervisor = NewLink(in, out), out.Close, supervisor
		err := supervisor.Start()
		s.link.Send(&wire.ToTasks{Body: &wire.ToTasks_Launch{Launch: s.common}})
		return err
	}
	if trouble := s.way[len(s.way)-1].Trouble; trouble != "" {
		return errors.New(trouble)
	}
	if s.via[s.way[len(s.way)-1]] != nil && s.connectForwarded(ctx) == nil {
		return nil
	}
	conn, link, err := s.dial(ctx, late)
	if err != nil {
		return err
	}
	s.link, s.close = link, conn.Close
	s.link.Send(s.errand())
	return nil
}

func (s *taskSet) errand() *wire.Errand {
	return &wire.Errand{Body: &wire.Errand_Tasks{Tasks: int32(len(s.launch.Tasks))}, Launch: s.common}
}

func (s *taskSet) dial(ctx context.Context, late time.Duration) (net.Conn, *Link, error) {
	conn, err := Dial(ctx, s.way[0], late)
	if err != nil {
		return nil, nil, err
	}
	link, err := leadOn(ctx, conn, s.way[1:])
	return conn, link, err
}

// follow passes on the news of the tasks, until the last.
func (s *taskSet) follow(hear func(*taskSet, *wire.FromTasks)) error {
	defer close(s.ended)
	defer s.close() //nolint:errcheck // Everything has been read.
	// Output that was backed up in a cut waits until the node learns that there is room again, for which
	// it asks ever more seldom. Anything that we send tells it, and is sent again briskly.
	var backlog atomic.Int64
	quiet := time.AfterFunc(notice, func() {
		if len(s.way) > 0 && backlog.Swap(0) >= Chunk {
			s.link.Send(&wire.ToTasks{})
		}
	})
	defer quiet.Stop()
	for ; ; quiet.Reset(notice) {
		news := &wire.FromTasks{}
		if err := s.link.Receive(news); errors.Is(err, io.EOF) {
			return lostError{error: errors.New("its tasks were stopped")}
		} else if err != nil {
			return lostError{error: err}
		}
		switch body := news.Body.(type) {
		case *wire.FromTasks_Done:
			return nil
		case *wire.FromTasks_Refusal:
			return errors.New(body.Refusal)
		case *wire.FromTasks_Wish:
			if err := AskForRequeue(body.Wish == wire.Wish_WISH_REQUEUE_HELD); err != nil {
				return fmt.Errorf("its request to requeue could not be passed on: %w", err)
			}
			tell([]*taskSet{s}, &wire.ToTasks{Body: &wire.ToTasks_Carried{Carried: body.Wish}})
		case *wire.FromTasks_WantsInput:
			s.more <- struct{}{}
		default:
			hear(s, news)
			backlog.Add(int64(len(news.GetOutput()) + len(news.GetError())))
		}
	}
}

// feed copies input to the task sets, no faster than the slowest takes it.
func feed(input io.Reader, taskSets []*taskSet) {
	input, buffer := inForeground(input), make([]byte, Chunk)
	for len(taskSets) > 0 {
		n, _ := io.ReadAtLeast(input, buffer, 1) // An error ends the input, as it does for a program that reads it.
		for _, s := range taskSets {
			s.link.Send(&wire.ToTasks{Body: &wire.ToTasks_Input{Input: buffer[:n]}})
		}
		if n == 0 {
			return
		}
		for _, s := range taskSets {
			select {
			case <-s.more:
			case <-s.ended:
			}
		}
	}
}
