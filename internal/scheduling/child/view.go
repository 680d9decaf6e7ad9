package child

import (
	"cmp"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/history"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/planner"
)

var archive = history.Table{Name: tableArchive, Summarize: func(value []byte) (*tuttiv1.Summary, error) {
	row := &rows.ChildJob{}
	if err := proto.Unmarshal(value, row); err != nil {
		return nil, err
	}
	return viewOfRow(row).summary(outlook{}), nil
}}

// A view is a job at one moment, which any goroutine may turn into a summary.
type view struct {
	id        uint64
	spec      *tuttiv1.JobSpec
	queued    *planner.Entry
	run       *wire.RunStatus
	ticket    *rows.Ticket
	stuckOn   *tuttiv1.Dependency
	submitted core.Time
	ended     core.Time
	recorded  core.Time
	// since is the queued entry's Since.
	since uint64
	// used is the node-seconds of earlier attempts.
	used        float64
	corrections []*tuttiv1.Correction
	history     []*tuttiv1.Event
	reason      string
	state       tuttiv1.State
	// silence is set if the state is unknown, and fenced says why a queued job may not start.
	silence *tuttiv1.Silence
	fenced  string
	// stopping is set if it is running, and has been told to stop.
	stopping bool
}

func viewOfRow(row *rows.ChildJob) view {
	v := view{
		id: row.Id, spec: row.Spec, state: row.State, reason: row.Reason, run: row.Run, ticket: row.Ticket,
		submitted: core.Time(row.Submitted), ended: core.Time(row.Ended), recorded: core.Time(row.Recorded), used: row.NodeSeconds,
		corrections: row.Corrections,
	}
	if jobspec.Finished(row.State) && row.Run == nil {
		v.history = row.History
	}
	return v
}

// viewOf describes a row. With its job, the view can give an estimate.
func (c *Child) viewOf(row *rows.ChildJob, j *job) view {
	v := viewOfRow(row)
	v.stuckOn = c.lobby.StuckOn(v.ticket)
	switch {
	case row.State != tuttiv1.State_STATE_PENDING:
	case row.Fence != 0:
		v.fenced = jobspec.Fenced(row.Unheard, core.Time(row.Fence))
	case row.Preparation == nil && c.fleet.Lingers(row.Id):
		v.fenced = jobspec.Lingering
	case c.lobby.AwaitsCancel(row.Id):
		v.fenced = lobby.AwaitingCancel
	default:
		v.fenced = c.lobby.BehindFence(row.Id)
	}
	switch {
	case row.State == tuttiv1.State_STATE_RUNNING:
		live := c.jobs.get(row.Id)
		v.silence = c.silenceOf(live)
		if run := c.runOf(live); lobby.Recalled(row.Ticket, row.Attempt) {
			v.stopping, v.reason = true, "stopping, to be requeued: "+lobby.WhyRecalled(row.Ticket)
		} else if run != nil && run.Preempted() {
			v.stopping, v.reason = true, "stopping: it has been preempted"
		}
	case row.State != tuttiv1.State_STATE_PENDING, !lobby.Open(row.Ticket):
	case row.Preparation != nil:
		v.reason = preparingReason
	case j != nil && j.WhyCapped() != "":
		v.reason = j.WhyCapped()
	case j != nil && !j.aside:
		v.queued, v.since = &j.Entry, j.Since
	default:
		v.reason = "queued"
	}
	return v
}

