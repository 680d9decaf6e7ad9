package child

import (
	"container/list"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/planner"
	"tutti/internal/scheduling/uplink"
)

// A hold's phases, which only ever go on:
//
//	placed ─> preparing ─> armed ─> going ─> spent ─────> ended
//	   └──────────┴──────────┴─────────────> abandoned ─────┘
//
// One that has no lead is not prepared.
const (
	placed    = rows.ChildHold_PHASE_PLACED
	preparing = rows.ChildHold_PHASE_PREPARING
	armed     = rows.ChildHold_PHASE_ARMED
	going     = rows.ChildHold_PHASE_GOING
	spent     = rows.ChildHold_PHASE_SPENT
	abandoned = rows.ChildHold_PHASE_ABANDONED
	ended     = rows.ChildHold_PHASE_ENDED
)

// A hold is one attempt of a workflow on this cluster, from its first tentative
// claim until the parent has heard of its end. Once it is armed, it has runs.
type hold struct {
	planner.Hold
	id uplink.Attempt
	// weight is what it counts for in the book's.
	weight int

	lapse, arm, fallbackEnd, hearing timers.Timer

	// inLine is its place among those that are due to be armed, or nil.
	inLine *list.Element

	// preparations has one for each piece, if it has a lead. It nudges by itself while it is prepared.
	preparations []*preparation
	nudging      timers.Timer
	askedInVain  time.Duration
	toldProgress string

	runs []*fleet.Run
	// busy counts their nodes.
	busy int32
	// nodes is the host list that was last witnessed.
	nodes      string
	unreported bool
	// lingers is as in its reports.
	lingers bool
	// seenEnded is when this leader first found its epilogs waiting for the parent, and preemptedAt when it had it stopped for their nodes.
	seenEnded, preemptedAt core.Time
	// placeSettled is set once it has been decided whether the part waits again.
	placeSettled bool
	// presumed is set if, until then, it waits in case a machine has been lost.
	presumed bool
	// partnersInDoubt is the parent's word in this session.
	partnersInDoubt bool
}

// decodeHold reads a row of any format.
func decodeHold(value []byte) (*rows.ChildHold, error) {
	row := &rows.ChildHold{}
	err := proto.Unmarshal(value, row)
	switch {
	case row.OldEnded:
		row.Phase = ended
	case row.OldReleased && row.OldGoing:
		row.Phase = spent
	case row.OldReleased:
		row.Phase = abandoned
	case row.OldGoing:
		row.Phase = going
	case row.OldArmed:
		row.Phase = armed
	}
	row.OldArmed, row.OldGoing, row.OldReleased, row.OldEnded = false, false, false, false
	return row, err
}

func (h *hold) key() core.Key { return holdKey(h.id.Job, h.id.Number) }

func holdKey(job uint64, attempt uint32) core.Key {
	return core.NumberKey(tableHolds, job, uint64(attempt))
}

func (h *hold) runID(task *wire.Task) fleet.RunID {
	return fleet.RunID{Job: h.id.Job, Attempt: h.id.Number, Piece: task.Piece}
}

// released reports whether the hold has been given up, or has turned into runs.
func (h *hold) released() bool { return h.Row.Phase == spent || h.over() }

// over reports whether it has been given up, or its runs have ended.
func (h *hold) over() bool { return h.Row.Phase == abandoned || h.Row.Phase == ended }

// mayMove reports whether it has no runs yet, and has not been given up.
func (h *hold) mayMove() bool { return h.Row.Phase == placed || h.Row.Phase == preparing }

func (h *hold) anyRun(test func(*wire.RunStatus) bool) bool {
	return slices.ContainsFunc(h.runs, func(run *fleet.Run) bool { return test(run.Status) })
}

func (h *hold) describe() *wire.Report {
	row := h.Row
	r := &wire.Report{
		Job: h.id.Job, Attempt: h.id.Number, Reason: row.Reason, Room: row.Room, Fatal: row.Fatal, Progress: h.progress(), Start: row.Committed.GetStart(),
		Revision: row.Committed.GetRevision(), Tentative: row.Tentative.GetRevision(), Lasting: row.Tentative != nil, Emptied: row.Emptied, Payer: row.Payer,
		AfterEpilogs: row.AfterEpilogs,
	}
	switch {
	case row.Phase == ended:
		r.Phase, r.StageIns, r.Lingers = wire.Phase_PHASE_ENDED, row.StageIns, h.lingers
	case row.Phase == going || row.Phase == spent:
		r.Phase = wire.Phase_PHASE_GOING
	case row.Phase == armed && !slices.ContainsFunc(h.runs, func(run *fleet.Run) bool { return !run.Ready }):
		r.Phase = wire.Phase_PHASE_READY
	case row.Committed != nil:
		r.Phase = wire.Phase_PHASE_COMMITTED
	}
	for _, run := range h.runs {
		r.Pieces = append(r.Pieces, run.Status)
	}
	return r
}
