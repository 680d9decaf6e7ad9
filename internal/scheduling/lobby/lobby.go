// Package lobby decides when a job may join the queue. Until then it is held, or
// waits for other jobs to end, or for its array's throttle. The parent and every
// child have a Lobby, and differ only in their [Host].
//
// The invariants:
//  1. A job competes for nodes only while its ticket is [Open], and no sweep has set it aside.
//  2. A task is inside from when its array lets it in until it has ended for good, or
//     is held with no attempt that may be running. No more tasks are inside than the throttle.
//  3. A job depends only on jobs that exist. The client refuses a change that closes a circle, whose jobs would only wait.
//  4. Tickets and arrays are saved. Who waits for whom is rebuilt from them by each
//     leader, and told again in each session.
//  5. A pass sees all of a change to many jobs, or none: the host runs none while [Lobby.Midway],
//     and gives no start to a job that [Lobby.Stays].
package lobby

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/history"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/stowage"
)

// The lobby's tables, which the parent and the children leave to it.
const (
	arrayTable    = 'a'
	fenceTable    = 'e'
	sweepTable    = 'x'
	receiptTable  = 'X'
	finishedTable = 'A'
	specTable     = 'B'
)

// A Host is the scheduler whose jobs wait in a lobby.
type Host interface {
	// NewID gives out the next id, and LastID returns the latest.
	NewID() uint64
	LastID() uint64
	// SkipTo saves a number as the latest.
	SkipTo(number uint64)
	// Create saves a job, which joins the queue if the ticket is open. Its scripts are stubs.
	Create(id uint64, spec *tuttiv1.JobSpec, ticket *rows.Ticket, submitted core.Time)
	// Live describes a job that has not ended for good. A cancelled job is live for
	// as long as any of it may be running.
	Live(id uint64) (Job, bool)
	// LiveIDs lists, in order, at least those of the unfinished jobs.
	LiveIDs() []uint64
	// LastStart returns the time after which a live job cannot begin an attempt, for its deadline, booking or reservation.
	LastStart(id uint64) core.Time
	// MayYetComplete returns a waiting job's lost attempt that word of its machines could show to have completed, or 0.
	MayYetComplete(id uint64) uint32
	// Silence says why a live job's state is unknown, or returns nil if it is known.
	Silence(id uint64) *tuttiv1.Silence
	// Unfinished counts a user's jobs for the site's limit.
	Unfinished(user string) int
	// Weight adds up the [Weight] of a user's live jobs.
	Weight(user string) int
	// WholeWeight does so for all users.
	WholeWeight() int
	// Archived describes any other job, or returns nil.
	Archived(id uint64) *tuttiv1.Summary
	// SubmittedBy returns the admin who submitted an unfinished job in its owner's name, if one did.
	SubmittedBy(id uint64) string
	// HadScript reports whether such a job had one of its own.
	HadScript(id uint64) bool
	// Unheard returns, in any order, some ids among which are the finished jobs whose charges may yet be corrected.
	Unheard() []uint64
	// Summary describes a job or an array that exists, or says why it cannot just now.
	Summary(id uint64) (*tuttiv1.Summary, error)
	// AwaitsNews reports whether that should wait for news which is about to come. If so, it calls then afterwards.
	AwaitsNews(id uint64, then func()) bool
	// SetTicket saves an unfinished job's new ticket, and has the job join or leave the queue.
	// That of a job that has begun is always open.
	SetTicket(id uint64, ticket *rows.Ticket)
	// SetAside keeps a job out of the queue, whatever its ticket says, and saves nothing. It reports false,
	// and does nothing, for one that has finished, or has more than a place there: nodes, a promise or a booking.
	SetAside(id uint64) bool
	// BringBack undoes that, if the job is still live.
	BringBack(id uint64)
	// SetPriority ranks an unfinished job afresh.
	SetPriority(id uint64, priority int32)
	// SetLimit changes the time limit of a job that is not Placed.
	SetLimit(id uint64, limit float64)
	// Note adds to an unfinished job's history, and goes before one of those three.
	Note(id uint64, text string)
	// Cancel ends an unfinished job.
	Cancel(id uint64, reason string)
	// Signal saves one with a job that has begun, after its note, and sends it to one piece or to all.
	Signal(id uint64, signal *tuttiv1.Signal, piece *int32)
	// Recall stops an attempt that has begun, once its ticket says that it is [Recalled].
	Recall(id uint64)
	// Settle ends one of which nobody knows how it ended. If it has begun, what is left of it is stopped.
	Settle(id uint64, state tuttiv1.State, reason string)
	// Resume follows the end of a sweep, when jobs may have ceased to stay.
	Resume()
	// Tell sends news to a neighbour, if there is a session. A child's only
	// neighbour is the parent.
	Tell(group int, news *wire.JobNews)
	// BeginEpoch stops all that has been started, since the scheduler's data has gone back.
	BeginEpoch()
	// RestoredAlone reports whether the latest epoch began in this scheduler only.
	RestoredAlone() bool
	// Seeks reports whether word may yet come of a job that the backup lacks.
	Seeks(id uint64) bool
	// Searches reports whether word may yet come that one of the backup's jobs had started, on one of the site's own clusters.
	Searches() bool
	// Serve takes a call again.
	Serve(call *core.Call)
}

