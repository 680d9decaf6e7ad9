package launch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/server/transport"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// checkRollable refuses, before anything has changed, a restart that would take a
// scheduler out of service.
func (s *Site) checkRollable(ctx context.Context, caller admin.Caller, revision *folder.Revision) error {
	running := slices.DeleteFunc(caller.Replicas(), func(a core.Addr) bool { return s.processes[a] != nil })
	if len(running) == 0 {
		return fmt.Errorf("no replica is running in %s: `tutti up` starts a site on one machine, and on separate ones each replica is restarted where it runs", s.Folder)
	}
	if err := CheckMovedReplicas(ctx, revision); err != nil {
		return err
	}
	running = slices.DeleteFunc(running, func(a core.Addr) bool { return slices.Contains(revision.Moved, a) })
	if err := cmp.Or(caller.Probe(ctx, running)...); err != nil {
		return fmt.Errorf("nothing was restarted, because of %w\n"+
			"An upgrade to another format needs `tutti down` and `tutti up`", err)
	}
	return s.checkMoves(ctx, caller, revision.Before)
}

// CheckMovedReplicas refuses a revision that moves more replicas than their schedulers can do without.
func CheckMovedReplicas(ctx context.Context, revision *folder.Revision) error {
	caller, err := admin.For(revision.Authority)
	if err != nil {
		return err
	}
	caller.Directory = revision.Was
	return caller.CheckMoving(ctx, revision.Moved)
}

// stopMoved makes the replicas that have new addresses ones to start. It comes before the revision is saved, so that
// a restart which is cut short leaves none at an address that the site has forgotten.
func (s *Site) stopMoved(moved []core.Addr) error {
	for _, addr := range moved {
		s.processes[addr] = newProcess(s, addr)
		if _, err := stopHolder(s.processes[addr].folder); err != nil {
			return err
		}
	}
	return nil
}

// roll restarts the replicas that were already running, one scheduler after another.
// The parent goes first, so that it knows of a new cluster as soon as can be.
func (s *Site) roll(ctx context.Context) error {
	for group := range len(s.Config.Clusters) + 1 {
		left := slices.DeleteFunc(folder.Replicas(s.Config, group), func(a core.Addr) bool { return s.processes[a] != nil })
		for len(left) > 0 {
			leader, err := s.awaitWhole(ctx, group)
			if err != nil {
				return err
			}
			// The leader goes last, so that its scheduler changes hands only once.
			next := max(0, slices.IndexFunc(left, func(a core.Addr) bool { return a != leader }))
			if cluster := s.Config.Group(group); cluster != nil && left[next] == leader {
				// A successor that the agents had not yet found could not arm their nodes.
				time.Sleep(transport.AgentsReturn(cluster))
			}
			addr := left[next]
			left = slices.Delete(left, next, next+1)
			if err := s.restart(addr); err != nil {
				return err
			}
			if _, err := s.awaitWhole(ctx, group); err != nil {
				return err
			}
			s.options.Restart(s.processes[addr].folder.Name())
		}
	}
	for _, cluster := range s.Config.Clusters {
		if err := s.restartResliced(ctx, cluster); err != nil {
			return err
		}
	}
	return nil
}

// restart takes over a process that is running.
func (s *Site) restart(addr core.Addr) error {
	p := newProcess(s, addr)
	if err := p.renew(); err != nil {
		return err
	}
	if _, err := stopHolder(p.folder); err != nil {
		return err
	}
	s.processes[addr] = p
	return p.locked((*process).start)
}

// awaitWhole returns a group's leader, once the group could lose any one replica. A new replica must answer,
// but it has no vote, and so is not ready, until all the others have been restarted.
func (s *Site) awaitWhole(ctx context.Context, group int) (leader core.Addr, err error) {
	err = s.whileSound(ctx, func(ctx context.Context) error {
		replicas, caller := folder.Replicas(s.Config, group), admin.Caller{Credential: s.Admin}
		var listed int
		for listed, err = caller.ListedByAll(ctx, replicas); err != nil; listed, err = caller.ListedByAll(ctx, replicas) {
			if ctx.Err() != nil {
				return err
			}
			time.Sleep(probeInterval)
		}
		if err := s.awaitMembers(ctx, replicas[:listed]); err != nil {
			return err
		}
		leader, err = s.Leader(ctx, group)
		return err
	})
	return leader, err
}
