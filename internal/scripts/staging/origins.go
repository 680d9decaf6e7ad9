package staging

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// sortResults gives each listed result its origin, and drops those that home is not to get even if it lacks them.
// It returns the home's part of the baseline, and a digest of each result that is surely whole.
func (s *sender) sortResults() []uint64 {
	s.ledger.read() // This follows the listing, so it knows of every input in that.
	baseline, dropped := s.ledger.baseline(), make([]bool, len(s.list.entries))
	writers, whole := s.readWriters(), make([]uint64, len(s.list.entries))
	var hashing errgroup.Group
	hashing.SetLimit(hashers)
	for i, e := range s.list.entries {
		if !modeOf(e).IsDir() {
			hashing.Go(func() error {
				listed, result := s.sortResult(e, baseline)
				if name := s.trees[e.Path].path(e); result && !writers.mayBeWriting(name, e) {
					whole[i] = surelyWhole(name, e)
				}
				dropped[i] = !listed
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
	return append(baseline.Home, slices.DeleteFunc(whole, func(digest uint64) bool { return digest == 0 })...)
}

// sortResult reports whether an entry is to be listed, and whether it is some run's result, as opposed to an input or a stray file.
func (s *sender) sortResult(e *wire.CopyFrame_Entry, baseline *rows.Baseline) (listed, result bool) {
	from := s.trees[e.Path]
	name := from.path(e)
	earlier, elsewhere := has(baseline.Far, unwritten(name, e, "")), false
	var same *version
	for _, v := range s.ledger.of(name) {
		// A link cannot be given a time, so its own says nothing.
		alike := (v.Arrived || !v.Result) && (len(e.Target) > 0 && !v.Result || v.Modified == e.Modified) && v.Size == e.Size
		if v.Home != s.ledger.home {
			elsewhere = elsewhere || alike
			continue
		} else if v.Arrived || v.Result { // An input that was only on its way may never have been here.
			e.Crossed = append(e.Crossed, v.Sum)
		}
		if !alike {
			continue
		} else if sum, err := s.sumOf(from, from.name(e), e); err == nil && string(sum[:]) == string(v.Sum) {
			same = v
		} else if v.Arrived {
			earlier = false // It has been written, and given its old time.
		}
	}
	own := same != nil && same.Group == s.ledger.group()
	switch {
	case same == nil && !earlier, same != nil && same.Result && !earlier && (same.Beside || s.Order.Fetch):
	case own && !s.Order.Fetch && (!same.Result || earlier):
		return false, same.Result // It is the job's own input, or an earlier task's result.
	case earlier && !own && !has(baseline.Far, untouched(name, e)):
		if !from.madeAfter(e, baseline.Latest) {
			e.Origin = wire.CopyFrame_ORIGIN_TOUCHED
		}
	case same == nil && !elsewhere && !s.leavesToAnother(name):
		e.Origin = wire.CopyFrame_ORIGIN_EARLIER
	default:
		e.Origin, e.Crossed = wire.CopyFrame_ORIGIN_COPIED, nil
	}
	return true, e.Origin == wire.CopyFrame_ORIGIN_UNSPECIFIED || same.GetResult()
}

// madeAfter reports whether an entry's inode is known to be younger than some time. That tells a cp -p or a tar from a chmod.
func (t *tree) madeAfter(e *wire.CopyFrame_Entry, when int64) bool {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, filepath.Join(t.root.Name(), t.name(e)), unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &stat)
	return err == nil && when != 0 && stat.Mask&unix.STATX_BTIME != 0 && time.Unix(stat.Btime.Sec, int64(stat.Btime.Nsec)).UnixNano() > when
}

// leavesToAnother reports whether another job is to bring a file that this one's run has not written last.
func (s *sender) leavesToAnother(name string) bool {
	other := s.awaitedBy(name)
	if other != nil && other.Group != s.ledger.group() {
		s.troubles.note(fmt.Sprintf("%.200q is left for job %d to bring", name, other.Job))
	}
	return other != nil
}
