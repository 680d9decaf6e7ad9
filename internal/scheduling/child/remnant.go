package child

import (
	"cmp"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func (b *book) Describe(remnant *wire.Remnant) {
	h := b.find(remnant.Job, remnant.Attempt)
	if h == nil {
		return
	}
	remnant.Part = h.Row.Part
	for i, run := range h.runs {
		task, scripted := run.Ordered()
		var script *tuttiv1.Script
		if scripted {
			script = &tuttiv1.Script{}
		}
		remnant.Tasks = append(remnant.Tasks, jobspec.AsRemnant(task, cmp.Or(h.Row.Tasks[i].Script, script)))
		remnant.Signals = append(remnant.Signals, cmp.Or(b.fleet.Signals(run.ID), &wire.Signals{}))
	}
}

// RestoredAlone implements lobby.Seeker.
func (c host) RestoredAlone() bool { return c.state.RestoredAlone }

// Seeks implements lobby.Seeker. Nobody else has a cluster's jobs.
func (c host) Seeks(uint64) bool { return false }
