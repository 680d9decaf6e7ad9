package watchdog

import (
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// receive does the errand of a caller that has shown the endpoint's key. Ctx ends when the share is stopped.
func receive(ctx context.Context, conn net.Conn, env []string, routes *step.Routes, calls *step.Calls) {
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
		patience, cancel := context.WithTimeout(ctx, step.Endurance)
		defer cancel()
		next, err = step.Dial(patience, body.Onward, step.Patience)
	case *wire.Errand_Forward:
		step.Forward(ctx, conn, link)
		return
	case *wire.Errand_Probe:
		link.Send(&wire.Reception{CutOff: routes.Check(body.Probe.Addresses)})
		return
	case *wire.Errand_Sound:
		if step.Stopping(jobenv.Value(env, step.MarkName)) {
			reception.Trouble = "its job is being stopped"
		}
		link.Send(reception)
		return
	case *wire.Errand_Move:
		if err = calls.Move(errand.Call, conn, link); err == nil {
			return
		}
	default:
		var caller io.ReadWriter = conn
		if errand.Call != "" {
			call, done := calls.Take(ctx, errand.Call, conn, link)
			defer done()
			caller, link = call, step.NewLink(call, call)
		}
		supervisor := step.Supervisor(env, int(errand.GetTasks()))
		if died := attend(caller, link, supervisor, step.WatchOOM(step.OOMCounter())); died && !step.Stopping(jobenv.Value(env, step.MarkName)) {
			os.Exit(1) //nolint:gocritic // The watchdog takes that for a failure of its node.
		}
		return
	}
	if err != nil {
		link.Send(&wire.Reception{Trouble: strings.ToValidUTF8(err.Error(), "?")})
		return
	}
	link.Send(reception)
	step.Splice(conn, link.Rest(), next)
}

// attend joins a caller to a new supervisor, until that exits. It reports whether that crashed, or was killed but not for memory.
func attend(conn io.ReadWriter, link *step.Link, supervisor *exec.Cmd, memory step.OOMWatch) (died bool) {
	supervisor.Stdout = conn
	orders, err := supervisor.StdinPipe()
	if err == nil {
		err = supervisor.Start()
	}
	if err != nil {
		link.Send(&wire.FromTasks{Body: &wire.FromTasks_Refusal{Refusal: err.Error()}})
		_, _ = io.Copy(io.Discard, conn) // Closing with the launch unread could lose the refusal.
		return false
	}
	go func() {
		_, _ = io.Copy(orders, link.Rest()) // However it ends, the caller is gone.
		orders.Close()
		_, _ = io.Copy(io.Discard, link.Rest()) // Closing with orders unread could lose the last word.
	}()
	_ = supervisor.Wait() // A broken connection is an error too.
	if memory.Explains(supervisor.ProcessState) {
		link.Send(&wire.FromTasks{Body: &wire.FromTasks_Refusal{Refusal: step.ErrOutOfMemory.Error()}})
		return false
	}
	return !supervisor.ProcessState.Success()
}
