package audit

import (
	"cmp"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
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
	// nodeLost is the instant at which nodes failed.
	nodeLost
	// struck is any process fault, even one that a group should ride out.
	struck
)

// An outage is the time for which a fault did some harm to a group.
type outage struct {
	from, until float64
	group       string // empty for the whole site
	harm        harm
}

// faults say how much of a delay the record's faults excuse. They are in order of from.
type faults []outage

func newFaults(r *record.Record) (all faults) {
	homes := nodeHomes(r.Site)
	for i, f := range r.Faults {
		if f.NodeDown == "" {
			all = append(all, outage{f.At, f.At + f.For, f.Target, struck}, processOutage(r.Faults, i))
			continue
		}
		names, _ := hostlist.Expand(f.NodeDown) // a bad list excuses nothing
		for k, name := range names {
			names[k] = homes[name]
		}
		for _, cluster := range slices.Compact(names) {
			all = append(all, outage{f.At, f.At, cluster, nodeLost})
		}
	}
	slices.SortStableFunc(all, func(a, b outage) int { return cmp.Compare(a.from, b.from) })
	return all
}

// nodeHomes returns each node's cluster, if the record describes the site.
func nodeHomes(site *record.Site) map[string]string {
	homes := map[string]string{}
	if site != nil {
		for _, cluster := range site.Clusters {
			names, _ := hostlist.Expand(cluster.Names)
			for _, name := range names {
				homes[name] = cluster.Name
			}
		}
	}
	return homes
}

// processOutage returns the harm that one fault may fairly do. A fault that
// traces cannot hold, such as a simulator's lossy network, may do any.
func processOutage(all []record.Fault, i int) outage {
	f := all[i]
	o := outage{f.At, f.At + f.For, f.Target, down | cut | silent}
	switch {
	case f.Fault == trace.Skew:
		o.harm = 0
	case !slices.Contains(trace.Faults, f.Fault):
	case f.Who == trace.OneAgent:
		o.harm = silent
	case f.Who == trace.WholeCluster && f.Fault == trace.Isolate:
		o.harm = cut
	case f.Who == trace.AllReplicas || f.Who == trace.Leader && !alone(all, i) || f.Who == trace.Follower && !alone(all, i):
		o.harm = down | cut
	case f.Who == trace.Leader:
		o.until, o.harm = f.At+min(f.For, lag), down|cut|failover
	case f.Who == trace.Follower:
		o.harm = 0
	}
	return o
}

// alone reports whether a fault's group has its other replicas throughout. One
// that has just returned may not have caught up.
func alone(all []record.Fault, i int) bool {
	f := all[i]
	for k, other := range all {
		if k != i && other.NodeDown == "" && other.Fault != trace.Skew && other.Who != trace.OneAgent &&
			(other.Target == f.Target || other.Target == "") &&
			other.At <= f.At+f.For+cleanUp && f.At <= other.At+other.For+cleanUp {
			return false
		}
	}
	return true
}

func (o *outage) does(harm harm, groups []string) bool {
	return o.harm&harm != 0 && (o.group == "" || groups == nil || slices.Contains(groups, o.group))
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

// deadline returns when something must be done that became due at from, and may
// take the allowance. If the harm gets in its way, it has cleanUp from the end of that.
func (all faults) deadline(from, allowance float64, harm harm, groups []string) float64 {
	deadline := from + allowance
	for _, o := range all {
		if o.from > deadline {
			break
		}
		if o.does(harm, groups) {
			deadline = max(deadline, o.until+cleanUp)
		}
	}
	return deadline
}

// late reports whether something that happened at done, or never, missed its deadline.
func (h *history) late(done, from, allowance float64, harm harm, groups func() []string) bool {
	done = min(done, h.closed)
	return done > from+allowance && done > h.faults.deadline(from, allowance, harm, groups())
}

// groups returns the groups that a job depends on, or nil if any might be one.
func (j *job) groups() (groups []string) {
	for _, want := range j.wants() {
		groups = append(groups, want.cluster)
	}
	if j.workflow && groups != nil {
		groups = append(groups, trace.Parent)
	}
	return groups
}
