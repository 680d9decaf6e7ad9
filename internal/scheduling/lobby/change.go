package lobby

import (
	"crypto/sha256"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// One user's sweeps that are not complete are bounded, since each is in memory and every start is checked against it.
const (
	maxSweeps   = 1024
	maxSweptIDs = 2_000_000
)

// Change takes a call for many jobs over, unless it refuses the whole.
func (l *Lobby) Change(call *core.Call, request *tuttiv1.ChangeRequest) error {
	s, err := newSweep(call, request)
	if err != nil {
		return err
	}
	earlier, receipt := l.sweeps.like(s), &rows.Swept{}
	switch {
	case request.Step == tuttiv1.ChangeRequest_STEP_ABANDON:
		if earlier != nil && (earlier.prepared() || earlier.lapsed()) {
			l.abandon(earlier)
		}
		l.env.Reply(call, &tuttiv1.ChangeResponse{}, nil)
	case earlier != nil:
		earlier.calls = append(earlier.calls, call)
		if !s.prepared() {
			l.setStep(earlier, 0)
		} else if earlier.lapsed() {
			l.setStep(earlier, request.Step)
		}
		l.pursue(earlier)
	case s.Receipt != nil && l.env.Get(core.Key(s.Receipt), receipt):
		s.refused = receipt.Refused
		l.answer(s, call)
	case request.OnlyRestored && l.inquires():
		return l.inquestUnfinished()
	case (s.prepared() || !l.isSmall(s)) && !l.makeRoom(s):
		return connect.Errorf(connect.CodeResourceExhausted, "%s has too many changes under way; nothing was changed", call.User)
	default:
		s.calls = append(s.calls, call)
		l.sweeps.add(s)
		if s.prepared() || !l.isSmall(s) {
			s.Mark = uint64(l.env.Now()) + s.number
			l.saveSweep(s)
		}
		l.pursue(s)
	}
	return nil
}

func newSweep(call *core.Call, request *tuttiv1.ChangeRequest) (*sweep, error) {
	if err := jobspec.CheckChange(request); err != nil {
		return nil, err
	}
	own := proto.CloneOf(request)
	slices.Sort(own.Ids)
	own.Ids, own.Step, own.Describe = slices.Compact(own.Ids), 0, false
	s := &sweep{Sweep: &rows.Sweep{User: call.User, Admin: call.Admin, Request: own}}
	if own.Key != "" {
		text, err := proto.MarshalOptions{Deterministic: true}.Marshal(s.Sweep)
		if err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
		}
		sum := sha256.Sum256(text)
		s.Receipt = []byte(core.TextKey(receiptTable, string(sum[:])))
	}
	own.Step = request.Step
	return s, nil
}

// like returns the sweep that an earlier try or round of a request has made, or nil.
func (ss *sweeps) like(s *sweep) *sweep {
	for _, other := range ss.all {
		if s.Receipt != nil && slices.Equal(other.Receipt, s.Receipt) {
			return other
		}
	}
	return nil
}

// makeRoom reports whether a new sweep fits. Its user's lapsed ones give way to it, oldest first.
func (l *Lobby) makeRoom(s *sweep) bool {
	for l.sweeps.crowded(s) {
		i := slices.IndexFunc(l.sweeps.all, func(other *sweep) bool { return other.User == s.User && other.lapsed() })
		if i < 0 {
			return false
		}
		l.drop(l.sweeps.all[i])
	}
	return true
}

// crowded reports whether a new sweep would take its user past the bounds.
func (ss *sweeps) crowded(s *sweep) bool {
	count, ids := 1, len(s.Request.Ids)
	for _, other := range ss.all {
		if other.User == s.User {
			count, ids = count+1, ids+len(other.Request.Ids)
		}
	}
	return count > maxSweeps || ids > maxSweptIDs
}

// vetOne vets what a sweep asks for one of its ids.
func (l *Lobby) vetOne(s *sweep, id uint64) (do func(), _ error) {
	by, r := caller{s.User, s.Admin}, s.Request
	if r.Cancel {
		return l.vetCancel(by, &tuttiv1.CancelRequest{Id: id, OnlyQueued: r.OnlyQueued})
	}
	if r.OnlyRestored {
		if err := l.checkOnlyRestored(id); err != nil {
			return nil, err
		}
	}
	return l.vetUpdate(by, &tuttiv1.UpdateRequest{Id: id, Held: r.Held, AsOwner: r.AsOwner, FreeTurn: r.FreeTurn, Rerun: r.Rerun, Priority: r.Priority, Limit: r.Limit})
}

// answer tells a call what came of a sweep. It gathers that a slice in each batch.
func (l *Lobby) answer(s *sweep, call *core.Call) {
	response, refused := &tuttiv1.ChangeResponse{}, slices.Sorted(slices.Values(s.refused))
	left := refused
	if call.Request.(*tuttiv1.ChangeRequest).Describe {
		left = s.Request.Ids
	}
	var gather func()
	gather = func() {
		for work := 0; work < tasksPerSlice && len(left) > 0; left = left[1:] {
			id := left[0]
			if len(refused) > 0 && refused[0] == id {
				response.Refusals = append(response.Refusals, jobspec.Refusal(id, l.whyRefused(s, id)))
				refused, work = refused[1:], work+l.jobsIn(id)
				continue
			}
			if l.host.AwaitsNews(id, gather) {
				return
			}
			job, err := l.host.Summary(id)
			if err != nil {
				l.env.Reply(call, nil, err)
				return
			}
			response.Jobs, work = append(response.Jobs, job), work+1
			if job.ArrayId == id {
				work += l.jobsIn(id)
			}
		}
		if len(left) > 0 {
			l.env.Background(func() {}, gather)
		} else {
			l.env.Reply(call, response, nil)
		}
	}
	gather()
}

// whyRefused finds the cause afresh, since only the fact is saved.
func (l *Lobby) whyRefused(s *sweep, id uint64) error {
	if _, err := l.vetOne(s, id); err != nil {
		return err
	}
	return connect.Errorf(connect.CodeFailedPrecondition, "job %d could not be changed when its turn came: try again", id)
}
