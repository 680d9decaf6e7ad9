package bridge

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// Without a reservation, each pilot waits in Slurm's queue like any job of its owner's, and a running pilot is the hold.
// Until the parent agrees a start, a part's pilots belong to a hold with the attempt number 0, of which the parent
// knows nothing. The part has its turn once all are at their gates, and the parent's Hold then takes them over.
//
// A pilot that has waited at its gate in vain gives its nodes back. Its piece is then deferred: it has no job until its
// partners are expected within the time that it waited in the queue. journal/queued-pilots.md has the other designs.

const (
	// leastPatience is how long a pilot waits at its gate at first. Later ones wait for as long as their part has, up to max_idle.
	leastPatience = 2 * time.Minute
	// leastIdle is the shortest wait at the gate for which a job's limit must have room.
	leastIdle = 30 * time.Second
	// yieldAfter is how long a pilot may idle on nodes for which Slurm has planned an older workflow's.
	yieldAfter = time.Minute
	// A piece that is expected is deferred for at most longestDeferral times as long as its part had waited.
	longestDeferral = 4
	// maxQueued bounds the parts that have pilots in the queue.
	maxQueued = 512
)

// unprivileged reports whether the bridge has only a plain account. The site file says so until Slurm's driver has.
func (s *shared) unprivileged() bool {
	if s.view == nil {
		return !s.cluster.Slurm.Reserves()
	}
	return s.view.Unprivileged
}

// queued reports whether the hold has no reservation.
func (h *hold) queued() bool { return h.row.Queued != nil }

// unclaimed reports whether it is one of which the parent knows nothing.
func (h *hold) unclaimed() bool { return h.id.Number == 0 }

func workflowOf(spec *wire.Part) uint64 { return cmp.Or(spec.CandidateOf, spec.Job) }

// maxIdleOf returns the longest that one of a part's pilots may wait at its gate.
func maxIdleOf(spec *wire.Part) time.Duration {
	return cmp.Or(time.Duration(spec.MaxIdle), max(time.Hour, time.Duration(max(spec.Limit, spec.Longest))/4))
}

// sameJobs reports whether two parts call for the same pilots.
func sameJobs(a, b *wire.Part) bool {
	jobs := func(spec *wire.Part) *wire.Part {
		return &wire.Part{User: spec.User, Account: spec.Account, Limit: spec.Limit, Limits: spec.Limits, Grace: spec.Grace, Pieces: spec.Pieces, NoRequeue: spec.NoRequeue}
	}
	return proto.Equal(jobs(a), jobs(b))
}

// enqueue gives a part that Slurm would take its unclaimed hold, unless it has one or too many others do.
func (b *book) enqueue(spec *wire.Part) *hold {
	if h := b.find(spec.Job, 0); h != nil || b.unclaimed >= maxQueued || b.standing[workflowOf(spec)] != nil {
		return h
	}
	for _, h := range b.inOrder() {
		if h.row.Queued.GetWithdrawn() != 0 && workflowOf(h.row.Part) == workflowOf(spec) && h.suits(spec) {
			return b.reassign(h, spec, 0)
		}
	}
	row := &rows.BridgeHold{Part: spec, Phase: launched, Queued: &rows.BridgeHold_Queued{Since: int64(b.env.Now())}}
	for range spec.Pieces {
		row.Pieces = append(row.Pieces, &rows.BridgeHold_Piece{Token: b.newToken(), Status: &wire.RunStatus{}})
	}
	h := b.add(row)
	h.save()
	b.wake(h)
	return h
}

// respecify follows a change to a waiting part. Its pilots keep their places, unless they no longer suit it.
func (b *book) respecify(spec *wire.Part) {
	switch h := b.find(spec.Job, 0); {
	case h == nil || proto.Equal(h.row.Part, spec):
	case h.suits(spec):
		h.row.Part = spec
		h.save()
		b.wake(h)
	default:
		b.dequeue(spec.Job)
	}
}

func (h *hold) suits(spec *wire.Part) bool {
	return sameJobs(h.row.Part, spec) && spec.Begin <= max(h.row.Part.Begin, int64(h.env.Now()))
}

