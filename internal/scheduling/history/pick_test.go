package history

import (
	"errors"
	"math"
	"slices"
	"testing"

	"tutti/internal/contract/core"
)

// counted is an archive that counts the rows that are read.
type counted struct {
	core.Encoded
	read int
}

func (c *counted) Scan(from, before core.Key, visit func(key, value []byte) bool) error {
	return c.Encoded.Scan(from, before, func(key, value []byte) bool {
		c.read++
		return visit(key, value)
	})
}

func TestPickReadsLittleBesidesTheWantedRows(t *testing.T) {
	archive := &counted{Encoded: core.Encoded{core.NumberKey('T', 1001): nil}}
	for n := range uint64(1000) {
		archive.Encoded[core.NumberKey('S', core.JobID(1, n+1))] = nil
	}
	var got []uint64
	err := Pick(archive, 'S', []uint64{0, 1001, 1002, 3001, 500_001, 1_000_001, 1_001_001, math.MaxUint64}, func(id uint64, _ []byte) error {
		got = append(got, id)
		return nil
	})
	if err != nil || !slices.Equal(got, []uint64{1001, 3001, 500_001, 1_000_001}) || archive.read != 5 {
		t.Errorf("picked %v from %d rows: %v", got, archive.read, err)
	}
	damaged := errors.New("damaged")
	err = Pick(archive, 'S', []uint64{1001, 2001, 500_001}, func(id uint64, _ []byte) error { return map[uint64]error{1001: damaged}[id] })
	if !errors.Is(err, damaged) {
		t.Errorf("a damaged row gave %v", err)
	}
}
