package staging

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// A job is one piece, whose copies a test makes by hand.
type job struct {
	t         *testing.T
	id, array uint64
	home, dir string
	in, out   []string
	fetches   bool
	// unrun and stopped are what the parent would say of other jobs.
	unrun, stopped []uint64
}

// rig returns the ends of the copy of its inputs, or of its results.
func (j *job) rig(results bool) *rig {
	end := func(home bool, dir string) End {
		order := &wire.CopyOrder{Token: "secret", Id: 2 * j.id, Job: j.id, Array: j.array, Home: home, Sends: home != results, Paths: j.in, Outputs: j.out}
		if results {
			order.Id, order.Results, order.Fetch, order.Paths, order.Outputs = order.Id+1, true, j.fetches, j.out, nil
		}
		if !home {
			order.Unrun, order.Stopped = j.unrun, j.stopped
		}
		return End{Order: order, Dir: dir, Umask: 0o022, Progress: func(*wire.CopyReport) {}}
	}
	if results {
		return &rig{t: j.t, from: end(false, j.dir), to: end(true, j.home)}
	}
	return &rig{t: j.t, from: end(true, j.home), to: end(false, j.dir)}
}

// copies makes one try, which must come to a trouble with some words, or to none.
func (j *job) copies(results bool, words string) *wire.CopyReport {
	j.t.Helper()
	report := j.rig(results).try()
	if !report.Finished || report.Changed != "" || (words == "") != (report.Trouble == "") || !strings.Contains(report.Trouble, words) {
		j.t.Fatalf("job %d's copy came to %v, and not to %q", j.id, report, words)
	}
	return report
}

func (j *job) starts() *job {
	j.t.Helper()
	j.copies(false, "")
	return j
}

func (j *job) completes() {
	j.t.Helper()
	j.copies(true, "")
}

// writes takes names and texts by turns.
func (j *job) writes(files ...string) *job {
	fill(j.t, j.dir, files...)
	return j
}

func fill(t *testing.T, dir string, files ...string) {
	t.Helper()
	for i := 0; i < len(files); i += 2 {
		name := filepath.Join(dir, files[i])
		must(t, os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, []byte(files[i+1]), 0o644))
	}
}

// textsIn has each file's, but for the ledger's own.
func textsIn(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	must(t, filepath.WalkDir(dir, func(name string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() && (!strings.Contains(name, ledgerPrefix) || strings.Contains(name, "/kept/")) {
			data, err := os.ReadFile(name)
			all[name[len(dir)+1:]] = string(data)
			return err
		}
		return err
	}))
	return all
}

// holds checks all of a folder's files. A mark that Tutti has added to a name is given as +.
func holds(t *testing.T, dir string, files ...string) {
	t.Helper()
	want, got := map[string]string{}, map[string]string{}
	for i := 0; i < len(files); i += 2 {
		want[files[i]] = files[i+1]
	}
	for name, text := range textsIn(t, dir) {
		if before, _, marked := strings.Cut(name, ".tutti-"); marked {
			name = strings.TrimPrefix(before, fmt.Sprint(ledgerPrefix, os.Getuid(), "/")) + "+"
		}
		got[name] = text
	}
	if !maps.Equal(want, got) {
		t.Errorf("the folder has %q, and not %q", got, want)
	}
}

// newJobs returns a folder of submission, and a maker of jobs that are submitted there. Jobs with one dir share a working folder.
func newJobs(t *testing.T) (home string, submit func(dir, in, out string) *job) {
	t.Parallel()
	base, count := t.TempDir(), uint64(0)
	must(t, os.Mkdir(base+"/home", 0o755))
	return base + "/home", func(dir, in, out string) *job {
		count++
		return &job{t: t, id: count, home: base + "/home", dir: filepath.Join(base, dir), in: strings.Fields(in), out: strings.Fields(out)}
	}
}

func (j *job) inArray() *job {
	j.array = 1000
	return j
}

// afterListing does something before the receiver hears the listing. That is the sender's first write after three on each
// connection, for TLS and its hello, and one for its places.
func (r *rig) afterListing(do func()) {
	writes := 0
	r.before = func() {
		if writes++; writes == listingWrite {
			do()
		}
	}
}

const listingWrite = 3*Connections + 2

