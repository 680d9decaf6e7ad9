package staging

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

var seeds = flag.Uint64("seeds", 24, "how many seeds TestNoVersionIsLost tries")

// A world has jobs and arrays that share a folder of submission and a few working folders, one of which is that very
// folder. Their steps are shuffled with their owner's edits. Each version of a file has its number as its text and its time.
type world struct {
	*testing.T
	*rand.Rand
	home   string
	submit func(dir, in, out string) *job
	runs   []*run
	last   int
	// seenIn has the versions that each folder has had.
	seenIn map[string]map[int]bool
	// unfinished has the run that wrote each version, until that has brought its results.
	unfinished map[int]*run
	// owed has, by name, the versions at home that only unfinished ones have replaced.
	owed map[string][]int
	// unrun and stopped have the jobs that have ended.
	unrun, stopped []uint64
}

type run struct {
	*job
	started, away bool
	// atHome is what that had when its inputs were copied, and wrote has the last version of each of its results.
	atHome, wrote map[string]int
	// open is a result that it has made and not filled, as `program > file` does.
	open *os.File
}

func TestNoVersionIsLost(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 66)), seenIn: map[string]map[int]bool{}, unfinished: map[int]*run{}, owed: map[string][]int{}}
			w.home, w.submit = newJobs(t)
			for _, name := range []string{"state/0", "state/1", "state/2", "results/0"} {
				w.write(w.home, name)
			}
			for range 90 {
				w.step()
			}
			for len(w.runs) > 0 {
				w.advance(w.runs[0], true)
			}
			w.runAlone()
		})
	}
}

func (w *world) pick(all ...string) string { return all[w.IntN(len(all))] }

func (w *world) step() {
	switch n := w.IntN(20); {
	case len(w.runs) == 0, n < 2 && len(w.runs) < 5:
		dir, in, out := w.pick("home", "x", "y"), w.pick("", "state", "state"), w.pick("results", "state", "state results")
		tasks := 1 + w.IntN(3)
		for i := range tasks {
			r := &run{job: w.submit(dir, in, out), wrote: map[string]int{}}
			if w.runs = append(w.runs, r); tasks > 1 {
				r.array = 1000 + r.id - uint64(i)
			}
		}
	case n == 2:
		w.write(w.home, w.pick("state/0", "results/0"))
	case n == 3: // It is cancelled, and may be fetched.
		r := w.runs[w.IntN(len(w.runs))]
		if w.fillOpen(r); r.started && w.IntN(2) == 0 {
			r.away, r.fetches = true, true
		} else {
			w.end(r)
		}
	default:
		w.advance(w.runs[w.IntN(len(w.runs))], w.IntN(3) == 0)
	}
}

func (w *world) end(r *run) {
	w.runs = slices.DeleteFunc(w.runs, func(other *run) bool { return other == r })
	if r.started {
		w.stopped = append(w.stopped, r.id)
	} else {
		w.unrun = append(w.unrun, r.id)
	}
}

func (w *world) advance(r *run, toEnd bool) {
	switch {
	case !r.started:
		if r.started = w.copy(r, false).Trouble == ""; !r.started {
			w.end(r)
		}
	case !toEnd && !r.away && r.open == nil && w.IntN(3) == 0:
		name := fmt.Sprint(w.pick(r.out...), "/own", r.id, "-", w.last)
		must(w.T, os.MkdirAll(filepath.Dir(filepath.Join(r.dir, name)), 0o755))
		var err error
		r.open, err = os.Create(filepath.Join(r.dir, name))
		must(w.T, err, os.Chtimes(r.open.Name(), time.Time{}, timeOf(w.last)))
	case !toEnd && !r.away:
		name := w.pick(r.out...) + w.pick("/0", "/1", "/2")
		r.wrote[name] = w.write(r.dir, name)
		w.unfinished[w.last] = r
	default:
		w.fillOpen(r)
		maps.DeleteFunc(w.unfinished, func(_ int, writer *run) bool { return writer == r })
		if report := w.copy(r, true); report.Trouble == "" || report.Missing {
			w.checkHome(r)
		}
		w.end(r)
	}
}

func timeOf(version int) time.Time { return time.Unix(1e9+int64(version), 0) }

func (w *world) write(dir, name string) (version int) {
	w.last++
	w.Logf("%s/%s is now %d", filepath.Base(dir), name, w.last)
	fill(w.T, dir, name, fmt.Sprint(w.last))
	must(w.T, os.Chtimes(filepath.Join(dir, name), time.Time{}, timeOf(w.last)))
	return w.last
}

func (w *world) fillOpen(r *run) {
	if r.open != nil {
		w.last++
		w.Logf("%s is filled with %d", r.open.Name(), w.last)
		_, err := fmt.Fprint(r.open, w.last)
		must(w.T, err, r.open.Close(), os.Chtimes(r.open.Name(), time.Time{}, timeOf(w.last)))
		r.wrote[r.open.Name()[len(r.dir)+1:]], r.open = w.last, nil
	}
}

