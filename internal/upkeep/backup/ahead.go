package backup

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/parent"
)

// findEnded notes the jobs that are unfinished in their own scheduler's copy, though another no longer
// waits for them. Only copies of different moments have any.
func (b *Backup) findEnded() error {
	asked, unmet := map[uint64][]*tuttiv1.Dependency{}, map[uint64][]*tuttiv1.Dependency{}
	ran := map[uint64]bool{}
	for group := range len(b.Roster.Clusters) + 1 {
		read := child.WaitsOf
		if group == core.ParentGroup {
			read = parent.WaitsOf
		} else if b.Roster.Clusters[group-1].Nodes == "" { // A bridge has no jobs of its own.
			continue
		}
		err := b.read(group, func(batch []*wire.RowChange) (err error) {
			for i := 0; i < len(batch) && err == nil; i++ {
				var row lobby.Waits
				if row, err = read(core.Key(batch[i].Key), batch[i].Value); len(row.Asked) > 0 {
					asked[row.Job] = row.Asked
				}
				if row.Changed != nil {
					asked[row.Job] = row.Changed.After
				}
				if row.Unfinished {
					unmet[row.Job] = row.Unmet
				}
				if row.Ran {
					ran[row.Job] = true
				}
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	b.noteEnded(asked, unmet, ran)
	return nil
}

// noteEnded leaves out what an array awaits task by task.
func (b *Backup) noteEnded(asked, unmet map[uint64][]*tuttiv1.Dependency, ran map[uint64]bool) {
	b.ended = map[uint64]bool{}
	for job, all := range asked {
		waiting, live := unmet[job]
		if !live && !ran[job] {
			continue
		}
		for _, d := range all {
			_, unfinished := unmet[d.Job]
			if unfinished && d.Indices == "" && !slices.ContainsFunc(waiting, func(w *tuttiv1.Dependency) bool { return w.Job == d.Job }) {
				b.ended[d.Job] = true
			}
		}
	}
}
