package fleet

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// A RunID names one piece of one attempt.
type RunID struct {
	Job     uint64
	Attempt uint32
	Piece   int32
}

// A Run is a piece on named nodes. Callers only read it.
type Run struct {
	ID RunID
	// Take counts the nodes of each lot that the run occupies, and shrinks as
	// they are freed, drained or written off.
	Take []int32
	// Ready says that every agent has armed. Until Going it may be lost again, as
	// it is under a new leader until the agents have reported.
	Ready bool
	// Going says that agents have been told to start.
	Going bool
	// Status is in site time. It is replaced, never changed.
	Status *wire.RunStatus

	row      *rows.FleetRun
	script   *tuttiv1.Script
	shares   []*share // those that have not ended, or are kept
	bundles  []*share // nodes that have yet to be split into shares
	kept     []*share // those that have ended before the script
	lost     []*share // those that were given up on, and are not among shares
	lead     *share   // the one with the first node, or nil once it has ended
	lostLead *share   // the same, while it is among lost
	// presumed sums up the lost shares.
	presumed  *rows.FleetLosses
	inherited bool  // from an earlier leader
	lease     int64 // the longest that any agent may have been sent
	wanted    int64 // the lease that this leader gives

	// Counts of shares, so that one share's news costs the same in any run.
	unarmed, unstarted, atLeastLease int
	endpoints                        int
	lastStart, lastEnd, decidedAt    core.Time

	timer timers.Timer
	// unknownUntil is how long a silence that is over still shows, if the run is being stopped.
	unknownUntil core.Time
	// restUntil is the earliest that a change may prompt another review.
	restUntil       core.Time
	queued, thawing bool
	// asking is set while orders to arm wait for their turns.
	asking bool
	// renamed is set while the run is in the fleet's list, and releasing while its kept shares are being retired.
	renamed, releasing bool
	// cutOff is set while all of its shares are silent, and reached is when that last ended.
	cutOff  bool
	reached core.Time
	// reviews counts those that have begun.
	reviews int
	// toldEnd is the last status that the listener was given, once that had an end.
	toldEnd *wire.RunStatus
	// vetting counts the shares that are being vetted. Until there are none, it is not Ready.
	vetting int
	// wants counts the vacancies that have no recruit, from recruitAt on.
	wants     int32
	recruitAt core.Time
	// failedPrologs has the replacements whose prologs have failed since one last joined.
	failedPrologs *tally
	// stale is set if its shares have changed since its status and its script were brought up to date.
	stale bool
	// cancelled is what a hetjob's script is told of its other pieces. The parent repeats it to a new leader.
	cancelled []int32
	// unneeded is set once the pieces that are stopped before it have ended. The parent repeats that too.
	unneeded bool
	// leaves is set once its completed script's bytes are waited for no more. The parent repeats that as well.
	leaves bool
}

// FalseStarts is its job's count as the attempt began.
func (r *Run) FalseStarts() uint32 { return r.row.Task.FalseStarts }

func (r *Run) leased() bool  { return r.row.LeaseBound != 0 }
func (r *Run) decided() bool { return r.row.Stop != nil }

// size counts the shares and bundles that are left.
func (r *Run) size() int { return len(r.shares) + len(r.bundles) }

// deadline is the last moment at which the run may start.
func (r *Run) deadline() core.Time { return core.Time(r.row.Start).Add(core.StartDeadline) }

// Launch names nodes for an ordinary job, and starts it. If that cannot be done
// within core.StartDeadline, the run ends as OUTCOME_NOT_STARTED.
func (f *Fleet) Launch(id RunID, task *wire.Task, take []int32) (*Run, error) {
	r, err := f.create(id, task, take, f.env.Now())
	if err != nil {
		return nil, err
	}
	r.Ready, r.Going, r.row.Going, r.row.Meeting = true, true, true, f.ownMeeting(r)
	for _, s := range r.shares {
		f.openWindow(s)
		f.setArmed(s, true)
	}
	f.startAll(r)
	if r.row.Fence != 0 {
		f.reviewAt(r, f.surelyStopped(r.lead))
	}
	return r, nil
}

