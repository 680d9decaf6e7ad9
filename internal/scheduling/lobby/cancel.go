package lobby

import (
	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// A caller is who asks for a change.
type caller struct {
	user  string
	admin bool
}

func callerOf(call *core.Call) caller { return caller{call.User, call.Admin} }

// carryOut takes the results of vetting a change.
func carryOut(do func(), refusal error) error {
	if refusal == nil {
		do()
	}
	return refusal
}

// Cancel ends a job, or every task of an array, and answers with its summary.
func (l *Lobby) Cancel(call *core.Call, request *tuttiv1.CancelRequest, summaryOf func(id uint64) *tuttiv1.Summary) error {
	if err := l.checkOnlyPiece(request.Id, request.GetPiece()); err != nil {
		return err
	}
	err := carryOut(l.vetCancel(callerOf(call), request))
	reply := func() { l.env.Reply(call, &tuttiv1.CancelResponse{Job: summaryOf(request.Id)}, nil) }
	if err == nil && !l.Busy(request.Id, reply) {
		reply()
	}
	return err
}

// vetCancel returns what carries out a request, or else why it is refused.
func (l *Lobby) vetCancel(by caller, request *tuttiv1.CancelRequest) (do func(), _ error) {
	id := request.Id
	owner := l.ownerOf(id)
	if owner == "" {
		return nil, l.Absent(id)
	}
	if err := jobspec.MayCancel(owner, by.user, by.admin); err != nil {
		return nil, err
	}
	job, unfinished := l.changeable(id)
	switch {
	case !request.OnlyQueued:
	case unfinished && (job.State == tuttiv1.State_STATE_RUNNING || job.State == tuttiv1.State_STATE_PROMISED && job.Begun && l.env.Now() >= job.Due):
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "job %d has left the queue to start, and was not cancelled", id)
	case !unfinished && l.find(id) != nil:
		return nil, connect.Errorf(connect.CodeInvalidArgument, "only_queued takes no array: name the tasks of %d", id)
	}
	return func() {
		l.noteDecision()
		if unfinished {
			l.host.Cancel(id, cancelledBy(by.user))
		} else if a := l.arrays[id]; a != nil {
			l.cancelArray(a, cancelledBy(by.user), false)
		} else if l.CancelFinished != nil {
			l.CancelFinished(id, cancelledBy(by.user))
		}
	}, nil
}

func cancelledBy(user string) string { return "cancelled by " + user }

// ownerOf returns that of a job or an array, or "" if there is none.
func (l *Lobby) ownerOf(id uint64) string {
	if job, live := l.host.Live(id); live {
		return job.User
	}
	if a := l.find(id); a != nil {
		return l.outlineOf(a).User
	}
	return l.host.Archived(id).GetUser()
}
