package lobby

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// maxExpanded bounds the tasks in a listing by id, which reads finished ones from disk.
const maxExpanded = 2 * jobspec.MaxTasks

// Describe returns an array as a job, which the caller must not change, or nil for
// any other id. It is running from the first start of a task until the last has finished.
func (l *Lobby) Describe(id uint64) *tuttiv1.Job {
	a := l.find(id)
	if a == nil {
		return nil
	}
	if a.described == nil {
		a.described = l.describe(a)
	}
	silence := l.silenceOf(a)
	if silence == nil {
		return a.described
	}
	job := proto.CloneOf(a.described)
	jobspec.ShowUnknown(job.Summary, silence)
	job.Summary.Reason += "; " + a.described.Summary.Reason
	return job
}

// silenceOf says why a described array may have started or finished with nobody knowing, or returns nil.
func (l *Lobby) silenceOf(a *array) (silence *tuttiv1.Silence) {
	started := a.described.Summary.State == tuttiv1.State_STATE_RUNNING
	if started && a.waiting {
		return nil
	}
	for _, task := range a.underway {
		of := l.host.Silence(task)
		if of == nil && started {
			return nil
		}
		silence = cmp.Or(silence, of)
	}
	return silence
}

// Underway returns those of an array's tasks that are promised or running. The caller must not change them.
func (l *Lobby) Underway(id uint64) []uint64 {
	if a := l.arrays[id]; a != nil && l.Describe(id) != nil {
		return a.underway
	}
	return nil
}

func (l *Lobby) describe(a *array) *tuttiv1.Job {
	id := a.row.Id
	spec, tally := l.specOf(a), proto.CloneOf(a.row.Over)
	s := jobspec.Summarize(id, spec, core.Time(a.row.Submitted).Seconds())
	var next *Job
	a.underway, a.waiting = nil, false
	for task, job := range l.liveTasks(a) {
		if job.State == tuttiv1.State_STATE_PROMISED || job.State == tuttiv1.State_STATE_RUNNING {
			a.underway = append(a.underway, task)
		} else if !jobspec.Finished(job.State) {
			a.waiting = true
		}
		if job.AwaitsResults {
			job.State, job.Ended = tuttiv1.State_STATE_RUNNING, 0
		}
		// The task that is nearest to starting speaks for the rest.
		add(tally, job)
		if !jobspec.Finished(job.State) && (next == nil || Open(job.Ticket) && !Open(next.Ticket)) {
			next = new(job)
		}
	}
	s.ArrayId, s.Start, s.Reason = id, core.Time(tally.Started).Seconds(), inWords(tally)
	history := []*tuttiv1.Event{{At: s.Submitted, Text: "submitted"}}
	switch {
	case next == nil:
		s.State, s.Ended, s.ExitCode = worst(tally), core.Time(tally.Ended).Seconds(), tally.ExitCode
		history = append(history, &tuttiv1.Event{At: s.Ended, Text: jobspec.Word(s.State)})
	case tally.Started != 0:
		s.State, s.Priority = tuttiv1.State_STATE_RUNNING, next.Priority
	case next.State == tuttiv1.State_STATE_RUNNING:
		// The task has been sent out, and is not yet known to have started.
		s.State, s.Priority = tuttiv1.State_STATE_PENDING, next.Priority
	default:
		// A promise is a task's own, so the array only waits.
		s.State, s.Priority = min(next.State, tuttiv1.State_STATE_WAITING), next.Priority
	}
	if next != nil && !Open(next.Ticket) {
		t := revised(next.Ticket)
		if a.detains(t) {
			t.After = slices.Concat(a.row.After, t.After)
		}
		cause, reason := why(t)
		s.Cause, s.Reason = cause, reason+"; "+s.Reason
	}
	return &tuttiv1.Job{Summary: s, Spec: spec, Attempt: 1, Ended: s.Ended, ExitCode: s.ExitCode, History: history}
}

// Get answers a call about an id that is not a job's, and so may be an array's.
func (l *Lobby) Get(call *core.Call, id uint64) error {
	if l.Busy(id, func() { l.host.Serve(call) }) {
		return nil
	}
	job := l.Describe(id)
	if job == nil {
		return l.Absent(id)
	}
	l.env.ReplyLater(call, func() proto.Message {
		shown := proto.CloneOf(job)
		shown.Spec = jobspec.ShownTo(shown.Spec, call.User, call.Admin)
		return &tuttiv1.GetResponse{Job: shown}
	})
	return nil
}

// Expand returns ids in order and once each, with each array's tasks in its place.
func (l *Lobby) Expand(ids []uint64) ([]uint64, error) {
	var jobs []uint64
	tasks := 0
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		var a *array
		if _, live := l.host.Live(id); !live {
			a = l.find(id)
		}
		if a == nil {
			jobs = append(jobs, id)
			continue
		}
		tasks += int(a.row.Tasks)
		if tasks > maxExpanded {
			return nil, connect.Errorf(connect.CodeInvalidArgument, "these arrays have over %d tasks in all: ask about fewer at a time", maxExpanded)
		}
		for place := range int(a.row.Tasks) {
			jobs = append(jobs, jobspec.TaskID(id, place))
		}
	}
	slices.Sort(jobs)
	return slices.Compact(jobs), nil
}
