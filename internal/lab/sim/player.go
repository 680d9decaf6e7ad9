package sim

import (
	"fmt"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

const (
	// Cancels and status queries come from two users, who may reach different replicas.
	admin   = "admin"
	watcher = "watcher"
	// answerWait bounds the wait for an answer, and is longer than any client's.
	answerWait = 2 * time.Minute

	backlogSingly = 2000
	backlogBatch  = 100
)

// Start submits the backlog, which takes no time, and schedules the other lines.
func (s *Sim) Start() {
	backlog, timed := s.trace.Split()
	s.instant = true
	for i, line := range backlog {
		s.at(s.now, func() { s.Send(line) })
		// The first lines, which may start at once, are taken one at a time. Later
		// ordinary jobs share a batch, which spares a planning pass for each.
		if i < backlogSingly || i%backlogBatch == 0 || i+1 == len(backlog) || !forCluster(line) || !forCluster(backlog[i+1]) {
			s.run(s.now+1, nil)
		}
	}
	s.instant = false
	if s.full != nil {
		s.CopyDisks()
	}
	s.schedule(timed)
}

// schedule keeps one line in the event queue at a time, so that the queue stays small.
func (s *Sim) schedule(lines []*trace.Line) {
	if len(lines) > 0 {
		s.at(lines[0].Due(s.zero), func() {
			s.schedule(lines[1:])
			s.Send(lines[0])
		})
	}
}

// Send plays a line now, whatever its time. The outcome goes in the record.
func (s *Sim) Send(line *trace.Line) {
	switch line.Kind() {
	case trace.KindJob:
		s.unanswered[line.ID] = nil
		s.sendWhenNumbered(line)
	case trace.KindCancel, trace.KindStatus, trace.KindUpdate:
		s.sendWhenNumbered(line)
	case trace.KindProlog:
		s.setProlog(line)
	case trace.KindQueue:
		s.list(line)
	case trace.KindReserve:
		exchange(s, core.ParentGroup, line.User, line.ReserveRequest(s.zero, s.newKey()), func(_ *tuttiv1.ReserveResponse, e record.Exchange) {
			s.builder.AskedToReserve(line, e)
		})
	case trace.KindUpkeep:
		exchange(s, line.Group(s.site), admin, line.UpkeepRequest(s.zero, s.newKey()), func(r proto.Message, e record.Exchange) {
			booked, _ := r.(*tuttiv1.MaintainResponse)
			s.builder.KeptUp(line, e, booked.GetOverlapping())
		})
	case trace.KindNodeDown, trace.KindNodeSick, trace.KindFault:
		s.Inject(line)
	}
}

// sendWhenNumbered waits for the answers to the submissions that a line names.
func (s *Sim) sendWhenNumbered(line *trace.Line) {
	for _, id := range line.Needs() {
		if waiting, ok := s.unanswered[id]; ok {
			s.unanswered[id] = append(waiting, line)
			return
		}
	}
	if line.Kind() == trace.KindJob {
		s.submit(line)
	} else {
		s.askAbout(line)
	}
}

func (s *Sim) submit(line *trace.Line) {
	answered := func(r *tuttiv1.SubmitResponse, e record.Exchange) {
		s.builder.Submitted(line, e, r.GetJob())
		if s.options.Reserved && line.At >= 0 && r.GetJob().GetState() == tuttiv1.State_STATE_PENDING {
			exchange(s, line.Group(s.site), line.User, &tuttiv1.GetRequest{Id: r.Job.Id}, func(r *tuttiv1.GetResponse, _ record.Exchange) {
				s.builder.Reserved(line.ID, r.GetJob().GetSummary())
			})
		}
		waiting := s.unanswered[line.ID]
		delete(s.unanswered, line.ID)
		for _, other := range waiting {
			s.sendWhenNumbered(other)
		}
	}
	if spec := line.Submission(s.zero, s.builder.Number); spec != nil {
		if s.complete(spec, line); s.options.Scripts != nil {
			s.options.Scripts(line, spec)
		}
		exchange(s, line.Group(s.site), line.User, &tuttiv1.SubmitRequest{Spec: spec}, answered)
	} else {
		answered(nil, record.NotSent(s.now))
	}
}

// complete adds what the real client looks up: the indices of arrays that are followed task by task, and a singleton's namesake on a cluster.
func (s *Sim) complete(spec *tuttiv1.JobSpec, line *trace.Line) {
	for _, id := range line.AfterCorr {
		for _, d := range spec.After {
			switch tasks := s.builder.Tasks(id); {
			case d.Job != s.Number(id) || !jobspec.TaskByTask(spec, d):
			case tasks == 0:
				d.Kind = tuttiv1.Dependency_KIND_AFTER_OK
			default:
				d.Indices = fmt.Sprint("0-", tasks-1)
			}
		}
	}
	if first := s.Number(line.Singleton); first != 0 && core.GroupOf(first) != line.Group(s.site) {
		spec.After = append(spec.After, &tuttiv1.Dependency{Kind: tuttiv1.Dependency_KIND_SINGLETON, Job: first})
	}
}

// askAbout plays a cancel, status or update line.
func (s *Sim) askAbout(line *trace.Line) {
	number := line.Number(s.builder.Number)
	group := core.GroupOf(number)
	switch kind := line.Kind(); {
	case number == 0 && kind == trace.KindStatus:
		s.builder.Queried(line, record.NotSent(s.now), nil)
	case number == 0:
		s.builder.Changed(line, record.NotSent(s.now))
	case kind == trace.KindCancel:
		exchange(s, group, admin, line.Cancelling(number), func(_ *tuttiv1.CancelResponse, e record.Exchange) {
			s.builder.Changed(line, e)
		})
	case kind == trace.KindUpdate:
		request := line.Change(s.builder.Number)
		request.Key = s.newKey()
		exchange(s, group, admin, request, func(_ *tuttiv1.UpdateResponse, e record.Exchange) { s.builder.Changed(line, e) })
	default:
		request := &tuttiv1.GetRequest{Id: number, SkipEstimates: true}
		exchange(s, group, watcher, request, func(r *tuttiv1.GetResponse, e record.Exchange) {
			s.builder.Queried(line, e, r.GetJob().GetSummary())
		})
	}
}

// list asks every group for a user's jobs. The listing fails if any group does.
func (s *Sim) list(line *trace.Line) {
	left, jobs := s.site.Groups(), 0
	var failure error
	for group := range left {
		request := &tuttiv1.ListRequest{User: line.Queue, SkipEstimates: true}
		exchange(s, group, line.Queue, request, func(r *tuttiv1.ListResponse, e record.Exchange) {
			jobs += len(r.GetJobs())
			if failure == nil {
				failure = e.Err
			}
			left--
			if left == 0 {
				e.Err = failure
				s.builder.Listed(line, e, jobs)
			}
		})
	}
}

// exchange sends a request, and passes on its response, which is nil after an error.
func exchange[R proto.Message](s *Sim, group int, user string, request proto.Message, done func(R, record.Exchange)) {
	sent := s.now
	s.open++
	if s.options.Log != nil {
		s.logf("%s asks %s: %s %v", user, s.site.GroupName(group), proto.MessageName(request).Name(), request)
	}
	s.call(group, user, request, func(response proto.Message, err error) {
		s.open--
		if s.options.Log != nil {
			s.logf("%s answers %s: %v %v", s.site.GroupName(group), proto.MessageName(request).Name(), response, err)
		}
		typed, _ := response.(R)
		done(typed, record.Exchange{Sent: sent, Replied: s.now, Err: err})
	})
}

// newCall returns a call that passes its outcome to done.
func (s *Sim) newCall(user string, request proto.Message, done func(proto.Message, error)) *core.Call {
	answered := false
	return &core.Call{User: user, Admin: true, Request: request, Done: func(build func() proto.Message, err error) {
		if answered {
			s.fail("a %s was answered twice", proto.MessageName(request).Name())
			return
		}
		answered = true
		if err != nil {
			done(nil, err)
		} else {
			done(build(), nil)
		}
	}}
}

// Number returns the job number of a line's id, or 0 if no answer has given it.
func (s *Sim) Number(id string) uint64 { return s.builder.Number(id) }

// Name tells the record the number of a job whose submission had no answer.
func (s *Sim) Name(id string, number uint64) { s.builder.Name(id, number) }

// Unanswered counts the requests that clients are still waiting on.
func (s *Sim) Unanswered() int { return s.open }

// Finish runs to the end of the trace if it has not come yet, heals every
// fault, asks for each job's final state, and returns the record.
func (s *Sim) Finish() (*record.Record, error) {
	s.RunUntil(s.trace.Stop)
	stop, slurms := s.now, s.slurmFigures()
	s.Heal()
	if !s.run(s.now.Add(answerWait), func() bool { return s.open == 0 }) {
		s.fail("%d requests were never answered", s.open)
	}
	if s.err != nil {
		return nil, s.err
	}
	if err := s.builder.ReadFinals(asker{s}); err != nil {
		return nil, fmt.Errorf("after every fault had healed: %w", err)
	}
	r := s.builder.Finish(s.zero, stop, s.now)
	for i, figures := range slurms {
		r.Site.Clusters[i].Slurm = figures
	}
	return r, nil
}

// newKey makes a change safe to retry, as the real client does.
func (s *Sim) newKey() string {
	s.keys++
	return strconv.Itoa(s.keys)
}

func forCluster(l *trace.Line) bool {
	return len(l.Pieces) == 1 && !trace.HasChoice(l.Pieces) && !l.Book && !l.Urgent && l.Reservation == ""
}