func TestAFolderIsNotCopiedOnToItself(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "results/being-written", "")
	must(t, syscall.Mkfifo(home+"/results/pipe", 0o600), os.Mkdir(home+"/../linked", 0o755), os.Symlink(home+"/results", home+"/../linked/results"))
	for _, dir := range []string{"home", "linked"} {
		for _, results := range []bool{false, true} {
			submit(dir, "results", "results").copies(results, "")
		}
	}
	if names, err := filepath.Glob(home + "/.tutti*"); len(names) > 0 {
		t.Error(names, err)
	}
	holds(t, home, "results/being-written", "")
	submit("home", "", "absent").starts().copies(true, `cannot read "absent"`)
}

// The receiver asks for no block of an empty file or of a link, so only the roll can show that they have changed.
func TestAnEntryWithNoBlocksIsNamedOnlyIfItIsStillAsListed(t *testing.T) {
	home, submit := newJobs(t)
	j := submit("far", "", "results").starts().writes("results/answer", "", "results/lock", "")
	must(t, os.Symlink("lock", j.dir+"/results/link"))
	r := j.rig(true)
	r.afterListing(func() {
		must(t, os.Remove(j.dir+"/results/lock"), os.Remove(j.dir+"/results/link"))
		j.writes("results/answer", "42")
	})
	if report := r.try(); report.Changed != "results/answer" || len(describe(t, home)) != 1 {
		t.Errorf("the copy came to %v, and left %v", report, describe(t, home))
	}
	j.completes()
	holds(t, home, "results/answer", "42")
}

func TestInputsThatARunLeftAloneDoNotComeHome(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "restart/air", "year 0", "restart/sea", "year 0", "restart/old", "year 0")
	air, sea := submit("a", "restart", "restart").starts(), submit("b", "restart", "restart").starts()
	air.writes("restart/air", "year 1").completes()
	must(t, os.Remove(home+"/restart/old"))
	sea.writes("restart/sea", "year 1").completes()
	holds(t, home, "restart/air", "year 1", "restart/sea", "year 1")
}

func TestAnInputThatIsChangedWithItsSizeAndTimeKeptComesHome(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "state", "old")
	j := submit("a", "state", "state").starts()
	info, err := os.Stat(j.dir + "/state")
	must(t, err, os.Chtimes(j.writes("state", "new").dir+"/state", time.Time{}, info.ModTime()))
	j.completes()
	holds(t, home, "state", "new")
}

func TestATaskDoesNotSendItsSiblingsResultsAgain(t *testing.T) {
	home, submit := newJobs(t)
	first, early := submit("a", "", "results").inArray().starts(), submit("a", "", "results").inArray().starts()
	first.writes("results/1", "raw", "results/1.log", "raw").completes()
	fill(t, home, "results/1", "polished")
	early.writes("results/2", "raw").completes()
	must(t, os.Remove(home+"/results/1.log"))
	submit("a", "", "results").inArray().starts().writes("results/3", "raw").completes()
	holds(t, home, "results/1", "polished", "results/2", "raw", "results/3", "raw")
}

func TestASecondRunReplacesTheFirstOnesResults(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "out/r", "made at home")
	// The last writes what its folder has sent before.
	for i, run := range [][2]string{{"a", "one"}, {"a", "two"}, {"b", "three"}, {"a", "two"}} {
		fill(t, home, "data", fmt.Sprint(i))
		j := submit(run[0], "data", "out").starts().writes("out/r", run[1])
		must(t, os.Chtimes(j.dir+"/out/r", time.Time{}, time.Unix(int64(100-i), 0)))
		j.completes()
		j.completes() // So does a new leader.
		holds(t, home, "data", fmt.Sprint(i), "out/r", run[1])
		holds(t, j.dir, "data", fmt.Sprint(i), "out/r", run[1])
	}
}

func TestWhereTwoWritersMeetBothAreKept(t *testing.T) {
	home, submit := newJobs(t)
	a, b, same := submit("a", "", "r").starts(), submit("b", "", "r").starts(), submit("c", "", "r").starts()
	a.writes("r", "a's").completes()
	same.writes("r", "a's").completes()
	b.writes("r", "b's")
	for range 2 {
		b.copies(true, `"r" has changed at home since the job's inputs were copied, so the job's own is beside it as "r.tutti-`)
		holds(t, home, "r", "a's", "r+", "b's")
	}
	submit("b", "", "r").starts().completes()
	holds(t, home, "r", "a's", "r+", "b's")
}

