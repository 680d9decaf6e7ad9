package staging

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"tutti/internal/contract/wire"
)

// troubles has what a try has left undone, although it went on.
type troubles struct {
	mu sync.Mutex
	// first is the first of count. One that says only that a result is missing gives way to any other.
	first   string
	missing bool
	count   int
	// changed names a file for which another try may succeed.
	changed string
	// aside says where the first of asides changed files has been moved.
	aside  string
	asides int
}

// fail ends a try at inputs. The results that there are must come home all the same.
func (t *try) fail(err error) {
	if !t.Order.Results {
		t.end(err)
	}
	t.troubles.add(err.Error(), errors.Is(err, fs.ErrNotExist))
}

func (all *troubles) add(text string, missing bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.count++; all.first == "" || all.missing && !missing {
		all.first, all.missing = text, missing
	}
}

// change asks for another try. If there is none, it is a trouble only if it matters.
func (all *troubles) change(in *tree, e *wire.CopyFrame_Entry, matters bool) {
	if matters {
		all.add(in.blame("copy", e, errChanged).Error(), false)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.changed = in.path(e)
}

func (all *troubles) setAside(text string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.aside = cmp.Or(all.aside, text)
	all.asides++
}

// merge adds the other end's.
func (all *troubles) merge(other *wire.CopyReport) {
	if other.GetTrouble() != "" {
		all.add(other.Trouble, other.Missing)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.changed = cmp.Or(all.changed, other.GetChanged())
}

func (all *troubles) fill(report *wire.CopyReport) *wire.CopyReport {
	all.mu.Lock()
	defer all.mu.Unlock()
	report.Trouble, report.Missing = firstOf(all.first, all.count), all.missing
	report.Changed, report.Note = firstOf(all.changed, 1), firstOf(all.aside, all.asides)
	return report
}

func firstOf(text string, count int) string {
	if count > 1 {
		text += fmt.Sprintf(" (and %d more)", count-1)
	}
	return strings.ToValidUTF8(text, "?")
}