// dequeue takes a part's pilots out of Slurm, unless an attempt has them. They stay for a moment, since the parent
// renumbers a workflow's alternatives whenever it prefers another, and those are to keep their places.
func (b *book) dequeue(job uint64) {
	if h := b.find(job, 0); h != nil {
		spec := proto.CloneOf(h.row.Part)
		spec.Job, spec.CandidateOf = b.env.Random()|1<<63, workflowOf(spec)
		b.reassign(h, spec, b.env.Now())
	}
}

// reassign returns an unclaimed hold for a part, which has the pilots of another.
func (b *book) reassign(from *hold, spec *wire.Part, withdrawn core.Time) *hold {
	queued := &rows.BridgeHold_Queued{Since: from.row.Queued.Since, Withdrawn: int64(withdrawn)}
	h := b.handOver(from, &rows.BridgeHold{Part: spec, Phase: launched, Queued: queued, Reason: from.row.Reason})
	b.wake(h)
	return h
}

// claimPilots returns the hold for a first Hold, if a part's pilots are at their gates and can wait for its start. Otherwise it returns nil.
func (b *book) claimPilots(m *wire.Hold) *hold {
	for _, from := range b.inOrder() {
		if !from.unclaimed() || from.row.Queued.Withdrawn != 0 || workflowOf(from.row.Part) != m.Part.Job || !from.atGate() ||
			!sameJobs(from.row.Part, b.withoutGrowth(m.Part, from.row.Part)) || core.Time(m.Start) > from.latestStart() {
			continue
		}
		for i, p := range from.pieces {
			p.setTask(m.Tasks[i])
		}
		if !from.atGate() {
			b.wake(from) // The part has its turn again once its tasks have gone ahead.
			return nil
		}
		queued := &rows.BridgeHold_Queued{Since: from.row.Queued.Since, Waiting: from.row.Part}
		h := b.handOver(from, &rows.BridgeHold{Part: m.Part, Attempt: m.Attempt, Tasks: m.Tasks, Phase: launched, Queued: queued})
		for i, p := range h.pieces {
			p.row.Status.Piece, p.row.Status.Waiting = m.Tasks[i].Piece, m.Tasks[i].Waits
		}
		return h
	}
	return nil
}

// withoutGrowth returns a Hold's part with a waiting part's ranges, if it has the sizes that were offered for those.
func (b *book) withoutGrowth(held, waiting *wire.Part) *wire.Part {
	held = proto.CloneOf(held)
	for i, piece := range held.Pieces {
		if i < len(waiting.Pieces) && piece.Nodes == b.view.least(waiting.Pieces[i]) {
			piece.Nodes, piece.MaxNodes = waiting.Pieces[i].Nodes, waiting.Pieces[i].MaxNodes
		}
	}
	return held
}

// unclaim takes the place of remove for a first hold that has come to nothing. Its pilots wait on, if their part still does.
func (b *book) unclaim(h *hold) {
	spec := h.row.Queued.Waiting
	b.dequeue(spec.Job)
	b.reassign(h, spec, 0)
	if pt := b.line.parts[spec.Job]; pt != nil {
		b.respecify(pt.spec)
	} else {
		b.dequeue(spec.Job)
	}
}

// handOver replaces a hold by a new one with the same pilots.
func (b *book) handOver(from *hold, row *rows.BridgeHold) *hold {
	pieces, pieceRows := from.pieces, from.row.Pieces
	from.pieces, from.row.Pieces = nil, nil
	b.remove(from)
	h := b.add(row)
	h.pieces, row.Pieces = pieces, pieceRows
	for _, p := range pieces {
		p.hold = h
	}
	h.save()
	return h
}

