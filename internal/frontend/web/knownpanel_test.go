package web

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/knownbug"
)

func TestThePanelHasAJobsStagedPaths(t *testing.T) {
	t.Parallel()
	piece := &tuttiv1.Piece{Cluster: "ash", Nodes: 1, Script: &tuttiv1.Script{Text: "true", StageOut: []string{"depths"}}}
	shown, err := json.Marshal(detailOf(&tuttiv1.Job{Summary: &tuttiv1.Summary{}, Spec: &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{piece}}}))
	if err != nil {
		t.Fatal(err)
	}
	var wrong error
	if !strings.Contains(string(shown), "depths") {
		wrong = fmt.Errorf("the page is told only %s", shown)
	}
	knownbug.Expect(t, "Q15", wrong)
}
