package audit

import (
	"cmp"
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// prologLimit is how long a prolog or an epilog may take, unless a site says otherwise.
const prologLimit = 600

// noteChores gives each job its prologs and stage-ins, and each cluster its margin.
func (h *history) noteChores() {
	h.margins = map[string]float64{}
	prologs, epilogs, stages := longestOf(h.Prepares), longestOf(h.Epilogs), map[string]float64{}
	for _, setting := range h.PrologSettings {
		for _, node := range expand(setting.Prolog) {
			prologs[h.homes[node]] += 0
			if setting.Epilog != nil {
				epilogs[h.homes[node]] += 0
			}
		}
	}
	for _, s := range h.Submits {
		for _, piece := range s.Pieces {
			for _, option := range piece.Options() {
				if limit := max(piece.PrepareLimit, option.PrepareLimit); limit > 0 {
					stages[option.Cluster] = max(stages[option.Cluster], limit)
				}
			}
		}
	}
	// A plan allows twice the longest, or the limit while it has seen few, and is slow to lower that.
	allowance := func(longest, limit float64) float64 { return 1.3*max(2*longest, cmp.Or(limit, prologLimit)) + lag }
	for cluster, longest := range prologs {
		h.margins[cluster] += allowance(longest, h.cluster(cluster).PrologLimit)
	}
	for cluster, longest := range epilogs {
		h.margins[cluster] += allowance(longest, h.cluster(cluster).EpilogLimit)
	}
	for cluster, limit := range stages {
		h.margins[cluster] += limit + lag
	}
	for _, chores := range [][]record.Chore{h.Prepares, h.Stages} {
		for i := range chores {
			j := h.job(chores[i].ID)
			j.chores = append(j.chores, &chores[i])
		}
	}
	for i, c := range h.Stages {
		h.job(c.ID).stages = append(h.job(c.ID).stages, &h.Stages[i])
	}
}

// longestOf has each cluster on which there was such a chore, with the longest that succeeded.
func longestOf(chores []record.Chore) map[string]float64 {
	longest := map[string]float64{}
	for _, c := range chores {
		if longest[c.Cluster] += 0; c.OK {
			longest[c.Cluster] = max(longest[c.Cluster], or(c.End, c.Start)-c.Start)
		}
	}
	return longest
}

// cluster returns what the record says of one, which may be nothing.
func (h *history) cluster(name string) record.Cluster {
	if h.Site != nil {
		if i := slices.IndexFunc(h.Site.Clusters, func(c record.Cluster) bool { return c.Name == name }); i >= 0 {
			return h.Site.Clusters[i]
		}
	}
	return record.Cluster{}
}

// turn returns when a job first had nodes, to be prepared or to start on, or never.
func (j *job) turn() float64 {
	first := never
	if len(j.attempts) > 0 {
		first = j.attempts[0].firstStart
	}
	for _, c := range j.chores {
		first = min(first, c.Start)
	}
	return first
}

// choreUses returns the time for which each chore had its nodes.
func (h *history) choreUses() (uses []use) {
	for kind, chores := range map[useKind][]record.Chore{prologUse: h.Prepares, stageUse: h.Stages, epilogUse: h.Epilogs} {
		for _, c := range chores {
			uses = append(uses, use{id: c.ID, cluster: c.Cluster, nodes: c.Nodes, attempt: c.Attempt, kind: kind, from: c.Start, until: or(c.End, never), ok: c.OK})
		}
	}
	slices.SortStableFunc(uses, func(a, b use) int { return cmp.Compare(a.kind, b.kind) })
	return uses
}

// A nodeStory is what a node must have had before its next use.
type nodeStory struct {
	// From prologFrom on each start needs a prolog, and in epilogs each use is followed by one.
	prologFrom float64
	epilogs    [][2]float64
	// prolog and stage are the latest that succeeded, with nothing else since. untidy is a use that has had no epilog.
	prolog, stage, untidy *use
}

// checkPreparations takes uses in order of time. Each start follows a fresh prolog of its own attempt's, and any
// stage-in, and no node goes to another job without its epilog.
func (h *history) checkPreparations(v *Verdict, uses []use) {
	if len(h.margins) == 0 {
		return
	}
	stories := h.nodeStories()
	for i := range uses {
		u, blamed := &uses[i], false
		for _, node := range expand(u.nodes) {
			if stories[node] == nil {
				stories[node] = &nodeStory{prologFrom: never}
			}
			if wrong := h.follow(stories[node], node, u); wrong != "" && !blamed && (u.kind != runUse || !h.startsAgain(u)) {
				v.violate("node %q was %v, %s", node, u, wrong)
				blamed = true
			}
		}
	}
}

func (h *history) nodeStories() map[string]*nodeStory {
	stories := map[string]*nodeStory{}
	for _, setting := range h.PrologSettings {
		// An agent that is paused hears of it only afterwards.
		from := setting.At
		for _, o := range h.faults {
			if o.harm&paused != 0 && o.from <= setting.At && setting.At <= o.back {
				from = max(from, o.back+lag)
			}
		}
		for _, node := range expand(setting.Prolog) {
			s := cmp.Or(stories[node], &nodeStory{prologFrom: never})
			stories[node], s.prologFrom = s, min(s.prologFrom, from)
			if n := len(s.epilogs); n > 0 {
				s.epilogs[n-1][1] = min(s.epilogs[n-1][1], setting.At)
			}
			if setting.Epilog != nil {
				s.epilogs = append(s.epilogs, [2]float64{from, never})
			}
		}
	}
	return stories
}

// follow adds a use to a node's story, and returns what is wrong with it.
func (h *history) follow(s *nodeStory, node string, u *use) (wrong string) {
	own := func(other *use) bool { return other != nil && other.id == u.id && other.attempt == u.attempt }
	switch {
	case u.kind == holdUse:
		return ""
	case u.kind == epilogUse:
		s.prolog, s.stage, s.untidy = nil, nil, nil
		return ""
	case u.kind == runUse && u.from > s.prologFrom+blur && !own(s.prolog):
		wrong = "with no fresh prolog of its own"
	case u.kind == runUse && own(s.prolog) && s.untidy != nil && s.untidy.kind == runUse && h.wentDown(node, s.prolog.from, u.from):
		wrong = "with no prolog since it went down"
	case u.kind == runUse && h.stagesIn(u) && !own(s.stage):
		wrong = "with no stage-in"
	case u.kind == prologUse && h.rejoins(s.untidy, node, u):
	case s.untidy != nil && (!own(s.untidy) || u.kind == prologUse) && h.owesEpilog(s, node, u.from):
		wrong = "with no epilog since it was " + s.untidy.String()
	}
	if s.untidy, s.stage = u, nil; u.kind == stageUse && u.ok {
		s.stage = u
	} else if u.kind == prologUse && u.ok {
		s.prolog = u
	} else if u.kind != stageUse && !h.replacesNodes(u) { // A stage-in that is stopped undoes no prolog.
		s.prolog = nil
	}
	return wrong
}

// wentDown reports whether a node failed or its machine died between two times.
func (h *history) wentDown(node string, from, until float64) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return (f.How == "" || f.How == trace.Die) && from < f.At && f.At < until-blur && slices.Contains(expand(f.NodeDown), node)
	})
}

