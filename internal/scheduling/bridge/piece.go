package bridge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/pilot"
)

// driftDivisor bounds how fast a pilot's clock falls behind site time: one part in this many.
const driftDivisor = 1000

// A piece is one of a hold's, and what is known of its pilot.
type piece struct {
	hold  *hold
	index int
	row   *rows.BridgeHold_Piece

	// latest is the pilot's last call, or nil. Heard is when that came, or else when this
	// leader took the piece up.
	latest *wire.PilotCall
	heard  core.Time
	// spoke is the like for when it was sent. A call may have lain unread while the bridge was paused.
	spoke core.Time
	// told is when this leader first had the pilot's ending, and scansBefore how many scans it
	// had begun by then, or when it gave the pilot up.
	told        core.Time
	scansBefore uint64
	// waiting is that call, until it is answered.
	waiting *core.Call
	// offset is the least by which the pilot's clock is ahead of site time.
	offset time.Duration
	// seen is since when its job is known to have been running, or zero.
	seen core.Time
	// failure is what came of the last try at submitting it.
	failure error
}

func (b *book) followPieces(h *hold) {
	for i, row := range h.row.Pieces {
		p := &piece{hold: h, index: i, row: row, heard: b.env.Now(), spoke: b.env.Now(), told: b.env.Now()}
		h.pieces, b.pilots[row.Token] = append(h.pieces, p), p
	}
}

func (b *book) dropPieces(h *hold) {
	for _, p := range h.pieces {
		p.answer(&wire.PilotOrders{Dismissed: true})
		delete(b.pilots, p.row.Token)
	}
	h.pieces = nil
}

func (p *piece) task() *wire.Task { return p.hold.row.Tasks[p.index] }

func (p *piece) key() jobKey {
	row := p.hold.row
	return jobKey{fmt.Sprint(p.hold.label(row.Committed.Reservation), "-", p.row.Status.Piece), row.Part.User}
}

func (p *piece) receiptKey() jobKey {
	key := p.key()
	key.label += pilot.ReceiptSuffix
	return key
}

// job returns the pilot's job as Slurm last had it, or nil. After go, no other with its label can
// stand in for it: not one that a former leader submitted too, and not the same one requeued.
func (p *piece) job() *Job {
	if h := p.hold; h.view != nil && h.row.Phase >= going && p.row.Job != 0 {
		return h.view.byID[p.jobID()]
	}
	return p.hold.ownJob(p.key())
}

func (p *piece) jobID() JobID {
	return JobID{p.row.Job, p.hold.row.Part.User, core.Time(p.row.Submitted)}
}

// noteJob saves which of Slurm's jobs the pilot is, what it has, and where partners will reach its script.
func (p *piece) noteJob() {
	j, row := p.job(), p.row
	if j == nil {
		return
	}
	lead, cpus := row.Status.Lead, row.Status.AllCpus
	if p.hold.row.Phase == launched {
		lead, cpus = j.Address, p.hold.view.cpusOf(row.Status.Nodes)
	}
	if j.ID != row.Job || int64(j.Submitted) != row.Submitted || lead != row.Status.Lead || cpus != row.Status.AllCpus {
		row.Job, row.Submitted, row.Status.Lead, row.Status.AllCpus = j.ID, int64(j.Submitted), lead, cpus
		p.hold.save()
	}
	p.noteShrink(j)
}

// knownJobs returns the labels of the pilots that have been seen.
func (b *book) knownJobs() map[JobID]string {
	known := map[JobID]string{}
	for _, p := range inOrder(b.pilots) {
		if p.row.Job != 0 {
			known[p.jobID()] = p.key().label
		}
	}
	return known
}

func (s *shared) ownJob(key jobKey) *Job {
	if s.view == nil {
		return nil
	}
	return s.view.jobs[key]
}

func (p *piece) silence() time.Duration { return p.hold.env.Now().Sub(p.heard) }

func (p *piece) atGate() bool {
	j := p.job()
	return p.latest.GetReady() && p.silence() < callGap && p.row.Ending == nil && j != nil && j.State == Running && !p.endsTooSoon(j)
}

// lastRunning is the last time at which all of the piece is known to have been running.
func (p *piece) lastRunning() core.Time {
	last := min(p.spoke, cmp.Or(core.Time(p.row.Ending.GetScriptEnded()), core.Never))
	if p.latest.GetMissing() != "" {
		last = min(last, core.Time(p.siteTime(p.latest.LastWord, p.offset)))
	}
	return last
}

// unknownFrom is when that becomes too old to answer by.
func (p *piece) unknownFrom() core.Time {
	return p.lastRunning().Add(core.SilenceShown - pilot.CallPeriod)
}

// describe adds to the piece's status that it is out of touch, if it may be running.
func (p *piece) describe() *wire.RunStatus {
	status := p.row.Status
	awaited := p.latest == nil && p.silence() < core.SilenceShown
	if p.hold.row.Phase == going && status.Ended == 0 && (p.latest == nil || p.hold.env.Now() >= p.unknownFrom()) {
		status = proto.CloneOf(status)
		status.Silence = &wire.Silence{Nodes: status.Nodes, Since: int64(p.lastRunning()), Awaited: awaited}
		if p.latest.GetMissing() != "" && p.silence() < callGap {
			status.Silence.Nodes = short(p.latest.Missing)
		}
	}
	return status
}

