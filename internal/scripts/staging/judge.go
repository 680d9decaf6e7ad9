package staging

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// An action is what becomes of an incoming file, and of any that has its name.
type action int

const (
	// put gives it the name, which is free or has a version that may be replaced.
	put action = iota
	// keep finds its bytes under the name already.
	keep
	// leave drops it for what has the name.
	leave
	// beside gives a result another name, and aside first moves a changed file out of an input's way.
	beside
	aside
	// displace gives a result the name, and another to the file that had it.
	displace
	// shelve gives a result the name, and keeps the file that had it until the result is known to be whole.
	shelve
	// refuse fails the inputs.
	refuse
)

// mostJudgements bounds how often the name may change under one file, in one try.
const mostJudgements = 3

// yields reports whether a result that its run has not written gives way to what home has.
func yields(result, found *wire.CopyFrame_Entry) bool {
	return result.Origin == wire.CopyFrame_ORIGIN_COPIED || result.Origin == wire.CopyFrame_ORIGIN_EARLIER && result.Modified <= found.Modified
}

// prepare judges a file whose blocks have all come, and has it wait for the roll.
func (r *receiver) prepare(f *incoming) {
	err := r.judge(f)
	if err == nil && f.action != keep && f.action != leave && f.action != refuse {
		if err = f.seal(r.Umask); f.same && !errors.Is(err, errChanged) && err != nil {
			f.action, err = keep, nil // Its bytes are right.
		}
	}
	if err != nil || f.action == leave {
		r.conclude(f, err)
		return
	}
	f.close()
	r.ready <- f
}

// judge is the one place that decides whether a file may be replaced.
func (r *receiver) judge(f *incoming) error {
	if f.judged++; f.judged > mostJudgements {
		return errChanged
	}
	name, before := f.to.name(f.entry), f.found
	info, err := f.to.root.Lstat(name)
	switch f.action, f.found, f.same = put, nil, false; {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.IsDir():
		return syscall.EISDIR
	}
	f.found = entryOf(info)
	sum := sync.OnceValue(func() string {
		if sum, err := r.sumOf(f.to, name, f.found); err == nil {
			return string(sum[:])
		}
		return "unread"
	})
	// Its blocks have been compared already, unless it has changed since or the partial file had some.
	compared := f.basis == f.to && f.resumed == 0 && f.judged == 1 && isVersion(info, before)
	f.same = compared && f.borrows == blocksIn(f.entry.Size) || !compared && f.found.Size == f.entry.Size && sum() == string(f.sum[:])
	switch {
	case yields(f.entry, f.found):
		f.action = leave
	case f.same && f.hasTimeAndMode(r.Umask):
		f.action = keep
	case r.Order.Results:
		r.judgeResult(f, sum)
	default:
		r.judgeInput(f, sum)
	}
	// The right bytes are never in the way. But a job may have their file open, above all if it is empty.
	switch {
	case !f.same:
	case f.action == beside, f.action == displace:
		f.action = keep
	case f.action == shelve, f.action == aside && f.entry.Size > 0:
		f.action = put
	case f.action == aside, f.action == refuse:
		f.action = leave
	}
	return nil
}

// hasTimeAndMode reports whether what has its name needs neither, on a file system that may keep only seconds.
// They are never set in place, since the file may have other names, or be written at any moment.
func (f *incoming) hasTimeAndMode(umask fs.FileMode) bool {
	has, wants := f.found.Modified, f.entry.Modified
	return !modeOf(f.entry).IsRegular() || modeOf(f.found).Perm() == modeOf(f.entry).Perm()&^umask && (has == wants || has == wants-wants%int64(time.Second))
}

// judgeResult replaces what the piece's folder has had, and what was at home when the job's inputs were copied.
// The second is kept too unless it is sure that the run has written the result.
func (r *receiver) judgeResult(f *incoming, sum func() string) {
	name, seen, origin := f.to.path(f.entry), r.list.seen, f.entry.Origin
	crossed := func() bool {
		return slices.ContainsFunc(f.entry.Crossed, func(other []byte) bool { return string(other) == sum() })
	}
	unchanged := has(seen, untouched(name, f.found)) || !has(seen, surveyed) && f.found.Changed < r.Order.Submitted ||
		f.found.Size <= mostSummed && has(seen, unwritten(name, f.found, sum()))
	switch {
	case unchanged && origin == wire.CopyFrame_ORIGIN_UNSPECIFIED, (origin != wire.CopyFrame_ORIGIN_TOUCHED || f.same) && crossed():
		if origin == wire.CopyFrame_ORIGIN_UNSPECIFIED && !has(seen, surelyWhole(name, f.entry)) {
			f.action = shelve
		}
	case unchanged, crossed():
		f.action = displace
	default:
		f.action = beside
	}
}

// judgeInput replaces only what has been at some home.
func (r *receiver) judgeInput(f *incoming, sum func() string) {
	name := f.to.path(f.entry)
	hasBeenHome := func(v *version) bool {
		return (v.Arrived && !v.Beside || !v.Result) && v.Size == f.found.Size && (v.Modified == f.found.Modified || !modeOf(f.found).IsRegular()) && string(v.Sum) == sum()
	}
	if slices.ContainsFunc(r.ledger.of(name), hasBeenHome) {
		return
	}
	r.ledger.read()
	versions := r.ledger.of(name)
	// An array's tasks share their results. So one that the folder has had already is not put back.
	delivered := func(v *version) bool {
		return (v.Arrived || v.Result) && v.Home == r.ledger.home && v.Group == r.ledger.group() && string(v.Sum) == string(f.sum[:])
	}
	if slices.ContainsFunc(versions, hasBeenHome) {
		return
	}
	other, shared := r.awaitedBy(name), slices.ContainsFunc(versions, delivered)
	if other != nil && shared {
		f.action = leave
	} else if other != nil {
		f.action = refuse
		f.refusal = fmt.Errorf("it has changed there, and job %d has yet to bring it home: give this job another dir, or fetch that one's results first", other.Job)
	} else if other = r.heldBy(func(b *rows.Baseline) bool { return shared && b.Group == r.ledger.group() }); other != nil {
		f.action = refuse
		f.refusal = fmt.Errorf("a task of this array has changed it there, and job %d may still need it: have each task change a copy of its own", other.Job)
	} else {
		f.action = aside
	}
}
