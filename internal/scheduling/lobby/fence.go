package lobby

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A backup cannot say where its jobs ran after it was taken. So none of its scripts starts until the very machines
// that it knew have all been heard, which then tell what they run, or until any other has reached its fence.

// FenceKey names the RestoreFence row.
const FenceKey = core.Key(fenceTable)

// FencedReason is why such a job does not start.
const FencedReason = "it may be running on a machine that has not been heard since the restore, so it waits for that or for its fence"

type restoreFence struct {
	// row is nil if there is none.
	row   *rows.RestoreFence
	timer timers.Timer
	// unheard has the clusters that the parent waits for.
	unheard []int
	// reprieved has the jobs and arrays whose dependencies are to be looked at again once it is lifted.
	reprieved []uint64
}

func (f *restoreFence) load(value []byte) error {
	f.row = &rows.RestoreFence{}
	return proto.Unmarshal(value, f.row)
}

func (f *restoreFence) covers(id uint64) bool { return f.row != nil && id/core.MaxGroups <= f.row.Last }

// startFence counts from the start of each term, so that it needs no clock but this leader's.
func (l *Lobby) startFence() {
	f := &l.fence
	if f.row == nil {
		return
	}
	l.timers.Set(&f.timer, l.env.Now().Add(time.Duration(f.row.Span)), l.LiftFence)
	if l.group != core.ParentGroup {
		return
	}
	for _, cluster := range l.site.Clusters {
		f.unheard = append(f.unheard, cluster.Group)
	}
}

// RestartFence has a cluster's fence, if it stands, count its span from now.
func (l *Lobby) RestartFence() { l.startFence() }

// HasFence reports whether a restore's fence stands.
func (l *Lobby) HasFence() bool { return l.fence.row != nil }

// Predates reports whether a job may be from before the restore whose fence stands. Nothing tells for another scheduler's.
func (l *Lobby) Predates(id uint64) bool {
	return l.HasFence() && (core.GroupOf(id) != l.group || l.fence.covers(id))
}

// NoteDead takes an admin's word that some agents' machines run nothing.
func (l *Lobby) NoteDead(agents []int32) {
	if row := l.fence.row; row != nil {
		row.Dead = slices.Compact(slices.Sorted(slices.Values(append(row.Dead, agents...))))
		l.env.Put(FenceKey, row)
	}
}

// DeadSinceRestore returns those agents in order, while a fence stands.
func (l *Lobby) DeadSinceRestore() []int32 { return l.fence.row.GetDead() }

// LiftFence lets the backup's scripts start, and their dependents.
func (l *Lobby) LiftFence() {
	l.timers.Stop(&l.fence.timer)
	l.fence.row, l.fence.unheard = nil, nil
	l.env.Delete(FenceKey)
	if l.group != core.ParentGroup {
		l.host.Tell(core.ParentGroup, &wire.JobNews{Fenced: new(false)})
	}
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

// reprieve puts off the cancel of a job or array whose dependency has failed, and reports that, if it may be
// running all the same. It could have been given others after the backup, and only its machines would know.
func (l *Lobby) reprieve(id uint64) bool {
	mayRun := l.fence.covers(id) && l.mayHaveLostJobs()
	if mayRun {
		l.fence.reprieved = append(l.fence.reprieved, id)
	}
	return mayRun
}

func (l *Lobby) askOfFence(neighbour int) {
	if slices.Contains(l.fence.unheard, neighbour) {
		l.host.Tell(neighbour, &wire.JobNews{Fenced: new(true)})
	}
}

func (l *Lobby) hearOfFence(neighbour int, fenced bool) {
	switch f := &l.fence; {
	case fenced && f.row == nil:
		l.host.Tell(neighbour, &wire.JobNews{Fenced: new(false)})
	case !fenced && slices.Contains(f.unheard, neighbour):
		if f.unheard = slices.DeleteFunc(f.unheard, func(group int) bool { return group == neighbour }); len(f.unheard) == 0 {
			l.LiftFence()
		}
	}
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
// It need not if it ended with a run that was seen.
func (l *Lobby) fencesEnd(id uint64) bool {
	if !l.fence.covers(id) {
		return false
	}
	job := l.host.Archived(id)
	if job.GetStart() != 0 {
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

// Throttled reports whether a ticket, which may be nil, is that of a task whose array has a throttle.
func (l *Lobby) Throttled(t *rows.Ticket) bool {
	a := l.arrays[t.GetArray()]
	return a != nil && a.row.Throttle > 0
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
