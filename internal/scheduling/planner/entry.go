package planner

import (
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// An Entry is an ordinary job or a workflow's part, as the queue has it. Snapshots read
// its id, length, NotBefore, Needs and Nodes on other goroutines, so those never change.
type Entry struct {
	fairshare.Item[*Entry]
	NotBefore int64
	Needs     []plan.Need
	// oneNeed is the memory of most entries' Needs, which a pass then finds without a cache miss.
	oneNeed [1]plan.Need
	Nodes   int32
	// machines is what those count as against its owner.
	machines float32
	// padding is how many of Nodes it will not take.
	padding int32
	// Since is the version of the queue from which the entry has had its present place.
	Since uint64

	family *family
	// seat is nil unless its owner has a cap.
	seat *seat
	// margins is nil if it has none.
	margins *Margins
	// part is nil for an ordinary job.
	part *part
	// replaces is set if any of its pieces replaces its lost nodes.
	replaces bool
	// Borrows is set, before Own, for a job that may have reservations' idle nodes.
	Borrows bool
	// Fenced is set, before Add, if NotBefore only waits out a silent machine.
	Fenced bool
	// While it is filed in the index, it is at slot in its band or, with none, among the others.
	// It is then counted if it is among the index's priorities.
	filed, counted bool
	slot           int32
	band           *band
	begin          timers.Timer
	// nearing ends its being deferred. Few entries have one.
	nearing *timers.Timer
}

// A Member is a user under an account, who owns entries and is charged for runs.
type Member = fairshare.Node[*Entry]

// Describe says what the entry needs: the pieces' nodes for length, of which limit counts
// against its owner. Any goroutine may call it.
func (e *Entry) Describe(cluster *site.Cluster, pieces []*tuttiv1.Piece, notBefore core.Time, limit, length time.Duration) {
	e.Value, e.NotBefore, e.Length, e.Needs = e, int64(notBefore), int64(length), e.oneNeed[:0]
	for _, piece := range pieces {
		e.Needs = append(e.Needs, plan.Need{Nodes: piece.Nodes, Classes: cluster.Matching(piece)})
		e.Nodes += piece.Nodes
		e.replaces = e.replaces || piece.OnNodeLoss == tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	}
	e.machines = float32(cluster.Machines(pieces))
	e.Cost, e.margins = fairshare.Cost(float64(e.machines), limit), stageIn(pieces)
}

// Pad has an entry of one piece, which has just been described, planned as if it were so many nodes wider.
func (e *Entry) Pad(nodes int32) {
	e.padding, e.Nodes, e.Needs[0].Nodes = nodes, e.Nodes+nodes, e.Nodes+nodes
}

// Asked is how many nodes the entry runs on.
func (e *Entry) Asked() int32 { return e.Nodes - e.padding }

// Limit is the entry's length, less all that the plan adds.
func (e *Entry) Limit() time.Duration {
	if e.part == nil {
		return time.Duration(e.Length-e.Margins().total()) - core.KillGrace
	}
	return time.Duration(e.part.spec.Limit)
}

// IsPart reports whether the entry belongs to a workflow.
func (e *Entry) IsPart() bool { return e.part != nil }

// Possible reports whether so many nodes of each class are enough for the entry.
func (e *Entry) Possible(capacity []int32) bool {
	return plan.Enough(e.Needs, capacity)
}

// StartFor converts the time from which the entry would take nodes to its start. A part's
// nodes are prepared first, and then armed unless they were free now.
func (e *Entry) StartFor(at, now int64) int64 {
	if e.part == nil {
		return at
	}
	switch spec := e.part.spec; {
	case at > now:
		at += e.Lead()
	case spec.Booked && spec.Priority == core.KeptPriority:
		// It was granted and has no other start, so it tries with whatever is left of its lead.
	default:
		at += int64(e.Margins().Lead)
	}
	return max(at, e.part.spec.Begin)
}
