package transfers

import (
	"cmp"
	"hash/fnv"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Table has a row for each user and cluster, which says where the latest inputs went.
const Table = 'S'

// A row has so many folders, and an order names so many of them.
const mostRemembered, mostEarlier = 32, 4

func digest(path string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(path))
	return h.Sum64()
}

func (q *Queue) staged(t *Transfer) (core.Key, *rows.StagedFolders) {
	key, row := core.TextKey(Table, t.User, t.Far.Cluster), &rows.StagedFolders{}
	q.env.Get(key, row)
	return key, row
}

func (q *Queue) remember(t *Transfer) {
	if len(t.Paths) == 0 {
		return
	}
	// The name as it was typed may have a ~ or variables, which only its own job can expand.
	latest := &rows.StagedFolders_Folder{Dir: cmp.Or(t.Report.Folder, t.Far.Script.Dir), At: int64(q.env.Now())}
	if len(latest.Dir) > jobspec.MaxPath {
		return
	}
	for _, path := range t.Paths {
		latest.Paths = append(latest.Paths, digest(path))
	}
	key, row := q.staged(t)
	others := slices.DeleteFunc(row.Folders, func(f *rows.StagedFolders_Folder) bool {
		return f.Dir == latest.Dir && slices.Equal(f.Paths, latest.Paths)
	})
	row.Folders = append([]*rows.StagedFolders_Folder{latest}, others[:min(len(others), mostRemembered-1)]...)
	q.env.Put(key, row)
}

// recall returns other folders that have been sent some of a transfer's paths, and those paths that nothing has sent since it was submitted.
// The ends compare hashes, so a folder that is wrong costs only time.
func (q *Queue) recall(t *Transfer) (earlier, unsent []string) {
	_, row := q.staged(t)
	unsent = slices.Clone(t.Paths)
	for _, f := range row.Folders {
		has := func(path string) bool { return slices.Contains(f.Paths, digest(path)) }
		if len(earlier) < mostEarlier && f.Dir != t.Far.Script.Dir && !slices.Contains(earlier, f.Dir) && slices.ContainsFunc(t.Paths, has) {
			earlier = append(earlier, f.Dir)
		}
		if core.Time(f.At) >= t.Submitted {
			unsent = slices.DeleteFunc(unsent, has)
		}
	}
	return earlier, unsent
}
