package bridge

import (
	"slices"

	"tutti/internal/scheduling/plan"
)

// A FeatureCount says that so many of a job's nodes must have a feature.
type FeatureCount struct {
	Feature string
	Nodes   int32
}

// needsLike returns as many of each class as some nodes have.
func (v *view) needsLike(nodes []int32) (needs []plan.Need) {
	counts := make([]int32, len(v.Classes))
	for _, n := range nodes {
		counts[v.Nodes[n].Class]++
	}
	for class, count := range counts {
		if count > 0 {
			needs = append(needs, plan.Need{Nodes: count, Classes: []int32{int32(class)}})
		}
	}
	return needs
}

// splitBy takes a need of its own out of a job's for each count. It passes over one that it cannot make sense of.
func (v *view) splitBy(counts []FeatureCount, rest plan.Need) (needs []plan.Need) {
	for _, c := range counts {
		having := slices.DeleteFunc(slices.Clone(rest.Classes), func(class int32) bool { return !slices.Contains(v.Classes[class].Features, c.Feature) })
		if len(having) > 0 && c.Nodes <= rest.Nodes {
			needs, rest.Nodes = append(needs, plan.Need{Nodes: c.Nodes, Classes: having}), rest.Nodes-c.Nodes
		}
	}
	if needs != nil && rest.Nodes == 0 {
		return needs
	}
	return append(needs, rest)
}
