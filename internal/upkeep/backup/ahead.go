package backup

import (
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/parent"
)

// An early is a job that no longer waits for another, though that one's copy shows it unfinished.
// A restore would run that one again, beside it or after it. Only copies of different moments make one.
type early struct{ job, awaited uint64 }

// earlyJobs compares the schedulers' copies.
func earlyJobs(s *site.Site, copies []copied) (map[early]bool, error) {
	asked, unmet := map[uint64][]*tuttiv1.Dependency{}, map[uint64][]*tuttiv1.Dependency{}
	ran := map[uint64]bool{}
	for group := range copies {
		read := child.WaitsOf
		if group == core.ParentGroup {
			read = parent.WaitsOf
		} else if s.Group(group).Slurm != nil {
			continue
		}
		err := receive(copies[group].reader(), func(batch []*wire.RowChange) (err error) {
			for i := 0; i < len(batch) && err == nil; i++ {
				var row lobby.Waits
				if row, err = read(core.Key(batch[i].Key), batch[i].Value); len(row.Asked) > 0 {
					asked[row.Job] = row.Asked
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
			return nil, err
		}
	}
	found := map[early]bool{}
	for job, all := range asked {
		waiting, live := unmet[job]
		if !live && !ran[job] {
			continue
		}
		for _, d := range all {
			_, unfinished := unmet[d.Job]
			if unfinished && !slices.ContainsFunc(waiting, func(w *tuttiv1.Dependency) bool { return w.Job == d.Job }) {
				found[early{job, d.Job}] = true
			}
		}
	}
	return found, nil
}
