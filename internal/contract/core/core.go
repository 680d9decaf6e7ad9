// Package core is the contract between the scheduling logic, which does no I/O,
// and the two drivers that run it: real processes and the simulator.
//
// There are two layers. A [StateMachine] is the logic of a parent, child or agent: a
// sequential program that sees ordered sessions and a table of rows. A
// [Process] wraps a state machine with sessions and, for a scheduler, replication,
// and sees only a lossy network, a disk and its own clocks.
package core

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// A StateMachine is called from one goroutine. It reads no clock but Env.Now, and
// nothing that it does depends on map order.
type StateMachine interface {
	// Connected opens a session. Whatever was sent in an earlier one may have
	// been lost, and the peer may have restarted or changed leader.
	Connected(peer Peer)
	// Receive delivers a session's messages once each, in order. The state machine
	// must not change them.
	Receive(peer Peer, msg *wire.Message)
	// Disconnected ends a session. It always comes between two Connected calls.
	Disconnected(peer Peer)
	// Advance follows each batch of other calls. It does the work that is due,
	// and returns when it next has any, or Never.
	Advance() Time
}

// Env is a state machine's view of the world.
type Env interface {
	// Now is site time for a scheduler, and the monotonic clock for an agent.
	// It never goes back.
	Now() Time
	// Send queues msg on the peer's session, or drops it if there is none.
	// Nothing that msg points to may change afterwards.
	Send(peer Peer, msg *wire.Message)
	// Witnessing reports whether anyone reads what Witness is given.
	Witnessing() bool
	// Witness adds w to the record.
	Witness(w *wire.Witness)
	// Random returns bits that outsiders cannot predict, except in a simulation.
	Random() uint64
}

// An AgentEnv is an agent's view of the world.
type AgentEnv interface {
	Env
	Neighbours
}

// Neighbours is what an agent needs for its short fences.
type Neighbours interface {
	// Tell sends something to another agent of the cluster. It may be lost, late or repeated.
	Tell(agent int, vouch *wire.Vouch)
	// LastHeartbeat is the latest time after which this agent is known to have been heard, in a session
	// that was still open, by a leader that had been confirmed within LeaderConfirmedFor. It may be zero.
	LastHeartbeat() Time
}

// A Neighbour is a StateMachine that takes what other agents tell it.
type Neighbour interface {
	HearNeighbour(agent int, vouch *wire.Vouch)
}

// A Scheduler is the state machine of a parent or child. It runs only on the leader
// of its group, and is discarded when that replica stops leading.
//
// It changes its rows as it goes. Its host holds back every message, reply and
// witness until all earlier changes are on a majority of disks, so no one hears
// of a state that a crash could undo, except through Advise and ReplyAtOnce. The
// changes of one batch, up to the end of Advance, are saved together or not at all.
type Scheduler interface {
	StateMachine
	// Load is called for each live row, in key order, before Start.
	Load(key Key, value []byte) error
	// Start is called once, after the last Load and before any other call.
	Start()
	// Serve takes a client's request, and answers it now or later with Reply.
	Serve(call *Call)
}

// A Follower is a Scheduler with tables that are too large to load within a
// failover. A replica that might come to lead loads those tables in advance, and
// then repeats each committed change to them, in order: Unload, and Load unless
// the row was removed. The other tables come after them, just before Start. Until
// Start, the scheduler must not use its SchedulerEnv.
type Follower interface {
	Follows(table byte) bool
	// Unload forgets a row, if it was loaded.
	Unload(key Key)
	// Followed counts the jobs in those tables that Start may look at.
	Followed() int
}

// A Decoder is a Scheduler that may have too many rows to load on one goroutine
// after a restart.
type Decoder interface {
	// Decode does the part of Load that needs none of the scheduler's state, on any
	// goroutine and in any order. It returns the rest, which takes Load's place.
	Decode(key Key, value []byte) (load func() error)
}

