package fleet

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// A prolog may fail on every node for one job, one array or one user, which would then take them all out. So a user is
// to blame once many nodes have failed for jobs of theirs that have passed on none. Until a prolog of theirs passes, each job whose
// prolog fails is then held, and its nodes are let off. None of this is saved, so a new leader lets as many fail again.

// fewestToBlame is how many nodes must have failed, however few suit a job.
const fewestToBlame = 3

type tallies struct {
	byUser map[string]*tally
	// failedFor has the user for whom a node's last prolog ran, if that failed.
	failedFor map[int32]string
}

// A tally has the nodes that have failed one user's prologs, each with its job or array. It has none once that user is blamed.
type tally struct {
	nodes  map[int32]uint64
	latest core.Time
	blamed bool
}

// A guest is whom a node was last prepared for. The job of a task is its array.
type guest struct {
	user string
	job  uint64
}

// manyOf returns how many of a cluster's nodes or machines may fail together for a fault of their own, such as a rack's.
func manyOf(all int) int { return max(16, all/10) }

// tallyOf returns nil for a user whose last failure is long past.
func (f *Fleet) tallyOf(user string) *tally {
	t, kept := f.unfit.byUser[user], goodConduct
	if t != nil && t.blamed {
		kept = blindRest
	}
	if t != nil && f.env.Now().Sub(t.latest) > kept {
		delete(f.unfit.byUser, user)
		return nil
	}
	return t
}

// tallyPrologs comes before takeOut, while the nodes are still in their berths. It returns those that are to be let off.
// A node that last failed for another user is itself at fault.
func (f *Fleet) tallyPrologs(nodes []int32, reason string) (innocent []int32) {
	words, ofProlog := strings.CutPrefix(reason, jobspec.PrologFailed)
	if !ofProlog {
		return nil
	}
	if f.unfit.byUser == nil {
		f.unfit.tallies = tallies{map[string]*tally{}, map[int32]string{}}
	}
	for _, n := range nodes {
		b, guest, last := f.pool.nodes[n].berth, f.pool.nodes[n].guest, f.unfit.failedFor[n]
		if f.unfit.failedFor[n] = guest.user; guest.job == 0 || b != nil && b.quickest != 0 || last != "" && last != guest.user {
			continue
		}
		t := cmp.Or(f.tallyOf(guest.user), &tally{nodes: map[int32]uint64{}})
		if f.unfit.byUser[guest.user], t.latest = t, f.env.Now(); t.blamed {
			innocent = append(innocent, n)
		} else {
			t.nodes[n] = guest.job
		}
		if b != nil {
			b.lastWords = words
		}
	}
	return innocent
}

// tallyPass takes a prolog that has succeeded on a node. Where else its job failed, the nodes were at fault.
func (f *Fleet) tallyPass(n int32) {
	b, guest := f.pool.nodes[n].berth, f.pool.nodes[n].guest
	if delete(f.unfit.failedFor, n); b != nil && b.quickest != 0 {
		return
	}
	if t := f.tallyOf(guest.user); t != nil {
		if maps.DeleteFunc(t.nodes, func(_ int32, job uint64) bool { return job == guest.job }); len(t.nodes) == 0 {
			delete(f.unfit.byUser, guest.user)
		}
	}
}

// Culprit says why the job of a piece's berth must be held, or returns nothing.
func (f *Fleet) Culprit(b *Berth, piece *tuttiv1.Piece, want int32) (why string) {
	if b.lastWords == "" || b.quickest != 0 {
		return ""
	}
	t, suited := f.tallyOf(b.task.User), 0
	for _, class := range f.cluster.Matching(piece) {
		suited += f.cluster.Classes[class].Count / max(1, f.cluster.Classes[class].Slices)
	}
	// These count machines, since all the slices of one may fail for one fault.
	wanted, all := int(math.Ceil(float64(want)*f.cluster.Portion(piece))), int(float64(len(f.cluster.Nodes))*f.cluster.MeanPortion())
	if t == nil || !t.blamed && len(f.machinesOf(slices.Sorted(maps.Keys(t.nodes)))) < max(fewestToBlame, min(wanted+manyOf(all), suited/2+1)) {
		return ""
	}
	f.letOff(slices.Sorted(maps.Keys(t.nodes)))
	t.nodes, t.blamed = nil, true
	return jobspec.PrologsFailed + "every node that it was given, and many have failed for its owner: " + b.lastWords
}
