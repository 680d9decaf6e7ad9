package staging

import (
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// No file says which job wrote it. So one that has changed while several could write it comes home with the first to end,
// and may be another's unfinished work. This file finds the results of which that is not so.

// leftFolder has surveys of what jobs' outputs had once those jobs were known to have stopped.
const leftFolder = "left"

// With more than mostWriters on a copy's paths, no result is taken to be whole.
const mostWriters = 16

// writers has what is known of the other jobs that have not brought their results home.
type writers struct {
	// open has the baselines of those that may still write, and left the surveys of the rest.
	open, left []*rows.Baseline
	tooMany    bool
}

// surelyWhole goes by seconds, since some file systems keep no more.
func surelyWhole(name string, e *wire.CopyFrame_Entry) uint64 {
	return digestOf(name+"\x00whole", e.Size, e.Modified/int64(time.Second))
}

func (w *writers) mayBeWriting(name string, e *wire.CopyFrame_Entry) bool {
	return w.tooMany ||
		slices.ContainsFunc(w.open, func(b *rows.Baseline) bool { return covers(b, name) && !has(b.Far, untouched(name, e)) }) ||
		slices.ContainsFunc(w.left, func(b *rows.Baseline) bool { return has(b.Far, unwritten(name, e, "")) })
}

// findWriters returns the paths of their baselines, and asks the parent which of them have stopped.
func (t *try) findWriters() []string {
	names := t.ledger.othersIn(openFolder)
	t.troubles.merge(&wire.CopyReport{Writers: t.ledger.jobsOf(names)})
	return names
}

// readWriters looks in the order in which markStopped does not write, so a job that stops meanwhile is in one list or the other.
func (s *sender) readWriters() *writers {
	w := &writers{}
	var allOpen, allLeft bool
	w.open, allOpen = s.readOverlapping(s.findWriters())
	w.left, allLeft = s.readOverlapping(s.ledger.othersIn(leftFolder))
	w.tooMany = !allOpen || !allLeft
	return w
}

// readOverlapping returns those of some baselines that have any of the copy's paths, unless they are too many or one cannot be read.
func (s *sender) readOverlapping(names []string) (found []*rows.Baseline, all bool) {
	apart := map[string]bool{}
	for _, name := range names {
		b := &rows.Baseline{}
		switch {
		case apart[outputsOf(name)]:
		case s.ledger.load(name, b) != nil, len(found) == mostWriters:
			return nil, false
		case slices.ContainsFunc(s.Order.Paths, func(named string) bool { return covers(b, named) }):
			b.Home, found = nil, append(found, b)
		default:
			apart[outputsOf(name)] = true
		}
	}
	return found, true
}

// outputsOf returns the end of a baseline's name, which jobs with the same outputs and home have in common.
func outputsOf(name string) string { return name[strings.LastIndex(name, "-")+1:] }

// markStopped notes what jobs that have stopped may have left unfinished. Whatever is written from now on is not theirs.
func (t *try) markStopped() {
	if len(t.Order.Stopped) == 0 {
		return
	}
	l, noted := t.ledger, map[string]bool{}
	_ = l.inFolder(func(root *os.Root) error { // A baseline that stays open only has more files kept.
		_ = root.Mkdir(l.name(stoppedFolder), 0o777)
		for _, name := range l.othersIn(openFolder) {
			if slices.Contains(t.Order.Stopped, l.jobOf(name)) && (noted[outputsOf(name)] || t.noteLeft(root, name)) {
				noted[outputsOf(name)] = true
				_ = root.Rename(l.name(name), l.name(stoppedFolder, path.Base(name)))
			}
		}
		return nil
	})
}

// noteLeft surveys a baseline's outputs, in place of any earlier survey of those. It reports whether it could.
func (t *try) noteLeft(root *os.Root, baseline string) bool {
	l, b := t.ledger, &rows.Baseline{}
	earlier, name := l.othersIn(leftFolder), path.Join(leftFolder, "of-"+path.Base(baseline))
	if l.load(baseline, b) != nil {
		return false
	}
	b.Home = nil
	if b.Far, _ = t.survey(b.Outputs); t.over.Err() != nil || l.save(name, b) != nil {
		return false
	}
	for _, other := range earlier {
		if other != name && outputsOf(other) == outputsOf(name) {
			_ = root.Remove(l.name(other)) // Another may have.
		}
	}
	return true
}