// servePilot takes a pilot's call. Its token is its only credential, and all that it says is
// its owner's word.
func (b *book) servePilot(call *core.Call, m *wire.PilotCall) {
	p := b.pilots[m.Token]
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
	p.waiting, p.heard, p.offset = call, now, offset
	p.spoke = max(p.spoke, core.Time(m.Clock).Add(-offset))
	if m.Incarnation != p.latest.GetIncarnation() || m.Clock >= p.latest.GetClock() {
		p.latest = m
		p.note()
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
	switch {
	case p.row.Incarnation != p.latest.Incarnation:
		p.row.Incarnation, status.Port = p.latest.Incarnation, share.GetPort()
	case h.row.Phase == going && status.Ended == 0:
		// Each can change only so often, whatever the pilot says.
		status.Output, status.Error = cmp.Or(status.Output, short(share.GetOutput())), cmp.Or(status.Error, short(share.GetError()))
		status.Lease = max(status.Lease, min(share.GetLease(), max(h.lease, int64(core.LeaseStep))))
		p.noteStart(share, p.offset)
	}
	p.noteEnd(share, p.latest.Swept, p.offset)
	if !proto.Equal(before, p.row) {
		h.save()
	}
}

// readReceipt takes the ending from the pilot's receipt, if it has left one.
func (p *piece) readReceipt() {
	if j := p.hold.ownJob(p.receiptKey()); j != nil && j.Receipt != nil && p.row.Ending == nil {
		offset := core.Time(0).Sub(p.hold.start())
		p.noteStart(j.Receipt.Share, offset)
		p.noteEnd(j.Receipt.Share, j.Receipt.Swept, offset)
		p.hold.save()
	}
}

// noteStart and noteEnd take a share whose times are ahead of site time by an offset.
func (p *piece) noteStart(share *wire.ShareState, offset time.Duration) {
	if status := p.row.Status; share.GetRan() && status.Started == 0 {
		status.Started = p.siteTime(share.Started, offset)
	}
}

func (p *piece) noteEnd(share *wire.ShareState, swept bool, offset time.Duration) {
	if share.GetPhase() != wire.ShareState_PHASE_ENDED || p.row.Ending != nil {
		return
	}
	ending := &wire.RunStatus{
		Outcome: share.Outcome, ExitCode: share.ExitCode, Detail: short(share.Detail),
		ScriptEnded: max(p.siteTime(share.Ended, offset), p.row.Status.Started), ScriptUnstarted: !share.Ran, CostsTry: share.CostsTry,
		Stopped: p.siteTime(cmp.Or(share.Stopped, share.Ended), offset), Released: share.Killed && share.Outcome == p.hold.row.Kill,
	}
	if ending.Outcome < wire.Outcome_OUTCOME_COMPLETED || ending.Outcome > wire.Outcome_OUTCOME_NOT_STARTED {
		ending.Outcome = wire.Outcome_OUTCOME_FAILED
	}
	ending.HeldUp, ending.WholePieces = share.HeldUp, slices.Clone(share.WholePieces[:min(len(share.WholePieces), jobspec.MaxPieces)])
	if swept {
		ending.Ended = ending.ScriptEnded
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
		p.hold.env.Reply(p.waiting, orders, nil)
		p.waiting = nil
	}
}

// passOrders answers the pilot's call, if there is anything that it lacks.
func (p *piece) passOrders() {
	if p.waiting == nil {
		return
	}
	h, row := p.hold, p.hold.row
	switch kill := cmp.Or(p.row.Status.Outcome, row.Kill); {
	case p.row.Ending != nil || row.Phase == ended:
		if p.mayLeave() {
			j := p.job()
			p.answer(&wire.PilotOrders{Dismissed: true, Receipt: row.Phase == going && !p.settled() && j != nil && j.State == Completing})
		}
	case kill != wire.Outcome_OUTCOME_UNSPECIFIED:
		if p.latest.Kill == wire.Outcome_OUTCOME_UNSPECIFIED {
			p.answer(&wire.PilotOrders{Kill: kill})
		}
	case row.Phase != going:
		if h.near() && !p.latest.Alerted {
			p.answer(&wire.PilotOrders{Alert: true})
		}
	case p.latest.Lease == 0:
		opens := h.start().Add(p.offset)
		p.answer(&wire.PilotOrders{Start: &wire.StartShare{
			Job: h.id.Job, Attempt: h.id.Number, Task: p.task(), Lease: int64(core.LeaseStep),
			Window: &wire.Window{Incarnation: p.row.Incarnation, Opens: int64(opens), Closes: int64(opens.Add(core.StartDeadline))},
			Setting: &wire.Setting{
				Cluster: h.cluster.Name, Nodes: p.row.Status.Nodes, Start: int64(h.start()), Meeting: row.Meeting, Host: p.row.Status.Lead,
			},
		}})
	case p.latest.Signals < h.signals.GetCount():
		p.answer(&wire.PilotOrders{Signals: h.signals})
	case p.latest.Lease < h.lease:
		p.answer(&wire.PilotOrders{Lease: h.lease})
	}
}
