package planner

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// quotedBehindGaps has holds take two sets of so many kinds of node by turns. It says what is wrong with the start of a part that needs a node of each.
func quotedBehindGaps(t *testing.T, gaps int, each int32) error {
	text := "name = 'rig'\n[[cluster]]\nname = 'a'\n"
	for kind := range 2 * each {
		text += fmt.Sprintf("[[cluster.nodes]]\nnames = 'k%[1]dn[1-2]'\ncpus = 1\nmemory = '1G'\nfeatures = ['k%[1]d', 'set%d']\n", kind, kind%2)
	}
	r := newRig(t, text)
	kinds := []*tuttiv1.Piece{{Nodes: 2 * each, Features: []string{"set0"}}, {Nodes: 2 * each, Features: []string{"set1"}}}
	var free int64
	for i := range gaps {
		spec := r.partOf(uint64(1000*(i+1)), "bob", 1, time.Minute)
		spec.Pieces[0], spec.FixedStart, spec.Begin = kinds[i%2], true, at(float64(100*(i+1)))
		free = r.hold(spec, float64(100*(i+1))).Committed().Until
	}
	spec := r.partOf(1, "ann", 1, 100*time.Second)
	spec.Pieces = []*tuttiv1.Piece{{Nodes: 1, Features: []string{"set0"}}, {Nodes: 1, Features: []string{"set1"}}}
	if late := time.Duration(r.quote(spec).Estimate - free); late.Abs() > 5*time.Second {
		return fmt.Errorf("it was quoted a start %v after the last hold's end", late)
	}
	return nil
}

func TestAStartBehindThousandsOfGapsOfTheWrongKindsIsTheEarliest(t *testing.T) {
	for gaps, each := range map[int]int32{900: 1, 5000: 1, 3000: 3, 901: 20} {
		if err := quotedBehindGaps(t, gaps, each); err != nil {
			t.Errorf("behind %d, %v", gaps, err)
		}
	}
}
