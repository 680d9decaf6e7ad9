package slurm

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/lab/apitest"
	"tutti/internal/scheduling/jobspec"
)

// noon is 2020-03-01T12:00:00 in UTC, which is the tests' zone.
const noon = 1583064000

func init() { time.Local = time.UTC }

// A rig is a scripted site with the clusters basalt and corvid, called by ann.
type rig struct {
	maxLimits map[int]float64
	standings []*tuttiv1.Standing
	*testing.T
	jobs []*tuttiv1.Summary
	// nodes gives each cluster's.
	nodes func(group int) []*tuttiv1.NodeSet
	// paths are those of any job.
	paths *tuttiv1.Paths
	// refuse, if it is set, may fail a call.
	refuse func(apitest.Call) error

	mu        sync.Mutex
	cancelled []uint64
	keys      []string
}

func newRig(t *testing.T, jobs ...*tuttiv1.Summary) *rig {
	r := &rig{T: t, jobs: jobs, nodes: nodeSets, paths: &tuttiv1.Paths{Dir: "/home/ann"}}
	t.Setenv(pki.CredentialEnv, apitest.StartWithLeaders(t, r.answer).Credential)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	return r
}

func (r *rig) matching(call apitest.Call, keep func(*tuttiv1.Summary) bool) []*tuttiv1.Summary {
	return slices.DeleteFunc(slices.Clone(r.jobs), func(job *tuttiv1.Summary) bool { return core.GroupOf(job.Id) != call.Group || !keep(job) })
}

func (r *rig) answer(call apitest.Call) (proto.Message, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if request, ok := call.Request.(*tuttiv1.SubmitRequest); ok && !slices.Contains(r.keys, request.Spec.Key) {
		r.keys = append(r.keys, request.Spec.Key)
	}
	if r.refuse != nil {
		if err := r.refuse(call); err != nil {
			return nil, err
		}
	}
	switch request := call.Request.(type) {
	case *tuttiv1.ListRequest:
		return &tuttiv1.ListResponse{Jobs: r.matching(call, func(job *tuttiv1.Summary) bool {
			named := slices.Contains(request.Ids, job.Id) || slices.Contains(request.Ids, job.ArrayId)
			return (request.User == "" || request.User == job.User) && (named || len(request.Ids) == 0 && !jobspec.Finished(job.State))
		})}, nil
	case *tuttiv1.HistoryRequest:
		return &tuttiv1.HistoryResponse{Jobs: r.matching(call, func(job *tuttiv1.Summary) bool {
			return job.Ended != 0 && (job.Ended >= request.Since || request.ByRecorded && job.Recorded >= request.Since) && jobspec.Matches(request, job)
		})}, nil
	case *tuttiv1.DetailsRequest:
		response := &tuttiv1.DetailsResponse{}
		for _, id := range request.Ids {
			response.Jobs = append(response.Jobs, &tuttiv1.Details{
				Id: id, Array: &tuttiv1.Array{Throttle: 2}, Pieces: []*tuttiv1.Piece{{Memory: 2 << 30, Gpus: 4}}, Paths: []*tuttiv1.Paths{r.paths},
			})
		}
		return response, nil
	case *tuttiv1.CancelRequest:
		r.cancelled = append(r.cancelled, request.Id)
		return &tuttiv1.CancelResponse{}, nil
	case *tuttiv1.SubmitRequest:
		if request.Recall && call.Group != 1 {
			return nil, connect.NewError(connect.CodeNotFound, "only basalt makes jobs")
		}
		made := &tuttiv1.Summary{Id: core.JobID(1, uint64(slices.Index(r.keys, request.Spec.Key)+1))}
		known := r.matching(call, func(job *tuttiv1.Summary) bool { return job.Id == made.Id })
		return &tuttiv1.SubmitResponse{Job: append(known, made)[0]}, nil
	case *tuttiv1.StatusRequest:
		return &tuttiv1.StatusResponse{MaxLimit: cmp.Or(r.maxLimits[call.Group], 7*24*3600), LacksAccount: request.Account != "Bio"}, nil
	case *tuttiv1.ShareRequest:
		return &tuttiv1.ShareResponse{Standings: append([]*tuttiv1.Standing{{Account: "lab", User: "ann"}, {Account: "other", User: "bob"}}, r.standings...)}, nil
	case *tuttiv1.NodesRequest:
		return &tuttiv1.NodesResponse{Sets: r.nodes(call.Group)}, nil
	}
	return nil, connect.NewError(connect.CodeUnimplemented, "not scripted")
}

