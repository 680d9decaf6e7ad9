package bridge

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/pilot"
)

// servePilot takes a pilot's call. Its token is its only credential, and all that it says is
// its owner's word.
func (b *book) servePilot(call *core.Call, m *wire.PilotCall) {
	p := b.pilots[m.Token]
	if m.Passage != nil {
		b.env.Reply(call, &wire.PilotOrders{Dismissed: p == nil || p.hold.row.Phase == ended || !p.task().Abroad || p.task().Home != m.Passage.Partner}, nil)
		return
	}
	if p == nil || m.Incarnation == 0 || !p.takes(m) {
		b.env.Reply(call, &wire.PilotOrders{Dismissed: true}, nil)
		return
	}
	p.answer(&wire.PilotOrders{})
	now := b.env.Now()
	offset := core.Time(m.Clock).Sub(now)
	if m.Incarnation == p.latest.GetIncarnation() {
		// A call that was slow to come says less than the earlier ones did.
		offset = max(offset, p.offset-p.silence()/driftDivisor)
	}
	if p.hold.row.Phase == launched && p.row.Incarnation == 0 && p.seen == 0 && !b.large() && !b.unprivileged() {
		b.hurry = true // The wait for Slurm to save its job begins with the scan that shows that running.
	}
	b.keepWatch()
	p.waiting, p.heard, p.offset, b.hearing.called = call, now, offset, now
	p.spoke = max(p.spoke, core.Time(m.Clock).Add(-offset))
	if m.Incarnation != p.latest.GetIncarnation() || m.Clock >= p.latest.GetClock() {
		p.latest = m
		if p.note(); p.hold.row.Phase == launched && b.view != nil {
			b.timeProlog(p) // A slow controller may be scanned too seldom for that.
		}
		if j := p.job(); j != nil && (m.Share.GetUnfit() != "" || m.Share.GetCostsTry()) {
			b.suspect(p.hold, j.First)
		}
	}
	b.wake(p.hold)
}

// takes reports whether a call is from the piece's pilot. Before go another may replace a
// silent one, since a crash of Slurm may have lost the first.
func (p *piece) takes(m *wire.PilotCall) bool {
	known := p.row.Incarnation
	return known == m.Incarnation || p.hold.row.Phase == launched && (known == 0 || p.silence() >= callGap)
}

// note saves what the pilot's last call has changed.
func (p *piece) note() {
	h, share, before := p.hold, p.latest.Share, proto.CloneOf(p.row)
	status := p.row.Status
	p.row.FellSilent = false
	switch {
	case p.row.Incarnation != p.latest.Incarnation:
		p.row.Incarnation, status.Port = p.latest.Incarnation, share.GetPort()
	case h.row.Phase == going && status.Ended == 0, status.Unheard != "":
		// Each can change only so often, whatever the pilot says.
		status.Lease = max(status.Lease, min(share.GetLease(), max(h.lease, int64(core.LeaseStep))))
		p.row.Folder = cmp.Or(p.row.Folder, share.GetFolder())
		p.noteStart(share, p.offset)
		p.noteReadiness(share, p.offset)
	}
	p.noteArrival()
	p.noteStageIn()
	p.noteEnd(p.latest, p.offset)
	if !proto.Equal(before, p.row) {
		h.save()
	}
}

// noteStart and noteEnd take a share whose times are ahead of site time by an offset.
func (p *piece) noteStart(share *wire.ShareState, offset time.Duration) {
	status := p.row.Status
	status.Output, status.Error = cmp.Or(status.Output, short(share.GetOutput())), cmp.Or(status.Error, short(share.GetError()))
	if status.Files = jobspec.FirstFiles(status.Files, share.GetFiles()); share.GetRan() && status.Started == 0 {
		status.Started = p.siteTime(share.Started, offset)
	}
}

// An account is a pilot's call or its receipt.
type account interface {
	GetShare() *wire.ShareState
	GetSwept() bool
	GetFindings() *wire.Findings
}

func (p *piece) noteEnd(a account, offset time.Duration) {
	share, findings := a.GetShare(), a.GetFindings()
	p.row.Status.Wish = max(p.row.Status.Wish, min(share.GetWish(), wire.Wish_WISH_REQUEUE_HELD))
	p.noteUndelivered(share)
	if share.GetPhase() != wire.ShareState_PHASE_ENDED || p.row.Ending != nil {
		return
	}
	ending := &wire.RunStatus{
		Outcome: share.Outcome, ExitCode: share.ExitCode, Detail: short(share.Detail),
		ScriptEnded: max(p.siteTime(share.Ended, offset), p.row.Status.Started), ScriptUnstarted: !share.Ran, CostsTry: share.CostsTry,
		Stopped: p.siteTime(cmp.Or(share.Stopped, share.Ended), offset), Released: share.Killed && share.Outcome == p.kill(),
	}
	if ending.Outcome < wire.Outcome_OUTCOME_COMPLETED || ending.Outcome > wire.Outcome_OUTCOME_REQUEUED {
		ending.Outcome = wire.Outcome_OUTCOME_FAILED
	}
	ending.HeldUp, ending.WholePieces = share.HeldUp, slices.Clone(share.WholePieces[:min(len(share.WholePieces), jobspec.MaxPieces)])
	ending.CutFrom = slices.Clone(share.CutFrom[:min(len(share.CutFrom), jobspec.MaxPieces)])
	ending.FailedInDoubt = findings.GetFailedInDoubt()
	ending.Basis, ending.ExitedWithZero, p.row.Explained = min(findings.GetBasis(), twoReadings), findings.GetExitedWithZero(), findings.GetExplained()
	ending.ExitedWithZero = ending.ExitedWithZero || share.Output != "" && jobspec.ZeroInGrace(share) // Only a script has an output file.
	if a.GetSwept() {
		ending.Ended = ending.ScriptEnded
	} else if lingers := min(findings.GetLingers(), int64(p.hold.nodeTimeout()+tail)); lingers > 0 {
		if ending.Unheard, ending.Fence = findings.Silent, ending.ScriptEnded+lingers; short(ending.Unheard) != ending.Unheard {
			ending.Unheard = p.row.Status.Nodes // Part of the list would clear the rest.
		}
	}
	p.row.Ending, p.told, p.scansBefore = ending, p.hold.env.Now(), p.hold.scans
}

