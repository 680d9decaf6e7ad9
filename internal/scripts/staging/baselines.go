package staging

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A job's baseline is open until its results have come home. It is kept a little longer, since a new leader repeats a copy.
// Meanwhile it is in stoppedFolder once its job is known to write no more.
const openFolder, stoppedFolder, closedFolder, closedFor = "open", "stopped", "closed", time.Hour

// A survey at home reads up to mostSummed bytes. An order names up to mostOthers jobs.
const mostSummed, mostSeen, mostOthers = 64 << 20, 4 * MostEntries, 4096

// surveyed is in every baseline that has not been lost.
var surveyed = digestOf("")

// survey returns this end's part of the baseline. What it cannot list will count as changed.
// A file has two digests, of which the second outlasts a chmod. At home that covers its bytes, so only some have one.
// Latest is the last change of any.
func (t *try) survey(outputs []string) (seen []uint64, latest int64) {
	list, trees, _ := t.list(outputs, nil, func(error) {})
	defer closeTrees(trees)
	seen, summed := []uint64{surveyed}, int64(0)
	for _, named := range outputs {
		if link, target := t.digestsOfLink(named); link != 0 {
			seen = append(seen, link, target)
		}
	}
	for _, e := range list.entries[:min(len(list.entries), MostEntries)] {
		in := trees[e.Path]
		if latest = max(latest, e.Changed); modeOf(e).IsDir() {
			continue
		} else if seen = append(seen, untouched(in.path(e), e)); !t.Order.Home {
			seen = append(seen, unwritten(in.path(e), e, ""))
		} else if summed+e.Size <= mostSummed {
			if sum, err := t.sumOf(in, in.name(e), e); err == nil {
				seen, summed = append(seen, unwritten(in.path(e), e, string(sum[:]))), summed+e.Size
			}
		}
	}
	slices.Sort(seen)
	return seen, latest
}

func untouched(name string, e *wire.CopyFrame_Entry) uint64 {
	return digestOf(name, e.Size, e.Modified, e.Changed)
}

func unwritten(name string, e *wire.CopyFrame_Entry, sum string) uint64 {
	return digestOf(name+"\x00"+sum, e.Size, e.Modified)
}

// digestsOfLink says that a named path goes by way of a link, and where to. The first is zero if it does not.
func (e End) digestsOfLink(named string) (link, target uint64) {
	dir, _ := e.resolve(e.Dir, ".")
	resolved, _ := e.resolve(e.Dir, named)
	if resolved != filepath.Join(dir, named) {
		link = digestOf(named)
	}
	return link, digestOf(named + "\x00" + resolved)
}

var errLinkMoved = errors.New("it goes by a link that has led elsewhere since the job's inputs were copied")

// checkLink keeps results out of another experiment's folder.
func (r *receiver) checkLink(named string) error {
	if _, target := r.digestsOfLink(named); r.Order.Results && has(r.list.seen, digestOf(named)) && !has(r.list.seen, target) {
		return errLinkMoved
	}
	return nil
}

func has(sorted []uint64, digest uint64) bool {
	_, found := slices.BinarySearch(sorted, digest)
	return found
}

// baselineName is the same for a piece's inputs and its results.
func (l *ledger) baselineName() string {
	outputs := l.Order.Outputs
	if l.Order.Results {
		outputs = l.Order.Paths
	}
	return fmt.Sprintf("%d-%d-%016x", l.Order.Partner, l.Order.Job, digestOf(strings.Join(outputs, "\x00"), int64(l.home)))
}

func (r *receiver) openBaseline() error {
	l := r.ledger
	if len(l.Order.Outputs) == 0 {
		return nil
	}
	r.findWriters()
	b := &rows.Baseline{Job: l.Order.Job, Group: l.group(), Outputs: l.Order.Outputs, Home: r.list.seen}
	if b.Far, b.Latest = r.survey(b.Outputs); l.isDelivered() {
		return errDelivered
	}
	return l.excuse(l.save(path.Join(openFolder, l.baselineName()), b))
}

