package bridge

import "tutti/internal/contract/wire"

// Copy has the bridge's machine carry out an order, so that it needs no job of Slurm's.
func (b *book) Copy(m *wire.CopyOrder) {
	machine := b.machine
	if machine == nil {
		return
	}
	var report *wire.CopyReport
	b.env.Background(func() { report = machine.Copy(m) }, func() {
		if report != nil && !m.Stop {
			b.link.Send(&wire.ToParent{Body: &wire.ToParent_Copied{Copied: report}})
		}
	})
}
