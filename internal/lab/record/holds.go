package record

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A part is one attempt's share of one cluster.
type part struct {
	job     uint64
	attempt uint32
	group   int32
}

// holds keeps the first witness of each step in each revision's life.
func (f *finisher) holds(seen []*wire.Witness, shares []*share) (lines []Hold) {
	type revision struct {
		part
		number uint32
	}
	index := map[revision]int{}
	var parts []part
	for _, w := range seen {
		if w.Kind < wire.Witness_KIND_HOLD_PLACED || w.Kind > wire.Witness_KIND_HOLD_RELEASED {
			continue
		}
		key, at := revision{part{w.Job, w.Attempt, w.Group}, w.Revision}, f.seconds(core.Time(w.At))
		i, ok := index[key]
		if !ok {
			i, index[key] = len(lines), len(lines)
			parts = append(parts, key.part)
			lines = append(lines, Hold{
				ID: f.id(w.Job), Attempt: w.Attempt, Cluster: f.cluster(w.Group), Revision: w.Revision,
				Placed: at, From: at, Until: at,
			})
		}
		f.note(&lines[i], w, at)
	}

	started := map[part]core.Time{}
	for _, s := range shares {
		if _, ok := started[s.part]; !ok {
			started[s.part] = s.start
		}
	}
	for i := range lines {
		h := &lines[i]
		if start, ok := started[parts[i]]; ok && h.Armed != nil && (h.Released == nil || *h.Released > f.seconds(start)) {
			h.Released = new(max(f.seconds(start), *h.Armed))
		}
	}
	return lines
}

func (f *finisher) note(h *Hold, w *wire.Witness, at float64) {
	if h.Count == 0 && w.Count != 0 {
		h.Count, h.From, h.Until = w.Count, f.seconds(core.Time(w.From)), f.seconds(core.Time(w.Until))
	}
	switch {
	case w.Kind == wire.Witness_KIND_HOLD_COMMITTED && h.Committed == nil:
		h.Committed = &at
	case w.Kind == wire.Witness_KIND_HOLD_ARMED && h.Armed == nil:
		h.Armed, h.Nodes = &at, w.Nodes
	case w.Kind == wire.Witness_KIND_HOLD_ARMED:
		// A node that failed while arming was replaced.
		if w.Nodes != h.Nodes {
			h.Armed, h.Nodes = &at, w.Nodes
		}
	case w.Kind == wire.Witness_KIND_HOLD_RELEASED && h.Released == nil:
		h.Released, h.Reason = &at, w.Reason
	}
}
