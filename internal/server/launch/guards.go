package launch

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/replication/replica/store"
	"tutti/internal/replication/session"
	"tutti/internal/text/hostlist"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

// A folder's locks say only what runs from that folder. These checks ask the site, since a second
// copy of an agent would pass for the first after a restart, and its jobs would be run again.

// checkElsewhere refuses to start a process that is running from another folder.
func (s *Site) checkElsewhere(ctx context.Context, caller admin.Caller, added []core.Addr) error {
	elsewhere := func(addr core.Addr) error {
		return fmt.Errorf("%s is running, but not from %s. On separate machines, each process is started and stopped where it runs",
			s.processes[addr].folder.Name(), s.Folder)
	}
	replicas := slices.DeleteFunc(caller.Replicas(), func(a core.Addr) bool { return s.processes[a] == nil || slices.Contains(added, a) })
	if i := slices.Index(caller.Probe(ctx, replicas), nil); i >= 0 {
		return elsewhere(replicas[i])
	}
	for _, cluster := range s.Config.Clusters {
		var strangers []core.Addr
		for agent := range cluster.Agents {
			addr := core.Addr{Peer: core.Peer{Group: cluster.Group, Agent: agent + 1}}
			if p := s.processes[addr]; p != nil && !slices.Contains(added, addr) && !hasRun(p) {
				strangers = append(strangers, addr)
			}
		}
		if len(strangers) == 0 || !s.runsAReplica(cluster.Group) {
			continue
		}
		up := namesIn(askBriefly(ctx, caller, cluster), func(set *tuttiv1.NodeSet) bool { return !set.Down })
		for _, addr := range strangers {
			if slices.ContainsFunc(cluster.Agents[addr.Agent-1].Nodes, func(n int) bool { return up[cluster.Nodes[n].Name] }) {
				return elsewhere(addr)
			}
		}
	}
	return nil
}

func hasRun(p *process) bool { return exists(p.folder.Log()) }

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func (s *Site) runsAReplica(group int) bool {
	return slices.ContainsFunc(s.wantedIn(group), func(a core.Addr) bool { return a.Replica != 0 && s.processes[a] == nil })
}

func (s *Site) startsAReplica(group int) bool {
	return slices.ContainsFunc(folder.Replicas(s.Config, group), func(a core.Addr) bool { return s.processes[a] != nil })
}

// askBriefly returns a cluster's nodes, or nil if it has no leader in the time that an election takes.
func askBriefly(ctx context.Context, caller admin.Caller, cluster *site.Cluster) *tuttiv1.NodesResponse {
	ctx, cancel := context.WithTimeout(ctx, 2*session.Timeout)
	defer cancel()
	p := newProbes(caller.Credential)
	defer p.close()
	nodes, _ := p.nodes(ctx, cluster.Group) // The caller decides what no answer means.
	return nodes
}

// atLeader repeats a call to a group's leader, until one takes it or ctx ends.
func (p *probes) atLeader(ctx context.Context, group int, call func(tuttiv1connect.SchedulerClient) error) error {
	for {
		leader, err := p.await(ctx, group, func(*tuttiv1.StatusResponse) error { return nil })
		if err != nil || call(p.replicas[group][leader-1]) == nil {
			return err
		}
		time.Sleep(probeInterval)
	}
}

func (p *probes) nodes(ctx context.Context, group int) (nodes *tuttiv1.NodesResponse, err error) {
	err = p.atLeader(ctx, group, func(leader tuttiv1connect.SchedulerClient) (err error) {
		nodes, err = leader.Nodes(ctx, &tuttiv1.NodesRequest{})
		return err
	})
	return nodes, err
}

func namesIn(nodes *tuttiv1.NodesResponse, wanted func(*tuttiv1.NodeSet) bool) map[string]bool {
	found := map[string]bool{}
	for _, set := range nodes.GetSets() {
		if wanted(set) {
			addNames(found, set.Names)
		}
	}
	return found
}

func addNames(to map[string]bool, list string) {
	names, _ := hostlist.Expand(list) // A scheduler wrote it.
	for _, name := range names {
		to[name] = true
	}
}

// checkFormats refuses to start a process beside replicas that it could not talk to. It would
// raise the format of its data all the same, and the old version could not take over again.
func (s *Site) checkFormats(ctx context.Context, caller admin.Caller) error {
	for _, addr := range caller.Replicas() {
		if s.processes[addr] != nil {
			continue
		}
		format, err := caller.Format(ctx, addr)
		if err != nil {
			continue
		}
		if format != store.Format {
			return fmt.Errorf("nothing was started, because the site runs format %d and this program has format %d.\n"+
				"An upgrade to another format needs a backup, `tutti down` and `tutti up`", format, store.Format)
		}
		return nil
	}
	return nil
}

// LearnRestore gives the clusters that a revision adds the mark of the site's last restore, which
// an older copy of the authority lacks. Data of a cluster that the restore dropped then gives way to theirs.
func LearnRestore(ctx context.Context, s *site.Site, revision *folder.Revision) error {
	authority, first := revision.Authority, len(revision.Before.Clusters)+1
	if first == len(authority.Schedulers) {
		return nil
	}
	caller, err := admin.For(authority)
	if err != nil {
		return err
	}
	authority.Restore = max(authority.Restore, caller.LastRestore(ctx, folder.Replicas(s, core.ParentGroup)))
	for group := first; group < len(authority.Schedulers); group++ {
		authority.Schedulers[group].Since = authority.Restore
	}
	return nil
}