// replacesNodes reports whether a use is a run that may take its node back, in place of another that it has lost.
func (h *history) replacesNodes(u *use) bool {
	j := h.byID[u.id]
	return u.kind == runUse && j.described() && slices.ContainsFunc(j.submit.Pieces, func(p trace.Piece) bool {
		return p.Cluster == u.cluster && p.OnNodeLoss == trace.Replace
	})
}

// rejoins reports whether a node may have had to leave its job since its last use, which may be nil, and so comes back to it with a prolog.
func (h *history) rejoins(last *use, node string, prolog *use) bool {
	if last == nil || last.id != prolog.id {
		return false
	}
	keptUp := func(u record.Upkeep) bool {
		names := u.Hosts() == last.cluster || slices.Contains(expand(u.Hosts()), node)
		return u.Cluster == last.cluster && names && u.Sent <= prolog.from && (u.Replied >= last.from || u.Answer == record.Unknown)
	}
	struck := h.faults.on(&record.Run{Cluster: last.cluster, Nodes: node}).during(last.from-lag, prolog.from, silent|nodeLost, []string{last.cluster})
	return struck || last.attempt == prolog.attempt && (last.kind != runUse && !last.ok || slices.ContainsFunc(h.Upkeep, keptUp))
}

// stagesIn reports whether all the pieces that a run may be of have a stage-in.
func (h *history) stagesIn(run *use) bool {
	j, found := h.byID[run.id], false
	if !j.described() || j.chooses() {
		return false
	}
	for _, piece := range j.submit.Pieces {
		if piece.Cluster == run.cluster && piece.PrepareLimit == 0 {
			return false
		}
		found = found || piece.Cluster == run.cluster
	}
	return found
}

// owesEpilog excuses a simulated node that has failed since its last use, and so has forgotten it. A machine with scripts forgets only with its disk, or for such a failure.
func (h *history) owesEpilog(s *nodeStory, node string, now float64) bool {
	from := s.untidy.from
	lost := func(o outage) bool {
		return o.from >= from-blur && o.from <= now && o.harm&(nodeLost|unfit) == nodeLost && o.strikes(&record.Run{Cluster: s.untidy.cluster, Nodes: node})
	}
	forgot := slices.ContainsFunc(h.faults, lost)
	if h.Processes != nil {
		forgot = h.struckBy(&program{nodes: []string{node}}, from, now, trace.Wipe, trace.Rollback) || slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
			return f.How == "" && f.At <= now && from <= f.At+f.For && slices.Contains(expand(f.NodeDown), node)
		})
	}
	return slices.ContainsFunc(s.epilogs, func(span [2]float64) bool { return span[0] < from && now < span[1] }) && !forgot
}