func TestFetchKeepsWhatTheOwnerHasWrittenSince(t *testing.T) {
	home, submit := newJobs(t)
	j := submit("a", "", "out").starts().writes("out/edited", "raw", "out/lost", "raw")
	j.completes()
	fill(t, home, "out/edited", "by hand")
	must(t, os.Remove(home+"/out/lost"))
	j.fetches = true
	j.copies(true, `"out/edited" has changed at home`)
	holds(t, home, "out/edited", "by hand", "out/edited+", "raw", "out/lost", "raw")
}

func TestFilesFromBeforeAJobComeHomeOnlyOverOlderOnes(t *testing.T) {
	home, submit := newJobs(t)
	j := submit("a", "", "out").writes("out/stale", "there", "out/fresh", "there", "out/new", "there")
	fill(t, home, "out/stale", "here", "out/fresh", "here")
	must(t, os.Chtimes(j.dir+"/out/stale", time.Time{}, time.Unix(1, 0)), os.Chtimes(home+"/out/fresh", time.Time{}, time.Unix(1, 0)))
	j.starts().completes()
	holds(t, home, "out/stale", "here", "out/fresh", "there", "out/fresh+", "here", "out/new", "there")
}

func TestInputsLeaveAResultThatIsNotHome(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "state/0", "old", "state/1", "old")
	held := submit("a", "state", "state").inArray().starts().writes("state/0", "checkpoint")
	submit("a", "state", "state").inArray().starts()
	submit("a", "state", "").copies(false, `cannot write "state/0" in the piece's working folder: it has changed there, and job 2 has yet to bring it home`)
	holds(t, held.dir, "state/0", "checkpoint", "state/1", "old")
	held.fetches = true
	held.completes()
	holds(t, home, "state/0", "checkpoint", "state/1", "old")
}

func TestAnInputThatNeverArrivedIsNotTakenForTheSourceOfAResult(t *testing.T) {
	home, submit := newJobs(t)
	running := submit("a", "", "state").starts()
	fill(t, home, "state", "by hand")
	// This stands for a copy of inputs that was given up just before its roll.
	var blocks summer
	blocks.add(0, hashOf(0, []byte("by hand")))
	sum := blocks.sum()
	given := &ledger{End: submit("a", "state", "").rig(false).to}
	places, _ := running.rig(true).to.places()
	given.home = places.Home
	must(t, given.add([]*version{{Name: []byte("state"), Size: 7, Sum: sum[:]}}))
	running.writes("state", "the run's").copies(true, "has changed at home")
	holds(t, home, "state", "by hand", "state+", "the run's")
}

func TestAnInputThatARunHasChangedIsKeptWhenTheNextGetsAFreshOne(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "data/a", "fresh")
	submit("a", "data", "log").starts().writes("data/a", "used", "log", "").completes()
	second := submit("a", "data", "log")
	if report := second.copies(false, ""); !strings.Contains(report.Note, `"data/a" had changed`) {
		t.Error(report)
	}
	holds(t, second.dir, "data/a", "fresh", "kept/data/a+", "used", "log", "")
}

func TestAChmodDoesNotKeepAResultFromComing(t *testing.T) {
	home, submit := newJobs(t)
	j := submit("a", "", "big").starts()
	write(t, j.dir, "big", 16*blockSize, 0o644)
	r := j.rig(true)
	r.before = func() { must(t, os.Chmod(j.dir+"/big", 0o644)) }
	if report := r.try(); report.Trouble+report.Changed != "" || !maps.Equal(describe(t, home), describe(t, j.dir)) {
		t.Error(report, describe(t, home))
	}
}

func TestAResultThatKeepsChangingIsATroubleUnlessAnotherJobWillBringIt(t *testing.T) {
	home, submit := newJobs(t)
	j, count := submit("a", "", "out").starts().writes("out/mine", "done", "out/busy", "0"), 0
	try := func() *wire.CopyReport {
		r := j.rig(true)
		r.before = func() {
			count++
			fill(t, j.dir, "next", fmt.Sprint(count))
			must(t, os.Rename(j.dir+"/next", j.dir+"/out/busy"))
		}
		return r.try()
	}
	if report := try(); !strings.Contains(report.Trouble, `"out/busy" in the piece's working folder: it keeps changing`) || report.Changed == "" {
		t.Error(report)
	}
	submit("a", "", "out").starts()
	if report := try(); report.Trouble+report.Changed != "" {
		t.Error(report)
	}
	holds(t, home, "out/mine", "done")
}

