package fleet

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A prolog or an epilog may fail on every node for one job, one array or one user, which would then take them all out. So a user is
// to blame once it has failed on many nodes for jobs of theirs for which it has passed on none. Until it passes for them, the nodes on which
// it fails are then let off, and each job whose prolog fails is held.

// fewestToBlame is how many nodes must have failed, if so many suit a job.
const fewestToBlame = 3

// A guest is whom a node was last prepared for, or used by. The job of a task is its array.
type guest struct {
	user string
	job  uint64
}

func (r *Run) guest() guest { return guest{r.row.Task.User, cmp.Or(r.row.Task.ArrayId, r.ID.Job)} }

// manyOf returns how many of a cluster's nodes or machines may fail together for a fault of their own, such as a rack's.
func manyOf(all int) int { return max(16, all/10) }

// tallyFailures comes before takeOut, while the nodes are still in their berths. It returns those that are to be let off.
func (f *Fleet) tallyFailures(nodes []int32, reason string) (innocent []int32) {
	for _, n := range nodes {
		var t *tally
		switch node := &f.pool.nodes[n]; {
		case strings.HasPrefix(reason, jobspec.PrologFailed):
			if slice, _ := f.cluster.SliceOf(int(n)); slice > 0 && node.berth != nil {
				f.avoid(misfire{node.berth.run.Job, &f.agents[f.agentOf(n)-1]}) // The machine's other slices are likely to fail too.
			}
			if t = f.tallyFailure(wire.Chore_KIND_PROLOG, n); t != nil && node.berth != nil {
				node.berth.failedOn = f.cluster.Nodes[n].Name
			}
		case strings.HasPrefix(reason, agent.EpilogFailed):
			if t = f.tallyFailure(wire.Chore_KIND_EPILOG, n); t != nil && f.isEnoughToBlame(t, 0, len(f.cluster.Nodes)) {
				innocent = append(innocent, t.blame()...)
			}
		}
		if t != nil && t.blamed {
			innocent = append(innocent, n)
		}
	}
	return innocent
}

// guestOf allows for word of an epilog that comes just before that of its share's end.
func (f *Fleet) guestOf(program wire.Chore_Kind, n int32) guest {
	if s := f.pool.nodes[n].share; s != nil && program == wire.Chore_KIND_EPILOG {
		return s.run.guest()
	}
	return f.pool.nodes[n].guest
}

// tallyFailure returns the tally that a failure counts in, or nil. A node that last failed for another user is itself at fault.
func (f *Fleet) tallyFailure(program wire.Chore_Kind, n int32) *tally {
	all := f.talliesOf(program)
	b, guest, last := f.pool.nodes[n].berth, f.guestOf(program, n), all.failedFor[n]
	all.failedFor[n] = guest.user
	f.saveTallies(all)
	if guest.job == 0 || b != nil && b.quickest != 0 || last != "" && last != guest.user {
		return nil
	}
	t := cmp.Or(f.tallyOf(all, guest.user), &tally{nodes: map[int32]uint64{}})
	if all.byUser[guest.user], t.latest = t, f.env.Now(); !t.blamed {
		t.nodes[n], t.again = guest.job, last == guest.user
	}
	return t
}

// tallyPass takes a program that has succeeded on a node. Where else it failed for that job, the nodes were at fault.
func (f *Fleet) tallyPass(program wire.Chore_Kind, n int32) {
	all := f.talliesOf(program)
	b, guest := f.pool.nodes[n].berth, f.guestOf(program, n)
	if _, failed := all.failedFor[n]; failed {
		delete(all.failedFor, n)
		f.saveTallies(all)
	}
	t := f.tallyOf(all, guest.user)
	if t == nil || b != nil && b.quickest != 0 {
		return
	}
	had := len(t.nodes)
	if maps.DeleteFunc(t.nodes, func(_ int32, job uint64) bool { return job == guest.job }); len(t.nodes) == 0 {
		delete(all.byUser, guest.user)
	}
	if t.blamed || len(t.nodes) < had {
		f.saveTallies(all)
	}
}

// isEnoughToBlame counts machines, since all the slices of one may fail for one fault.
func (f *Fleet) isEnoughToBlame(t *tally, wanted, suited int) bool {
	all := int(float64(len(f.cluster.Nodes)) * f.cluster.MeanPortion())
	enough := max(min(fewestToBlame, max(2, suited)), min(wanted+manyOf(all), min(suited, all)/2+1))
	if suited == 1 && t.again {
		return true
	}
	return t.blamed || len(t.nodes) >= enough && len(f.machinesOf(slices.Sorted(maps.Keys(t.nodes)))) >= enough
}

// blame returns the nodes that had failed.
func (t *tally) blame() (innocent []int32) {
	innocent, t.nodes, t.blamed = slices.Sorted(maps.Keys(t.nodes)), nil, true
	return innocent
}

// Culprit says why the job of a piece's berth must be held, or returns nothing.
func (f *Fleet) Culprit(b *Berth, piece *tuttiv1.Piece, want int32) (why string) {
	if b.whyHeld != "" {
		return b.whyHeld
	}
	if b.failedOn == "" || b.quickest != 0 {
		return ""
	}
	t, suited := f.tallyOf(f.talliesOf(wire.Chore_KIND_PROLOG), b.task.User), 0
	for _, class := range f.cluster.Matching(piece) {
		suited += f.cluster.Classes[class].Count / max(1, f.cluster.Classes[class].Slices)
	}
	if t == nil || !f.isEnoughToBlame(t, int(math.Ceil(float64(want)*f.cluster.Portion(piece))), suited) {
		return ""
	}
	f.letOff(t.blame())
	return jobspec.PrologsFailed + "every node that it was given, and many have failed for its owner: " + jobspec.SeeTheLog + " on " + b.failedOn
}
