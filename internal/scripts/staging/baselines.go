package staging

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A job's baseline is open until its results have come home. It is kept a little longer, since a new leader repeats a copy.
const openFolder, closedFolder, closedFor = "open", "closed", time.Hour

// survey returns this end's part of the baseline. What it cannot list will count as changed.
func (t *try) survey() (seen []uint64) {
	list, trees, _ := t.list(t.Order.Outputs, nil, func(error) {})
	defer closeTrees(trees)
	for _, e := range list.entries[:min(len(list.entries), MostEntries)] {
		if !modeOf(e).IsDir() {
			seen = append(seen, t.digestOf(trees[e.Path].path(e), e))
		}
	}
	return seen
}

// digestOf is stricter at home, where a change that it missed would be lost.
func (e End) digestOf(name string, file *wire.CopyFrame_Entry) uint64 {
	if e.Order.Home {
		return digestOf(name, file.Size, file.Modified, file.Changed)
	}
	return digestOf(name, file.Size, file.Modified)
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
	return fmt.Sprintf("%d-%016x", l.Order.Job, digestOf(strings.Join(outputs, "\x00"), int64(l.home)))
}

func (l *ledger) openBaseline(home, far []uint64) error {
	if len(l.Order.Outputs) == 0 {
		return nil
	}
	slices.Sort(far)
	return l.excuse(l.save(path.Join(openFolder, l.baselineName()), &rows.Baseline{Job: l.Order.Job, Outputs: l.Order.Outputs, Home: home, Far: far}))
}

// baseline is empty if it has been lost.
func (l *ledger) baseline() *rows.Baseline {
	for _, folder := range []string{openFolder, closedFolder} {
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
		_ = root.Rename(l.name(openFolder, l.baselineName()), closed)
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

// awaitedBy returns the open baseline of another job that has a file among its results, or nil.
func (l *ledger) awaitedBy(name string) *rows.Baseline {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.baselines == nil {
		l.baselines, l.unread = []*rows.Baseline{}, l.files(openFolder)
		slices.Reverse(l.unread) // The latest is the likeliest to have written it.
	}
	covers := func(b *rows.Baseline) bool {
		return slices.ContainsFunc(b.Outputs, func(output string) bool { return jobspec.Overlap(output, name) })
	}
	if i := slices.IndexFunc(l.baselines, covers); i >= 0 {
		return l.baselines[i]
	}
	for len(l.unread) > 0 {
		b, next := &rows.Baseline{}, l.unread[0]
		if l.unread = l.unread[1:]; l.load(path.Join(openFolder, next), b) == nil && b.Job != l.Order.Job {
			b.Home, b.Far = nil, nil
			if l.baselines = append(l.baselines, b); covers(b) {
				return b
			}
		}
	}
	return nil
}

// sortResults gives each listed result its origin, and drops those that home is not to get even if it lacks them.
// It returns the home's part of the baseline.
func (s *sender) sortResults() []uint64 {
	s.ledger.read() // This follows the listing, so it knows of every input in that.
	baseline, dropped := s.ledger.baseline(), make([]bool, len(s.list.entries))
	var hashing errgroup.Group
	hashing.SetLimit(hashers)
	for i, e := range s.list.entries {
		if !modeOf(e).IsDir() {
			hashing.Go(func() error {
				dropped[i] = !s.sortResult(e, has(baseline.Far, s.digestOf(s.trees[e.Path].path(e), e)))
				return nil
			})
		}
	}
	_ = hashing.Wait() // They return none.
	kept := s.list.entries[:0]
	for i, e := range s.list.entries {
		if !dropped[i] {
			kept = append(kept, e)
		}
	}
	s.list.entries = kept
	return baseline.Home
}

// sortResult reports whether an entry is to be listed. Earlier says that it is as the baseline has it.
func (s *sender) sortResult(e *wire.CopyFrame_Entry, earlier bool) bool {
	from := s.trees[e.Path]
	var same *version
	for _, v := range s.ledger.of(from.path(e)) {
		if v.Home != s.ledger.home {
			continue
		}
		if v.Arrived || v.Result { // An input that was only on its way may never have been here.
			e.Crossed = append(e.Crossed, v.Sum)
		}
		// A link cannot be given a time, so its own says nothing.
		if (v.Arrived || !v.Result) && (len(e.Target) > 0 && !v.Result || v.Modified == e.Modified) && v.Size == e.Size {
			if sum, err := s.sumOf(from, from.name(e), e); err == nil && string(sum[:]) == string(v.Sum) {
				same = v
			} else if v.Arrived {
				earlier = false // It has been written, and given its old time.
			}
		}
	}
	switch {
	case same == nil && earlier:
		e.Origin = wire.CopyFrame_ORIGIN_EARLIER
	case same == nil, same.Result && !earlier && (same.Beside || s.Order.Fetch):
	case same.Group == s.ledger.group() && !s.Order.Fetch && (!same.Result || earlier):
		return false // It is the job's own input, or an earlier task's result.
	default:
		e.Origin, e.Crossed = wire.CopyFrame_ORIGIN_COPIED, nil
	}
	return true
}