// look returns the version of each file in a folder. That of an empty one is zero.
func (w *world) look(dir string) map[string]int {
	all := map[string]int{}
	if _, err := os.Stat(dir); err != nil {
		return all
	} else if w.seenIn[dir] == nil {
		w.seenIn[dir] = map[int]bool{}
	}
	for name, text := range textsIn(w.T, dir) {
		if !isPartial(filepath.Base(name)) {
			all[name], _ = strconv.Atoi(text)
			w.seenIn[dir][all[name]] = true
		}
	}
	return all
}

// copy tries until it has a verdict. Tries are cut, other runs write during them, and a new leader may repeat the last.
func (w *world) copy(r *run, results bool) (report *wire.CopyReport) {
	for tries := 0; !report.GetFinished() || report.Changed != "" && tries < 6 || w.IntN(8) == 0; tries++ {
		if r.unrun, r.stopped = nil, nil; w.IntN(3) > 0 {
			r.unrun, r.stopped = w.unrun, w.stopped
		}
		home, far, try := w.look(w.home), w.look(r.dir), r.rig(results)
		if !results {
			r.atHome = home
		}
		writes, moment := 0, listingWrite+w.IntN(3)
		try.before = func() {
			if writes++; writes == moment {
				for _, other := range w.runs {
					w.fillOpen(other)
				}
			}
		}
		if w.IntN(4) == 0 {
			try.after, try.at = 14000+w.Int64N(3000), func(cut func()) { cut() }
		}
		report = try.try()
		w.Logf("job %d of %d in %s, with %v and %v, results %v: %v", r.id, r.array, filepath.Base(r.dir), r.in, r.out, results, report)
		if w.checkCopy(r, home, far); r.dir == w.home && report.Trouble != "" && !report.Missing {
			w.Fatalf("job %d works in the folder of submission, and has failed: %s", r.id, report.Trouble)
		}
	}
	return report
}

// checkCopy takes what the two folders had before a try.
func (w *world) checkCopy(r *run, home, far map[string]int) {
	homeNow, farNow := w.look(w.home), w.look(r.dir)
	for name, old := range home {
		switch now := homeNow[name]; {
		case now == old, old == 0:
		case now < old:
			w.Fatalf("at home, version %d of %s has replaced version %d", now, name, old)
		case old != r.atHome[name] && !w.seenIn[r.dir][old]:
			w.Fatalf("at home, version %d of %s has been replaced, and job %d never saw it", old, name, r.id)
		}
	}
	w.checkShelves(home, homeNow)
	for name, old := range far {
		if old != 0 && !w.seenIn[w.home][old] && !slices.Contains(slices.Collect(maps.Values(farNow)), old) {
			w.Fatalf("version %d of %s was only in %s, and has been destroyed", old, name, r.dir)
		}
	}
}

// checkShelves takes what home had before a try, and has now.
func (w *world) checkShelves(before, now map[string]int) {
	kept := slices.Concat(shelved(w.T, w.home), slices.Collect(maps.Values(textsIn(w.T, w.home))))
	for name, version := range now {
		if w.unfinished[version] == nil {
			delete(w.owed, name)
		} else if old := before[name]; old != version && old != 0 && w.unfinished[old] == nil {
			w.owed[name] = append(w.owed[name], old)
		}
		for _, old := range w.owed[name] {
			if !slices.Contains(kept, fmt.Sprint(old)) {
				w.Fatalf("version %d of %s has been destroyed for version %d, which job %d may never finish", old, name, version, w.unfinished[version].id)
			}
		}
	}
}

func (w *world) checkHome(r *run) {
	home := w.look(w.home)
	for name, version := range r.wrote {
		if home[name] < version {
			w.Fatalf("job %d has completed, and home has version %d of %s, and not its %d", r.id, home[name], name, version)
		}
	}
}

// runAlone shows that the rules are not kept by refusing everything.
func (w *world) runAlone() {
	for _, dir := range []string{"x", "new", "y", "home"} {
		r := &run{job: w.submit(dir, "", "results state"), wrote: map[string]int{}}
		r.unrun, r.stopped = w.unrun, w.stopped
		r.starts()
		for _, name := range []string{"state/0", "state/1", "state/2", "results/0", "results/1", "results/2"} {
			r.wrote[name] = w.write(r.dir, name)
		}
		r.completes()
		w.checkHome(r)
		for _, kept := range shelvedNames(w.T, w.home) {
			if !strings.HasPrefix(filepath.Base(kept), "own") {
				w.Fatalf("%s is still kept after a whole result has come", kept)
			}
		}
	}
}
