package fleet

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// addScript completes the order to start a share of a run that has a script.
func (f *Fleet) addScript(order *wire.StartShare, s *share) {
	r := s.run
	order.Setting = &wire.Setting{Host: f.hostOf(s.agent), Dir: r.script.Dir, WithSlices: f.cluster.HasSlices()}
	order.Setting.Slices = agent.SlicesAmong(f.cluster, s.agent.number, s.row.Nodes...)
	if r.script.Guest {
		order.Setting.Dir = "" // Only the script's node expands it.
	}
	if !s.row.Lead {
		task := r.row.Task
		order.Task = &wire.Task{Piece: r.ID.Piece, User: task.User, Limit: task.Limit, Runtime: task.Runtime, FalseStarts: task.FalseStarts, Gid: task.Gid}
		order.Task.Warning, order.Task.Grace, order.Task.NoRequeue = r.script.Warning, task.Grace, task.NoRequeue
		order.Task.Booked, order.Task.OnNodeLoss, order.Task.Account = task.Booked, task.OnNodeLoss, task.Account
		order.Task.StopOrder, order.Task.Waits = task.StopOrder, s.waitsForCue()
		if first := s.row.Nodes[0]; f.pool.nodes[first].has[1] {
			order.ForEpilog = f.describeJob(r.ID, task, []int32{first})
			order.ForEpilog.Setting.Nodes, order.ForEpilog.Setting.Dir = r.Status.Nodes, r.script.Dir
		}
		return
	}
	order.Task = proto.CloneOf(r.row.Task)
	order.Task.Script, order.Task.Runtime = r.script, 0
	setting := order.Setting
	setting.Cluster, setting.Start, setting.Meeting, setting.Swaps = f.cluster.Name, r.row.Start, r.row.Meeting, r.Status.Swaps
	nodes := f.nodesIn(r)
	setting.Nodes, setting.Cpus, setting.NodeGpus = r.Status.Nodes, f.cpus(nodes), f.unlikeGPUs(nodes)
	setting.Gpus = int32(f.cluster.Classes[f.cluster.Nodes[s.row.Nodes[0]].Class].GPUs)
}

// correctGroups passes on the nodes of a hetjob's pieces, if they have changed since go.
func (f *Fleet) correctGroups(r *Run, groups []*wire.NodeList) {
	if slices.EqualFunc(groups, r.row.Meeting.Groups, func(a, b *wire.NodeList) bool { return a.Names == b.Names }) {
		return
	}
	r.row.Meeting = proto.CloneOf(r.row.Meeting)
	r.row.Meeting.Groups = groups
	f.save(r)
	f.sendRoster(r)
}

// hearEndpoint notes where a share takes its script's commands. It says so once its launch is ready, which may be before the start.
// Endpoints are not saved, because a new leader hears them from the agents.
func (f *Fleet) hearEndpoint(s *share, state *wire.ShareState) {
	r := s.run
	// No roster has the endpoint of the first share, which need only have a watchdog to take that.
	ahead := state.Phase == wire.ShareState_PHASE_WAITING && !r.changed() && (s.row.Lead || state.Endpoint != nil)
	if r.script == nil || !ahead && state.Phase != wire.ShareState_PHASE_RUNNING {
		return
	}
	had := s.endpoint
	s.endpoint = cmp.Or(state.Endpoint, had, &wire.Endpoint{Trouble: "its agent runs no commands for this job"})
	if had != nil {
		return
	}
	if r.endpoints++; r.changed() {
		f.announceSoon(r)
	} else if r.endpoints >= r.size() && r.size() > 1 {
		f.sendRoster(r)
	}
}

// sendRoster tells the script of its nodes as they now are. It adds their endpoints once all have given theirs.
func (f *Fleet) sendRoster(r *Run) {
	if r.script == nil || !r.Going || r.decided() || r.lead == nil {
		return
	}
	lead, groups := r.lead, r.row.Meeting.GetGroups()
	if !r.changed() && r.size() < 2 && (groups == nil || lead.started) {
		return
	}
	nodes := f.nodesIn(r)
	roster := &wire.Roster{Share: lead.row.Id, Nodes: f.hostList(nodes), Cpus: f.cpus(nodes), NodeGpus: f.unlikeGPUs(nodes), Groups: groups}
	roster.Missing, roster.Version, roster.Swaps = int32(len(r.row.Vacancies)), r.Status.Changes.GetVersion(), r.Status.Swaps
	if len(r.bundles) == 0 && !slices.ContainsFunc(r.shares, func(s *share) bool { return s.member() && s.endpoint == nil }) {
		places := make([]int32, len(r.shares))
		roster.Endpoints = append(make([]*wire.Endpoint, 0, len(r.shares)), &wire.Endpoint{})
		for _, s := range r.shares {
			if s != lead && s.member() {
				places[s.place], roster.Endpoints = int32(len(roster.Endpoints)), append(roster.Endpoints, s.endpoint)
			}
		}
		roster.Endpoint = make([]int32, len(nodes))
		for i, n := range nodes {
			roster.Endpoint[i] = places[f.pool.nodes[n].share.place]
		}
	}
	f.send(lead.agent, &wire.ToAgent{Body: &wire.ToAgent_Roster{Roster: roster}})
}

func (f *Fleet) cpus(nodes []int32) []int32 {
	counts := make([]int32, len(nodes))
	for i, n := range nodes {
		counts[i] = int32(f.cluster.Classes[f.cluster.Nodes[n].Class].CPUs)
	}
	return counts
}

// unlikeGPUs returns the count of each node, unless they are all alike.
func (f *Fleet) unlikeGPUs(nodes []int32) []int32 {
	counts := make([]int32, len(nodes))
	for i, n := range nodes {
		counts[i] = int32(f.cluster.Classes[f.cluster.Nodes[n].Class].GPUs)
	}
	if !slices.ContainsFunc(counts, func(count int32) bool { return count != counts[0] }) {
		return nil
	}
	return counts
}
