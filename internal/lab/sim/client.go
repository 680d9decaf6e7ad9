package sim

import (
	"cmp"
	"errors"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/lab/record"
)

const (
	// clientPatience is how long a client keeps trying.
	clientPatience = 30 * time.Second
	// hedgeAfter is how long it waits for one replica before it also tries the next.
	hedgeAfter = 500 * time.Millisecond
	// The pause after a replica has turned it away doubles between these.
	leastPause = 10 * time.Millisecond
	mostPause  = 250 * time.Millisecond
)

// clientOf names one user's client for one group.
type clientOf struct {
	user  string
	group int
}

// A request is a client's search for a leader that will answer.
type request struct {
	*full
	clientOf
	message proto.Message
	// done is nil once it has been called.
	done     func(proto.Message, error)
	deadline core.Time
	next     timers.Timer
	// target is the replica that was tried last.
	target int
	pause  time.Duration
	// unsure counts the tries that may have had an effect.
	unsure int
	// failure is the latest reason that there is no answer.
	failure error
}

func (f *full) call(group int, user string, message proto.Message, done func(proto.Message, error)) {
	r := &request{
		full: f, clientOf: clientOf{user, group}, message: message, done: done,
		deadline: f.now.Add(clientPatience), pause: leastPause, failure: errors.New("no replica answered"),
	}
	r.try(cmp.Or(f.hints[r.clientOf], f.firstLeaders[group]))
}

func (r *request) try(target int) {
	if r.now >= r.deadline {
		r.finish(nil, connect.NewError(connect.CodeUnavailable, r.failure.Error()))
		return
	}
	r.target = target
	r.unsure++
	r.retry(r.following(), hedgeAfter)
	addr := core.Addr{Peer: core.Peer{Group: r.group}, Replica: target}
	r.CallReplica(addr, r.user, r.message, func(response proto.Message, err error) { r.answer(target, response, err) })
}

// CallReplica puts a request to one replica, in full mode. The answer may never come.
func (s *Sim) CallReplica(addr core.Addr, user string, request proto.Message, done func(proto.Message, error)) {
	f := s.full
	p := f.process(addr)
	reply := func(response proto.Message, err error) {
		f.carry(p, nil, func() { done(response, err) })
	}
	f.carry(nil, p, func() {
		l := p.life
		if l == nil {
			reply(nil, errRefused)
			return
		}
		l.post(func() { l.replica.Serve(s.newCall(user, proto.Clone(request), reply)) })
	})
}

// Logf adds a line to the log, if there is one.
func (s *Sim) Logf(format string, args ...any) { s.logf(format, args...) }

// Call puts a request to a group as a client would, and calls done once. The record does not show it.
func (s *Sim) Call(group int, user string, request proto.Message, done func(proto.Message, error)) {
	s.call(group, user, request, done)
}

var errRefused = errors.New("connection refused")

func (r *request) onlyAsks() bool {
	_, asks := r.message.(*tuttiv1.GetRequest)
	return asks
}

func (r *request) following() int { return r.target%len(r.replicas[r.group]) + 1 }

func (r *request) retry(target int, after time.Duration) {
	r.events.Set(&r.next, r.now.Add(after), func() { r.try(target) })
}

func (r *request) answer(from int, response proto.Message, err error) {
	if r.done == nil {
		return
	}
	elsewhere, notLeader := errors.AsType[*core.NotLeaderError](err)
	switch code := connect.CodeOf(err); {
	case (code == connect.CodeResourceExhausted || code == connect.CodeFailedPrecondition || code == connect.CodeOutOfRange && !r.onlyAsks()) && r.unsure > 1:
		// Other refusals would have met every try. A lack of room, or a job's start or expiry, may be new.
		r.finish(nil, connect.NewError(connect.CodeUnavailable, err.Error()))
		return
	case err == nil || record.IsRefusal(err):
		r.hints[r.clientOf] = from
		r.finish(response, err)
		return
	case notLeader && elsewhere.Unseen || errors.Is(err, errRefused):
		r.unsure--
	}
	r.failure = err
	if from != r.target {
		return
	}
	target := r.following()
	if notLeader && elsewhere.Leader != 0 {
		target = elsewhere.Leader
	}
	r.retry(target, r.pause)
	r.pause = min(2*r.pause, mostPause)
}

func (r *request) finish(response proto.Message, err error) {
	done := r.done
	r.done = nil
	r.events.Stop(&r.next)
	done(response, err)
}
