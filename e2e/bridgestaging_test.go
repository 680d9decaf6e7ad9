//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

// stageThrough has each piece read a file from the site's working folder, and send back its hash.
func (s *bridgedSite) stageThrough(dirs ...string) {
	hash, spec := randomFile(s.T, s.work+"/data/large", 8<<20, 0o644), s.spec(1, time.Minute, "", "")
	spec.StageDir = s.work
	for i, piece := range spec.Pieces {
		result := fmt.Sprint("sum", i)
		piece.Script = &tuttiv1.Script{Text: "sha256sum data/large > " + result, Dir: dirs[i], StageIn: []string{"data"}, StageOut: []string{result}}
	}
	s.finish(s.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	for i := range spec.Pieces {
		if got := string(must(os.ReadFile(fmt.Sprint(s.work, "/sum", i)))(s)); got != hash+"  data/large\n" {
			s.Errorf("piece %d read %s, and not %s", i, got, hash)
		}
	}
}

func TestBridgeStagesFilesEachWay(t *testing.T) {
	s := newBridgedSite(t, false)
	s.stageThrough(s.work+"/on-ash", s.work+"/on-birch")
}

func TestBridgeStagesFilesThroughSSH(t *testing.T) {
	if n := newNetwork(t); n != nil {
		n.researchersSite("").stageThrough("~/staged", "~/staged/too")
	}
}
