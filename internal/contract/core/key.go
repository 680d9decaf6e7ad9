package core

import "encoding/binary"

// A Key names a row. Its first byte is its table. Tables 'a' to 'z' are live: a
// new leader loads them. Tables 'A' to 'Z' are archives, which stay on disk and
// are read by key.
type Key string

// NumberKey returns a key that sorts by its numbers.
func NumberKey(table byte, numbers ...uint64) Key {
	key := append(make([]byte, 0, 32), table)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return Key(key)
}

// TextKey returns a key that differs whenever any of its words does.
func TextKey(table byte, words ...string) Key {
	key := append(make([]byte, 0, 64), table)
	for _, word := range words {
		key = append(binary.AppendUvarint(key, uint64(len(word))), word...)
	}
	return Key(key)
}

// Table returns the key's table.
func (k Key) Table() byte { return k[0] }

// Number returns the first of the numbers that NumberKey was given.
func (k Key) Number() uint64 { return binary.BigEndian.Uint64([]byte(k[1:])) }

// Live reports whether a new leader loads the row.
func (k Key) Live() bool { return k[0] >= 'a' }

// MaxGroups bounds group numbers, which are the last digits of job ids.
const MaxGroups = 1000

// FrontWorkflows is how many of each cluster's waiting workflows the parent compares the ranks of.
const FrontWorkflows = 256

// JobID returns the id of a group's nth job, counting from 1.
func JobID(group int, n uint64) uint64 { return n*MaxGroups + uint64(group) }

// GroupOf returns the group that owns a job.
func GroupOf(id uint64) int { return int(id % MaxGroups) }
