package bridge

import (
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Places keeps where an attempt's pieces are, for its pilots. It is not saved, since each session repeats it.
func (b *book) Places(m *wire.Places) {
	if h := b.find(m.Job, m.Attempt); h != nil {
		h.places = jobspec.MergePlaces(h.places, m.Places...)
		b.wake(h)
	}
}
