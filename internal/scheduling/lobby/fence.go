package lobby

import (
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
}

func (f *restoreFence) load(value []byte) error {
	f.row = &rows.RestoreFence{}
	return proto.Unmarshal(value, f.row)
}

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

// HasFence reports whether a restore's fence stands.
func (l *Lobby) HasFence() bool { return l.fence.row != nil }

// LiftFence lets the backup's scripts start.
func (l *Lobby) LiftFence() {
	l.timers.Stop(&l.fence.timer)
	l.fence.row, l.fence.unheard = nil, nil
	l.env.Delete(FenceKey)
	if l.group != core.ParentGroup {
		l.host.Tell(core.ParentGroup, &wire.JobNews{Fenced: new(false)})
	}
	l.host.Resume()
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
	if l.fence.row == nil || id/core.MaxGroups > l.fence.row.Last {
		return ""
	}
	if job, _ := l.host.Live(id); job.Begun || !l.Scripted(job) {
		return ""
	}
	return FencedReason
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
