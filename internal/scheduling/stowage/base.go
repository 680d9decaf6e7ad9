package stowage

import (
	"crypto/sha256"
	"errors"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

const (
	// A text of under leastBase bytes is kept as it is.
	leastBase = 128
	// A leader remembers basesOfUser bases of each user, and mostBases in all.
	basesOfUser = 16
	mostBases   = 50_000
	// Once the differences from a base add up to wear times its size, the next text becomes one too. So a
	// campaign that has drifted gets a nearer base, and one that has not pays a sixteenth more.
	wear = 16
)

// A base is what a leader remembers of one. Its text stays on disk.
type base struct {
	number uint64
	// uses is zero once it has been removed.
	uses   uint64
	digest [sha256.Size]byte
	sketch sketch
	spent  int
}

// pack returns what stands for a text, which becomes a base with the given number if none is like it.
func (s *Stowage) pack(user string, text []byte, number uint64) *rows.StowedText {
	packed := &rows.StowedText{Size: uint32(len(text))}
	if len(text) < leastBase {
		packed.Data = text
		return packed
	}
	if len(s.known) >= mostBases || len(s.recent) >= mostBases {
		clear(s.known)
		clear(s.recent)
	}
	recent := slices.DeleteFunc(s.recent[user], func(b *base) bool { return b.uses == 0 })
	var b *base
	if b, packed.Data = s.match(recent, text); b.uses == 0 {
		b.number, s.known[number] = number, b
		s.env.Put(core.NumberKey(baseTable, number), &rows.Base{Text: text})
	}
	packed.Base = b.number
	b.uses++
	s.env.Put(core.NumberKey(usesTable, b.number), &rows.BaseUses{Count: b.uses})

	recent = slices.Insert(slices.DeleteFunc(recent, func(other *base) bool { return other == b }), 0, b)
	if len(recent) > basesOfUser {
		delete(s.known, recent[basesOfUser].number)
	}
	s.recent[user] = recent[:min(len(recent), basesOfUser)]
	return packed
}

// match returns the base for a text, and its difference from that. One with no uses is the text itself.
func (s *Stowage) match(recent []*base, text []byte) (_ *base, difference []byte) {
	own := &base{digest: sha256.Sum256(text)}
	if i := slices.IndexFunc(recent, func(b *base) bool { return b.digest == own.digest }); i >= 0 {
		return recent[i], nil
	}
	own.sketch = sketchOf(text)
	nearest, likeness := own, leastLikeness-1
	for _, b := range recent {
		if alike := b.sketch.likeness(&own.sketch); alike > likeness {
			nearest, likeness = b, alike
		}
	}
	row := &rows.Base{}
	if nearest == own || nearest.spent > wear*len(text) || !s.env.Get(core.NumberKey(baseTable, nearest.number), row) {
		nearest.spent = 0
		return own, nil
	}
	difference, err := s.codec.subtract(row.Text, text)
	if err != nil {
		return own, nil
	}
	nearest.spent += len(difference)
	return nearest, difference
}

func (s *Stowage) unpack(packed *rows.StowedText) ([]byte, error) {
	row := &rows.Base{}
	switch {
	case packed.Base == 0:
		return packed.Data, nil
	case !s.env.Get(core.NumberKey(baseTable, packed.Base), row):
		return nil, errors.New("its base is missing")
	case len(packed.Data) == 0:
		return row.Text, nil
	}
	return s.codec.add(row.Text, packed.Data, int(packed.Size))
}

func (s *Stowage) release(number uint64) {
	key, uses := core.NumberKey(usesTable, number), &rows.BaseUses{}
	if number == 0 || !s.env.Get(key, uses) {
		return
	}
	uses.Count--
	if b := s.known[number]; b != nil {
		b.uses = uses.Count
	}
	if uses.Count > 0 {
		s.env.Put(key, uses)
		return
	}
	delete(s.known, number)
	s.env.Delete(key)
	s.env.Delete(core.NumberKey(baseTable, number))
}
