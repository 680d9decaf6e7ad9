package bridge

import "tutti/internal/contract/wire"

func (b *book) Describe(remnant *wire.Remnant) {
	if h := b.find(remnant.Job, remnant.Attempt); h != nil {
		if remnant.Part = h.row.Part; len(h.row.Tasks) > 0 {
			remnant.Name = h.row.Tasks[0].Name
		}
	}
}