func (v view) summary(o outlook) *tuttiv1.Summary {
	s := jobspec.Summarize(v.id, v.spec, v.submitted.Seconds())
	s.State, s.Reason, s.Ended = v.state, v.reason, v.ended.Seconds()
	if v.run != nil {
		s.Start, s.ExitCode, s.Nodes = core.Time(v.run.Started).Seconds(), v.run.ExitCode, []string{v.run.Nodes}
		s.Portions = jobspec.WithPortion(nil, 0, v.run.Portion)
	}
	if v.state == tuttiv1.State_STATE_RUNNING {
		jobspec.ShowStops(s, v.stopping)
	}
	if jobspec.Finished(v.state) {
		s.NodeSeconds, s.Recorded = v.used+jobspec.Used(v.spec.Pieces[0].Nodes, v.run), max(v.recorded, v.ended).Seconds()
		s.Corrections = v.corrections
	}
	if jobspec.Finished(v.state) && v.run.GetAllCpus() > 0 {
		s.Cpus, s.Gpus = []int64{v.run.AllCpus}, []int64{v.run.AllGpus}
	}
	jobspec.ShowEarlierSizes(s, v.history)
	if v.queued != nil {
		est := o.of(v.queued)
		s.Start, s.Reason, s.Cause, s.Forecast = est.start.Seconds(), est.reason, o.causeOf(v.queued, est.start, est.reason), est.shown()
	}
	if awaits := v.run.GetChanges().GetAwaits(); awaits != "" && v.state == tuttiv1.State_STATE_RUNNING {
		s.Reason = "it waits for " + awaits
	}
	jobspec.ShowCapped(s)
	if v.fenced != "" {
		s.Reason, s.Cause = v.fenced, tuttiv1.Cause_CAUSE_UNAVAILABLE
	}
	if v.fenced == lobby.FencedReason || v.fenced == lobby.AwaitingCancel { // The plan does not know when that is lifted.
		s.Start, s.Forecast = 0, nil
	}
	if v.silence != nil {
		jobspec.ShowUnknown(s, v.silence)
	}
	lobby.Explain(s, v.ticket, v.stuckOn)
	return s
}

// causeOf classifies what of has said about an entry.
func (o outlook) causeOf(e *planner.Entry, start core.Time, reason string) tuttiv1.Cause {
	switch {
	case core.Time(e.NotBefore) > o.now:
		return tuttiv1.Cause_CAUSE_BEGIN
	case start == 0 && strings.HasPrefix(reason, nodesDown):
		return tuttiv1.Cause_CAUSE_UNAVAILABLE
	case strings.HasSuffix(reason, nodesBusy):
		return tuttiv1.Cause_CAUSE_RESOURCES
	}
	return tuttiv1.Cause_CAUSE_PRIORITY
}

// details describes a job to a caller, but for its summary.
func (c *Child) details(row *rows.ChildJob, call *core.Call) *tuttiv1.Job {
	spec := c.lobby.WithScripts(row.Spec, row.Ticket.GetArray())
	if script := c.script(row); script != nil {
		spec = proto.CloneOf(spec)
		spec.Pieces[0].Script = script
	}
	job := &tuttiv1.Job{
		Spec: lobby.Asked(spec, row.Ticket), Attempt: row.Attempt, FalseStarts: row.FalseStarts,
		Ended: core.Time(row.Ended).Seconds(), ExitCode: row.Run.GetExitCode(), LastRuns: row.LastRuns,
	}
	job.History = append([]*tuttiv1.Event{{At: core.Time(row.Submitted).Seconds(), Text: "submitted"}}, row.History...)
	if row.Run != nil {
		job.Runs = []*tuttiv1.PieceRun{jobspec.PieceRun(spec.Pieces[0].Nodes, row.Run)}
	}
	if run := c.runOf(c.jobs.get(row.Id)); row.Run.GetStarted() != 0 && (run == nil || launched(run)) {
		job.History = append(job.History[:1], withAttempt(row.History, row.Run)...)
	}
	if jobspec.Finished(row.State) {
		job.History = append(job.History, &tuttiv1.Event{At: job.Ended, Text: jobspec.Word(row.State)})
	}
	jobspec.Conceal(job, call.User, call.Admin)
	return job
}

func startEvent(run *wire.RunStatus) *tuttiv1.Event {
	return &tuttiv1.Event{At: core.Time(run.Started).Seconds(), Text: "started on " + cmp.Or(run.Changes.GetFirstNodes(), run.Nodes)}
}