// A Job is what the lobby needs to know of one.
type Job struct {
	User, Account string
	Priority      int32
	// Ticket may be nil. It is replaced, never changed.
	Ticket *rows.Ticket
	State  tuttiv1.State
	// Attempt is the one that is under way, or else the next.
	Attempt uint32
	// NoRequeue and Urgent are its spec's.
	NoRequeue, Urgent bool
	// Scripted is set if it has a script of its own.
	Scripted bool
	// Begun is set once it is too late to keep the job from starting.
	Begun bool
	// Due is the earliest that it can start, once it has begun. Started is set when it is known to have.
	Due core.Time
	// Fenced is set while a lost attempt may still be running.
	Fenced bool
	// AwaitsResults is set for one that has finished, while clients are told that it runs since its stage_out is being copied.
	AwaitsResults bool
	// Deaf is set if it began in format 3 or earlier, whose watchdogs deliver no signal.
	Deaf bool
	// Backlogged is set if some of its nodes are out of touch, and could miss a signal for one more.
	Backlogged bool
	// Placed is set while it has nodes or a decided start, for the length of its limit.
	Placed bool
	// Limit is that of every piece and alternative, or 0 if they may differ.
	Limit          float64
	Started, Ended core.Time
	ExitCode       int32
}

// A Lobby belongs to one scheduler.
type Lobby struct {
	// MayLast returns what keeps a live job from having some limit, or nil.
	MayLast func(id uint64, limit float64) error
	// MayBook returns what keeps a checked booking out, or nil. Only the parent is sent any.
	MayBook func(*tuttiv1.JobSpec) error
	// MayBeUrgent does the same for an urgent job.
	MayBeUrgent func(*tuttiv1.JobSpec) error
	// MayBeTenant does the same for one that names a reservation.
	MayBeTenant func(*tuttiv1.JobSpec) error
	// MayUseKey, which may be nil, does the same for a key that is not known to have made a job.
	MayUseKey func(*tuttiv1.JobSpec) error
	// TellAgents, which may be nil, is given the progress that they are to keep.
	TellAgents func(*wire.Progress)
	// MayCross does the same for a job's pieces on partners' clusters.
	MayCross func(*tuttiv1.JobSpec) error
	// MayLinger reports whether a stage-in or an epilog of an unfinished job may be running.
	MayLinger func(id uint64) bool
	// MayUpdate returns the host's own objection to an update, or nil. Only the parent has any.
	MayUpdate func(*tuttiv1.UpdateRequest) error
	// CancelFinished, which may be nil, is told of the cancel of a job that has finished, in case something is still being done for it.
	CancelFinished func(id uint64, reason string)
	// History has the host's finished jobs.
	History *history.History
	// Events has the changes to all its jobs.
	Events *history.EventLog
	// Scripts has those of all its jobs and arrays.
	Scripts *stowage.Stowage

	records Records
	outbox  outbox
	expiry  expiry
	// names has the dependencies of the live jobs.
	names map[uint64][]*tuttiv1.Dependency

	env    core.SchedulerEnv
	timers *timers.Queue
	site   *site.Site
	group  int
	host   Host

	// long is nil where ids count from 1.
	long *longIDs
	// marking is pending while the neighbours have yet to be told of some progress. They were last at markedAt, or the term began then.
	marking  timers.Timer
	markedAt core.Time
	// prompting is the same for a decision, which they are not told of before promptFrom.
	prompting  timers.Timer
	promptFrom core.Time

	fence   restoreFence
	setback setback
	barred  barredKeys
	revoked revocations

	deadlines deadlines
	census    census
	arrays    map[uint64]*array
	// arrayWeights adds up those of each user's arrays, without their tasks.
	arrayWeights map[string]int
	// allArrays is their sum.
	allArrays int
	growth    growth
	chores    chores
	sweeps    sweeps
	// watches has an entry for each job, anywhere, whose end is awaited here.
	watches map[uint64]*watch
	// shelved has those of other schedulers' jobs that were said to be lost.
	shelved map[uint64]*watch
	// ends lists the watches whose end is yet to be passed on. That, or reseating, has gone on since behindSince.
	ends        []*watch
	behindSince core.Time
	drain       timers.Timer

	// known has, for other groups, the highest id that is known to exist.
	known  map[int]uint64
	probes map[uint64]*probe
	echoes map[uint64]*echo
	// told is that of the line whose submission has just been vetted, or nil.
	told map[uint64]*wire.JobNews_End
	// lines has the batches that a probe holds up, by their first calls.
	lines   map[*core.Call]*line
	turns   turns
	recheck recheck
	bygones bygones
	inquest inquest
}

