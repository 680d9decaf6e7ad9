package lobby

import (
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Signal has a signal sent to a job, or to an array's running tasks, and then calls done. Or it sends none, and says why.
// The signal is saved, so that it is delivered whatever fails next.
func (l *Lobby) Signal(call *core.Call, request *tuttiv1.SignalRequest, done func()) error {
	if err := jobspec.CheckSignal(request.Signal); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if err := l.checkOnlyPiece(request.Id, request.GetPiece()); err != nil {
		return err
	}
	if l.Busy(request.Id, func() { l.ServeAgain(call) }) {
		return nil
	}
	err := jobspec.ChangeOnce(l.env, call, request.Key, func() error { return l.signalOnce(call, request) })
	if err == nil && !l.Busy(request.Id, done) {
		done()
	}
	return err
}

func (l *Lobby) signalOnce(call *core.Call, request *tuttiv1.SignalRequest) error {
	owner := l.ownerOf(request.Id)
	if owner == "" {
		return l.Absent(request.Id)
	}
	if err := jobspec.MaySignal(owner, call.User, call.Admin); err != nil {
		return err
	}
	running, err := l.toSignal(request.Id, l.targets(request.Id))
	if err != nil {
		return err
	}
	// Only its known fields are kept.
	signal := &tuttiv1.Signal{Number: request.Signal.Number, Target: request.Signal.Target, Restart: request.Signal.Restart}
	s := &rows.Signalling{By: call.User, Signal: signal, Piece: request.Piece, At: int64(l.env.Now())}
	if len(running) > tasksPerSlice {
		l.assign(l.arrays[request.Id], &rows.Chore{Kind: rows.Chore_KIND_SIGNAL, Signalling: s})
		return nil
	}
	for _, id := range running {
		l.send(id, s)
	}
	return nil
}

// signalTask leaves out one that has been sent to its nodes since the signal was allowed.
func (l *Lobby) signalTask(id uint64, job Job, s *rows.Signalling) {
	if at := core.Time(s.At); job.Begun && job.Due <= at && !Outdated(job.Ticket, job.Attempt) && (job.Started != 0 || job.isLate(at)) {
		l.send(id, s)
	}
}

// isLate reports whether it is too late for a job that has begun to start, if it has not.
func (j Job) isLate(now core.Time) bool { return now >= j.Due.Add(core.StartWindow+core.MaxClockError) }

func (l *Lobby) send(id uint64, s *rows.Signalling) {
	l.host.Note(id, s.By+" sent "+jobspec.DescribeSignal(s.Signal))
	l.host.Signal(id, s.Signal, s.Piece)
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
		case job.Started != 0, id != named && job.isLate(now):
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
