package planner

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

// quotedBehindGaps has holds take the two kinds of node by turns. It says what is wrong with the start of a part that needs one of each.
func quotedBehindGaps(t *testing.T, gaps int) error {
	r := newRig(t, twoKinds)
	kinds := []*tuttiv1.Piece{{Nodes: 12, Features: []string{"plain"}}, {Nodes: 4, Gpus: 1}}
	var free int64
	for i := range gaps {
		spec := r.partOf(uint64(1000*(i+1)), "bob", 1, time.Minute)
		spec.Pieces[0], spec.FixedStart, spec.Begin = kinds[i%2], true, at(float64(100*(i+1)))
		free = r.hold(spec, float64(100*(i+1))).Committed().Until
	}
	spec := r.partOf(1, "ann", 1, 100*time.Second)
	spec.Pieces = []*tuttiv1.Piece{{Nodes: 1, Features: []string{"plain"}}, {Nodes: 1, Gpus: 1}}
	if late := time.Duration(r.quote(spec).Estimate - free); late.Abs() > 5*time.Second {
		return fmt.Errorf("it was quoted a start %v after the last hold's end", late)
	}
	return nil
}

func TestAStartBehindHundredsOfGapsOfTheWrongKindsIsTheEarliest(t *testing.T) {
	if err := quotedBehindGaps(t, 900); err != nil {
		t.Error(err)
	}
}

func TestKnownAStartBehindThousandsOfGapsOfTheWrongKindsIsNotTheEarliest(t *testing.T) {
	knownbug.Expect(t, "many gaps of the wrong kinds", quotedBehindGaps(t, 5000))
}
