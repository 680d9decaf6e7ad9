package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
)

// A GuestOrder takes the place of [Faults] on the hooks of a process that hosts many agents.
// Each agent starts at the first order that names it.
type GuestOrder struct {
	Agent int
	// Faults is nil if the agent is to stop.
	Faults *Faults
}

// A guest is one life of such an agent.
type guest struct {
	// hooks is the test's end of the agent's.
	hooks net.Conn
	ended chan struct{}
	stop  context.CancelFunc
}

// RunMany runs the agents from config.Addr up to last, for a benchmark. Each has its own
// credential, folder, loop and sockets, and none runs scripts. If one fails, all stop.
func RunMany(ctx context.Context, config Config, last int) error {
	all, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	start := func(agent int, hooks io.ReadWriter) *guest {
		own := config
		own.Addr.Agent, own.Hooks, own.guest = agent, hooks, true
		life, stop := context.WithCancel(all)
		g := &guest{ended: make(chan struct{}), stop: stop}
		go func() {
			defer close(g.ended)
			if err := Run(life, own); err != nil {
				fail(fmt.Errorf("agent %d: %w", agent, err))
			}
		}()
		return g
	}
	if config.Hooks == nil {
		for agent := config.Addr.Agent; agent <= last; agent++ {
			start(agent, nil)
		}
	} else {
		go func() { fail(obey(all, config.Hooks, start)) }()
	}
	<-all.Done()
	if err := context.Cause(all); ctx.Err() == nil && !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// obey carries out a test's orders, and confirms each, until the test has gone.
func obey(ctx context.Context, hooks io.ReadWriter, start func(int, io.ReadWriter) *guest) error {
	guests, orders := map[int]*guest{}, json.NewDecoder(hooks)
	for ctx.Err() == nil {
		var order GuestOrder
		if err := orders.Decode(&order); err != nil {
			return err
		}
		g := guests[order.Agent]
		if g == nil && order.Faults != nil {
			ours, theirs := net.Pipe()
			g = start(order.Agent, theirs)
			g.hooks, guests[order.Agent] = ours, g
		}
		if order.Faults != nil {
			if err := g.inflict(order.Faults); err != nil {
				return err
			}
		} else if g != nil {
			g.stop()
			<-g.ended
			g.hooks.Close()
			delete(guests, order.Agent)
		}
		if _, err := hooks.Write([]byte{'\n'}); err != nil {
			return err
		}
	}
	return nil
}

func (g *guest) inflict(faults *Faults) error {
	text, err := json.Marshal(faults)
	if err == nil {
		_, err = g.hooks.Write(text)
	}
	if err == nil {
		_, err = g.hooks.Read(make([]byte, 1))
	}
	return err
}