// siteTime converts a time in the piece's life.
func (p *piece) siteTime(t int64, offset time.Duration) int64 {
	return int64(min(max(core.Time(t).Add(-offset), p.hold.start()), p.hold.env.Now()))
}

// short bounds a pilot's text.
func short(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), jobspec.MaxPath)], "")
}

func (p *piece) answer(orders *wire.PilotOrders) {
	if p.waiting != nil {
		orders.Visits, p.visits = p.visits, nil
		p.hold.env.Reply(p.waiting, orders, nil)
		p.waiting = nil
	}
}

// passOrders answers the pilot's call, if there is anything that it lacks.
func (b *book) passOrders(p *piece) {
	if p.waiting == nil {
		return
	}
	h, row := p.hold, p.hold.row
	switch kill := cmp.Or(p.row.Status.Outcome, p.kill()); {
	case p.delivering():
		if len(p.visits) > 0 {
			p.answer(&wire.PilotOrders{})
		}
	case p.row.Ending != nil || row.Phase == ended && p.row.Status.Unheard == "":
		if p.mayLeave() {
			j := p.job()
			p.answer(&wire.PilotOrders{Dismissed: true, Receipt: row.Phase == going && !p.settled() && j != nil && j.State == Completing})
		}
	case kill != wire.Outcome_OUTCOME_UNSPECIFIED:
		if b.awaitsSlurmsSignal(p) {
			return
		}
		if p.latest.Kill == wire.Outcome_OUTCOME_UNSPECIFIED || p.task().StopOrder > 0 && !p.latest.Terminated && !p.defersSigterm() {
			p.answer(&wire.PilotOrders{Kill: kill, Deferred: p.defersSigterm()})
		} else if p.latest.Share.GetRan() && p.newSignals() != nil {
			p.answer(&wire.PilotOrders{Signals: p.newSignals()})
		}
	case row.Phase != going && p.lacksTask():
		p.passBrief()
	case row.Phase != going:
		if p.isToStage() && p.latest.Staging == nil && p.latest.Ready && p.seen != 0 && len(h.abandoned) == 0 && !row.AfterEpilogs {
			stage := p.beginStageIn()
			p.answerWithTask(&wire.PilotOrders{Stage: stage}, stage)
		} else if row.Committed != nil && h.near() && !p.latest.Alerted {
			p.answer(&wire.PilotOrders{Alert: true})
		}
	case p.latest.Lease == 0:
		opens := h.start().Add(p.offset)
		start := &wire.StartShare{
			Job: h.id.Job, Attempt: h.id.Number, Lease: int64(core.LeaseStep),
			Window: &wire.Window{Incarnation: p.row.Incarnation, Opens: int64(opens), Closes: int64(opens.Add(jobspec.StartDeadline(p.task())))},
			Setting: &wire.Setting{
				Cluster: h.cluster.Name, Nodes: p.row.Status.Nodes, Start: int64(h.start()), Meeting: row.Meeting, Host: p.row.Status.Lead,
			},
		}
		p.answerWithTask(&wire.PilotOrders{Start: start}, start)
	case p.lacksCue():
		p.answer(&wire.PilotOrders{Begin: true})
	case p.newSignals() != nil:
		p.answer(&wire.PilotOrders{Signals: p.newSignals()})
	case p.latest.Lease < h.lease:
		p.answer(&wire.PilotOrders{Lease: h.lease})
	case p.latest.Places < jobspec.RevisionOf(h.places):
		p.answer(&wire.PilotOrders{Places: h.places})
	case len(p.visits) > 0:
		p.answer(&wire.PilotOrders{})
	}
}

// awaitsSlurmsSignal reports whether a stop is left to Slurm for a moment. It signals a job that it ends, but may call that over
// first, as when all its nodes are set down. The pilot's SIGTERM would then be a second.
func (b *book) awaitsSlurmsSignal(p *piece) bool {
	if j := p.job(); j == nil || j.State < Completing || p.latest.Kill != wire.Outcome_OUTCOME_UNSPECIFIED {
		return false
	}
	p.endSeen = cmp.Or(p.endSeen, b.env.Now())
	return !b.reached(p.hold, p.endSeen.Add(pilot.SlurmsTurn))
}

// newSignals returns the piece's signals if its pilot lacks some, and otherwise nil.
func (p *piece) newSignals() *wire.Signals {
	if signals := jobspec.SignalsOf(p.hold.signals, p.row.Status.Piece); p.latest.Signals < signals.GetCount() {
		return signals
	}
	return nil
}
