package history

import (
	"maps"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// A batch posts at most upgradeJobs of the jobs that are older than the ledger, or upgradeBytes of them.
const (
	upgradeJobs  = 16 * pagePostings
	upgradeBytes = 32 << 20
)

// Start takes the last id that the scheduler has given out. It begins or resumes the posting of old jobs.
func (h *History) Start(lastID uint64) {
	if head := h.ledger().head; lastID < core.MaxGroups {
		head.Unposted = nil
	} else if head.Unposted != nil {
		h.postOldJobs()
	}
}

func (h *History) postOldJobs() {
	l, jobs := h.ledger(), map[uint64]*tuttiv1.Summary{}
	from, next, size := *l.head.Unposted, uint64(noJob), 0
	var err error
	clear(h.overtaken)
	h.env.Browse(func(archive core.Archive) {
		err = scan(archive, h.table.Name, from, func(id uint64, value []byte) (_ bool, err error) {
			if len(jobs) == upgradeJobs || size >= upgradeBytes {
				next = id
				return false, nil
			}
			size += len(value)
			jobs[id], err = h.table.Summarize(value)
			return true, err
		})
	}, func() {
		h.unreadable = err
		if err != nil {
			return
		}
		maps.Copy(jobs, h.overtaken)
		var postings []*rows.Posting
		for _, id := range slices.Sorted(maps.Keys(jobs)) {
			if id < next {
				postings = append(postings, l.postings(jobs[id], jobspec.Charges(jobs[id]))...)
			}
		}
		l.post(postings)
		l.head.Unposted = nil
		l.saveHead()
		if next != noJob {
			l.head.Unposted = &next
			h.postOldJobs()
		}
	})
}
