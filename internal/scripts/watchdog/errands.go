package watchdog

import (
	"context"
	"io"
	"net"
	"os/exec"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// receive does the errand of a caller that has shown the endpoint's key. Ctx ends when the share is stopped.
func receive(ctx context.Context, conn net.Conn, env []string) {
	link, errand := step.NewLink(conn, conn), &wire.Errand{}
	if link.Receive(errand) != nil {
		return
	}
	var next net.Conn
	var err error
	reception := &wire.Reception{}
	switch body := errand.Body.(type) {
	case *wire.Errand_Allocator:
		// A step keeps this connection for as long as it runs, which must not hold up the share's end.
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		next, err = step.DialAllocator(jobenv.Value(env, step.MarkName))
		reception.Env = step.JoinWords(env)
	case *wire.Errand_Onward:
		patience, cancel := context.WithTimeout(ctx, step.Patience)
		defer cancel()
		next, err = step.Dial(patience, body.Onward)
	default:
		attend(conn, link, step.Supervisor(env, int(errand.GetTasks())))
		return
	}
	if err != nil {
		link.Send(&wire.Reception{Trouble: strings.ToValidUTF8(err.Error(), "?")})
		return
	}
	link.Send(reception)
	step.Splice(conn, link.Rest(), next)
}

// attend joins a caller to a new supervisor, until that exits.
func attend(conn net.Conn, link *step.Link, supervisor *exec.Cmd) {
	supervisor.Stdout = conn
	orders, err := supervisor.StdinPipe()
	if err == nil {
		err = supervisor.Start()
	}
	if err != nil {
		link.Send(&wire.FromTasks{Body: &wire.FromTasks_Refusal{Refusal: err.Error()}})
		_, _ = io.Copy(io.Discard, conn) // Closing with the launch unread could lose the refusal.
		return
	}
	go func() {
		_, _ = io.Copy(orders, link.Rest()) // However it ends, the caller is gone.
		orders.Close()
	}()
	_ = supervisor.Wait() // The caller can tell from what it was sent.
}
