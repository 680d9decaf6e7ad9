package bridge

import (
	"cmp"
	"fmt"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/pilot"
)

// stepCommitted takes a hold from its commit to its gate.
func (b *book) stepCommitted(h *hold) {
	row := h.row
	r := row.Committed.Reservation
	if why := b.failedStageIn(h); why != "" {
		row.Fatal = true
		b.giveUp(h, why)
		return
	}
	if t := b.troubleAtGate(h); t.why != "" {
		b.answerTrouble(h, t)
		return
	}
	if row.Phase == placed && row.Tentative == nil && h.mayLaunch() && b.reached(h, core.Time(r.From).Add(-launchAhead)) {
		b.launch(h)
	}
	// Only a scan that began after the reservation was saved proves that no crash took it.
	switch seen := h.seen[r.GetNumber()]; {
	case h.queued():
		if row.Kept != row.Committed.Revision && h.atGate() {
			b.keep(h)
		}
	case row.Kept == row.Committed.Revision || seen == 0 || !b.fresh() || row.Kept == 0 && !h.hasPassed(r):
	case b.view.at >= seen.Add(saveTime) || h.atGate():
		r.Higher = nil
		b.keep(h)
	case b.reached(h, seen.Add(saveTime)) && !b.canAwaitLull(core.Time(r.From)):
		b.hurry = true
	}
	b.reached(h, h.trimDue())
	b.watchSaves(h)
	if !b.reached(h, h.start().Add(-core.ArmAhead)) && h.atGate() {
		b.line.reviewSoon(h.id.Job)
	}
}

// keep lets the parent promise the committed start.
func (b *book) keep(h *hold) {
	h.row.Kept = h.row.Committed.Revision
	h.save()
	b.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_HOLD_COMMITTED, Job: h.id.Job, Attempt: h.id.Number, Revision: h.row.Kept})
}

// answerTrouble keeps the start if it can.
func (b *book) answerTrouble(h *hold, t trouble) {
	if !t.passing {
		b.suspect(h, t.node)
	}
	switch {
	case b.retry(t):
	case t.passing && t.piece.row.Retries == 0:
		b.giveUp(h, t.why)
	default:
		b.notePilot(h, t.refusal)
		b.timeLateness(h, t)
		b.suspect(h, t.node)
		b.bar(h, ban{reason: t.why})
	}
}

// A trouble says why a start cannot be kept as things are.
type trouble struct {
	why string
	// node is the one that may be at fault, or "".
	node string
	// piece is nil if it is too late for any.
	piece *piece
	// passing is set if an outage of the bridge or a prolog could have caused it. Slurm itself shuns the node of such a prolog.
	passing bool
	// refusal is set if Slurm did not take a pilot.
	refusal error
}

// troubleAtGate returns the zero trouble if there is none.
func (b *book) troubleAtGate(h *hold) trouble {
	for _, p := range h.pieces {
		if t := b.troubleWith(p); t.why != "" {
			return t
		}
	}
	// The parent gives up at the start deadline, and would have no better reason.
	if h.atGate() && !b.reached(h, h.start().Add(core.StartWindow)) || !b.reached(h, h.start().Add(core.StartDeadline-callGap/4)) {
		return trouble{}
	}
	return h.lateness()
}

// troubleWith returns the zero trouble unless a pilot that has not had go is lost.
func (b *book) troubleWith(p *piece) trouble {
	h, j, t := p.hold, p.job(), trouble{piece: p}
	if j != nil {
		t.node = j.First
	}
	switch {
	case j != nil && isRefusal(p.failure): // The driver has cancelled it.
		return trouble{why: "Slurm refused its job: " + p.failure.Error(), refusal: p.failure}
	case p.row.Ending.GetDetail() != "" && b.viewed <= p.scansBefore && !b.reached(h, h.start().Add(-leastLeadTime)):
		return trouble{} // The next scan may show that a crash of Slurm has lost its job.
	case p.row.Ending.GetDetail() != "":
		lost := j == nil || p.submissions > 1
		t.why, t.passing = "its Slurm job gave up: "+p.row.Ending.Detail, b.fresh() && (lost || b.view.Prologs > 0) && p.row.Retries == 0
	case b.hangs(p):
		t = trouble{why: fmt.Sprintf("the prolog of its Slurm job %d did not end in time", j.ID), piece: p, passing: true}
	case j != nil && j.Requeued && j.State < Running:
		t = trouble{why: fmt.Sprintf("Slurm requeued its job %d before the start (%s)", j.ID, j.Reason), piece: p, passing: true}
	case j != nil && j.State == Running && b.fresh() && b.view.covers(h.row.Part) && p.misplaced(j):
		t.why, t.passing = fmt.Sprintf("Slurm gave its job %d other nodes than the piece asked for", j.ID), true
	case h.unclaimed() && b.hasVanished(p):
		t.why, t.passing = "Slurm no longer knows its job", true
	case j == nil || j.State != Over && j.Verdict == 0:
		return trouble{}
	case j.Verdict != 0:
		t = trouble{why: fmt.Sprintf("Slurm ended its job %d before the start (%s)", j.ID, j.Reason), piece: p, passing: b.fresh()}
	case j.First == "":
		t.why = fmt.Sprintf("Slurm failed its job %d without starting it (%s)", j.ID, j.Reason)
	case j.ExitCode == pilot.ExitLost:
		t.why, t.passing = fmt.Sprintf("its Slurm job %d could not reach the bridge's replicas from %s", j.ID, j.First), b.fresh()
	case j.ExitCode == pilot.ExitNoFolder:
		t.why = fmt.Sprintf("its Slurm job %d could not make a temporary folder on %s", j.ID, j.First)
	default:
		t.why = fmt.Sprintf("its Slurm job %d exited with code %d before the start: is tutti installed on %s?", j.ID, j.ExitCode, j.First)
	}
	return t
}

