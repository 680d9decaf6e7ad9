package child

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/core"
	"tutti/internal/jobspec"
	"tutti/internal/rows"
	"tutti/internal/wire"
)

// A view is a job at one moment, which any goroutine may turn into a summary.
type view struct {
	id        uint64
	spec      *tuttiv1.JobSpec
	queued    *entry
	submitted core.Time
	started   core.Time
	reason    string
	state     tuttiv1.State
}

// viewOf describes a row. With its job, the view can give an estimate, or say
// what keeps the job from ending.
func (c *Child) viewOf(row *rows.ChildJob, j *job) view {
	v := view{
		id: row.Id, spec: row.Spec, state: row.State, reason: row.Reason,
		submitted: core.Time(row.Submitted), started: core.Time(row.Run.GetStarted()),
	}
	switch {
	case row.State == tuttiv1.State_STATE_RUNNING && j != nil:
		v.reason = c.fleet.Warning(j.runID())
	case row.State != tuttiv1.State_STATE_PENDING:
	case j != nil:
		v.queued = &j.entry
	default:
		v.reason = "queued"
	}
	return v
}

func (v view) summary(o outlook) *tuttiv1.Summary {
	start, reason := v.started, v.reason
	if v.queued != nil {
		start, reason = o.of(v.queued)
	}
	return &tuttiv1.Summary{
		Id: v.id, Name: v.spec.Name, User: v.spec.User, State: v.state, Where: jobspec.Where(v.spec),
		Limit: v.spec.Limit, Submitted: v.submitted.Seconds(), Start: start.Seconds(), Reason: reason,
	}
}

// details describes a job to a caller, but for its summary.
func (c *Child) details(row *rows.ChildJob, call *core.Call) *tuttiv1.Job {
	spec := row.Spec
	if script := c.script(row); script != nil {
		spec = proto.CloneOf(spec)
		spec.Pieces[0].Script = script
	}
	job := &tuttiv1.Job{
		Spec: jobspec.ShownTo(spec, call.User, call.Admin), Attempt: row.Attempt,
		Ended: core.Time(row.Ended).Seconds(), ExitCode: row.Run.GetExitCode(),
	}
	job.History = append([]*tuttiv1.Event{{At: core.Time(row.Submitted).Seconds(), Text: "submitted"}}, row.History...)
	if row.Run != nil {
		job.Runs = []*tuttiv1.PieceRun{jobspec.PieceRun(row.Run)}
	}
	if row.Run.GetStarted() != 0 {
		job.History = append(job.History, startEvent(row.Run))
	}
	if jobspec.Finished(row.State) {
		job.History = append(job.History, &tuttiv1.Event{At: job.Ended, Text: jobspec.Word(row.State)})
	}
	return job
}

func startEvent(run *wire.RunStatus) *tuttiv1.Event {
	return &tuttiv1.Event{At: core.Time(run.Started).Seconds(), Text: "started on " + run.Nodes}
}
