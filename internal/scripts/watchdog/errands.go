package watchdog

import (
	"context"
	"io"
	"net"
	"os"
	"runtime/debug"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A receiver does the errands that come to a share's endpoint.
type receiver struct {
	start      *start
	routes     step.Routes
	calls      step.Calls
	neighbours step.Neighbours
	// spare has the supervisor that was started ahead, until a step takes it.
	spare chan *started
}

// newReceiver starts a supervisor for the job's first step, with room for so many tasks. Ctx ends when the share is stopped.
func newReceiver(ctx context.Context, start *start, mark string, tasks int) *receiver {
	debug.SetGCPercent(step.GCPercent)
	r := &receiver{start: start, spare: make(chan *started, 1)}
	r.spare <- startSupervisor(step.Supervisor([]string{mark}, tasks))
	context.AfterFunc(ctx, func() { r.takeSpare().dismiss() })
	go r.routes.Watch(ctx)
	step.LoadCodecs()
	step.OOMCounter()
	return r
}

// takeSpare returns nil if it has been taken, or has gone.
func (r *receiver) takeSpare() *started {
	select {
	case spare := <-r.spare:
		if spare.isWaiting() {
			return spare
		}
		spare.dismiss()
	default:
	}
	return nil
}

// nextErrand answers probes until another errand comes. It returns nil if none does.
func (r *receiver) nextErrand(ctx context.Context, conn net.Conn, link *step.Link) *wire.Errand {
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for {
		errand := &wire.Errand{}
		if link.Receive(errand) != nil {
			return nil
		}
		if errand.GetProbe() == nil {
			return errand
		}
		link.Send(&wire.Reception{CutOff: r.routes.Check(errand.GetProbe().Addresses)})
	}
}

// receive does the errand of a caller that has shown the endpoint's key.
func (r *receiver) receive(ctx context.Context, conn net.Conn) {
	link := step.NewLink(conn, conn)
	errand := r.nextErrand(ctx, conn, link)
	if errand == nil {
		return
	}
	if errand.GetForward() { // Each of the nodes behind it waits for its own start.
		r.neighbours.Forward(ctx, conn, link, errand.Launch)
		return
	}
	env, ok := r.start.await(ctx)
	if !ok {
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
	case *wire.Errand_Sound:
		if step.Stopping(jobenv.Value(env, step.MarkName)) {
			reception.Trouble = "its job is being stopped"
		}
		link.Send(reception)
		return
	case *wire.Errand_Move:
		if err = r.calls.Move(errand.Call, conn, link); err == nil {
			return
		}
	default:
		var caller io.ReadWriter = conn
		if errand.Call != "" {
			call, done := r.calls.Take(ctx, errand.Call, conn, link)
			defer done()
			caller, link = call, step.NewLink(call, call)
		}
		supervisor := r.takeSpare()
		if supervisor == nil {
			supervisor = startSupervisor(step.Supervisor(env, int(errand.GetTasks())))
		}
		if died := supervisor.attend(caller, link, errand.Launch, step.WatchOOM(step.OOMCounter())); died && !step.Stopping(jobenv.Value(env, step.MarkName)) {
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