// New returns the lobby of a group's scheduler, which must run the timers.
func New(env core.SchedulerEnv, queue *timers.Queue, s *site.Site, group int, host Host, records Records) *Lobby {
	return &Lobby{
		History: history.New(env, group, records.Finished), Events: history.NewEventLog(env, queue, s.Policy.Keep), Scripts: stowage.New(env),
		records: records, names: map[uint64][]*tuttiv1.Dependency{},
		env: env, timers: queue, site: s, group: group, host: host, barred: barredKeys{}, echoes: map[uint64]*echo{},
		MayUpdate: func(*tuttiv1.UpdateRequest) error { return nil }, arrayWeights: map[string]int{},
		census: census{dependents: map[uint64]bool{}, inside: map[uint64]int32{}},
		arrays: map[uint64]*array{}, watches: map[uint64]*watch{}, shelved: map[uint64]*watch{},
		known: map[int]uint64{}, probes: map[uint64]*probe{}, lines: map[*core.Call]*line{},
	}
}

// Owns reports whether a live row, or one that a restore changes, is the lobby's.
func Owns(key core.Key) bool {
	return key.Table() == arrayTable || key.Table() == sweepTable || key.Table() == fenceTable || key == history.EventHeadKey
}

// Load restores one of the lobby's rows.
func (l *Lobby) Load(key core.Key, value []byte) error {
	switch key.Table() {
	case sweepTable:
		return l.sweeps.load(key, value)
	case fenceTable:
		return l.fence.load(value)
	}
	a := &array{row: &rows.LobbyArray{}}
	l.arrays[key.Number()] = a
	return proto.Unmarshal(value, a.row)
}

// Start follows the last Load.
func (l *Lobby) Start() {
	l.markedAt, l.promptFrom = l.env.Now(), l.env.Now().Add(markEvery)
	for _, id := range slices.Sorted(maps.Keys(l.arrays)) {
		a := l.arrays[id]
		l.countArray(a, 1)
		a.inside += l.census.inside[id]
		if len(a.row.Chores) > 0 {
			l.lineUp(a)
		}
		if a.inside < a.row.Tasks-finished(a.row.Over) {
			l.fillSoon(a)
		}
		l.awaitAll(id, a.row.After)
	}
	for _, id := range slices.Sorted(maps.Keys(l.census.dependents)) {
		job, _ := l.host.Live(id)
		l.awaitAll(id, job.Ticket.GetAfter())
	}
	for _, id := range l.census.heldInSeat {
		l.timers.Set(new(timers.Timer), l.env.Now(), func() { l.Unfenced(id) })
	}
	l.announceRestore(l.census.unannounced)
	if l.census.restored {
		l.startInquest()
	}
	l.census = census{}
	l.countGrowth()
	l.resumeSweeps()
	l.startFence()
	l.resumeSetback()
	l.HearRevocations()
	l.startNotices()
	l.History.Start(l.host.LastID())
	l.awaitRound()
}

// Requeued is called when an attempt that had begun is over, and the job is back in
// the queue. A hold that came too late for that attempt takes it out again.
func (l *Lobby) Requeued(id uint64) {
	l.noteProgress()
	if job, ok := l.changeable(id); ok && holdOn(job.Ticket) != 0 {
		t := revised(job.Ticket)
		if t.Hold = holdOn(t); job.Ticket.Hold == 0 {
			l.host.Note(id, "held as it was requeued")
		}
		l.saveTries(id, t)
	}
}

// Unfenced is called when nothing is left of a lost attempt. A held task then gives up its seat.
func (l *Lobby) Unfenced(id uint64) {
	if job, ok := l.changeable(id); ok && !job.Fenced && job.Ticket.GetOutside() == heldInSeat && !l.lingersInSeat(id) {
		l.saveTries(id, job.Ticket)
	}
}

// lingersInSeat is MayLinger for a held task, which is then looked at again.
func (l *Lobby) lingersInSeat(id uint64) bool {
	lingers := l.MayLinger(id)
	if lingers {
		l.timers.Set(new(timers.Timer), l.env.Now().Add(time.Second), func() { l.Unfenced(id) })
	}
	return lingers
}

// changeable returns a job that has not finished. Only such a one may be given to the methods
// of the host that change it: one that has finished can be live for a long time yet.
func (l *Lobby) changeable(id uint64) (Job, bool) {
	job, live := l.host.Live(id)
	return job, live && !jobspec.Finished(job.State)
}

// Ended is called once for each job, when it is no longer live.
func (l *Lobby) Ended(id uint64, job Job) {
	l.noteProgress()
	delete(l.names, id)
	l.deadlines.forget(id)
	l.tellEnd(id, job.State)
	if array := job.Ticket.GetArray(); array != 0 {
		l.taskEnded(l.arrays[array], job)
	}
}