func TestFoldersThatGoDuringAListingWereNotThere(t *testing.T) {
	_, submit := newJobs(t)
	j := submit("a", "", "out").starts().writes("out/mine", "done")
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		for over := false; !over; {
			_, _ = os.MkdirAll(j.dir+"/out/temporary/a/b", 0o755), os.RemoveAll(j.dir+"/out/temporary")
			select {
			case <-stop:
				over = true
			default:
			}
		}
		close(stopped)
	}()
	lister := &try{End: j.rig(true).from, over: t.Context()}
	for i := 0; i < 3000 && !t.Failed(); i++ {
		_, trees, err := lister.list(j.out, nil, func(err error) { t.Error(err) })
		closeTrees(trees)
		must(t, err)
	}
	close(stop)
	<-stopped
}

func TestAnotherMembersCopyOfAnInputMayChangeAsItIsBorrowed(t *testing.T) {
	home, submit := newJobs(t)
	write(t, home, "restart", 64*blockSize, 0o644)
	first, second := submit("a", "restart", "").starts(), submit("b", "restart", "")
	file, err := os.OpenFile(first.dir+"/restart", os.O_WRONLY, 0)
	must(t, err)
	defer file.Close()
	r, count := second.rig(false), 0
	r.to.Order.Earlier, r.before = []string{first.dir}, func() {
		count++
		_, err := file.WriteAt(fmt.Append(nil, count), 0)
		must(t, err)
	}
	if r.succeed(); r.sent.Load() > 2*blockSize {
		t.Errorf("%d bytes were sent", r.sent.Load())
	}
}

func TestANamedLinkMayLeadAnywhereButAtAPartner(t *testing.T) {
	home, submit := newJobs(t)
	j := submit("a", "", "results").starts()
	must(t, os.Symlink(t.TempDir(), j.dir+"/results"))
	j.writes("results/answer", "42").completes()
	holds(t, home, "results/answer", "42")
}

func TestAFileWithAnotherNameKeepsItsModeAndTime(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "r", "same")
	must(t, os.Link(home+"/r", home+"/backup"), os.Chmod(home+"/r", 0o600))
	j := submit("a", "", "r").starts().writes("r", "same")
	must(t, os.Chmod(j.dir+"/r", 0o755))
	j.completes()
	if got := describe(t, home); !strings.Contains(got["backup"], "-rw-------") || !strings.Contains(got["r"], "-rwxr-xr-x") {
		t.Error(got)
	}
}

// A receiver that set a file's time in place could do so after a pause, when the file has been written again.
func TestAFileWithTheRightBytesIsNeverAlteredInPlace(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "data", "same")
	j := submit("a", "data", "").starts()
	old, err := os.Open(j.dir + "/data")
	must(t, err, os.Chtimes(home+"/data", time.Time{}, time.Unix(5, 0)))
	defer old.Close()
	submit("a", "data", "").starts()
	before, err := old.Stat()
	after, failure := os.Stat(j.dir + "/data")
	if must(t, err, failure); before.ModTime().Unix() == 5 || after.ModTime().Unix() != 5 {
		t.Error(before.ModTime(), after.ModTime())
	}
}

func TestAnEmptyInputDoesNotReplaceAFileThatATaskHasJustOpened(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "log", "")
	must(t, os.Chtimes(home+"/log", time.Time{}, time.Unix(5, 0)))
	first := submit("a", "log", "").inArray().starts()
	open, err := os.Create(first.dir + "/log")
	must(t, err)
	submit("a", "log", "").inArray().starts()
	submit("a", "log", "").starts()
	_, err = open.WriteString("line")
	must(t, err, open.Close())
	holds(t, first.dir, "log", "line")
}

func TestACancelledJobsFilesDoNotComeHomeWithAnothers(t *testing.T) {
	home, submit := newJobs(t)
	submit("a", "", "out").starts().writes("out/a", "good").completes()
	submit("a", "", "out").starts().writes("out/a", "half")
	if report := submit("a", "", "out").starts().writes("out/b", "new").copies(true, ""); !strings.Contains(report.Note, "left for job 2") {
		t.Error(report)
	}
	holds(t, home, "out/a", "good", "out/b", "new")
}

