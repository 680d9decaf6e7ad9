package child

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/planner"
)

// A hold with a lead is prepared before it is armed. Its nodes are named as its lead begins, and from then on it has left the
// queue, as an armed one has. It can still move, but only once all its pieces are ready, and then to any earlier time.

// renudge is how long a prepared hold waits to nudge again after the parent has asked in vain. It doubles.
const renudge = 250 * time.Millisecond

// nodesPerKeptSpare bounds the spares whose epilogs must wait, and which so stay idle for the whole run.
const nodesPerKeptSpare = 32

// keptSpares returns that bound for a piece. A narrow one has a spare too, if nothing else is queued or promised.
func (r *preparer) keptSpares(nodes int32) int32 {
	if r.planner.Tree.Len() > 0 {
		return nodes / nodesPerKeptSpare
	}
	return max(1, nodes/nodesPerKeptSpare)
}

// A script of over largeScript bytes goes to its node before the start, so that many such can have one start. If the
// hold has no lead, its nodes are named up to sendingTime early for that, as soon as they are idle. Until then one is earmarked.
const (
	largeScript = fleet.LargeScript
	sendingTime = 30 * time.Second
)

func isLarge(task *wire.Task) bool {
	return task.Script != nil && proto.Size(task.Script) > largeScript
}

// namedFrom returns when a placed hold first tries for its nodes.
func (h *hold) namedFrom() core.Time {
	from := core.Time(h.Committed().From)
	if claim := h.Row.Committed; claim.ClearBy != 0 && claim.Lead > 0 {
		return min(from, core.Time(claim.Placed)) // Its prologs begin as soon as its victims have gone.
	}
	if slices.ContainsFunc(h.Row.Tasks, isLarge) {
		return min(from, core.Time(h.Row.Committed.Start).Add(-sendingTime))
	}
	return from
}

// sendAhead is for a placed hold that cannot have its nodes yet.
func (b *book) sendAhead(h *hold) {
	start := core.Time(h.Row.Committed.Start)
	for i, task := range h.Row.Tasks {
		if !isLarge(task) {
			continue
		}
		var lots []int
		classes := b.preparer.cluster.Matching(h.Row.Part.Pieces[i])
		for lot, nodes := range h.Committed().Take {
			if nodes > 0 && slices.Contains(classes, int32(b.preparer.calendar.marks[lot].class)) {
				lots = append(lots, lot)
			}
		}
		b.fleet.SendAhead(h.runID(task), task.Script, start)
		b.fleet.Earmark(h.runID(task), lots, start)
	}
}

// needsPreparing is asked of a placed hold whose span has begun. That is too soon to arm one whose prolog has gone since.
func (b *book) needsPreparing(h *hold, now core.Time) bool {
	return b.planner.MarginsOf(&h.Hold).Lead > 0 || now < core.Time(h.Row.Committed.Start).Add(-core.ArmAhead)
}

// prepare names a placed hold's nodes.
func (b *book) prepare(h *hold, takes [][]int32, m planner.Margins) {
	row := h.Row
	b.stopWaiting(h)
	b.planner.Retire(&h.Hold)
	row.Phase, row.Berth, row.Spared = preparing, b.env.Random(), !row.Committed.NoSpare && m.Prolog > 0
	row.Committed.NoSpare = true // Its berths have them from here on.
	b.planner.Arm(&h.Hold)
	b.followBerths(h, takes)
	b.lay(h)
	b.layFallback(h)
	b.save(h)
	b.report(h)
}

