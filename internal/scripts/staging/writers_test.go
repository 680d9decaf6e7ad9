package staging

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// shelvedNames looks in each folder just below home.
func shelvedNames(t *testing.T, home string) []string {
	names, err := filepath.Glob(filepath.Join(home, "*", ledgerPrefix+"*", "replaced", "*"))
	must(t, err)
	return names
}

func shelved(t *testing.T, home string) (texts []string) {
	for _, name := range shelvedNames(t, home) {
		data, err := os.ReadFile(name)
		must(t, err)
		texts = append(texts, string(data))
	}
	slices.Sort(texts)
	return texts
}

func shelves(t *testing.T, home string, texts ...string) {
	t.Helper()
	if got := shelved(t, home); !slices.Equal(got, texts) {
		t.Errorf("%q are kept, and not %q", got, texts)
	}
}

func TestARunningJobsUnfinishedFileDoesNotDestroyAGoodOne(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "out/b", "good")
	first, cancelled := submit("a", "", "out").starts(), submit("a", "", "out").starts().writes("out/b", "half")
	report := first.writes("out/a", "whole").copies(true, "")
	if !strings.Contains(report.Note, `is kept as "out/`+ledgerPrefix) || !slices.Equal(report.Writers, []uint64{cancelled.id}) {
		t.Error(report)
	}
	shelves(t, home, "good")
	// Neither a job that leaves it alone, nor the end of the cancelled job's record, nor a round trip makes it whole.
	next := submit("a", "", "out")
	next.stopped, next.unrun = []uint64{cancelled.id}, []uint64{cancelled.id}
	next.starts().writes("out/a", "again").completes()
	submit("b", "out", "out").starts().completes()
	shelves(t, home, "good")
	submit("a", "", "out").starts().writes("out/b", "whole").completes()
	shelves(t, home)
	holds(t, home, "out/a", "again", "out/b", "whole")
}

func TestAnArraysSecondRunLeavesOnlyItsOwnResults(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "out/0", "old 0", "out/1", "old 1", "out/log", "a\n")
	first, last := submit("a", "", "out").inArray().starts(), submit("a", "", "out").inArray().starts()
	last.writes("out/1", "half")
	first.writes("out/0", "new 0", "out/log", "a\nb\n").completes()
	shelves(t, home, "old 0", "old 1")
	if report := last.writes("out/1", "new 1").copies(true, ""); report.Note != "" {
		t.Error(report)
	}
	holds(t, home, "out/0", "new 0", "out/1", "new 1", "out/log", "a\nb\n")
	if names, err := filepath.Glob(home + "/out/.*"); len(names) > 0 {
		t.Error(names, err)
	}
}

func TestAJobThatHadStoppedCastsNoDoubtOnALaterRun(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "out/r", "old")
	submit("a", "", "out").starts().writes("out/r", "half")
	j := submit("a", "", "out")
	j.stopped = j.copies(false, "").Writers
	if report := j.copies(false, ""); len(report.Writers) > 0 {
		t.Error(report)
	}
	j.writes("out/r", "whole").completes()
	shelves(t, home)
}

func TestAResultThatIsMadeAfreshWithItsOldTimeReplacesAnother(t *testing.T) {
	home, submit := newJobs(t)
	for i, dir := range []string{"a", "b", "a"} {
		j := submit(dir, "", "settings").starts()
		if i == 2 {
			awaitTick(t, j.dir+"/settings")
			must(t, os.Remove(j.dir+"/settings"))
		}
		must(t, os.Chtimes(j.writes("settings", dir).dir+"/settings", time.Time{}, time.Unix(5, 0)))
		if in, err := j.rig(true).from.openTree(j.dir, "settings", 0, false); err != nil || !in.madeAfter(&wire.CopyFrame_Entry{}, 1) {
			t.Skip("this file system does not say when a file was made")
		}
		j.completes()
	}
	holds(t, home, "settings", "a")
}

func TestAMissingResultIsAtHomeOnlyIfItCameSinceTheSubmission(t *testing.T) {
	home, submit := newJobs(t)
	j := submit("a", "", "here gone").starts().writes("here", "new")
	atHome := func(submitted int64) bool {
		r := j.rig(true)
		r.to.Order.Submitted = submitted
		return r.try().AtHome
	}
	absent := atHome(1)
	fill(t, home, "gone", "result")
	if older, newer := atHome(time.Now().Add(time.Hour).UnixNano()), atHome(1); absent || older || !newer {
		t.Error(absent, older, newer)
	}
}
