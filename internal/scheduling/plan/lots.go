package plan

// Lots lists, for each class that a need may name, the counts of a timeline that
// its nodes are divided among, in order of preference. Nodes that are alike but
// are not free at the same times must be counted apart, or a job could fit by
// count and find no nodes to name. With nil Lots, each class has one count.
type Lots [][]int32

// Needs returns the needs with lots in place of classes.
func (l Lots) Needs(needs []Need) []Need {
	if l == nil {
		return needs
	}
	divided := make([]Need, len(needs))
	for i, need := range needs {
		divided[i].Nodes = need.Nodes
		for _, class := range need.Classes {
			divided[i].Classes = append(divided[i].Classes, l[class]...)
		}
	}
	return divided
}

// ByClass adds up counts by lot. The result may be counts itself.
func (l Lots) ByClass(counts []int32) []int32 {
	if l == nil {
		return counts
	}
	sums := make([]int32, len(l))
	for class, lots := range l {
		for _, lot := range lots {
			sums[class] += counts[lot]
		}
	}
	return sums
}

// NewDividedTimeline is NewTimeline with every count, here and in what is reserved
// and returned, by lot. Needs still name classes.
func NewDividedTimeline(capacity []int32, lots Lots) *Timeline {
	t := NewTimeline(capacity)
	t.lots = lots
	return t
}