// lateness says what a hold was still waiting for at its start time.
func (h *hold) lateness() trouble {
	if why := h.obstacleTo(h.row.Part); why != "" {
		return trouble{why: why}
	}
	if err := h.refused[h.row.Committed.Reservation.GetNumber()]; err != nil {
		return trouble{why: "Slurm refused its reservation: " + err.Error()}
	}
	if len(h.abandoned) > 0 {
		return trouble{why: "a prepare command that was given up may still be running on " + h.abandoned[0].row.Status.Unheard}
	}
	for _, p := range h.pieces {
		switch j := p.job(); {
		case j == nil && p.failure != nil:
			why := strings.TrimPrefix(p.failure.Error(), ErrVetoed.Error()+": ")
			return trouble{why: "Slurm refused its job: " + why, refusal: p.failure}
		case j != nil && j.State < Running:
			return trouble{why: fmt.Sprintf("Slurm did not start its job %d in time (%s)", j.ID, j.Reason)}
		case j != nil && h.view.Prologs > 0 && p.unprepared():
			node := short(p.latest.GetMissing())
			return trouble{why: fmt.Sprintf("the prolog of its Slurm job %d did not end in time, on %s", j.ID, cmp.Or(node, p.row.Status.Nodes)), node: node}
		case j != nil && p.latest.GetMissing() != "":
			node := short(p.latest.Missing)
			return trouble{why: fmt.Sprintf("its Slurm job %d had no word from %s in time: is tutti installed there?", j.ID, node), node: node}
		case j != nil && p.latest != nil && p.lacksTask():
			return trouble{why: fmt.Sprintf("its script and inputs did not reach its Slurm job %d in time", j.ID)}
		case j != nil && p.latest.GetStaging() != nil && p.isToStage():
			return trouble{why: fmt.Sprintf("its Slurm job %d began too late for its prepare command", j.ID)}
		case j != nil && !p.atGate():
			return trouble{why: fmt.Sprintf("its Slurm job %d did not come to the gate in time", j.ID), node: j.First}
		}
	}
	return trouble{why: "go did not come in time"}
}

// launch calls for the pieces' pilots.
func (b *book) launch(h *hold) {
	h.row.Phase = launched
	h.countVictims()
	for i := range h.row.Tasks {
		h.row.Pieces = append(h.row.Pieces, b.newPiece(h, i))
	}
	b.followPieces(h)
	h.save()
}

func (b *book) newPiece(h *hold, index int) *rows.BridgeHold_Piece {
	return &rows.BridgeHold_Piece{
		Token:  b.newToken(),
		Status: &wire.RunStatus{Piece: h.row.Tasks[index].Piece, Waiting: h.row.Tasks[index].Waits, Nodes: h.row.Committed.Reservation.Nodes[index]},
	}
}

func (b *book) newToken() string { return fmt.Sprintf("%016x%016x", b.env.Random(), b.env.Random()) }

// ticket has a pilot be ready for a script, unless it is known to have none.
func (p *piece) ticket() *wire.PilotTicket {
	h := p.hold
	return &wire.PilotTicket{
		Token: p.row.Token, Job: workflowOf(h.row.Part), NodeTimeout: int64(h.nodeTimeout()), HasScript: h.queued() || jobspec.RunsScript(p.task()),
		TakesProfile: h.queued() || p.task().Script.GetLogin() || p.task().Script.GetGuest(),
	}
}

func (b *book) Go(m *wire.Go) {
	h := b.find(m.Job, m.Attempt)
	if h == nil || h.row.Phase != launched || h.row.Kept != m.Revision || h.row.Committed.Revision != m.Revision {
		return
	}
	row := h.row
	row.Phase, row.Tentative, row.Meeting = going, nil, m.Meeting
	h.owesHeld = false
	b.notePilot(h, nil)
	for _, p := range h.pieces {
		p.chargeStageIn()
		if arrived := p.row.Arrived; arrived != 0 {
			p.row.Status.Idle, p.row.Arrived = p.row.Status.Idle+max(0, row.Committed.Start-arrived), 0
		}
	}
	h.save()
	b.leave(h)
	b.line.Withdraw(m.Job)
	b.wake(h)
}

func (b *book) Extend(m *wire.Extend) {
	if h := b.find(m.Job, m.Attempt); h != nil {
		h.lease = max(h.lease, m.Lease)
		b.wake(h)
	}
}

func (b *book) Signal(m *wire.SignalPart) {
	if h := b.find(m.Job, m.Attempt); h != nil {
		h.signals = m
		for _, p := range h.pieces {
			if status := p.row.Status; status.Signals < jobspec.SignalsOf(m, status.Piece).GetCount() {
				status.Signals = jobspec.SignalsOf(m, status.Piece).Count
				h.save()
			}
		}
		b.wake(h)
	}
}