// followBerths opens one for each piece. Under a new leader there are no takes.
func (b *book) followBerths(h *hold, takes [][]int32) {
	part := h.Row.Part
	if takes != nil {
		h.Row.StageInsCharged, h.Row.StageInsSpent = nil, nil
	}
	forEachTask := func(had []int64) []int64 { return append(had, make([]int64, max(0, len(h.Row.Tasks)-len(had)))...) }
	h.Row.StageInsCharged, h.Row.StageInsSpent = forEachTask(h.Row.StageInsCharged), forEachTask(h.Row.StageInsSpent)
	for i, task := range h.Row.Tasks {
		p := &preparation{id: h.Row.Berth + uint64(i)<<32, run: h.runID(task), piece: part.Pieces[i], owner: b.planner.Tree.Member(part.Account, part.User)}
		p.start, p.until, p.reviewed = core.Time(h.Row.Committed.Start), b.untilOf(h, i), func() { b.reviewHold(h) }
		p.promised, p.uncapped = true, part.Booked || part.WasBooked || part.Evicts
		if h.Row.Phase == preparing {
			if p.want = p.piece.Nodes; h.Row.Spared {
				p.spares = planner.SparesFor(p.want)
			}
			if b.preparer.times.waits(p.piece) {
				p.spares = min(p.spares, b.preparer.keptSpares(p.want))
			}
		}
		p.chargedBefore, p.stageSpent = core.Time(h.Row.StageInsCharged[i]), time.Duration(h.Row.StageInsSpent[i])
		p.charged = func(more float64) {
			if more > 0 {
				stageIn := h.stageInOf(task.Piece)
				stageIn.NodeSeconds = new(stageIn.GetNodeSeconds() + more)
			}
			h.Row.StageInsCharged[i], h.Row.StageInsSpent[i] = int64(b.env.Now()), int64(p.stageSpent)
			b.save(h)
		}
		var take []int32
		if takes != nil {
			take = takes[i]
		}
		h.preparations = append(h.preparations, p)
		if b.preparer.begin(p, task, take); isLarge(task) {
			b.fleet.SendAhead(p.run, task.Script, p.start)
		}
	}
}

func (h *hold) stageInOf(piece int32) *wire.RunStatus {
	i := slices.IndexFunc(h.Row.StageIns, func(s *wire.RunStatus) bool { return s.Piece == piece })
	if i < 0 {
		i, h.Row.StageIns = len(h.Row.StageIns), append(h.Row.StageIns, &wire.RunStatus{Piece: piece})
	}
	return h.Row.StageIns[i]
}

// limitOf returns the limit of the part's piece at some place.
func (h *hold) limitOf(i int) int64 {
	if limits := h.Row.Part.Limits; len(limits) > 0 {
		return limits[i]
	}
	return h.Row.Part.Limit
}

// untilOf returns when the plan has that piece's nodes back.
func (b *book) untilOf(h *hold, i int) core.Time {
	if b.preparer.times.waits(h.Row.Part.Pieces[i]) {
		return core.Time(h.Committed().Until)
	}
	return core.Time(h.Committed().Until - (h.Row.Part.Limit - h.limitOf(i)))
}

// layBerths makes the preparations and the timer agree with the committed claim.
func (b *book) layBerths(h *hold) {
	start := core.Time(h.Row.Committed.Start)
	for i, p := range h.preparations {
		p.start, p.until = start, b.untilOf(h, i)
		b.preparer.stir(p)
	}
	b.timers.Set(&h.arm, start.Add(-core.ArmAhead), func() { h.inLine = b.arming.PushBack(h) })
}

func (h *hold) everyBerth(test func(*preparation) bool) bool {
	return !slices.ContainsFunc(h.preparations, func(p *preparation) bool { return !test(p) })
}

func (b *book) reviewHold(h *hold) {
	if h.Row.Phase != preparing {
		return
	}
	if i := slices.IndexFunc(h.preparations, func(p *preparation) bool { return p.berth.Trouble != "" }); i >= 0 {
		h.Row.Fatal = true
		proto.Merge(h.stageInOf(h.preparations[i].run.Piece), h.preparations[i].berth.Failure)
		b.giveUp(h, agent.StageFailed+" "+h.preparations[i].berth.Trouble)
		return
	}
	for _, p := range h.preparations {
		if why := b.fleet.Culprit(p.berth, p.piece, p.want); why != "" {
			h.Row.Fatal = true
			b.giveUp(h, why)
			return
		}
	}
	if progress := h.progress(); progress != h.toldProgress {
		h.toldProgress = progress
		b.report(h)
	}
	if b.mayComeEarlier(h) && !h.nudging.Pending() {
		b.nudge(h, 0)
	}
}

// progress is the hold's phase in a user's words, from when it has nodes until it has had go.
func (h *hold) progress() string {
	switch {
	case h.Row.Phase == armed:
		return "armed"
	case h.Row.Phase == placed && h.Row.Emptied > 0:
		return "preempting"
	case h.Row.Phase != preparing:
		return ""
	case h.everyBerth((*preparation).ready):
		return "prepared"
	case h.everyBerth(func(p *preparation) bool { return p.census.Passed >= p.want }):
		return "staging in"
	}
	return "running prologs"
}

// earliest returns the first start that a prepared hold could take.
func (b *book) earliest(h *hold) int64 { return max(int64(b.env.Now()), h.Row.Part.Begin) }