// stepUnclaimed sees that each piece has a pilot when it should, and that none idles for too long.
func (b *book) stepUnclaimed(h *hold) {
	if at := core.Time(h.row.Queued.Withdrawn); at != 0 {
		if b.reached(h, at.Add(busyPeriod)) {
			b.remove(h)
		}
		return
	}
	for _, p := range h.pieces {
		if p.row.Failures != 0 && p.atGate() && !p.cameTooLate() {
			p.row.Failures = 0
			h.save()
		}
		p.passBrief()
		if p.saveLastWord(); p.deferred() {
			if b.reached(h, b.queueDue(p)) {
				b.queuePilot(p)
			}
		} else if t := b.troubleWith(p); t.why != "" {
			if !t.passing {
				b.suspect(h, t.node)
			}
			b.replaceLost(p, t.why)
		} else if p.cameTooLate() {
			way := core.Time(p.row.Arrived).Sub(p.job().Start).Round(time.Second)
			p.row.WayToGate = int64(way)
			b.replaceLost(p, fmt.Sprintf("its Slurm job %d took %s to come to the gate, which left too little of its time limit", p.job().ID, units.FormatDuration(way)))
		} else if j := p.job(); j != nil && j.TooLong && j.Limit > p.leastLimit() {
			b.deferPiece(p, fmt.Sprintf("Slurm would not start its job %d with so long a limit (%s)", j.ID, j.Reason)).row.Halvings++
		} else if why := b.reasonToLeave(p); why != "" {
			b.deferPiece(p, why)
		}
	}
	b.watchSaves(h)
	b.line.reviewSoon(h.id.Job)
}

// deferred reports whether the piece is to have no job for now.
func (p *piece) deferred() bool { return p.hold.queued() && p.row.Label == "" }

// waitedBy returns how long the part had waited by some time, and at least leastPatience.
func (h *hold) waitedBy(t core.Time) time.Duration {
	return max(leastPatience, t.Sub(max(core.Time(h.row.Queued.Since), core.Time(h.row.Part.Begin))))
}

// queueDue returns when a deferred piece's next pilot is to be submitted, as things stand.
func (b *book) queueDue(p *piece) core.Time {
	h, pt := p.hold, b.line.parts[p.hold.id.Job]
	due, left := core.Time(max(p.row.NotBefore, h.row.Part.Begin)), core.Time(p.row.Left)
	switch {
	case pt == nil || p.whyNoMore() != "":
		return core.Never // Only the parent can say whether it still waits.
	case p.row.Left == 0:
		return due
	case pt.aim.start == 0:
		return max(due, left.Add(leastPatience))
	}
	expected := pt.aim.start
	if pt.aim.recedes && expected < pt.aim.at.Add(maxIdleOf(h.row.Part)) {
		expected = pt.aim.at
	}
	for _, sibling := range h.pieces {
		if !sibling.deferred() {
			expected = max(expected, sibling.expected())
		}
	}
	if expected == core.Never {
		return core.Never
	}
	// No estimate keeps it out of the queue for ever.
	return max(due, min(expected.Add(-time.Duration(p.row.QueuedFor)), left.Add(longestDeferral*h.waitedBy(left))))
}

// An aim is when the parent expects all of a workflow's parts to have nodes. The zero value is none.
type aim struct {
	start, at core.Time
	// recedes is set if it keeps its distance. A partner then has room already, and needs only its lead time.
	recedes bool
}

func (a *aim) note(start, now core.Time) {
	passed := now.Sub(a.at)
	*a = aim{start, now, a.at != 0 && start != core.Never && (start.Sub(a.start)-passed).Abs() < passed/2}
}

func (b *book) queuePilot(p *piece) {
	h := p.hold
	// The label must differ from those of the workflow's earlier pilots, which Slurm may still list.
	p.row.Label = fmt.Sprint(workflowOf(h.row.Part), "-", b.env.Random()%1e9, "-", b.state.Era+1, "-", p.index)
	p.row.QueuedAt = int64(b.env.Now())
	h.save()
}

// deferPiece gives a pilot up, and returns what keeps its piece's record.
func (b *book) deferPiece(p *piece, why string) *piece {
	h, old, now := p.hold, p.row, int64(b.env.Now())
	b.drop(p)
	row := &rows.BridgeHold_Piece{
		Token: b.newToken(), Status: &wire.RunStatus{Idle: int64(p.idle())}, Left: old.Left, QueuedFor: old.QueuedFor,
		Failures: old.Failures, Halvings: old.Halvings, WayToGate: old.WayToGate,
	}
	if old.Arrived != 0 {
		row.Left = now
	}
	h.row.Pieces[p.index], h.pieces[p.index], h.row.Reason = row, b.follow(h, p.index, row), why
	h.pieces[p.index].veto, h.pieces[p.index].brief = p.veto, p.brief
	h.save()
	b.wake(h)
	return h.pieces[p.index]
}

// noteArrival follows a call. It saves when a queued pilot first came to its gate.
func (p *piece) noteArrival() {
	if now := int64(p.hold.env.Now()); p.hold.queued() && p.row.Arrived == 0 && p.latest.Ready {
		p.row.Arrived, p.row.QueuedFor = now, now-p.row.QueuedAt
	}
}

