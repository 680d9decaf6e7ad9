package lobby

import (
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// Signal has a signal sent to a job, or to an array's running tasks, or says why not.
// Send saves it with a job that has begun, so that it is delivered whatever fails next.
func (l *Lobby) Signal(call *core.Call, request *tuttiv1.SignalRequest, send func(id uint64, signal *tuttiv1.Signal)) error {
	if err := jobspec.CheckSignal(request.Signal); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if err := l.checkOnlyPiece(request.Id, request.GetPiece()); err != nil {
		return err
	}
	return jobspec.ChangeOnce(l.env, call, request.Key, func() error {
		owner, unfinished := l.ownerOf(request.Id), l.targets(request.Id)
		if owner == "" {
			return l.Absent(request.Id)
		}
		if err := jobspec.MaySignal(owner, call.User, call.Admin); err != nil {
			return err
		}
		running, err := l.toSignal(request.Id, unfinished)
		if err != nil {
			return err
		}
		// Only its known fields are kept.
		signal := &tuttiv1.Signal{Number: request.Signal.Number, Target: request.Signal.Target, Restart: request.Signal.Restart}
		for _, id := range running {
			l.host.Note(id, call.User+" sent "+jobspec.DescribeSignal(signal))
			send(id, signal)
		}
		return nil
	})
}

// checkOnlyPiece refuses any piece but the first of a cluster's own job. The parent checks those of workflows.
func (l *Lobby) checkOnlyPiece(id uint64, piece int32) error {
	if piece != 0 && l.group != core.ParentGroup {
		return connect.Errorf(connect.CodeInvalidArgument, "job %d has no piece %d", id, piece)
	}
	return nil
}

// launching is how long word of a start takes at most, with no fault.
const launching = time.Second

// toSignal returns those of the unfinished jobs that an id stands for which are running. One that may be just starting
// cannot be given a signal, which would come before its script could set a trap. Nor can it be said not to be running.
//
// An array's other tasks do not wait for one that is launching, or for longer than it could still start.
func (l *Lobby) toSignal(named uint64, unfinished []uint64) (running []uint64, _ error) {
	now := l.env.Now()
	var unsure, overdue bool
	for _, id := range unfinished {
		switch job, _ := l.host.Live(id); {
		case job.Deaf:
			return nil, connect.Errorf(connect.CodeFailedPrecondition, "job %d began before the site was upgraded, so no signal can reach it", id)
		case job.Backlogged:
			return nil, connect.Errorf(connect.CodeResourceExhausted, "job %d has had too many signals to keep more for its nodes that are out of touch", id)
		case !job.Begun:
		case Outdated(job.Ticket, job.Attempt):
			// Its nodes may have had signals that the rows lack, and would take the next for a repeat.
			return nil, connect.Errorf(connect.CodeFailedPrecondition, "job %d is being stopped after a restore, so no signal can reach it", id)
		case job.Started != 0, id != named && now >= job.Due.Add(core.StartWindow+core.MaxClockError):
			running = append(running, id)
		case now >= job.Due:
			unsure, overdue = true, overdue || now >= job.Due.Add(launching)
		}
	}
	switch {
	case overdue, unsure && running == nil:
		return nil, connect.Errorf(connect.CodeUnavailable, "it is not yet known whether job %d has started, so it has not been signalled", named)
	case running == nil && len(unfinished) > 0:
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "job %d is not running, so it has no process to signal", named)
	}
	return running, nil
}