func TestAChmodOfACancelledJobsFileDestroysNothing(t *testing.T) {
	home, submit := newJobs(t)
	submit("a", "", "out").starts().writes("out/a", "good").completes()
	submit("a", "", "out").starts().writes("out/a", "half")
	j := submit("a", "", "out").starts()
	awaitTick(t, j.dir+"/out/a")
	must(t, os.Chmod(j.dir+"/out/a", 0o640))
	j.completes()
	holds(t, home, "out/a", "half", "out/a+", "good")
}

func TestATableThatAnotherJobAddsToComesHomeAsItWasListed(t *testing.T) {
	home, submit := newJobs(t)
	submit("a", "", "table").starts()
	j := submit("a", "", "table").starts().writes("table", "mine\n")
	r := j.rig(true)
	r.afterListing(func() { j.writes("table", "mine\nanother's\n") })
	if report := r.try(); report.Trouble != "" {
		t.Error(report)
	}
	holds(t, home, "table", "mine\n")
}

func TestAJobThatHasLostItsBaselineReplacesOnlyWhatIsOlderThanItself(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "out/old", "here")
	info, err := os.Stat(home + "/out/old")
	j := submit("a", "", "out").starts()
	must(t, err, os.RemoveAll(j.dir))
	r := j.writes("out/old", "there", "out/edited", "there").rig(true)
	r.to.Order.Submitted = entryOf(info).Changed + 1
	for edited := info; entryOf(edited).Changed < r.to.Order.Submitted; must(t, err) {
		fill(t, home, "out/edited", "here")
		edited, err = os.Stat(home + "/out/edited")
	}
	if report := r.try(); !strings.Contains(report.Trouble, `"out/edited" has changed`) {
		t.Error(report)
	}
	holds(t, home, "out/old", "there", "out/edited", "here", "out/edited+", "there")
}

// awaitTick returns once a change would give a file another ctime than it has.
func awaitTick(t *testing.T, name string) {
	before, err := os.Stat(name)
	must(t, err)
	other := t.TempDir()
	for now := before; entryOf(now).Changed <= entryOf(before).Changed; must(t, err) {
		fill(t, other, "clock", "tick")
		now, err = os.Stat(other + "/clock")
	}
}

func TestAResultThatIsWrittenAgainWithItsOldTimeComesHome(t *testing.T) {
	home, submit := newJobs(t)
	for i, dir := range []string{"a", "b", "a"} {
		j := submit(dir, "", "settings").starts()
		if i == 2 {
			awaitTick(t, j.dir+"/settings")
		}
		must(t, os.Chtimes(j.writes("settings", dir).dir+"/settings", time.Time{}, time.Unix(5, 0)))
		j.completes()
	}
	holds(t, home, "settings", "a", "settings+", "b")
}

func TestOnlyItsBytesSayWhetherAFileAtHomeHasChanged(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "out/chmod", "old", "out/edit", "old")
	must(t, os.Chtimes(home+"/out/edit", time.Time{}, time.Unix(5, 0)))
	j := submit("a", "", "out").starts().writes("out/chmod", "new", "out/edit", "new")
	awaitTick(t, home+"/out/edit")
	fill(t, home, "out/edit", "own")
	must(t, os.Chmod(home+"/out/chmod", 0o640), os.Chtimes(home+"/out/edit", time.Time{}, time.Unix(5, 0)))
	j.copies(true, `"out/edit" has changed`)
	holds(t, home, "out/chmod", "new", "out/edit", "own", "out/edit+", "new")
}

func TestAJobThatNeverRanHoldsNoInputsBack(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "settings", "fresh")
	submit("a", "", ".").starts()
	submit("a", "settings", "").starts().writes("settings", "used")
	j := submit("a", "settings", "")
	r := j.rig(false)
	r.to.Order.Unrun = j.copies(false, "job 1 has yet to bring it home").Others
	if report := r.try(); report.Trouble != "" {
		t.Error(report)
	}
	holds(t, j.dir, "settings", "fresh", "kept/settings+", "used")
}

