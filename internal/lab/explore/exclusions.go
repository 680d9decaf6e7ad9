package explore

import (
	"slices"
	"strings"

	"tutti/internal/lab/trace"
)

// With this bit of the seed, half of the ordinary jobs exclude nodes.
const excludingSeeds = 1 << 57

// addExclusions leaves each job enough nodes, beside any that may never return.
func (r *run) addExclusions(d dice) {
	r.excludeFor(d, false)
	r.excludeFor(d, true)
}

func (r *run) excludeFor(d dice, singletons bool) {
	for _, job := range r.trace.Lines {
		if !mayExclude(job) || (job.Singleton != "") != singletons {
			continue
		}
		piece := &job.Pieces[0]
		cluster := r.site.Cluster(piece.Cluster)
		var left, names []string
		for _, node := range cluster.Nodes {
			if slices.Contains(cluster.Matching(piece.Spec()), int32(node.Class)) {
				left = append(left, node.Name)
			}
		}
		for range pick(d, 0, 0, 0, 1, 2, 4) {
			if len(left) == 0 || r.losesOneForGood() {
				break
			}
			name := pick(d, left...)
			name = pick(d, name, cluster.Naming().Machine(name))
			if left = slices.DeleteFunc(left, func(node string) bool { return node == name || cluster.Naming().Machine(node) == name }); len(left) >= int(piece.Nodes) {
				names = append(names, name)
			}
		}
		piece.Exclude = strings.Join(names, ",")
	}
}

func mayExclude(job *trace.Line) bool {
	return len(job.Pieces) == 1 && !job.Book && !job.Urgent && job.Reservation+job.Home == "" &&
		job.Pieces[0].Or == nil && job.Pieces[0].MaxNodes == 0 && job.Pieces[0].OnNodeLoss != trace.Replace
}
