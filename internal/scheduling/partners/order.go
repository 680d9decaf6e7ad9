package partners

import (
	"hash/fnv"
	"math"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// OrderOf returns nil for a workflow that stays at home. Every cluster must sort any two workflows alike, or their
// joint starts push each other for ever.
func (d *Desk) OrderOf(job uint64, spec *tuttiv1.JobSpec, submitted core.Time) *wire.SharedOrder {
	if len(d.partners) == 0 || !jobspec.Crosses(spec.Pieces) {
		return nil
	}
	name := fnv.New32a()
	name.Write([]byte(d.site.Name))
	order := &wire.SharedOrder{MostPriority: math.MaxInt64, TieBreak: core.TieBreak(submitted, job, name.Sum32())}
	order.Since = uint64(max(submitted, core.TimeOf(spec.Begin)))
	for option := range jobspec.EveryOption(spec.Pieces) {
		if r := d.byName[option.Cluster]; r != nil && !spec.Urgent {
			order.MostPriority = min(order.MostPriority, int64(r.row.Terms.GetPriority()))
		}
	}
	return order
}
