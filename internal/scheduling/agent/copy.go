package agent

import "tutti/internal/contract/wire"

// A Copier is a machine's end of transfers. It ends each by itself once its order is no longer repeated.
type Copier interface {
	// Copy calls answer as part of a later batch.
	Copy(order *wire.CopyOrder, answer func(*wire.CopyReport))
}

// SetCopier comes before any session.
func (a *Agent) SetCopier(c Copier) { a.copier = c }

func (a *Agent) copy(order *wire.CopyOrder) {
	if a.copier == nil {
		return
	}
	a.copier.Copy(order, func(report *wire.CopyReport) {
		if !order.Stop {
			a.send(&wire.FromAgent{Copied: report})
		}
	})
}
