package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"tutti/internal/contract/wire"
)

// What a script's tunnels have yet to deliver is kept in its folder, in the names of empty files. Those are made
// before the script starts, and are then only renamed, which needs neither room nor an inode.
const (
	// uncountedFile becomes countedFile once the tunnels have taken the script's last connection.
	// Either becomes unreliableFile, for good, if a change could not be recorded.
	uncountedFile, countedFile, unreliableFile = "uncounted", "counted", "unreliable"
	// Each far piece has one file of each pair, which ends in its number.
	paidPrefix, owedPrefix  = "paid-", "owed-"
	wholePrefix, lostPrefix = "whole-", "lost-"
)

// A debtRecord implements tunnel.Record.
type debtRecord struct{ folder folder }

// create is for a script with those far pieces, if there are any.
func (r debtRecord) create(far []int32) (err error) {
	if far == nil {
		return nil
	}
	names := []string{uncountedFile}
	for _, piece := range far {
		names = append(names, fmt.Sprint(paidPrefix, piece), fmt.Sprint(wholePrefix, piece))
	}
	for _, name := range names {
		err = cmp.Or(err, os.WriteFile(r.folder.path(name), nil, 0o600))
	}
	return err
}

func (r debtRecord) rename(from, to string) bool {
	return os.Rename(r.folder.path(from), r.folder.path(to)) == nil || r.folder.has(to)
}

func (r debtRecord) change(far int32, from, to string) {
	if !r.rename(fmt.Sprint(from, far), fmt.Sprint(to, far)) && !r.rename(uncountedFile, unreliableFile) {
		r.rename(countedFile, unreliableFile)
	}
}

func (r debtRecord) Owe(far int32, owed bool) {
	if owed {
		r.change(far, paidPrefix, owedPrefix)
	} else {
		r.change(far, owedPrefix, paidPrefix)
	}
}

func (r debtRecord) Lose(far int32) { r.change(far, wholePrefix, lostPrefix) }

func (r debtRecord) Counted() { r.rename(uncountedFile, countedFile) }

func (r debtRecord) Stopped() bool {
	state := r.folder.report(0).State
	byItself := !state.Killed && (state.Outcome == wire.Outcome_OUTCOME_COMPLETED || state.Outcome == wire.Outcome_OUTCOME_FAILED)
	return state.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED && !byItself
}

// writeOff follows the death of the process that had the tunnels to some far pieces.
func (r debtRecord) writeOff(far []int32) {
	for _, piece := range r.mayHave(far, owedPrefix) {
		r.Lose(piece)
		r.Owe(piece, false)
	}
}

// mayHave leaves out only the far pieces that surely have no file with any of these prefixes. It looks in their order.
func (r debtRecord) mayHave(far []int32, prefixes ...string) (pieces []int32) {
	for _, piece := range far {
		if slices.ContainsFunc(prefixes, func(prefix string) bool {
			_, err := os.Lstat(r.folder.path(fmt.Sprint(prefix, piece)))
			return !errors.Is(err, fs.ErrNotExist)
		}) {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

// marked returns the far pieces that may lack some of what the script is known to have let go of.
func (r debtRecord) marked(far []int32) []int32 {
	if r.folder.has(unreliableFile) {
		return far
	}
	return r.mayHave(far, owedPrefix, lostPrefix) // A loss is marked before its debt is removed.
}

// undelivered returns the far pieces that may lack some of what an ended script wrote, and whether any of that may yet arrive.
func (w *handle) undelivered() (pieces []int32, pending bool) {
	r, far := debtRecord{w.folder}, farPieces(w.spec.Order)
	if !w.folder.has(countedFile) {
		return far, true
	}
	pending = r.mayHave(far, owedPrefix) != nil
	return r.marked(far), pending
}

// Undelivered is for a process that carries its scripts' tunnels itself, after DrainTunnels.
func (s *Scripts) Undelivered(share uint64) []int32 {
	pieces, _ := s.handles[share].undelivered()
	return pieces
}
