package history

import (
	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// blockNumbers is how many job numbers share a row of endings.
const blockNumbers = 1024

// A look at old jobs ends after lookRows of them, or lookBytes.
const (
	lookRows  = 16_384
	lookBytes = 32 << 20
)

func endingsKey(id uint64) (_ core.Key, place uint64) {
	number := id / core.MaxGroups
	return core.NumberKey(endingTable, number/blockNumbers), number % blockNumbers
}

// Posted reports whether every finished job is in the ledger. Until then none may expire.
func (h *History) Posted() bool { return h.ledger().head.Unposted == nil }

// AnyExpired reports whether a job has ever expired here.
func (h *History) AnyExpired() bool { return h.ledger().head.ExpiredUntil != 0 }

// Older visits the jobs that were last charged before a time, from an id on, until visit returns false or it
// has read enough for one go. It returns the id from which to go on, or zero. It may run on any goroutine.
func (h *History) Older(archive core.Archive, cutoff core.Time, from uint64, visit func(job *tuttiv1.Summary, row []byte) (more bool, _ error)) (next uint64, _ error) {
	period := jobspec.Period{Until: cutoff.Seconds()}
	r, err := newReader(archive)
	if err != nil {
		return 0, err
	}
	last, err := r.highestIn(period)
	if err != nil {
		return 0, err
	}
	count, size, wanted := 0, 0, true
	err = scan(archive, h.table.Name, from, func(id uint64, value []byte) (bool, error) {
		if id/core.MaxGroups > last {
			return false, nil
		} else if !wanted || count == lookRows || size >= lookBytes {
			next = id
			return false, nil
		}
		count, size = count+1, size+len(value)
		job, err := h.table.Summarize(value)
		if err == nil && !jobspec.Underway(job.State) && period.Has(jobspec.LastCharged(job)) {
			wanted, err = visit(job, value)
		}
		return true, err
	})
	return next, err
}

// highestIn returns a job number above which none has a posting in a period.
func (r *reader) highestIn(period jobspec.Period) (highest uint64, _ error) {
	err := r.walk(func(level int, sheet *rows.Sheet) uint64 {
		switch {
		case !overlaps(sheet, period):
		case level > 0 && !period.Has(sheet.Last):
			return 1<<sumSheets - 1
		default:
			highest = max(highest, sheet.HighestJob)
		}
		return 0
	})
	return highest, err
}

// Expire removes the rows of jobs, and keeps their final states, as it does those of arrays. None was charged after until.
func (h *History) Expire(jobs []*tuttiv1.Expired, until float64) {
	blocks := map[core.Key]*rows.Endings{}
	for _, job := range jobs {
		key, place := endingsKey(job.Id)
		if blocks[key] == nil {
			blocks[key] = &rows.Endings{States: make([]byte, blockNumbers)}
			h.env.Get(key, blocks[key])
			h.env.Put(key, blocks[key])
		}
		blocks[key].States[place] = byte(job.State)
		h.env.Delete(core.NumberKey(h.table.Name, job.Id))
	}
	if l := h.ledger(); until > l.head.ExpiredUntil {
		l.head.ExpiredUntil = until
		l.saveHead()
	}
}

// Expired returns what is known of a job or an array that has expired, or nil for any other id.
func (h *History) Expired(id uint64) *tuttiv1.Expired {
	block := &rows.Endings{}
	if key, _ := endingsKey(id); h.AnyExpired() {
		h.env.Get(key, block)
	}
	return h.endingIn(block, id)
}

// ExpiredAmong is Expired for many ids, on any goroutine.
func (h *History) ExpiredAmong(archive core.Archive, ids []uint64) (jobs []*tuttiv1.Expired, _ error) {
	var block *rows.Endings
	var read core.Key
	for _, id := range ids {
		if key, _ := endingsKey(id); key != read {
			block, read = &rows.Endings{}, key
			if err := find(archive, key, block); err != nil {
				return nil, err
			}
		}
		if job := h.endingIn(block, id); job != nil {
			jobs = append(jobs, job)
		}
	}
	return jobs, nil
}

func (h *History) endingIn(block *rows.Endings, id uint64) *tuttiv1.Expired {
	if _, place := endingsKey(id); core.GroupOf(id) == h.group && block.States != nil && block.States[place] != 0 {
		return &tuttiv1.Expired{Id: id, State: tuttiv1.State(block.States[place])}
	}
	return nil
}

// indicesKey sorts just after the block that has the array's ending.
func indicesKey(id uint64) core.Key {
	return core.NumberKey(endingTable, id/core.MaxGroups/blockNumbers, id)
}

// KeepIndices saves those of an array that expires. Any other job has none.
func (h *History) KeepIndices(id uint64, indices string) {
	if indices != "" {
		h.env.Put(indicesKey(id), &tuttiv1.Array{Indices: indices})
	}
}

// Indices returns what KeepIndices saved.
func (h *History) Indices(id uint64) string {
	array := &tuttiv1.Array{}
	h.env.Get(indicesKey(id), array)
	return array.Indices
}
