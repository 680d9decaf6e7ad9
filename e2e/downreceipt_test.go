package e2e

import (
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestNothingIsWrittenInAJobsFolderOnceItsSiteIsDown(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.running(s.spec(1, time.Hour, untilEnd+"; echo > ended"))
	for _, replica := range []string{"ash-replica-1", "ash-replica-2", "ash-replica-3"} {
		s.terminate(replica)
	}
	s.touch("end")
	s.read("ended")
	sh.run(0, "down")
	before := must(filepath.Glob(s.work + "/*"))(t)
	time.Sleep(3 * time.Second)
	if after := must(filepath.Glob(s.work + "/*"))(t); !slices.Equal(before, after) {
		t.Errorf("%v became %v", before, after)
	}
}
