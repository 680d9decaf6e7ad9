package watchdog

import (
	"fmt"
	"os"
	"slices"

	"tutti/internal/contract/wire"
)

// What a script's tunnels have yet to deliver is kept in its folder, as files that are empty, so that a full disk takes them.
const (
	// uncountedFile becomes countedFile once the tunnels have taken the script's last connection. A script of format 7 has neither.
	uncountedFile, countedFile = "uncounted", "counted"
	// These are followed by a far piece's number.
	owedPrefix, lostPrefix = "owed-", "lost-"
)

// A debtRecord implements tunnel.Record. Its changes fail only once the folder has gone, with the script's end.
type debtRecord struct{ folder folder }

func (f folder) mark(name string) error { return os.WriteFile(f.path(name), nil, 0o600) }

func (r debtRecord) Owe(far int32, owed bool) {
	if name := fmt.Sprint(owedPrefix, far); owed {
		_ = r.folder.mark(name)
	} else {
		_ = os.Remove(r.folder.path(name))
	}
}

func (r debtRecord) Lose(far int32) { _ = r.folder.mark(fmt.Sprint(lostPrefix, far)) }

func (r debtRecord) Counted() {
	_ = os.Rename(r.folder.path(uncountedFile), r.folder.path(countedFile))
}

func (r debtRecord) Stopped() bool {
	state := r.folder.report(0).State
	byItself := !state.Killed && (state.Outcome == wire.Outcome_OUTCOME_COMPLETED || state.Outcome == wire.Outcome_OUTCOME_FAILED)
	return state.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED && !byItself
}

// writeOff follows the death of the process that had the tunnels.
func (r debtRecord) writeOff() {
	for _, far := range r.list(owedPrefix) {
		r.Lose(far)
		r.Owe(far, false)
	}
}

func (r debtRecord) list(prefix string) (pieces []int32) {
	entries, _ := os.ReadDir(string(r.folder))
	for _, entry := range entries {
		var far int32
		if _, err := fmt.Sscanf(entry.Name(), prefix+"%d", &far); err == nil {
			pieces = append(pieces, far)
		}
	}
	return pieces
}

// marked returns the far pieces that lack some of what the script is known to have let go of.
func (r debtRecord) marked() []int32 {
	pieces := append(r.list(owedPrefix), r.list(lostPrefix)...) // A loss is marked before its debt is removed.
	slices.Sort(pieces)
	return slices.Compact(pieces)
}

// undelivered returns the far pieces that may lack some of what an ended script wrote, and whether any of that may yet arrive.
func (w *handle) undelivered() (pieces []int32, pending bool) {
	if !w.folder.has(countedFile) {
		return farPieces(w.spec.Order), true
	}
	r := debtRecord{w.folder}
	pending = r.list(owedPrefix) != nil
	return r.marked(), pending
}

// Undelivered is for a process that carries its scripts' tunnels itself, after DrainTunnels.
func (s *Scripts) Undelivered(share uint64) []int32 {
	pieces, _ := s.handles[share].undelivered()
	return pieces
}
