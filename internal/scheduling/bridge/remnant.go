package bridge

import (
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func (b *book) Describe(remnant *wire.Remnant) {
	h := b.find(remnant.Job, remnant.Attempt)
	if h == nil {
		return
	}
	remnant.Part = h.row.Part
	for _, task := range h.row.Tasks {
		remnant.Tasks = append(remnant.Tasks, jobspec.AsRemnant(task, task.Script))
	}
}