// idle returns how long the piece's pilots have waited at their gates so far.
func (p *piece) idle() time.Duration {
	idle := time.Duration(p.row.Status.Idle)
	if p.row.Arrived != 0 {
		until := p.lastWord()
		if j := p.job(); j != nil && j.State == Over {
			until = max(until, min(j.End, p.hold.env.Now()))
		}
		idle += max(0, until.Sub(core.Time(p.row.Arrived)))
	}
	return idle
}

// latestStart is the last for which a pilot that has come to its gate may wait.
func (p *piece) latestStart() core.Time {
	spec := p.hold.row.Part
	latest := core.Time(p.row.Arrived).Add(maxIdleOf(spec) + stageTime(spec))
	if j := p.job(); j != nil && j.State == Running {
		latest = min(latest, floor(j.End.Add(-p.limit()-tailOf(spec))))
	}
	return latest.Add(-driftOf(spec))
}

func (h *hold) latestStart() core.Time {
	latest := core.Never
	for _, p := range h.pieces {
		latest = min(latest, p.latestStart())
	}
	return latest
}

// patienceEnds is when a pilot at its gate stops waiting for its partners to have room.
func (p *piece) patienceEnds() core.Time {
	arrived := core.Time(p.row.Arrived)
	return arrived.Add(p.hold.waitedBy(arrived))
}

// lastOffer is the latest start that pilots at their gates are offered for. That is past their patience only for a partner
// that has room already, and needs just its lead time.
func (h *hold) lastOffer(partners aim) core.Time {
	last := h.latestStart()
	for _, p := range h.pieces {
		if !partners.recedes {
			last = min(last, p.patienceEnds().Add(core.ArmAhead+stageTime(h.row.Part)))
		}
	}
	return last
}

// reasonToLeave says why an unclaimed pilot is to give its nodes back now, or returns "".
func (b *book) reasonToLeave(p *piece) string {
	h, j, arrived := p.hold, p.job(), core.Time(p.row.Arrived)
	if arrived == 0 {
		if j == nil || j.State != Running {
			return ""
		}
		due := j.Start.Add(b.view.allowance(h.row.Part).prolog + leastPatience)
		if j.Booting {
			due = due.Add(b.view.LeadTime) // That covers Slurm's own patience. It dates the start afresh once the nodes are up.
		}
		if b.reached(h, due) {
			b.suspect(h, cmp.Or(short(p.latest.GetMissing()), j.First))
			return fmt.Sprintf("its Slurm job %d did not come to the gate", j.ID)
		}
		return ""
	}
	switch {
	case !b.link.Up() && b.reached(h, b.link.LeaseEnd()):
		return "the cluster lost touch with the parent"
	case b.reached(h, min(p.patienceEnds(), p.latestStart().Add(-core.ArmAhead-stageTime(h.row.Part)))):
		return "its partners did not come in time"
	case b.reached(h, arrived.Add(yieldAfter)) && b.blocksElder(p):
		return "an older workflow needed its nodes"
	}
	return ""
}

// blocksElder reports whether Slurm has planned a pilot of an older workflow on a pilot's nodes. If each of two workflows
// idles where the other waits, the younger one leaves first on every cluster, so they cannot trade places for ever.
func (b *book) blocksElder(p *piece) bool {
	j, spec := p.job(), p.hold.row.Part
	if j == nil || p.checkedIn == b.viewed {
		return false
	}
	p.checkedIn = b.viewed
	for _, h := range b.inOrder() {
		other := h.row.Part
		if !h.unclaimed() || cmp.Or(cmp.Compare(ageOf(other), ageOf(spec)), cmp.Compare(workflowOf(other), workflowOf(spec))) >= 0 {
			continue
		}
		for _, elder := range h.pieces {
			if e := elder.job(); e != nil && e.State < Running && slices.ContainsFunc(e.Nodes, func(n int32) bool { return slices.Contains(j.Nodes, n) }) {
				return true
			}
		}
	}
	return false
}

// ageOf returns a part's submit time, as every cluster reads it.
func ageOf(spec *wire.Part) int64 { return cmp.Or(int64(spec.Order.GetSince()), spec.Submitted) }