func TestATaskGetsAFreshInputUnlessAnotherMayNeedTheChangedOne(t *testing.T) {
	home, submit := newJobs(t)
	fill(t, home, "template", "fresh")
	first := submit("a", "template", "out").inArray().starts().writes("template", "filled", "out", "")
	submit("a", "template", "out").inArray().copies(false, "job 1 may still need it")
	first.completes()
	submit("a", "template", "out").inArray().starts()
	holds(t, first.dir, "template", "fresh", "kept/template+", "filled", "out", "")
}

func TestResultsDoNotFollowALinkThatHasMoved(t *testing.T) {
	home, submit := newJobs(t)
	first, second := t.TempDir(), t.TempDir()
	must(t, os.Symlink(first, home+"/results"))
	j := submit("a", "", "results").starts().writes("results/r", "first's")
	must(t, os.Remove(home+"/results"), os.Symlink(second, home+"/results"))
	j.copies(true, "has led elsewhere")
	holds(t, second)
	must(t, os.Remove(home+"/results"), os.Symlink(first, home+"/results"))
	j.completes()
	holds(t, first, "r", "first's")
}

func TestALargeInputThatIsLeftAloneIsKnownByItsSum(t *testing.T) {
	home, submit := newJobs(t)
	write(t, home, "restart", 40*blockSize+1, 0o644)
	j := submit("a", "restart", "restart").starts()
	must(t, os.Remove(home+"/restart"))
	j.completes()
	holds(t, home)
}

func TestOddNamesAndTimesArrive(t *testing.T) {
	home, submit := newJobs(t)
	j := submit("a", "", ".").starts().writes(".tutti-x.part", "mine")
	must(t, syscall.UtimesNano(j.dir+"/.tutti-x.part", []syscall.Timespec{{}, {Sec: 11e9}}))
	j.completes()
	if info, err := os.Stat(home + "/.tutti-x.part"); err != nil || info.ModTime().Year() < 2038 || len(describe(t, home)) != 1 {
		t.Error(info, err)
	}
}

func TestTheLedgerStaysSmall(t *testing.T) {
	home, submit := newJobs(t)
	for i := range 2 * mostPages {
		submit("a", "", "out").inArray().starts().writes(fmt.Sprint("out/", i), "raw").completes()
		fill(t, home, fmt.Sprint("out/", i), "polished")
	}
	pages, _ := filepath.Glob(home + "/../a/" + ledgerPrefix + "*/" + pagesFolder + "/*")
	if texts := fmt.Sprint(textsIn(t, home)); len(pages) > mostPages || strings.Contains(texts, "raw") {
		t.Error(len(pages), texts)
	}
}

// The two stand for a receiver that is paused after it has judged, and after its last look.
func TestAPausedReceiverPutsNothingOverALaterChange(t *testing.T) {
	home, _ := newJobs(t)
	fill(t, home, "r", "old", "partial", "staged")
	root, err := os.OpenRoot(home)
	must(t, err)
	defer root.Close()
	f := &incoming{to: &tree{root: root}, partial: "partial"}
	info, err := root.Lstat("r")
	must(t, err)
	fill(t, home, "r", "later change")
	for _, judged := range []*wire.CopyFrame_Entry{entryOf(info), nil} {
		for _, step := range []func(string, *wire.CopyFrame_Entry) error{f.rename, f.swap} {
			if err := step("r", judged); !errors.Is(err, errTaken) {
				t.Error(err)
			}
			holds(t, home, "r", "later change", "partial", "staged")
		}
	}
}

func TestACutSendsOnlyAPartOfASmallCopyAgain(t *testing.T) {
	t.Parallel()
	const size = 128 * blockSize
	r := newRig(t, "a")
	write(t, r.from.Dir, "a", size, 0o644)
	var asked int64
	r.against(func(_ context.Context, raw []net.Conn) {
		conns, err := greetAll(raw, r.from.Order)
		must(t, err, conns[0].send(nowhere), conns[0].send(&wire.CopyFrame{Listed: true, Entries: []*wire.CopyFrame_Entry{{Mode: 0o644, Size: size}}}))
		for frame, err := conns[1].receive(); err == nil; frame, err = conns[1].receive() {
			asked += frame.Wants[0].Count * blockSize
		}
		for _, conn := range raw {
			conn.Close()
		}
	})
	if asked == 0 || asked > size/8 {
		t.Errorf("%d bytes of %d were asked for at once", asked, size)
	}
}
