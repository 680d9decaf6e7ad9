package bridge

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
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
	// suspected is when its silence was last shared by most of the pilots.
	suspected core.Time
	// told is when this leader first had the pilot's ending, and scansBefore how many scans it
	// had begun by then, or when it gave the pilot up.
	told        core.Time
	scansBefore uint64
	// endSeen is when this leader first saw that Slurm had ended its job, or zero.
	endSeen core.Time
	// waiting is that call, until it is answered.
	waiting *core.Call
	// unneeded is set once the parent has had it stopped by itself, or in its turn. Each session repeats that.
	unneeded bool
	brief    brief
	// visits wait for the next answer.
	visits []*wire.Visit
	// offset is the least by which the pilot's clock is ahead of site time.
	offset time.Duration
	// seen is since when its job is known to have been running, or zero.
	seen core.Time
	sightings
	look look
	// abandoned marks one that is kept only for its stage-in's fence. It has no index.
	abandoned bool
	// unready is when it was last seen on its way to the gate, and timed is set once it has been there.
	unready core.Time
	timed   bool
	// unstagedAt is the count of scans when its stage-in was first known to have failed, or zero.
	unstagedAt uint64
	// checkedIn is the count of the last scan in which it was checked for being in an older workflow's way.
	checkedIn uint64
	// failure is what came of the last try at submitting it, and submissions counts the tries that Slurm took.
	failure     error
	submissions int
	// veto is Slurm's run of refusals of a piece's queued pilots.
	veto veto
}

func (b *book) followPieces(h *hold) {
	for i, row := range h.row.Pieces {
		h.pieces = append(h.pieces, b.follow(h, i, row))
	}
}

func (b *book) follow(h *hold, index int, row *rows.BridgeHold_Piece) *piece {
	now := b.env.Now()
	b.pilots[row.Token] = &piece{hold: h, index: index, row: row, heard: now, spoke: now, told: now, sightings: newSightings(now)}
	return b.pilots[row.Token]
}

func (b *book) dropPieces(h *hold) {
	for _, p := range h.pieces {
		b.drop(p)
	}
	h.pieces = nil
}

func (b *book) drop(p *piece) {
	if p.row.StagedFrom != 0 && p.isToStage() {
		b.abandon(p)
	}
	p.chargeStageIn()
	p.answer(&wire.PilotOrders{Dismissed: true})
	delete(b.pilots, p.row.Token)
}

func (p *piece) submitted(err error) {
	if p.failure = err; err == nil {
		p.submissions++
	}
	p.veto.note(aboutTheJob(err), p.hold.env.Now())
}

// task returns an empty one until an attempt has claimed the pilot.
func (p *piece) task() *wire.Task {
	if p.hold.unclaimed() {
		return &wire.Task{}
	}
	return p.hold.row.Tasks[p.index]
}

func (p *piece) key() jobKey {
	row := p.hold.row
	if p.hold.queued() {
		return jobKey{p.row.Label, row.Part.User}
	}
	return jobKey{fmt.Sprint(p.hold.label(row.Committed.Reservation), "-", p.row.Status.Piece, strings.Repeat("r", int(p.row.Retries))), row.Part.User}
}

func (p *piece) receiptKey() jobKey {
	key := p.key()
	key.label += pilot.ReceiptSuffix
	return key
}

// job returns the pilot's job as Slurm last had it, or nil. After go, no other with its label can
// stand in for it: not one that a former leader submitted too, and not the same one requeued.
func (p *piece) job() *Job {
	if h := p.hold; h.view != nil && (h.row.Phase >= going || p.abandoned) && p.row.Job != 0 {
		return h.view.byID[p.jobID()]
	} else if p.abandoned {
		return nil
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
	if j.State < Completing && !isRefusal(p.failure) {
		p.failure, p.veto = nil, veto{} // Slurm has taken it, whatever became of the answer.
	}
	before := proto.CloneOf(row)
	row.Job, row.Submitted = j.ID, int64(j.Submitted)
	if status := row.Status; p.hold.row.Phase == launched {
		status.Lead = j.Address
		if j.State == Running && len(j.Nodes) == int(p.size()) {
			status.Nodes = p.hold.view.names(j.Nodes)
		}
		status.AllCpus, status.AllGpus = p.hold.view.sumOf(status.Nodes)
	}
	if !proto.Equal(before, row) {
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

// lastWord is when the pilot is known to have last spoken, to this leader or another.
func (p *piece) lastWord() core.Time {
	if p.latest == nil {
		return core.Time(p.row.LastWord)
	}
	return p.spoke
}

// saveLastWord does that as a silence begins, and each minute in case this leader dies. It is no news for the clerk.
func (p *piece) saveLastWord() {
	if news := p.lastWord().Sub(core.Time(p.row.LastWord)); news >= time.Minute || news > 0 && p.silence() >= callGap {
		p.row.LastWord = int64(p.lastWord())
		p.hold.env.Put(p.hold.key(), p.hold.row)
	}
}

func (p *piece) atGate() bool {
	j := p.job()
	return p.latest.GetReady() && !p.isToStage() && !p.lacksTask() && p.silence() < callGap && p.row.Ending == nil && j != nil && j.State == Running && !p.endsTooSoon(j) && !p.misplaced(j)
}

// lastRunning is the last time at which all of the piece is known to have been running.
func (p *piece) lastRunning() core.Time {
	if p.delivering() {
		return p.spoke
	}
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
		if p.latest == nil && p.row.LastWord != 0 {
			status.Silence.Since = min(status.Silence.Since, max(p.row.LastWord, int64(p.hold.start())))
		} else if p.latest.GetMissing() != "" && p.silence() < callGap {
			status.Silence.Nodes = short(p.latest.Missing)
		}
	}
	return status
}
