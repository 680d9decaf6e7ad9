package child

import "tutti/internal/contract/wire"

func (b *book) Describe(remnant *wire.Remnant) {
	h := b.find(remnant.Job, remnant.Attempt)
	if h == nil {
		return
	}
	remnant.Part = h.Row.Part
	for _, run := range h.runs {
		remnant.Tasks = append(remnant.Tasks, run.Ordered())
	}
}

// RestoredAlone implements lobby.Seeker.
func (c host) RestoredAlone() bool { return c.state.RestoredAlone }

// Seeks implements lobby.Seeker. Nobody else has a cluster's jobs.
func (c host) Seeks(uint64) bool { return false }
