// Package coretest stands in for a scheduler's host in unit tests.
package coretest

import (
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Sent is a message that a state machine sent.
type Sent struct {
	To      core.Peer
	Message *wire.Message
	// Advice is set if a real host would not have held it back.
	Advice bool
}

// Env is a core.SchedulerEnv that keeps everything in memory and holds nothing
// back. Tests set Time, and read the other fields.
type Env struct {
	Time      core.Time
	Sent      []Sent
	Witnesses []*wire.Witness
	Rows      map[core.Key]proto.Message
	OutOfStep map[int]bool
	// HeardAt is what LastHeard returns.
	HeardAt map[core.Peer]core.Time
	// Guessed is what Guessing returns.
	Guessed bool
	// Steady is what SteadySince returns.
	Steady core.Time
	// DiskStalled puts off the calls that WhenSaved owes.
	DiskStalled bool
	// HandOvers counts the calls of HandOver.
	HandOvers int
	// Partners is what SetPartners was last given.
	Partners []core.Partner

	random      uint64
	done, saved []func()
}

// NewEnv returns an Env with no rows.
func NewEnv(now core.Time) *Env {
	return &Env{Time: now, Rows: map[core.Key]proto.Message{}, OutOfStep: map[int]bool{}}
}

// Drain returns the messages sent since the last Drain.
func (e *Env) Drain() []Sent {
	sent := e.Sent
	e.Sent = nil
	return sent
}

// Settle finishes background work and advances m until it has nothing due. It
// returns when m is next due.
func (e *Env) Settle(m core.StateMachine) core.Time {
	for {
		done := e.done
		e.done = nil
		if !e.DiskStalled {
			done, e.saved = append(done, e.saved...), nil
		}
		for _, f := range done {
			f()
		}
		if next := m.Advance(); next > e.Time && len(e.done) == 0 && (e.DiskStalled || len(e.saved) == 0) {
			return next
		}
	}
}

// Restart hands the live rows to a new scheduler, as a change of leader does.
func (e *Env) Restart(t testing.TB, s core.Scheduler) {
	t.Helper()
	e.Sent, e.done, e.saved = nil, nil, nil
	for _, key := range slices.Sorted(maps.Keys(e.Rows)) {
		if !key.Live() {
			continue
		}
		value, err := proto.Marshal(e.Rows[key])
		if err == nil {
			err = s.Load(key, value)
		}
		if err != nil {
			t.Fatalf("loading row %q: %v", key, err)
		}
	}
	s.Start()
}

// An Answer fills in when its call is answered.
type Answer struct {
	Done     bool
	Response proto.Message
	Err      error
}

// Call serves a request from a user. The user "admin" is an admin.
func Call(s core.Scheduler, user string, request proto.Message) *Answer {
	answer := &Answer{}
	s.Serve(&core.Call{User: user, Admin: user == "admin", Request: request,
		Done: func(build func() proto.Message, err error) {
			answer.Done, answer.Err = true, err
			if err == nil {
				answer.Response = build()
			}
		}})
	return answer
}

// Now implements core.Env.
func (e *Env) Now() core.Time { return e.Time }

// Send implements core.Env.
func (e *Env) Send(peer core.Peer, msg *wire.Message) {
	e.Sent = append(e.Sent, Sent{peer, msg, false})
}

// Advise implements core.SchedulerEnv.
func (e *Env) Advise(peer core.Peer, msg *wire.Message) {
	e.Sent = append(e.Sent, Sent{peer, msg, true})
}

// WhenSaved implements core.SchedulerEnv. Settle calls done, unless the disk is stalled.
func (e *Env) WhenSaved(done func()) { e.saved = append(e.saved, done) }

// Witnessing implements core.Env.
func (e *Env) Witnessing() bool { return true }

// Witness implements core.Env.
func (e *Env) Witness(w *wire.Witness) {
	w.At += int64(e.Time)
	e.Witnesses = append(e.Witnesses, w)
}

// Random implements core.Env.
func (e *Env) Random() uint64 {
	e.random += 0x9e3779b97f4a7c15
	return e.random
}

// Put implements core.SchedulerEnv.
func (e *Env) Put(key core.Key, row proto.Message) { e.Rows[key] = row }

// Delete implements core.SchedulerEnv.
func (e *Env) Delete(key core.Key) { delete(e.Rows, key) }

// Get implements core.SchedulerEnv.
func (e *Env) Get(key core.Key, row proto.Message) bool {
	saved, ok := e.Rows[key]
	if ok {
		value, err := proto.Marshal(saved)
		ok = err == nil && proto.Unmarshal(value, row) == nil
	}
	return ok
}

// Reply implements core.SchedulerEnv.
func (e *Env) Reply(call *core.Call, response proto.Message, err error) {
	call.Done(func() proto.Message { return response }, err)
}

// ReplyAtOnce implements core.SchedulerEnv.
func (e *Env) ReplyAtOnce(call *core.Call, build func() proto.Message) { call.Done(build, nil) }

// ReplyLater implements core.SchedulerEnv.
func (e *Env) ReplyLater(call *core.Call, build func() proto.Message) { call.Done(build, nil) }

// ReplyFromArchive implements core.SchedulerEnv.
func (e *Env) ReplyFromArchive(call *core.Call, read func(core.Archive) (proto.Message, error)) {
	response, err := read(e.archive())
	e.Reply(call, response, err)
}

// Browse implements core.SchedulerEnv. Settle calls done.
func (e *Env) Browse(read func(core.Archive), done func()) {
	e.Background(func() { read(e.archive()) }, done)
}

func (e *Env) archive() core.Archive {
	archive := core.Encoded{}
	for key, row := range e.Rows {
		archive[key], _ = proto.Marshal(row)
	}
	return archive
}

// Background implements core.SchedulerEnv. Settle calls done.
func (e *Env) Background(work, done func()) {
	work()
	e.done = append(e.done, done)
}

// InStep implements core.SchedulerEnv.
func (e *Env) InStep(group int) bool { return !e.OutOfStep[group] }

// Guessing implements core.SchedulerEnv.
func (e *Env) Guessing() bool { return e.Guessed }

// SteadySince implements core.SchedulerEnv.
func (e *Env) SteadySince() core.Time { return e.Steady }

// LastHeard implements core.SchedulerEnv.
func (e *Env) LastHeard(peer core.Peer) core.Time { return e.HeardAt[peer] }

// SaveTime implements core.SchedulerEnv.
func (e *Env) SaveTime(int) time.Duration { return 0 }

// HandOver implements core.SchedulerEnv.
func (e *Env) HandOver(string) { e.HandOvers++ }

// SetPartners implements core.SchedulerEnv.
func (e *Env) SetPartners(partners []core.Partner) { e.Partners = partners }

// Faultless implements core.SchedulerEnv.
func (e *Env) Faultless() bool { return false }

// SaveOnce has a stalled disk save what it has been given so far.
func (e *Env) SaveOnce() { e.done, e.saved = append(e.done, e.saved...), nil }

// InBackground counts the work that Settle has yet to finish.
func (e *Env) InBackground() int { return len(e.done) }
