package lobby

import (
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
	return jobspec.ChangeOnce(l.env, call, request.Key, func() error {
		owner, unfinished := l.targets(request.Id)
		if owner == "" {
			return jobspec.NotFound(l.site, l.group, request.Id)
		}
		if err := jobspec.MaySignal(owner, call.User, call.Admin); err != nil {
			return err
		}
		var begun []uint64
		for _, id := range unfinished {
			switch job, _ := l.host.Live(id); {
			case job.Deaf:
				return connect.Errorf(connect.CodeFailedPrecondition, "job %d began before the site was upgraded, so no signal can reach it", id)
			case job.Backlogged:
				return connect.Errorf(connect.CodeResourceExhausted, "job %d has had too many signals to keep more for its nodes that are out of touch", id)
			case job.Begun && job.State != tuttiv1.State_STATE_PROMISED: // A script would get it before it could set a trap.
				begun = append(begun, id)
			}
		}
		if len(begun) == 0 && len(unfinished) > 0 {
			return connect.Errorf(connect.CodeFailedPrecondition, "job %d is not running, so it has no process to signal", request.Id)
		}
		// Only its known fields are kept.
		signal := &tuttiv1.Signal{Number: request.Signal.Number, Target: request.Signal.Target}
		for _, id := range begun {
			l.host.Note(id, call.User+" sent "+jobspec.DescribeSignal(signal))
			send(id, signal)
		}
		return nil
	})
}
