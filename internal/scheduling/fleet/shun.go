package fleet

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// One user's streak of failures may as well come of bad inputs, so it must cost nobody else a node. But if the same script
// fares well on a like machine, that user's ordinary jobs of one node with that script shun this one for a while. Streaks on
// more than a few machines point to the inputs after all, and end that.
const shunFor = 2 * time.Minute

// A strain is the ordinary jobs of one user that have the same script.
type strain struct {
	user   string
	script [sha256.Size]byte
}

// shunning is not saved, so a new leader counts afresh.
type shunning struct {
	// last has what the latest scripts on each machine were, and how they ended.
	last map[*peer]*endings
	// until is by user.
	until map[string]map[shun]core.Time
}

type endings struct {
	strain
	class int
	// failed has the times of the last few that failed at once in a row. Completed is when the last one completed, if it did.
	failed    []core.Time
	completed core.Time
}

type shun struct {
	script [sha256.Size]byte
	agent  *peer
}

func strainOf(user, script string) strain { return strain{user, sha256.Sum256([]byte(script))} }

// followStrain takes the end of a script that has run.
func (f *Fleet) followStrain(s *share, end *wire.ShareState) {
	all, r, p := &f.unfit.shunning, s.run, s.agent
	if r.script == nil || r.leased() || r.row.Nodes != 1 {
		return
	}
	if all.last == nil {
		*all = shunning{map[*peer]*endings{}, map[string]map[shun]core.Time{}}
	}
	own := strainOf(r.row.Task.User, r.script.Text)
	now, before := &endings{strain: own, class: f.classOf(s)}, all.last[p]
	switch all.last[p] = now; {
	case end.Outcome == wire.Outcome_OUTCOME_COMPLETED:
		now.completed = f.env.Now()
	case end.Outcome != wire.Outcome_OUTCOME_FAILED || ranFor(end) > atOnce:
	case before != nil && before.strain == own:
		now.failed = append(slices.Clone(before.failed[max(0, len(before.failed)+1-streakLength):]), f.env.Now())
	default:
		now.failed = []core.Time{f.env.Now()}
	}
	if len(now.failed) < streakLength {
		return
	}
	if all.streaksOf(own) > max(1, aFewOf(f.machinesOfClass(now.class))) {
		maps.DeleteFunc(all.until[own.user], func(s shun, _ core.Time) bool { return s.script == own.script })
	} else if f.strainFaresWell(r, own, p) {
		if all.until[own.user] == nil {
			all.until[own.user] = map[shun]core.Time{}
		}
		all.until[own.user][shun{own.script, p}] = f.env.Now().Add(shunFor)
	}
}

// streaksOf counts the machines whose last scripts were a streak of a strain's.
func (all *shunning) streaksOf(own strain) (count int) {
	for _, e := range all.last { //nolint:gocritic // a sum
		if e.strain == own && len(e.failed) == streakLength {
			count++
		}
	}
	return count
}

func (f *Fleet) machinesOfClass(class int) (count int) {
	for i := range f.cluster.Agents {
		if slices.ContainsFunc(f.cluster.Agents[i].Nodes, func(n int) bool { return f.cluster.Nodes[n].Class == class && !f.cluster.Nodes[n].Removed }) {
			count++
		}
	}
	return count
}

// strainFaresWell reports whether a run's script has just completed on another machine, or has run there for the whole of a suspect's streak.
// It may be anybody's, since fair-share gives the free node to the user who has no other.
func (f *Fleet) strainFaresWell(of *Run, own strain, suspect *peer) bool {
	since, class := f.unfit.shunning.last[suspect].failed[0], f.unfit.shunning.last[suspect].class
	for _, r := range f.runs { //nolint:gocritic // any will do
		elsewhere := r.lead != nil && r.lead.agent != suspect && f.classOf(r.lead) == class
		if elsewhere && r.script != nil && r.Status.Started != 0 && core.Time(r.Status.Started) < since && !r.over() && r.script.Text == of.script.Text {
			return true
		}
	}
	for _, e := range f.unfit.shunning.last { //nolint:gocritic // any will do
		if e.script == own.script && e.class == class && e.completed != 0 && f.env.Now() < e.completed.Add(shunFor) {
			return true
		}
	}
	return false
}

func (f *Fleet) classOf(s *share) int { return f.cluster.Nodes[s.row.Nodes[0]].Class }

// ShunsAny reports whether any of a user's jobs may have more to exclude.
func (f *Fleet) ShunsAny(user string) bool {
	all, now := f.unfit.shunning.until, f.env.Now()
	if maps.DeleteFunc(all[user], func(_ shun, until core.Time) bool { return until <= now || until > now.Add(shunFor) }); len(all[user]) == 0 {
		delete(all, user)
	}
	return all[user] != nil
}

// Avoided returns a host list of the nodes that such a job excludes or shuns. It shuns none if that would leave it no node.
func (f *Fleet) Avoided(task *wire.Task, piece *tuttiv1.Piece) string {
	if task.Script == nil || !f.ShunsAny(task.User) {
		return task.Exclude
	}
	var nodes []int32
	own := strainOf(task.User, task.Script.Text)
	for s := range f.unfit.shunning.until[task.User] { //nolint:gocritic // they are sorted below
		if s.script == own.script {
			nodes = append(nodes, f.nodesOf(s.agent, func(string) bool { return true })...)
		}
	}
	if list := strings.TrimPrefix(task.Exclude+","+f.hostList(f.inOrder(nodes)), ","); nodes != nil && f.leavesANode(piece, list) {
		return list
	}
	return task.Exclude
}

// leavesANode reports whether one outside a host list suits a piece, and is up and not drained.
func (f *Fleet) leavesANode(piece *tuttiv1.Piece, list string) bool {
	classes, excluded := f.cluster.Matching(piece), f.excluded(list)
	for n := range f.pool.nodes {
		node := &f.pool.nodes[n]
		if node.bin.open && !node.down && node.drained == "" && slices.Contains(classes, int32(f.cluster.Nodes[n].Class)) && !slices.Contains(excluded, int32(n)) {
			return true
		}
	}
	return false
}
