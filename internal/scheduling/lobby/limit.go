package lobby

import (
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// toRelimit returns those of the jobs whose limit a request would change. The plan counts on
// the limits of booked jobs, so it leaves them out, and refuses if they all are.
func (l *Lobby) toRelimit(request *tuttiv1.UpdateRequest, ids []uint64) (changing []uint64, _ error) {
	if request.Limit == nil {
		return nil, nil
	}
	if err := jobspec.CheckLimit(*request.Limit, l.site.Policy.MaxLimit); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	booked, why := 0, "is starting, running or finished, so it is too late to change its limit"
	for _, id := range ids {
		job, _ := l.host.Live(id)
		if job.Booked {
			booked++
		} else if job.Limit != *request.Limit {
			changing = append(changing, id)
		}
		if job.Booked && !job.Begun {
			why = "has been promised a start for its present limit; to give that up, hold it, change the limit and release it"
		}
	}
	if booked == len(ids) {
		return nil, connect.Errorf(connect.CodeFailedPrecondition, "job %d %s", request.Id, why)
	}
	return changing, nil
}

// setLimits changes the jobs' limits, and their array's own if that is what was named.
func (l *Lobby) setLimits(named uint64, ids []uint64, limit float64, by string) {
	note := fmt.Sprintf("limit set to %s by %s", units.FormatDuration(core.DurationOf(limit)), by)
	for _, id := range ids {
		l.host.Note(id, note)
		l.host.SetLimit(id, limit)
	}
	if a := l.arrays[named]; a != nil {
		a.spec = proto.CloneOf(l.specOf(a))
		a.spec.Limit, a.described = limit, nil
		l.env.Put(core.NumberKey(specTable, named), a.spec)
	}
}
