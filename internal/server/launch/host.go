package launch

import (
	"fmt"

	"tutti/internal/contract/core"
	"tutti/internal/server/daemon"
)

// A host is a process that runs many agents. They are killed and paused one by one, through its hooks.
type host struct{ *process }

// hostOf returns the process that an agent is to share, or nil.
func (s *Site) hostOf(addr core.Addr) *host {
	each := s.options.AgentsPerProcess
	if addr.Agent == 0 || each < 2 || !s.options.Test {
		return nil
	}
	first := addr
	first.Agent -= (addr.Agent - 1) % each
	if s.hosts[first] == nil {
		last := min(first.Agent+each-1, len(s.Config.Group(addr.Group).Agents))
		s.hosts[first] = &host{&process{site: s, addr: first, folder: s.Folder.Process(s.Config, first), through: last}}
	}
	return s.hosts[first]
}

// admit starts an agent, and the host too if it is the first.
func (h *host) admit(agent *process) error {
	err := h.locked(func(p *process) (err error) {
		if p.life == nil && !p.retired {
			p.life, err = p.spawn()
		}
		agent.life = p.life
		return err
	})
	if err != nil {
		return err
	}
	return h.update(agent)
}

// update puts an agent's faults in force, if it is running.
func (h *host) update(agent *process) error {
	if agent.life == nil {
		return nil
	}
	faults := agent.hooked.faults()
	faults.Paused = agent.pauses > 0
	return h.order(daemon.GuestOrder{Agent: agent.addr.Agent, Faults: &faults})
}

func (h *host) dismiss(agent *process) error {
	return h.order(daemon.GuestOrder{Agent: agent.addr.Agent})
}

func (h *host) order(order daemon.GuestOrder) error {
	return h.locked(func(p *process) error {
		if !p.running() {
			return nil
		}
		p.life.hooks.send(order)
		if err := p.life.hooks.await(); err != nil {
			return fmt.Errorf("the process of agent %d did not confirm an order: %w", order.Agent, err)
		}
		return nil
	})
}

// crashed lays a crash of the host to its first agent.
func (h *host) crashed(agent *process) error {
	if agent.addr != h.addr {
		return nil
	}
	return h.locked((*process).crashed)
}