// SchedulerEnv is a scheduler's view of the world.
type SchedulerEnv interface {
	Env
	// Put saves a row. It is encoded when the batch ends, and must not change in
	// a later batch without another Put.
	Put(key Key, row proto.Message)
	// Delete removes a row.
	Delete(key Key)
	// Get reads an archived row into row, and reports whether there is one. It
	// sees every earlier Put.
	Get(key Key, row proto.Message) bool
	// Advise is Send with no wait for the disk. The message may overtake earlier Sends,
	// but no earlier advice, and may rest on a state that a crash will undo.
	Advise(peer Peer, msg *wire.Message)
	// WhenSaved calls done as part of a later batch, once every change so far is saved.
	// The present batch must have made one.
	WhenSaved(done func())
	// Reply answers a call, once. Errors are Connect errors with a code.
	Reply(call *Call, response proto.Message, err error)
	// ReplyAtOnce is ReplyLater with no wait for the disk. The response must rest only on
	// changes that were made after the call came, and are known to be saved.
	ReplyAtOnce(call *Call, build func() proto.Message)
	// ReplyLater is Reply for a large response. The host calls build on any
	// goroutine, so it may read only data that never changes.
	ReplyLater(call *Call, build func() proto.Message)
	// ReplyFromArchive is Reply with what read makes of the archives, once they hold
	// every earlier Put. The host calls read on any goroutine.
	ReplyFromArchive(call *Call, read func(Archive) (proto.Message, error))
	// Browse calls read as ReplyFromArchive does, and then done as part of a batch.
	Browse(read func(Archive), done func())
	// Background runs work on any goroutine, and then done as part of a batch.
	Background(work, done func())
	// InStep reports whether a connected group's site time is known to be
	// within MaxClockError of this one's.
	InStep(group int) bool
	// Guessing reports that site time here rests on this group's wall clocks, as it
	// does after all its machines have booted, and may yet jump either way.
	Guessing() bool
	// SteadySince is when site time here last jumped, or was found again after a boot.
	// An earlier time may be less long ago than it seems, by any amount.
	SteadySince() Time
	// LastHeard is the latest time at which a session showed the peer to be alive, with
	// nothing more to say. It is zero if this leader has had none with it.
	LastHeard(peer Peer) Time
	// SaveTime is how long one of the site's schedulers, which may be this one, expects its next change to take to be saved.
	SaveTime(group int) time.Duration
	// HandOver has another replica take the lead, if one can. It is for a scheduler that lacks
	// something which that replica may have.
	HandOver(reason string)
	// SetPartners has a parent keep a session with each of these, and with no other site.
	SetPartners(partners []Partner)
	// Faultless reports that this is a simulation in which no process, link or
	// clock can fail, so that leases may be granted whole.
	Faultless() bool
}

// PlanPatience is how long the parent waits to hear when a part that has not been submitted would start.
const PlanPatience = 5 * time.Second

// A Call is one authenticated request.
type Call struct {
	User  string
	Admin bool
	// Request is a tuttiv1 request. A batch arrives as separate submissions.
	Request proto.Message
	// Batch is the first call of the batch that this one came in, if it came in one.
	Batch *Call
	// Prepared belongs to package jobspec, which keeps there what a driver has had it work out off the loop.
	Prepared any
	// NoRoom, if the host has set it, is the answer to a submission that would make a new job.
	NoRoom error
	// Revoked, unless it is nil, refuses a caller whose credential has been revoked since the call came.
	Revoked func() error
	// Workers belongs to the driver, and may be nil. InTurn uses it.
	Workers func(work func()) error
	// Done belongs to the driver, and must not block. The host calls it once.
	// Build, if there is no error, gives the response on any goroutine.
	Done func(build func() proto.Message, err error)
}

// InTurn does long work for a question, in the background, once one of the few workers that all callers share is free.
// If none is in time, or the caller has gone, it returns what to reply.
func (c *Call) InTurn(work func()) error {
	if c.Workers == nil {
		work()
		return nil
	}
	return c.Workers(work)
}
