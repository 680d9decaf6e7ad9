package stowage

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// A base is the text of the job that it is numbered after. Once that has been dropped it is an orphan, which must not stay on
// disk. So its heirs, the jobs that still need it, are packed anew. The youngest goes first, and brings the next base.

const (
	// textBits is how many of a base's number count the texts of its job.
	textBits = 16
	// One batch packs repackBytes anew, in which each job counts for jobBytes more.
	repackBytes = 2 << 20
	jobBytes    = 4 << 10
)

// textsOf yields a job's texts, with the number that each has as a base.
func textsOf(id uint64, scripts []*rows.StowedScripts_Script) func(func(uint64, *rows.StowedText) bool) {
	return func(yield func(uint64, *rows.StowedText) bool) {
		for i, script := range scripts {
			number := id/core.MaxGroups<<textBits + 2*uint64(i)
			if !yield(number+1, script.Env) || !yield(number+2, script.Rest) {
				return
			}
		}
	}
}

// An Estate is some orphans and their heirs.
type Estate struct {
	upTo uint64
	// orphans has how many of each one's uses are yet to be found.
	orphans map[uint64]uint64
	heirs   []uint64
}

// Estate returns one that has yet to be searched, or nil if there is surely no orphan.
func (s *Stowage) Estate() *Estate {
	if s.lastOrphan == 0 {
		return nil
	}
	return &Estate{upTo: s.lastOrphan, orphans: map[uint64]uint64{}}
}

// Search finds them in a group's rows. It runs on any goroutine.
func (e *Estate) Search(archive core.Archive, group int) error {
	if err := e.findOrphans(archive, group); err != nil || len(e.orphans) == 0 {
		return err
	}
	open := len(e.orphans)
	return archive.Scan(core.NumberKey(scriptTable), core.NumberKey(scriptTable+1), func(key, value []byte) bool {
		row, id, inherits := &rows.StowedScripts{}, core.Key(key).Number(), false
		_ = proto.Unmarshal(value, row) // What cannot be read needs no base.
		for _, text := range textsOf(id, row.Scripts) {
			if left := e.orphans[text.GetBase()]; left > 0 {
				if e.orphans[text.Base], inherits = left-1, true; left == 1 {
					open--
				}
			}
		}
		if inherits {
			e.heirs = append(e.heirs, id)
		}
		return open > 0
	})
}

func (e *Estate) findOrphans(archive core.Archive, group int) error {
	const page = 4096
	for from, more := uint64(0), true; more; {
		var bases [][2]uint64
		err := archive.Scan(core.NumberKey(usesTable, from), core.NumberKey(usesTable, e.upTo+1), func(key, value []byte) bool {
			uses := &rows.BaseUses{}
			_ = proto.Unmarshal(value, uses) // It then has none to find.
			bases = append(bases, [2]uint64{core.Key(key).Number(), uses.Count})
			return len(bases) < page
		})
		for i := 0; err == nil && i < len(bases); i++ {
			number, uses := bases[i][0], bases[i][1]
			err = archive.Find(core.NumberKey(scriptTable, core.JobID(group, number>>textBits)), func([]byte) error {
				uses = 0
				return nil
			})
			if from = number + 1; uses > 0 {
				e.orphans[number] = uses
			}
		}
		if more = len(bases) == page; err != nil {
			return err
		}
	}
	return nil
}

// Settle packs one batch's share of a searched estate's heirs, and reports whether that was the last. No job may be dropped meanwhile.
func (s *Stowage) Settle(e *Estate) (done bool) {
	bytes := 0
	for i, id := range slices.Backward(e.heirs) {
		if bytes >= repackBytes {
			return false
		}
		row := &rows.StowedScripts{Scripts: s.stowed(id)}
		for number, text := range textsOf(id, row.Scripts) {
			if _, orphan := e.orphans[text.Base]; orphan {
				s.repack(text, number)
				bytes += int(text.Size)
			}
		}
		s.env.Put(core.NumberKey(scriptTable, id), row)
		e.heirs, bytes = e.heirs[:i], bytes+jobBytes
	}
	s.lastOrphan = 0
	return true
}

func (s *Stowage) repack(text *rows.StowedText, number uint64) {
	whole, err := s.unpack(text)
	if err != nil {
		return // Its job says so when it runs.
	}
	// No user has such a name, and one orphan's heirs have one owner.
	packed := s.pack(fmt.Sprint("\x00", text.Base), whole, number)
	s.release(text.Base)
	text.Base, text.Data = packed.Base, packed.Data
}

// orphan keeps any new text from using a base, if that has outlived its job.
func (s *Stowage) orphan(number uint64) {
	if s.env.Get(core.NumberKey(usesTable, number), &rows.BaseUses{}) {
		s.lastOrphan = max(s.lastOrphan, number)
	}
	if b := s.known[number]; b != nil {
		b.uses = 0
		delete(s.known, number)
	}
}
