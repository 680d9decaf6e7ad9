package bridge

import "tutti/internal/contract/wire"

func (b *book) Describe(remnant *wire.Remnant) {
	if h := b.find(remnant.Job, remnant.Attempt); h != nil {
		remnant.Part, remnant.Tasks = h.row.Part, h.row.Tasks
	}
}
