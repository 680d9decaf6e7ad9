package audit

import (
	"cmp"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// A harm is a set of things that a fault may keep from working.
type harm int

const (
	// down means that a group could decide nothing.
	down harm = 1 << iota
	// cut means that a group was out of the others' reach.
	cut
	// silent means that a group and some of its agents could not hear each other.
	silent
	// failover marks an outage that ends by an election, with nothing to recover.
	failover
	// nodeLost is the instant at which nodes failed, and their runs with them.
	nodeLost
	// struck is any process fault, even one that a group should ride out.
	struck
	// mute marks a silence in which surely no word came from the nodes.
	mute
	// paused marks one in which their machines stood still.
	paused
	// unfit marks a loss of nodes that still answer, because their prolog or epilog failed.
	unfit
)

// An outage is the time for which a fault did some harm to a group.
type outage struct {
	// From until on, nobody may still wait for silent nodes. They were back at back.
	from, until, back float64
	group             string // empty for the whole site
	harm              harm
	// nodes is nil if it may have struck any of the group's. It is sorted.
	nodes []string
}

// faults say how much of a delay the record's faults excuse. They are in order of from.
type faults []outage

// sameHarm has the simulator's own faults that do no more harm than one of a trace.
var sameHarm = map[string]string{"power_cut": trace.Kill, "shut_down": trace.Kill, "kill_watchdogs": trace.Kill, "drift": trace.Skew}

func (h *history) findOutages() (all faults) {
	all = h.choreOutages()
	byGroup := h.FaultsByGroup()
	for i, f := range byGroup {
		switch {
		case f.NodeSick != "":
			all = append(append(all, h.misfireOutages(f)...), h.healthOutages(f)...)
		case f.NodeDown != "":
			all = append(all, h.nodeOutages(f)...)
		default:
			all = append(all, processOutages(byGroup, i)...)
		}
	}
	slices.SortStableFunc(all, func(a, b outage) int { return cmp.Compare(a.from, b.from) })
	for i, o := range all {
		if o.harm&mute != 0 {
			all[i].until = min(o.until, h.waitEnds(all, o))
		}
	}
	return all
}

func (h *history) nodeOutages(f record.Fault) (all faults) {
	byCluster := map[string][]string{}
	for _, name := range expand(cmp.Or(f.Nodes, f.NodeDown)) { // a bad list excuses nothing
		byCluster[h.homes[name]] = append(byCluster[h.homes[name]], name)
	}
	for cluster, names := range byCluster {
		slices.Sort(names)
		o := outage{from: f.At, until: f.At + f.For, back: f.At + f.For, group: cluster, nodes: names}
		if f.Forever {
			o.until, o.back = never, never
		}
		if f.How == "" {
			all = append(all, o.loss())
		} else {
			all = append(all, o.ofAgents(f.How)...)
		}
	}
	return all
}

// misfireOutages has a sickness excuse nothing until a launch fails for it. That is a node
// failure, which strikes the launch's attempt. The nodes are back at their next check.
func (h *history) misfireOutages(f record.Fault) (all faults) {
	const checkEvery = 60
	if f.How != "" && f.How != trace.Launch {
		return nil
	}
	sick := expand(f.NodeSick)
	for _, m := range h.Misfires {
		nodes := expand(m.Nodes)
		if m.Start < f.At || m.Start > f.At+f.For+lag || !slices.ContainsFunc(nodes, func(node string) bool { return slices.Contains(sick, node) }) {
			continue
		}
		for _, run := range h.Runs {
			if run.ID == m.ID && run.Attempt == m.Attempt && run.Cluster == m.Cluster { // Its other nodes are sound, and back at once.
				all = append(all, outage{from: m.Start, back: m.Start, group: m.Cluster, nodes: slices.Sorted(slices.Values(expand(run.Nodes)))}.loss())
			}
		}
		slices.Sort(nodes)
		all = append(all, outage{from: m.Start, back: f.At + f.For + checkEvery, group: m.Cluster, nodes: nodes}.loss())
	}
	return all
}

func (o outage) loss() outage {
	o.until, o.harm = o.from, nodeLost
	return o
}

// ofAgents returns the harm that a fault does to the agents that it strikes.
func (o outage) ofAgents(fault string) faults {
	o.harm = silent | struck
	if o.nodes != nil && (fault == trace.Isolate || fault == trace.Pause || trace.Kills(fault)) {
		o.harm |= mute
	}
	switch {
	case fault == trace.Pause:
		o.harm |= paused
	case trace.Kills(fault):
		return faults{o, o.loss()}
	}
	return faults{o}
}

// processOutages returns the harm that one fault may fairly do. A fault that
// traces cannot hold, such as a simulator's lossy network, may do any.
func processOutages(all []record.Fault, i int) faults {
	f := all[i]
	kind := cmp.Or(sameHarm[f.Fault], f.Fault)
	whole := outage{from: f.At, until: f.At + f.For, back: f.At + f.For, group: f.Target, harm: struck}
	o, agents := whole, whole
	if f.Nodes != "" {
		agents.nodes = slices.Sorted(slices.Values(expand(f.Nodes)))
	}
	switch {
	case kind == trace.Skew:
		return faults{whole}
	case f.Fault == "kill_watchdogs": // Their agent goes on talking.
		harms := agents.ofAgents(kind)
		harms[0].harm &^= mute
		return harms
	case f.Who == trace.OneAgent:
		return agents.ofAgents(kind)
	case !slices.Contains(trace.Faults, kind):
		o.harm = down | cut | silent
	case f.Who == trace.WholeCluster && kind == trace.Isolate:
		o.harm = cut
	case f.Who == trace.WholeCluster:
		o.harm = down | cut
		return append(faults{whole, o}, agents.ofAgents(kind)...)
	case f.Who == trace.AllReplicas || !alone(all, i):
		o.harm = down | cut
	case f.Who == trace.Leader:
		o.until, o.harm = f.At+min(f.For, lag), down|cut|failover
		o.back = o.until
	}
	return faults{whole, o}
}

// alone reports whether a fault's group has its other replicas throughout. One
// that has just returned may not have caught up.
func alone(all []record.Fault, i int) bool {
	f := all[i]
	for k, other := range all {
		if k != i && other.NodeDown+other.NodeSick == "" && cmp.Or(sameHarm[other.Fault], other.Fault) != trace.Skew && other.Who != trace.OneAgent &&
			(other.Target == f.Target || other.Target == "") &&
			other.At <= f.At+f.For+cleanUp && f.At <= other.At+other.For+cleanUp {
			return false
		}
	}
	return true
}

// waitEnds returns when a cluster must have given up on silent nodes. After an outage a leader may
// count afresh, and one that loses most of a large cluster may wait for the fence.
func (h *history) waitEnds(all faults, silence outage) float64 {
	const smallCluster = 3
	wait, lost := h.nodeTimeout, 0
	for _, o := range all {
		if o.harm&mute != 0 && o.group == silence.group && o.from <= silence.from+h.nodeTimeout && o.back >= silence.from {
			lost += len(o.nodes)
		}
	}
	if size := h.size(silence.group); size > smallCluster && 2*lost > size {
		wait = max(wait, rerun-cleanUp)
	}
	due := silence.from + wait
	for _, o := range all {
		// A machine that is back just in time has lag to be heard, so an outage that begins then still comes first.
		if o.from <= due+lag && o.back+cleanUp >= silence.from && o.does(down, []string{silence.group}) && o.harm&failover == 0 {
			due = max(due, o.back+lag+wait)
		}
	}
	return due
}

func (o *outage) does(harm harm, groups []string) bool {
	return o.harm&harm != 0 && (o.group == "" || groups == nil || slices.Contains(groups, o.group))
}

// strikes reports whether the outage may have struck any of a run's nodes.
func (o *outage) strikes(run *record.Run) bool {
	return o.does(silent|nodeLost, []string{run.Cluster}) && (o.nodes == nil || slices.ContainsFunc(expand(run.Nodes), func(node string) bool {
		_, found := slices.BinarySearch(o.nodes, node)
		return found
	}))
}

// on leaves out the harm to nodes that none of the runs had.
func (all faults) on(runs ...*record.Run) (some faults) {
	for _, o := range all {
		if !slices.ContainsFunc(runs, o.strikes) {
			o.harm &^= silent | nodeLost | mute | paused
		}
		if o.harm&^struck != 0 {
			some = append(some, o)
		}
	}
	return some
}

// butFailovers leaves out the loss of a leader whose group has its other replicas.
func (all faults) butFailovers() faults {
	return slices.DeleteFunc(slices.Clone(all), func(o outage) bool { return o.harm&failover != 0 })
}

// keeping is for word that must reach a run's own nodes, however long they are silent.
func (all faults) keeping(run *record.Run) faults {
	all = slices.Clone(all)
	for i, o := range all {
		if o.harm&silent != 0 && o.strikes(run) {
			all[i].until = o.back
		}
	}
	return all
}

// during reports whether any of the groups suffered the harm in [from, until].
// Nil stands for every group.
func (all faults) during(from, until float64, harm harm, groups []string) bool {
	for _, o := range all {
		if o.from > until {
			break
		}
		if o.until >= from && o.does(harm, groups) {
			return true
		}
	}
	return false
}

// lasted reports whether outages with the harm, and with too little time between them to
// recover, lasted for some seconds by until and reached into [from, until].
func (all faults) lasted(seconds, from, until float64, harm harm, groups []string) bool {
	began, ended := -never, -never
	for _, o := range all {
		if o.from > until || !o.does(harm, groups) {
			continue
		}
		if o.from > ended+lag {
			began = o.from
		}
		ended = max(ended, o.back)
		if ended+lag >= from && min(ended, until)-began >= seconds-reconnection {
			return true
		}
	}
	return false
}

// deadline returns when something must be done that became due at from, and may
// take the allowance. If the harm gets in its way, it has cleanUp from the end of that.
func (all faults) deadline(from, allowance float64, harm harm, groups []string) float64 {
	deadline := from + allowance
	for _, o := range all {
		if o.from > deadline {
			break
		}
		if o.until >= from-cleanUp && o.does(harm, groups) {
			deadline = max(deadline, o.until+cleanUp)
		}
	}
	return deadline
}

// outlives reports whether a run went on for too long after news that should stop it. The
// news comes from the nodes of the sources, if there are any.
func (h *history) outlives(j *job, run *record.Run, news float64, sources ...*record.Run) bool {
	end := min(endOf(run), h.closed)
	if slices.Contains([]string{record.Timeout, record.Cancelled, record.Requeued, record.Preempted, record.Completed}, run.Outcome) {
		end -= j.extraGrace()
	}
	if end <= news+cleanUp {
		return false
	}
	own := h.faults.on(append(sources, run)...)
	for i, o := range own {
		if slices.ContainsFunc(sources, func(source *record.Run) bool { return o.hides(source, news) }) {
			own[i].until = h.waitedFor(j, o)
		}
	}
	return end > own.keeping(run).deadline(news, cleanUp, down|cut|silent, j.groups())
}

// hides reports whether the outage strikes a run, unless that had ended by some time on a node that could say so.
func (o *outage) hides(run *record.Run, by float64) bool {
	spared := func(node string) bool { return o.nodes != nil && !slices.Contains(o.nodes, node) }
	return o.strikes(run) && (endOf(run) > by || !slices.ContainsFunc(expand(run.Nodes), spared))
}

// waitedFor is an outage's until, for a job of which there is no other bad news. One that is not to be requeued waits for its machine.
func (h *history) waitedFor(j *job, o outage) float64 {
	if o.harm&mute == 0 || j.submit == nil || !j.submit.NoRequeue {
		return o.until
	}
	return max(o.until, o.back)
}

// groups returns the groups that a job depends on, or nil if any might be one.
func (j *job) groups() (groups []string) {
	for _, want := range j.wants() {
		groups = append(groups, want.cluster)
	}
	if j.workflow && groups != nil {
		groups = append(groups, j.parents()...)
	}
	return groups
}

// parents returns a job's home, and then the facilities that host it.
func (j *job) parents() []string {
	if j.submit == nil || j.submit.Home == "" {
		return []string{trace.Parent}
	}
	return append([]string{j.submit.Home}, j.submit.Hosts...)
}
