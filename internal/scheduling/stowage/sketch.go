package stowage

import "encoding/binary"

// leastLikeness is that of two texts which share about two thirds.
const leastLikeness = len(sketch{}) / 2

// A sketch has, for each of some ranges of hashes, the highest that any eight bytes in a row of a text have.
// Two texts agree on about the same share of those as of all such runs of bytes.
type sketch [32]uint32

func sketchOf(text []byte) (s sketch) {
	for ; len(text) >= 8; text = text[1:] {
		hash := uint32(binary.LittleEndian.Uint64(text) * 0x9e3779b97f4a7c15 >> 32)
		s[hash>>27] = max(s[hash>>27], hash)
	}
	return s
}

func (s *sketch) likeness(other *sketch) (agreed int) {
	for i := range s {
		if s[i] == other[i] {
			agreed++
		}
	}
	return agreed
}