// LaunchWarily is like Launch, but first has every agent answer. So a machine that is already
// dead or frozen is told nothing, and the job is known not to have run there.
func (f *Fleet) LaunchWarily(id RunID, task *wire.Task, take []int32) (*Run, error) {
	r, err := f.create(id, task, take, f.env.Now())
	if err != nil {
		return nil, err
	}
	r.row.Meeting = cmp.Or(f.ownMeeting(r), &wire.Meeting{})
	f.armAll(r, slices.Clone(r.shares))
	f.reviewAt(r, f.env.Now().Add(worstTrip))
	return r, nil
}

// ownMeeting returns the meeting of an ordinary job, which is nil without a script.
func (f *Fleet) ownMeeting(r *Run) *wire.Meeting {
	if r.script == nil {
		return nil
	}
	return &wire.Meeting{Leads: []string{r.Status.Lead}, Rendezvous: fmt.Sprintf("%016x%016x", f.env.Random(), f.env.Random())}
}

// Arm names nodes for a piece that is to start at the given time, and sets them
// aside on their agents. Unless Go follows in time, it ends as OUTCOME_NOT_STARTED.
func (f *Fleet) Arm(id RunID, task *wire.Task, take []int32, start core.Time) (*Run, error) {
	r, err := f.create(id, task, take, start)
	if err != nil {
		return nil, err
	}
	r.lease, r.wanted, r.row.LeaseBound = int64(core.LeaseStep), int64(core.LeaseStep), int64(core.LeaseStep)
	f.armAll(r, slices.Clone(r.shares))
	f.reviewAt(r, min(f.env.Now().Add(worstTrip), r.deadline()))
	return r, nil
}

// Go lets an armed run start at its time, as soon as it is Ready. A repeat only corrects
// the meeting's groups.
func (f *Fleet) Go(id RunID, meeting *wire.Meeting) {
	r := f.runs[id]
	switch {
	case r == nil || r.decided():
		return
	case r.row.Meeting != nil:
		f.correctGroups(r, meeting.GetGroups())
		return
	case r.Going:
		return
	}
	r.row.Meeting = meeting
	if meeting == nil {
		r.row.Meeting = &wire.Meeting{}
	}
	f.save(r)
	f.progress(r)
}

// Extend lets a piece run until lease after its start time. Status.Lease follows
// once every agent has acknowledged it.
func (f *Fleet) Extend(id RunID, lease time.Duration) {
	r := f.runs[id]
	if r == nil || !r.Going || !r.leased() || r.decided() || int64(lease) <= r.wanted {
		return
	}
	r.wanted, r.lease = int64(lease), max(r.lease, int64(lease))
	if r.wanted > r.row.LeaseBound {
		// Growing the bound by a factor makes the writes few.
		const factor = 4
		r.row.LeaseBound = max(r.wanted, min(r.wanted, math.MaxInt64/factor)*factor)
		f.save(r)
	}
	if r.mending() {
		f.reviewSoon(r) // It may have no share to answer.
	}
	pace := brisk
	if core.Time(r.row.Start+r.Status.Lease).Sub(f.env.Now()) > ampleLease {
		pace = leisurely
	}
	f.forShares(r, pace, func(s *share) {
		if !r.decided() {
			f.sendLease(s)
		}
	})
}

// Kill ends a run with an outcome, unless it has one. A run that is not Going is
// disarmed, and ends as OUTCOME_NOT_STARTED. So does a piece that is killed for
// being alone, if it turns out that none of it had started.
func (f *Fleet) Kill(id RunID, outcome wire.Outcome) {
	r := f.runs[id]
	if r != nil && outcome != wire.Outcome_OUTCOME_COMPLETED {
		f.stopDelivery(r)
	}
	if r == nil || r.decided() {
		return
	}
	alone := outcome == wire.Outcome_OUTCOME_KILLED_ALONE && r.leased()
	if !r.Going || alone || outcome == wire.Outcome_OUTCOME_UNSPECIFIED {
		outcome = wire.Outcome_OUTCOME_NOT_STARTED
	}
	r.row.Stop = &wire.End{Outcome: outcome, At: int64(f.env.Now()), Ordered: true, CostsTry: outcome == wire.Outcome_OUTCOME_NODE_FAILURE}
	f.judge(r)
	f.stopShares(r)
}

