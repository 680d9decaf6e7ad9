package calls

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
)

const hour = 3600

// A Driver is a running site.
type Driver interface {
	// Call returns a scheduler's answer to the call that takes a request, whoever leads by then.
	Call(group int, user string, request proto.Message) (proto.Message, error)
	// Now is site time, and Sleep lets some pass. Both are in seconds.
	Now() float64
	Sleep(seconds float64)
}

// A Stage gets a site ready for one load after another. After its first error it makes no more calls.
type Stage struct {
	Size
	Driver
	err error
	// queued has the ids of others' jobs on basalt.
	queued []uint64

	mu sync.Mutex
	// made has the jobs and arrays of the present load by group, and undo whatever else it would leave behind.
	made [corvid + 1][]uint64
	undo []func()
}

// Prepare returns what gives a load's requests, by their turns. That may be called on any goroutine, and returns nil after the last.
func (s *Stage) Prepare(l Load) (func(turn int) proto.Message, error) {
	next := l.prepare(s)
	return next, s.err
}

// Note takes each answer to a load, so that Clear can cancel what it has made.
func (s *Stage) Note(response proto.Message) {
	var jobs []*tuttiv1.Summary
	switch r := response.(type) {
	case *tuttiv1.SubmitResponse:
		jobs = append(jobs, r.GetJob())
	case *tuttiv1.RetryResponse:
		jobs = append(jobs, r.GetJob())
	case *tuttiv1.SubmitBatchResponse:
		for _, result := range r.GetResults() {
			jobs = append(jobs, result.Job)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, job := range jobs {
		if group := core.GroupOf(job.GetId()); job != nil {
			s.made[group] = append(s.made[group], job.Id)
		}
	}
}

// Clear undoes the last load.
func (s *Stage) Clear() error {
	for group, ids := range s.made {
		for ; len(ids) > 0; ids = ids[min(len(ids), endpoint.MaxChangedIDs):] {
			s.call(group, Admin, &tuttiv1.ChangeRequest{Ids: ids[:min(len(ids), endpoint.MaxChangedIDs)], Key: newKey(), Cancel: true})
		}
	}
	for _, undo := range s.undo {
		undo()
	}
	s.made, s.undo = [corvid + 1][]uint64{}, nil
	return s.err
}

func (s *Stage) call(group int, user string, request proto.Message) (response proto.Message) {
	if s.err == nil {
		if response, s.err = s.Call(group, user, request); s.err != nil {
			s.err = fmt.Errorf("%s: %w", proto.MessageName(request).Name(), s.err)
		}
	}
	return response
}

// afterwards has Clear make a call, which may be refused if the load has left nothing to undo.
func (s *Stage) afterwards(group int, request proto.Message) {
	s.undo = append(s.undo, func() { _, _ = s.Call(group, Admin, request) })
}

// submit returns the ids of so many jobs.
func (s *Stage) submit(group, count int, spec func() *tuttiv1.JobSpec) (ids []uint64) {
	for len(ids) < count && s.err == nil {
		request := &tuttiv1.SubmitBatchRequest{}
		for tasks := 0; len(ids)+len(request.Specs) < count && tasks < 1000; tasks++ {
			if request.Specs = append(request.Specs, spec()); request.Specs[tasks].Array != nil {
				break
			}
		}
		response, _ := s.call(group, Heavy, request).(*tuttiv1.SubmitBatchResponse)
		s.Note(response)
		for _, result := range response.GetResults() {
			if ids = append(ids, result.Job.GetId()); result.Job == nil {
				s.err = errors.New(result.Error)
			}
		}
	}
	return ids
}

func arrayOf(tasks int, spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	spec.Array = &tuttiv1.Array{Indices: fmt.Sprint("1-", tasks)}
	return spec
}

// waiting returns a job that needs a good part of the busy nodes.
func (s *Stage) waiting(clusters ...string) *tuttiv1.JobSpec {
	return job(Heavy, "busy", int32(s.clusters()[1].busy/2), 48*hour, clusters...)
}

func (s *Stage) waitingArrays(count int, held bool) []uint64 {
	return s.submit(basalt, count, func() *tuttiv1.JobSpec {
		spec := arrayOf(s.Tasks, s.waiting("basalt"))
		spec.Held = held
		return spec
	})
}

// waitingWorkflows returns ensembles that take about as much memory as the most arrays do.
func (s *Stage) waitingWorkflows(held bool) []uint64 {
	return s.submit(parent, max(1, s.Arrays/10), func() *tuttiv1.JobSpec {
		spec := arrayOf(s.Tasks, s.waiting("basalt", "corvid"))
		spec.Held = held
		return spec
	})
}

// running returns an array that has all of basalt's idle nodes.
func (s *Stage) running() uint64 {
	tasks := min(s.Tasks, s.clusters()[0].idle)
	ids := s.submit(basalt, 1, func() *tuttiv1.JobSpec {
		spec := arrayOf(tasks, job(Heavy, Heavy, 1, hour, "basalt"))
		spec.Preemptible, spec.Account = true, account(1)
		return spec
	})
	if s.err != nil {
		return 0
	}
	last := &tuttiv1.GetRequest{Id: ids[0] + uint64(tasks)*core.MaxGroups, SkipEstimates: true}
	for until := s.Now() + 120; s.err == nil; s.Sleep(0.2) {
		if r, _ := s.call(basalt, Heavy, last).(*tuttiv1.GetResponse); r.GetJob().GetSummary().GetState() == tuttiv1.State_STATE_RUNNING {
			break
		} else if s.Now() > until {
			s.err = fmt.Errorf("the last task is still %v", r.GetJob().GetSummary())
		}
	}
	return ids[0]
}

// promised has all of corvid's idle nodes promised to workflows, a few minutes from now.
func (s *Stage) promised() {
	begin := s.Now() + 4*60
	s.submit(parent, s.clusters()[1].idle, func() *tuttiv1.JobSpec {
		spec := job(Heavy, Heavy, 1, hour, "basalt", "corvid")
		spec.Begin = begin
		return spec
	})
}

// withScript gives a job nearly the most that it may weigh.
func withScript(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	var text strings.Builder
	for text.Len() < 1000<<10 {
		text.WriteString("# " + newKey() + "\n")
	}
	spec.Pieces[0].Script, spec.Held = &tuttiv1.Script{Text: "#!/bin/sh\n" + text.String(), Dir: "/"}, true
	return spec
}
