package child

import "tutti/internal/contract/wire"

// Cues passes the parent's orders for single pieces on to their runs.
func (b *book) Cues(m *wire.Cues) {
	if h := b.find(m.Job, m.Attempt); h != nil {
		for _, run := range h.runs {
			b.fleet.Cue(run.ID, m)
		}
	}
}
