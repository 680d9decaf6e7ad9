package core

import (
	"maps"
	"slices"
)

// An Archive is a scheduler's archived rows at one moment.
type Archive interface {
	// Scan visits the rows with keys in [from, before) in order, until visit returns
	// false. The arguments of visit are good only until it returns.
	Scan(from, before Key, visit func(key, value []byte) bool) error
}

// Encoded is an Archive in memory.
type Encoded map[Key][]byte

// Scan implements Archive.
func (e Encoded) Scan(from, before Key, visit func(key, value []byte) bool) error {
	for _, key := range slices.Sorted(maps.Keys(e)) {
		if from <= key && key < before && !visit([]byte(key), e[key]) {
			break
		}
	}
	return nil
}
