package launch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/server/daemon"
	"tutti/internal/upkeep/folder"
)

// An Undo ends a fault. Faults may overlap, and a process returns when the last
// that keeps it away has ended. Calling it again does nothing.
type Undo func() error

// Select returns the processes of a group that a trace's "who" names: leader,
// follower, all, agent or cluster. Pick chooses among followers or agents, and
// may be any number from 0 up. The first two wait for a leader until ctx ends.
func (s *Site) Select(ctx context.Context, group int, who string, pick int) ([]core.Addr, error) {
	replicas, agents := folder.Replicas(s.Config, group), folder.Agents(s.Config, group)
	var candidates []core.Addr
	switch who {
	case "all":
		return replicas, nil
	case "cluster":
		return append(replicas, agents...), nil
	case "agent":
		candidates = agents
	case "leader", "follower":
		leader, err := s.Leader(ctx, group)
		if err != nil {
			return nil, err
		}
		candidates = slices.DeleteFunc(replicas, func(a core.Addr) bool { return (a == leader) != (who == "leader") })
	}
	if len(candidates) == 0 {
		return nil, fmt.Errorf("%s has no %q", s.Config.GroupName(group), who)
	}
	return []core.Addr{candidates[pick%len(candidates)]}, nil
}

// Apply inflicts a trace's fault by name: kill, die, pause, isolate, wipe,
// rollback, or skew, which alone uses by.
func (s *Site) Apply(fault string, by time.Duration, addrs ...core.Addr) (Undo, error) {
	switch fault {
	case "kill":
		return s.Kill(addrs...)
	case "die":
		return s.Die(addrs...)
	case "pause":
		return s.Pause(addrs...)
	case "isolate":
		return s.Isolate(addrs...)
	case "wipe":
		return s.Wipe(addrs...)
	case "rollback":
		return s.Rollback(addrs...)
	case "skew":
		return s.Skew(by, addrs...)
	}
	return nil, fmt.Errorf("there is no fault called %q", fault)
}

func (s *Site) inflict(addrs []core.Addr, do, undo func(*process) error) (Undo, error) {
	if err := s.each(addrs, do); err != nil {
		return nil, err
	}
	return sync.OnceValue(func() error { return s.each(addrs, undo) }), nil
}

// Kill sends SIGKILL, and returns once the processes are gone. Undo restarts
// them, and does not wait for them to be ready.
func (s *Site) Kill(addrs ...core.Addr) (Undo, error) {
	return s.killAnd(addrs, func(*process) error { return nil })
}

// Die ends agents' machines without a word. Their scripts end, and each agent stops
// where it is, with its connections open. Undo boots the machines with empty disks.
func (s *Site) Die(agents ...core.Addr) (Undo, error) {
	return s.inflict(agents, func(p *process) error {
		p.kills++
		return errors.Join(p.pause(), watchdog.StopAll(p.folder.Data()))
	}, func(p *process) error {
		err := errors.Join(p.kill(), p.wipe(), p.resume(), p.hook(&daemon.Faults{Boots: 1}, true))
		return errors.Join(err, p.revive())
	})
}

// Reboot is Kill, but the replicas return as after a boot, with no memory of the time.
func (s *Site) Reboot(addrs ...core.Addr) (Undo, error) {
	return s.killAnd(addrs, func(p *process) error { return p.hook(&daemon.Faults{Boots: 1}, true) })
}

// Wipe is Kill, but the processes return with empty disks.
func (s *Site) Wipe(addrs ...core.Addr) (Undo, error) { return s.killAnd(addrs, (*process).wipe) }

// Rollback is Kill, but replicas return with their disks as SaveDisks found them.
// An agent returns with an empty one.
func (s *Site) Rollback(addrs ...core.Addr) (Undo, error) {
	return s.killAnd(addrs, func(p *process) error {
		if p.addr.Agent != 0 {
			return p.wipe()
		}
		if _, err := os.Stat(p.savedDisk()); err != nil {
			return fmt.Errorf("a rollback needs SaveDisks first: %w", err)
		}
		return replaceDir(p.folder.Data(), p.savedDisk())
	})
}

func (s *Site) killAnd(addrs []core.Addr, damage func(*process) error) (Undo, error) {
	return s.inflict(addrs, func(p *process) error {
		p.kills++
		if err := p.kill(); err != nil {
			return err
		}
		return damage(p)
	}, (*process).revive)
}

func (p *process) revive() error {
	p.kills--
	if p.kills > 0 {
		return nil
	}
	return p.start()
}

