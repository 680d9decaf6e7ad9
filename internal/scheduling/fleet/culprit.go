package fleet

import (
	"fmt"
	"slices"
	"strings"

	"tutti/internal/scheduling/jobspec"
)

// A prolog may fail for one job on every node, which would then take them out one after another. So a job is to
// blame once it has failed on many more nodes than it asks for, and passed on none. Nothing of this is saved.

// talliesKept is how many jobs' failures the fleet remembers.
const talliesKept = 1024

// A tally counts the nodes that had done nothing wrong before they failed a job's prolog.
type tally struct {
	job   uint64
	nodes int
	words string
}

// manyOf returns how many of a cluster's nodes or machines may fail together for a fault of their own, such as a rack's.
func manyOf(all int) int { return max(16, all/10) }

// tallyPrologs comes before takeOut, while the nodes are still in their berths.
func (f *Fleet) tallyPrologs(nodes []int32, reason string) {
	words, ofProlog := strings.CutPrefix(reason, jobspec.PrologFailed)
	for _, n := range nodes {
		b := f.pool.nodes[n].berth
		if !ofProlog || b == nil || f.offencesOf(n).Count > 0 {
			continue
		}
		i := f.tallyOf(b)
		if i < 0 {
			f.unfit.tallies = append(f.unfit.tallies[max(0, len(f.unfit.tallies)+1-talliesKept):], tally{job: b.run.Job})
			i = len(f.unfit.tallies) - 1
		}
		f.unfit.tallies[i].nodes, f.unfit.tallies[i].words = f.unfit.tallies[i].nodes+1, words
	}
}

func (f *Fleet) tallyOf(b *Berth) int {
	return slices.IndexFunc(f.unfit.tallies, func(t tally) bool { return t.job == b.run.Job })
}

// Culprit says, once, why the job of a berth that wants so many nodes must be held. It is empty if it need not be.
func (f *Fleet) Culprit(b *Berth, want int32) (why string) {
	i := f.tallyOf(b)
	if i < 0 {
		return ""
	}
	switch t := f.unfit.tallies[i]; {
	case b.quickest != 0:
	case t.nodes < int(want)+manyOf(len(f.cluster.Nodes)):
		return ""
	default:
		why = fmt.Sprintf("%s%d nodes, and passed on none: %s", jobspec.PrologsFailed, t.nodes, t.words)
	}
	f.unfit.tallies = slices.Delete(f.unfit.tallies, i, i+1)
	return why
}
