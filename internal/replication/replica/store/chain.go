package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes damage in its manifest for a torn end, and does not miss a log file
// that is gone. It then opens with the latest writes and without some earlier ones,
// and such a replica could be elected. So each write adds a numbered key, and
// deletes that of the write before: a gap leaves two.

func chainKey(number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{chainPrefix}, number)
}

// link makes a batch the next write.
func (s *Store) link(batch *pebble.Batch) {
	if s.writes > 0 {
		// A key is set only once, so the pair vanishes when it is flushed.
		s.Fail(batch.SingleDelete(chainKey(s.writes), nil))
	}
	if s.tally != nil {
		s.writes = max(s.writes, s.tallied)
	}
	s.writes++
	s.Fail(batch.Set(chainKey(s.writes), nil, nil))
}

// checkChain finds the last write, and refuses a folder that lacks an earlier one.
func (s *Store) checkChain() error {
	iter, err := s.db.NewIter(&pebble.IterOptions{LowerBound: []byte{chainPrefix}, UpperBound: []byte{chainPrefix + 1}})
	if err != nil {
		return err
	}
	ends := 0
	for iter.First(); iter.Valid(); iter.Next() {
		ends, s.writes = ends+1, binary.BigEndian.Uint64(iter.Key()[1:])
	}
	// A gap at the very start leaves one key, but takes the identity with it.
	named, err := read(s.db, []byte{identityKey}, func([]byte) error { return nil })
	s.Fail(errors.Join(err, iter.Close()))
	if s.Err() != nil {
		return s.Err()
	}
	if ends > 1 || !named && s.state.Last != nil {
		return s.Damaged()
	}
	return nil
}

// Damaged returns the refusal of a folder that has a gap.
func (s *Store) Damaged() error {
	return fmt.Errorf("the data in %s is damaged, and lacks some of what was saved. Stop the replica and empty that "+
		"folder, and the others will fill it. If there are no others, restore a backup", s.dir)
}