func nodeSets(group int) []*tuttiv1.NodeSet {
	if group == 2 {
		return []*tuttiv1.NodeSet{{Names: "g[9-10]", Attributes: &tuttiv1.Piece{Cpus: 8, Gpus: 4, GpuType: "a100", Features: []string{"ib"}}}}
	}
	small, large := &tuttiv1.Piece{Cpus: 64}, &tuttiv1.Piece{Cpus: 128}
	return []*tuttiv1.NodeSet{
		{Names: "n[0005-0016]", Attributes: large}, {Names: "n0003", Attributes: small},
		{Names: "n0001", Attributes: small, Busy: true}, {Names: "n0002", Attributes: large, Busy: true},
		{Names: "n0004", Attributes: small, Drained: true, Reason: "bad fan"},
	}
}

// run splits a line at spaces, and then turns each ~ into a space.
func (r *rig) run(line string) (stdout, stderr string, code int) {
	words := strings.Fields(line)
	for i := range words {
		words[i] = strings.ReplaceAll(words[i], "~", " ")
	}
	var out, errs strings.Builder
	code = Main(words[0], words[1:], strings.NewReader("#!/bin/sh\ntrue\n"), &out, &errs)
	return out.String(), errs.String(), code
}

// prints checks a command's lines. A $ at the end of one only protects its spaces.
func (r *rig) prints(line string, want ...string) {
	r.Helper()
	text := ""
	for _, w := range want {
		text += strings.TrimSuffix(w, "$") + "\n"
	}
	if got, errs, code := r.run(line); got != text || code != 0 {
		r.Errorf("%s exited %d, said %q and printed\n%s\nwant\n%s", line, code, errs, got, text)
	}
}

func (r *rig) fails(line string, code int, cause string) {
	r.Helper()
	if out, errs, got := r.run(line); out != "" || got != code || !strings.Contains(errs, cause) {
		r.Errorf("%s exited %d, said %q and printed %q; want %d and %q", line, got, errs, out, code, cause)
	}
}

func queued(id uint64, where string, cause tuttiv1.Cause) *tuttiv1.Summary {
	return &tuttiv1.Summary{
		Id: id, Name: "job.sh", User: "ann", State: tuttiv1.State_STATE_PENDING, Where: where, Limit: 3600, Submitted: noon, Cause: cause,
	}
}

func ended(id uint64, state tuttiv1.State, at float64) *tuttiv1.Summary {
	job := queued(id, "basalt:2", 0)
	job.State, job.Submitted, job.Start, job.Ended, job.Nodes = state, at-100, at-65, at, []string{"n[0001-0002]"}
	job.Cpus = []int64{192}
	return job
}

// mixedQueue has a workflow, a job that has failed, and jobs and tasks that wait.
func mixedQueue() []*tuttiv1.Summary {
	workflow, long := queued(7000, "basalt:16+corvid:1", 0), queued(10001, "basalt:1", tuttiv1.Cause_CAUSE_HELD)
	workflow.State, workflow.Start = tuttiv1.State_STATE_PROMISED, noon+60
	long.Name, long.User, long.Limit = "much-too-long", "bob", 30*24*3600
	broken := ended(1001, tuttiv1.State_STATE_FAILED, float64(time.Now().Unix()))
	broken.ExitCode = 3
	jobs := []*tuttiv1.Summary{workflow, broken, queued(2001, "basalt:16", tuttiv1.Cause_CAUSE_RESOURCES)}
	for i := range 5 {
		task := queued(jobspec.TaskID(3001, i), "basalt:16", tuttiv1.Cause_CAUSE_PRIORITY)
		task.ArrayId, task.ArrayIndex = 3001, uint32(i+1)
		jobs = append(jobs, task)
	}
	return append(jobs, long)
}
