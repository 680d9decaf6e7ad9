package store

// recentBytes is how much of the log stays in memory once it is on disk.
const recentBytes = 2 << 20

// recentEntries is the end of the log. It includes every entry not yet on disk.
type recentEntries struct {
	entries []entry
	// unsaved counts the entries at the end that are in no write yet.
	unsaved int
}

func (r *recentEntries) add(e entry) {
	r.entries = append(r.entries, e)
	r.unsaved++
}

func (r *recentEntries) get(index uint64) (entry, bool) {
	if len(r.entries) == 0 || index < r.entries[0].GetIndex() {
		return entry{}, false
	}
	return r.entries[index-r.entries[0].GetIndex()], true
}

// truncate forgets the entries from an index on.
func (r *recentEntries) truncate(index uint64) {
	for len(r.entries) > 0 && r.entries[len(r.entries)-1].GetIndex() >= index {
		r.entries = r.entries[:len(r.entries)-1]
		r.unsaved = max(r.unsaved-1, 0)
	}
}

// trim forgets old entries. No write may be under way.
func (r *recentEntries) trim() {
	for len(r.entries) > r.unsaved && r.entries[len(r.entries)-1].offset-r.entries[0].offset > recentBytes {
		r.entries[0] = entry{}
		r.entries = r.entries[1:]
	}
}
