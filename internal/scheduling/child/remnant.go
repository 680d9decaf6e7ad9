package child

import "tutti/internal/contract/wire"

func (b *book) Describe(remnant *wire.Remnant) {
	if h := b.find(remnant.Job, remnant.Attempt); h != nil {
		if remnant.Part = h.Row.Part; len(h.runs) > 0 {
			remnant.Name = h.runs[0].Name()
		}
	}
}