// baseline is empty if it has been lost.
func (l *ledger) baseline() *rows.Baseline {
	for _, folder := range []string{openFolder, stoppedFolder, closedFolder} {
		if b := (&rows.Baseline{}); l.load(path.Join(folder, l.baselineName()), b) == nil {
			return b
		}
	}
	return &rows.Baseline{}
}

func (l *ledger) closeBaseline() {
	_ = l.inFolder(func(root *os.Root) error { // There may be none.
		closed := l.name(closedFolder, l.baselineName())
		_ = root.Mkdir(l.name(closedFolder), 0o777)
		for _, folder := range []string{stoppedFolder, openFolder} {
			_ = root.Rename(l.name(folder, l.baselineName()), closed)
		}
		return root.Chtimes(closed, time.Time{}, time.Now())
	})
}

func (l *ledger) dropBaselines(root *os.Root) {
	for _, name := range l.files(closedFolder) {
		if info, err := root.Lstat(l.name(closedFolder, name)); err == nil && time.Since(info.ModTime()) > closedFor {
			_ = root.Remove(l.name(closedFolder, name)) // Another may have.
		}
	}
}

// othersIn returns the paths of other jobs' baselines in some folders.
func (l *ledger) othersIn(folders ...string) (names []string) {
	for _, folder := range folders {
		for _, name := range l.files(folder) {
			if l.jobOf(name) != l.Order.Job {
				names = append(names, path.Join(folder, name))
			}
		}
	}
	slices.Reverse(names) // The latest is the likeliest to have written a file.
	return names
}

// jobsOf returns the ids of those baselines' jobs that are from the same site.
func (l *ledger) jobsOf(names []string) (jobs []uint64) {
	for _, name := range names {
		if job := l.jobOf(name); job != 0 && len(jobs) < mostOthers {
			jobs = append(jobs, job)
		}
	}
	return jobs
}

// jobOf returns the id in a baseline's name, or zero if that is another site's.
func (l *ledger) jobOf(name string) (job uint64) {
	var partner int32
	if _, err := fmt.Sscanf(path.Base(name), "%d-%d-", &partner, &job); err != nil || partner != l.Order.Partner {
		return 0
	}
	return job
}

func (l *ledger) dropUnrun() {
	if len(l.Order.Unrun) == 0 {
		return
	}
	_ = l.inFolder(func(root *os.Root) error {
		for _, name := range l.othersIn(openFolder, stoppedFolder) {
			if slices.Contains(l.Order.Unrun, l.jobOf(name)) {
				_ = root.Remove(l.name(name)) // Another may have.
			}
		}
		return nil
	})
}

// findOpen returns an open baseline of another job that fits, or nil. It also returns the ids of all such jobs, fitting or not.
func (l *ledger) findOpen(fits func(*rows.Baseline) bool) (*rows.Baseline, []uint64) {
	if l == nil {
		return nil, nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.baselines == nil {
		l.baselines, l.unread = []*rows.Baseline{}, l.othersIn(openFolder, stoppedFolder)
		l.others = l.jobsOf(l.unread)
	}
	if i := slices.IndexFunc(l.baselines, fits); i >= 0 {
		return l.baselines[i], l.others
	}
	for len(l.unread) > 0 {
		b, next := &rows.Baseline{}, l.unread[0]
		if l.unread = l.unread[1:]; l.load(next, b) == nil {
			b.Home, b.Far = nil, nil
			if l.baselines = append(l.baselines, b); fits(b) {
				return b, l.others
			}
		}
	}
	return nil, nil
}

// heldBy is findOpen for a verdict. Only the parent can tell whether that job will ever bring anything home.
func (t *try) heldBy(fits func(*rows.Baseline) bool) *rows.Baseline {
	b, others := t.ledger.findOpen(fits)
	t.troubles.restOn(others)
	return b
}

// awaitedBy returns the open baseline of another job that has a file among its results, or nil.
func (t *try) awaitedBy(name string) *rows.Baseline {
	return t.heldBy(func(b *rows.Baseline) bool { return covers(b, name) })
}

func covers(b *rows.Baseline, name string) bool {
	return slices.ContainsFunc(b.Outputs, func(output string) bool { return jobspec.Overlap(output, name) })
}