func (b *book) mayComeEarlier(h *hold) bool {
	row := h.Row
	done := (*preparation).safe
	if row.Part.Evicts {
		done = (*preparation).ready // A spare that was named late would cost it most of another prolog.
	}
	if row.Phase != preparing || row.Part.FixedStart || !h.everyBerth(done) {
		return false
	}
	return time.Duration(row.Committed.Start-b.earliest(h)) >= core.MoveGain(core.Time(row.Committed.Start).Sub(b.env.Now()))
}

// nudge goes on for as long as the hold could come earlier, since a session or a round may come to nothing.
func (b *book) nudge(h *hold, after time.Duration) {
	b.timers.Set(&h.nudging, b.env.Now().Add(after), func() {
		if b.mayComeEarlier(h) {
			b.link.Send(&wire.ToParent{Body: &wire.ToParent_Nudge{Nudge: &wire.Nudge{Job: h.id.Job, Revision: h.Row.Committed.Revision}}})
			b.nudge(h, core.MoveGain(0))
		}
	})
}

// quotePrepared answers an Ask about a hold that is being prepared, and returns nil for any other.
func (b *book) quotePrepared(m *wire.Ask) *wire.Quote {
	room := b.planner.ArmedFor(m.Part.Job)
	if room == nil || room.Row.Phase != preparing || m.Dry {
		return nil
	}
	h, q := b.of(room), &wire.Quote{Id: m.Id, Job: m.Part.Job, Reason: preparingReason}
	if !b.mayComeEarlier(h) || h.Row.Tentative != nil {
		return q
	}
	h.askedInVain = min(max(2*h.askedInVain, renudge), core.MoveGain(0))
	b.nudge(h, h.askedInVain)
	q.Turn, q.Estimate, q.KeptUntil, q.Reason = true, b.earliest(h), h.Row.Committed.Start, ""
	q.From, q.Room = []int64{q.Estimate}, []int32{math.MaxInt32 / 2}
	q.Growth = []*wire.Growth{{From: q.Estimate, Nodes: make([]int32, len(h.preparations))}}
	return q
}

// claimEarlier returns the claim for a prepared hold's move, or nil. It has its nodes already.
func (b *book) claimEarlier(h *hold, m *wire.Hold) *planner.Claim {
	if !h.everyBerth((*preparation).ready) || m.Part.Way != h.Row.Part.Way {
		return nil
	}
	claim := proto.CloneOf(h.Row.Committed)
	claim.Start, claim.Lead = m.Start, max(0, claim.Lead-(claim.Start-m.Start))
	return claim
}

// tooLateToPrepare reports whether a new attempt's prologs could not be counted on to end by its start.
func (b *book) tooLateToPrepare(m *wire.Hold) bool {
	return slices.ContainsFunc(m.Part.Pieces, func(piece *tuttiv1.Piece) bool {
		takes := b.preparer.longestProlog(piece)
		return takes > 0 && core.Time(m.Start) < b.env.Now().Add(takes)
	})
}

// preparedNodes is nodesToArm for a hold that is being prepared.
func (b *book) preparedNodes(h *hold, now core.Time) (takes [][]int32) {
	if !h.everyBerth(func(p *preparation) bool { return p.ready() && !p.isStirred }) {
		return nil
	}
	var own []planner.Span
	for _, p := range h.preparations {
		takes, own = append(takes, p.census.Own), append(own, planner.Span{Until: int64(p.until), Take: p.census.Own})
	}
	if b.planner.RobsAnother(&h.Hold, own, int64(now)) {
		return nil
	}
	return takes
}

// whyUnprepared explains a start that has passed. If no prolog has ended at all, they take longer than they did.
func (b *book) whyUnprepared(h *hold) string {
	for _, p := range h.preparations {
		if c := p.census; !p.ready() && c.Passed == 0 && c.Pending+c.Overdue >= p.want {
			b.preparer.times.distrust(b.preparer.cluster.Matching(p.piece))
			return "its prologs had not ended at the start time"
		}
	}
	return "too few of its nodes were prepared at the start time"
}

// closeBerths dismisses the spares of the pieces that have started or ended, and all of a hold that is given up.
func (b *book) closeBerths(h *hold) {
	over := func(run *fleet.Run) bool { return run.Status.GetStarted() != 0 || run.Status.GetOutcome() != 0 }
	for i, p := range h.preparations {
		if i < len(h.runs) && over(h.runs[i]) || h.over() {
			b.preparer.end(p)
		}
	}
}