// Forget drops a run that has ended, once no word can correct it. It ignores any other.
func (f *Fleet) Forget(id RunID) {
	r := f.runs[id]
	if r == nil || r.Status.Ended == 0 {
		return
	}
	r.row.Forgotten = true
	if r.row.Scripted && r.leased() && r.inherited { // Formats 6 and 7 kept its script until now.
		f.env.Delete(r.ID.key(scriptTable))
	}
	if r.Status.Unheard != "" || r.size() > 0 {
		f.save(r)
	}
	f.dropIfDone(r)
}

func (f *Fleet) dropScript(r *Run) {
	if r.script != nil {
		r.script = nil
		f.env.Delete(r.ID.key(scriptTable))
	}
}

func (f *Fleet) dropIfDone(r *Run) {
	if r.row.Forgotten && r.Status.Unheard == "" && r.size() == 0 {
		f.unlist(f.runs[r.ID])
		delete(f.runs, r.ID)
		f.env.Delete(r.ID.key(runTable))
		f.dropHearing()
	}
}

// create checks a request against the ledger, and names its nodes.
func (f *Fleet) create(id RunID, task *wire.Task, take []int32, start core.Time) (*Run, error) {
	defer f.hide(task.Exclude)()
	switch {
	case f.runs[id] != nil:
		return nil, fmt.Errorf("job %d, attempt %d, piece %d already has a run", id.Job, id.Attempt, id.Piece)
	case len(take) != len(f.pool.free) || slices.Min(take) < 0 || slices.Max(take) == 0:
		return nil, fmt.Errorf("%v is not a count of nodes for each of %d lots", take, len(f.pool.free))
	case !f.covers(id, take):
		return nil, fmt.Errorf("job %d needs %v nodes by lot, and only %v are free", id.Job, take, f.pool.free)
	}
	var nodes int32
	for _, count := range take {
		nodes += count
	}
	r := f.newRun(id, task, nodes, start)
	f.place(r, take, 0, true)
	f.name(r, r.Status)
	f.save(r)
	return r, nil
}

// newRun enters one that has yet to be given its shares.
func (f *Fleet) newRun(id RunID, task *wire.Task, nodes int32, start core.Time) *Run {
	r := &Run{
		ID: id, Take: make([]int32, len(f.pool.free)), Status: &wire.RunStatus{Piece: id.Piece, Waiting: task.Waits}, script: task.Script,
		presumed: &rows.FleetLosses{},
		row:      &rows.FleetRun{Job: id.Job, Attempt: id.Attempt, Piece: id.Piece, Task: task, Start: int64(start), Losses: &rows.FleetLosses{}, Epoch: f.epoch.number},
	}
	if !f.env.Faultless() {
		r.row.FirstFence, r.row.Fence = int64(f.nodeTimeout+firstMargin), int64(f.fenceFor(task))
		r.row.ShortFence = int64(f.shortFenceFor(task))
	}
	if r.script != nil {
		// The other nodes are kept for the script for as long as it may run.
		r.row.Task, r.row.Nodes = proto.CloneOf(task), nodes
		r.row.Task.Script, r.row.Task.Runtime, r.row.Task.ExitCode = nil, math.MaxInt64, 0
		r.row.Scripted = true
		f.env.Put(id.key(scriptTable), &rows.FleetScript{Job: id.Job, Attempt: id.Attempt, Piece: id.Piece, Script: r.script})
	}
	f.addRun(r)
	f.KillStrays(id.Job)
	delete(f.strayOn, id.Job)
	return r
}

// revise replaces the run's status with a copy, which the caller then changes.
func (f *Fleet) revise(r *Run) *wire.RunStatus {
	r.Status = proto.CloneOf(r.Status)
	f.save(r)
	f.notify(r)
	return r.Status
}

// unlist comes before a run, which may be nil, is replaced or leaves the ledger.
func (f *Fleet) unlist(r *Run) {
	if r == nil {
		return
	}
	if f.runsByJob[r.ID.Job] = slices.DeleteFunc(f.runsByJob[r.ID.Job], func(other *Run) bool { return other == r }); len(f.runsByJob[r.ID.Job]) == 0 {
		delete(f.runsByJob, r.ID.Job)
	}
}
