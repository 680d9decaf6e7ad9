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
	// firstNote is the first of notes, which say what the job's owner should know although it is no trouble.
	firstNote string
	notes     int
	// others has the jobs on whose open baselines something may rest.
	others []uint64
	// writers has those that may be writing in the piece's folder.
	writers []uint64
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

func (all *troubles) note(text string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.firstNote = cmp.Or(all.firstNote, text)
	all.notes++
}

func (all *troubles) restOn(others []uint64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.others == nil {
		all.others = others
	}
}

// merge adds the other end's.
func (all *troubles) merge(other *wire.CopyReport) {
	if other.GetTrouble() != "" {
		all.add(other.Trouble, other.Missing)
	}
	if all.restOn(other.GetOthers()); other.GetNote() != "" {
		all.note(other.Note)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.changed, all.writers = cmp.Or(all.changed, other.GetChanged()), append(all.writers, other.GetWriters()...)
}

func (all *troubles) fill(report *wire.CopyReport) *wire.CopyReport {
	all.mu.Lock()
	defer all.mu.Unlock()
	report.Trouble, report.Missing = firstOf(all.first, all.count), all.missing
	report.Changed, report.Note, report.Others = firstOf(all.changed, 1), firstOf(all.firstNote, all.notes), all.others
	report.Writers = all.writers
	return report
}

func firstOf(text string, count int) string {
	if count > 1 {
		text += fmt.Sprintf(" (and %d more)", count-1)
	}
	return strings.ToValidUTF8(text, "?")
}