// choreOutages has a sickness excuse nothing until a prolog or an epilog fails for it. The node is then lost, from the prolog's beginning.
func (h *history) choreOutages() (all faults) {
	for _, c := range slices.Concat(h.Prepares, h.Epilogs) {
		if !c.OK && (c.End != nil || h.Stop != nil && c.Start < h.Stop.At-cleanUp) {
			o := outage{from: c.Start, until: or(c.End, c.Start), back: never, group: c.Cluster, harm: nodeLost | unfit}
			o.nodes = slices.Sorted(slices.Values(expand(c.Nodes)))
			all = append(all, o)
		}
	}
	h.noteReturns(all)
	return all
}

// noteReturns ends each outage once all its nodes have begun another prolog, which shows that they were resumed.
func (h *history) noteReturns(unfit faults) {
	begun := map[string][]float64{}
	for i := 0; i < len(h.Prepares) && len(unfit) > 0; i++ {
		for _, node := range expand(h.Prepares[i].Nodes) {
			begun[node] = append(begun[node], h.Prepares[i].Start)
		}
	}
	for i, o := range unfit {
		unfit[i].back = o.until
		for _, node := range o.nodes {
			later := slices.DeleteFunc(slices.Clone(begun[node]), func(at float64) bool { return at <= o.until })
			unfit[i].back = max(unfit[i].back, slices.Min(append(later, never)))
		}
	}
}

// lostInPreparing reports whether a promise may have been lost to its own nodes or prologs: more of those failed than it
// is to have spares for, or one took far longer than any before the promise was made, or there were none then, or its stage-in failed or lost a node.
// That no spare was free is for lostToNodes to say.
func (h *history) lostInPreparing(j *job, p *record.Promise) bool {
	failed := map[string]int{}
	for _, c := range j.chores {
		if c.Attempt != p.Attempt || c.Start > p.Start+window {
			continue
		}
		changed := slices.ContainsFunc(h.PrologSettings, func(s record.PrologSetting) bool {
			return s.At >= 0 && s.At <= c.Start && s.Takes[1] > 0 && h.slowerThanEarlier(c, j.firstMade(p).At)
		}) || h.prologsFrom(c.Cluster) >= j.firstMade(p).At && or(c.End, never) > p.Start
		nodes, groups := &record.Run{Cluster: c.Cluster, Nodes: c.Nodes}, []string{c.Cluster}
		from, harm := max(c.Start, p.Start-cleanUp), silent
		if h.stagesIn(&use{id: j.id, cluster: c.Cluster}) {
			from, harm = c.Start, silent|nodeLost // Spares have staged nothing.
		}
		if changed || h.faults.on(nodes).during(from-lag, p.Start+window, harm, groups) {
			return true
		}
		for _, node := range expand(c.Nodes) {
			if nodes.Nodes = node; h.faults.on(nodes).during(c.Start-lag, p.Start+window, silent|nodeLost, groups) {
				failed[c.Cluster]++
			}
		}
	}
	return h.stageFailed(j, p.Start+window) || slices.ContainsFunc(j.groups(), func(cluster string) bool {
		return failed[cluster] > 0 && (!j.described() || float64(failed[cluster]) > 2+j.nodesOn(cluster)/100)
	})
}

// prologsFrom returns when a trace first gave a cluster prologs, or a time before all others if it never did.
func (h *history) prologsFrom(cluster string) float64 {
	for _, s := range h.PrologSettings {
		if slices.ContainsFunc(expand(s.Prolog), func(node string) bool { return h.homes[node] == cluster }) {
			return s.At
		}
	}
	return -never
}

// slowerThanEarlier reports whether a prolog took longer than twice the longest that had ended on its kinds of node by some time, if any had.
func (h *history) slowerThanEarlier(c *record.Chore, by float64) bool {
	longest, kinds := 0.0, h.byKind(c.Cluster, expand(c.Nodes))
	alike := func(node string) bool { return h.homes[node] != c.Cluster || kinds[h.kindOf[node]] > 0 }
	for _, other := range h.Prepares {
		if other.Cluster == c.Cluster && other.OK && or(other.End, never) < by && *other.End-other.Start > longest && slices.ContainsFunc(expand(other.Nodes), alike) {
			longest = *other.End - other.Start
		}
	}
	return longest > 0 && or(c.End, never)-c.Start > 2*longest
}

// healthOutages has a sickness take its nodes away where there is a health check to find it.
func (h *history) healthOutages(f record.Fault) (all faults) {
	for _, node := range expand(f.NodeSick) {
		if h.cluster(h.homes[node]).Health {
			all = append(all, outage{from: f.At, until: f.At, back: f.At + f.For + rerun, group: h.homes[node], harm: nodeLost | unfit, nodes: []string{node}})
		}
	}
	return all
}

// stageFailed reports whether one of a job's stage-ins had failed by some time, on a node that was sick.
func (h *history) stageFailed(j *job, by float64) bool {
	return len(j.chores) > 0 && slices.ContainsFunc(h.Stages, func(c record.Chore) bool {
		return c.ID == j.id && !c.OK && or(c.End, never) <= by+blur && slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
			return f.How == "stage" && slices.ContainsFunc(expand(f.NodeSick), func(node string) bool { return slices.Contains(expand(c.Nodes), node) })
		})
	})
}
