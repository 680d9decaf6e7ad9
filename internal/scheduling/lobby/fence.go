package lobby

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A backup cannot say where its jobs ran after it was taken. So none of a cluster's scripts starts, and none has ended for its
// dependents, until that cluster knows that nothing from before the restore is left.

// FenceKey names the RestoreFence row.
const FenceKey = core.Key(fenceTable)

// FencedReason is why such a job does not start.
const FencedReason = "it may be running on a machine that has not been heard since the restore, so it waits for that or for its fence"

type restoreFence struct {
	// row is nil if there is none.
	row *rows.RestoreFence
	// passes is counted from the start of each term, so that it needs no clock but this leader's.
	passes core.Time
	// reprieved has the jobs and arrays whose dependencies are to be looked at again once it is lifted.
	reprieved []uint64
}

func (f *restoreFence) load(value []byte) error {
	f.row = &rows.RestoreFence{}
	return proto.Unmarshal(value, f.row)
}

func (f *restoreFence) covers(id uint64) bool { return f.row != nil && id/core.MaxGroups <= f.row.Last }

func (l *Lobby) startFence() {
	row := l.fence.row
	switch {
	case row == nil:
		return
	case l.group == core.ParentGroup: // Formats 6 and 7 gave it one. It now goes by its clusters'.
		l.fence.row = nil
		l.env.Delete(FenceKey)
	case row.Since == 0:
		row.Since = int64(l.env.Now())
		l.env.Put(FenceKey, row)
	}
	l.fence.passes = l.env.Now().Add(time.Duration(row.Span))
}

// Fence returns the one that stands, or nil.
func (l *Lobby) Fence() *rows.RestoreFence { return l.fence.row }

// FenceHasPassed reports whether a script that this leader has not heard of is surely frozen.
func (l *Lobby) FenceHasPassed() bool { return l.env.Now() >= l.fence.passes }

// HasFence reports whether a restore's fence stands.
func (l *Lobby) HasFence() bool { return l.fence.row != nil }

// Predates reports whether a job may be from before the restore whose fence stands. Nothing tells for another scheduler's.
func (l *Lobby) Predates(id uint64) bool {
	return l.HasFence() && (core.GroupOf(id) != l.group || l.fence.covers(id))
}

// Knows reports whether there is any record of a job.
func (l *Lobby) Knows(id uint64) bool { return l.ownerOf(id) != "" }

// NoteDead takes an admin's word that some agents' machines run nothing.
func (l *Lobby) NoteDead(agents []int32) {
	if row := l.fence.row; row != nil {
		row.Dead = slices.Compact(slices.Sorted(slices.Values(append(row.Dead, agents...))))
		l.env.Put(FenceKey, row)
	}
}

// LiftFence lets the backup's scripts start, and their dependents.
func (l *Lobby) LiftFence() {
	l.fence.row = nil
	l.env.Delete(FenceKey)
	l.host.Tell(core.ParentGroup, &wire.JobNews{Fenced: new(false)})
	for _, id := range l.fence.reprieved {
		if a := l.arrays[id]; a != nil {
			l.awaitAll(id, a.row.After)
		} else if job, ok := l.changeable(id); ok {
			l.awaitAll(id, job.Ticket.GetAfter())
		}
	}
	l.fence.reprieved = nil
	l.host.Resume()
	l.Recheck()
}

// reprieve puts off the cancel of a job or array whose dependency has failed, and reports that, if it may have
// started all the same. It could have been given others after the backup, and only its machines would know.
func (l *Lobby) reprieve(id uint64) bool {
	mayRun := l.fence.covers(id) && l.host.RestoredAlone()
	if mayRun {
		l.fence.reprieved = append(l.fence.reprieved, id)
	}
	return mayRun
}

// BehindFence says why a restore's fence keeps a job from starting, or returns nothing.
func (l *Lobby) BehindFence(id uint64) string {
	if !l.fence.covers(id) {
		return ""
	}
	if job, _ := l.host.Live(id); job.Begun || !l.Scripted(job) {
		return ""
	}
	return FencedReason
}

// fencesEnd reports whether a job or array that is no longer live must go on keeping its dependents waiting.
// It need not if its run had ended by the backup.
func (l *Lobby) fencesEnd(id uint64) bool {
	if !l.HasFence() {
		return false
	}
	job := l.host.Archived(id)
	if !l.fence.covers(id) {
		return strings.HasPrefix(job.GetReason(), jobspec.SubmissionLost) // The backup lacks it, but it is as old as the others.
	}
	if job.GetStart() != 0 && int64(core.TimeOf(job.Recorded)) < l.fence.row.Since {
		return false
	}
	if a := l.find(cmp.Or(job.GetArrayId(), id)); a != nil {
		return HasScript(l.specOf(a))
	}
	return l.host.HadScript(id)
}

// tellEnd passes on the end of one of this scheduler's jobs or arrays, or leaves that to LiftFence.
func (l *Lobby) tellEnd(id uint64, state tuttiv1.State) {
	if !l.fencesEnd(id) {
		l.ended(id, state)
	}
}

// Scripted reports whether a job has a script, or its array has.
func (l *Lobby) Scripted(job Job) bool {
	if a := l.arrays[job.Ticket.GetArray()]; a != nil {
		return HasScript(l.specOf(a))
	}
	return job.Scripted
}

// HasScript reports whether any piece of a spec has one, in any of its forms.
func HasScript(spec *tuttiv1.JobSpec) bool { return slices.ContainsFunc(spec.Pieces, pieceHasScript) }

func pieceHasScript(piece *tuttiv1.Piece) bool {
	return piece.Script != nil || slices.ContainsFunc(piece.Or, pieceHasScript)
}