func (p *process) wipe() error {
	if p.addr.Agent != 0 {
		// Scripts could not be found again without the disk, and a machine that
		// lost its disk would have lost them too.
		if err := watchdog.StopAll(p.folder.Data()); err != nil {
			return err
		}
	}
	return os.RemoveAll(p.folder.Data())
}

// SaveDisks copies the disks of the given replicas, or of all, for Rollback. Each
// is paused meanwhile, so that its copy is of one instant.
func (s *Site) SaveDisks(addrs ...core.Addr) error {
	if len(addrs) == 0 {
		addrs = s.Addrs()
	}
	return s.each(addrs, func(p *process) error {
		if p.addr.Agent != 0 {
			return nil
		}
		return errors.Join(p.pause(), replaceDir(p.savedDisk(), p.folder.Data()), p.resume())
	})
}

func (p *process) savedDisk() string { return p.folder.Data() + ".saved" }

func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Pause sends SIGSTOP, and Undo sends SIGCONT.
func (s *Site) Pause(addrs ...core.Addr) (Undo, error) {
	return s.inflict(addrs, (*process).pause, (*process).resume)
}

func (p *process) pause() error {
	p.pauses++
	return p.freeze()
}

func (p *process) resume() error {
	p.pauses--
	if p.pauses > 0 {
		return nil
	}
	if p.host != nil {
		return p.host.update(p)
	}
	return p.signal(syscall.SIGCONT)
}

// Isolate cuts processes off from all others. Clients' calls to them hang, as
// they do in a real partition.
func (s *Site) Isolate(addrs ...core.Addr) (Undo, error) {
	return s.hook(addrs, &daemon.Faults{Islands: [][]core.Addr{addrs}})
}

// Strand cuts a replica off from all but the other replicas of its group.
func (s *Site) Strand(replica core.Addr) (Undo, error) {
	group := slices.DeleteFunc(s.Addrs(), func(a core.Addr) bool { return a.Peer != replica.Peer })
	return s.hook([]core.Addr{replica}, &daemon.Faults{Islands: [][]core.Addr{group}})
}

// Skew sets processes' wall clocks wrong.
func (s *Site) Skew(by time.Duration, addrs ...core.Addr) (Undo, error) {
	return s.hook(addrs, &daemon.Faults{Skew: by})
}

// FailNodes fails the named nodes, of any clusters, until Undo.
func (s *Site) FailNodes(names ...string) (Undo, error) {
	return s.hookNodes(names, func(own []string) *daemon.Faults { return &daemon.Faults{Down: own} })
}

// Sicken gives simulated nodes an ailment.
func (s *Site) Sicken(how agent.Ailment, names ...string) (Undo, error) {
	return s.hookNodes(names, func(own []string) *daemon.Faults { return &daemon.Faults{Sick: map[agent.Ailment][]string{how: own}} })
}

// SetProlog gives simulated nodes a prolog for good, and an epilog unless that is nil.
func (s *Site) SetProlog(takes, epilog *agent.Takes, names ...string) error {
	_, err := s.hookNodes(names, func(own []string) *daemon.Faults {
		return &daemon.Faults{Prologs: []daemon.Prolog{{Nodes: own, Takes: takes, Epilog: epilog}}}
	})
	return err
}

// hookNodes gives each agent of some nodes a fault for its own.
func (s *Site) hookNodes(names []string, faultOf func(own []string) *daemon.Faults) (Undo, error) {
	missing := make(map[string]bool, len(names))
	for _, name := range names {
		missing[name] = true
	}
	own := map[core.Addr][]string{}
	for _, cluster := range s.Config.Clusters {
		for _, node := range cluster.Nodes {
			if !missing[node.Name] {
				continue
			}
			delete(missing, node.Name)
			addr := core.Addr{Peer: core.Peer{Group: cluster.Group, Agent: node.Agent}}
			own[addr] = append(own[addr], node.Name)
		}
	}
	for name := range missing {
		return nil, fmt.Errorf("the site has no node %q", name)
	}
	faults := map[core.Addr]*daemon.Faults{}
	for addr, nodes := range own {
		faults[addr] = faultOf(nodes)
	}
	return s.inflict(slices.Collect(maps.Keys(faults)),
		func(p *process) error { return p.hook(faults[p.addr], true) },
		func(p *process) error { return p.hook(faults[p.addr], false) })
}

func (s *Site) hook(addrs []core.Addr, fault *daemon.Faults) (Undo, error) {
	return s.inflict(addrs,
		func(p *process) error { return p.hook(fault, true) },
		func(p *process) error { return p.hook(fault, false) })
}
