package lobby

import (
	"cmp"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// checkLimit refuses a new limit if all the jobs are placed. The plan counts on their limits, so those stay.
func (l *Lobby) checkLimit(request *tuttiv1.UpdateRequest, ids []uint64) error {
	switch adds := request.AddToLimit != 0; {
	case adds && (request.Limit != nil || request.After == nil):
		return connect.NewError(connect.CodeInvalidArgument, "add_to_limit goes with after, in place of a limit")
	case adds:
	case request.Limit == nil:
		return nil
	default:
		if err := l.inRange(*request.Limit); err != nil {
			return err
		}
	}
	placed, why := 0, "is starting, running or finished, so it is "+jobspec.TooLateForLimit+"; an admin may lengthen that of a running job"
	for _, id := range ids {
		job, live := l.host.Live(id)
		limit := *cmp.Or(request.Limit, &job.Limit) + request.AddToLimit
		if err := cmp.Or(l.inRange(limit), jobspec.OverCap(l.site, &tuttiv1.JobSpec{User: job.User, Account: job.Account, Limit: limit})); live && err != nil {
			return err
		}
		if !job.Placed {
			if err := l.MayLast(id, limit); err != nil {
				return err
			}
		}
		if job.Urgent {
			return connect.Errorf(connect.CodeFailedPrecondition, "job %d is urgent, so its limit counts against its account's right: cancel it, and submit it again", request.Id)
		}
		if job.Placed && !l.takesOut(request) {
			placed++
		}
		if job.Placed && !job.Begun {
			why = "has been promised a start for its present limit; to give that up, hold it, change the limit and release it"
		}
	}
	if placed == len(ids) {
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d %s", request.Id, why)
	}
	return nil
}

func (l *Lobby) inRange(limit float64) error {
	if err := jobspec.CheckLimit(limit, l.site.Policy.MaxLimit); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	return nil
}

// setArrayLimit changes the limit that an array itself shows, if one is given.
func (l *Lobby) setArrayLimit(a *array, limit *float64) {
	if limit != nil {
		a.spec = jobspec.WithLimit(l.specOf(a), *limit)
		l.saveSpec(a)
	}
}
