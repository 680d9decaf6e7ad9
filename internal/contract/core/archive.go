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
	// Find calls use with a row's value, if there is one, and returns its error. The same holds
	// for that value. Neither visit nor use may call the archive.
	Find(key Key, use func(value []byte) error) error
}

// Encoded is an Archive in memory.
type Encoded map[Key][]byte

// Scan implements Archive.
func (e Encoded) Scan(from, before Key, visit func(key, value []byte) bool) error {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(e)), func(key Key) bool { return key < from || key >= before }) //nolint:gocritic // sorted next
	slices.Sort(keys)
	for _, key := range keys {
		if !visit([]byte(key), e[key]) {
			break
		}
	}
	return nil
}

// Find implements Archive.
func (e Encoded) Find(key Key, use func(value []byte) error) error {
	if value, found := e[key]; found {
		return use(value)
	}
	return nil
}
