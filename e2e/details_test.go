package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// detailsOf works out from a whole job what Details should give.
func detailsOf(job *tuttiv1.Job) *tuttiv1.Details {
	spec := job.Spec
	d := &tuttiv1.Details{
		Id: job.Summary.Id, Begin: spec.Begin, Array: spec.Array, After: spec.After, NoRequeue: spec.NoRequeue,
		Attempt: job.Attempt, FalseStarts: job.FalseStarts,
	}
	if job.Summary.ArrayId != d.Id && !jobspec.Finished(job.Summary.State) {
		d.ArrayId = job.Summary.ArrayId
	}
	for i, piece := range spec.Pieces {
		if script := piece.Script; script != nil {
			d.Paths = append(d.Paths, &tuttiv1.Paths{Dir: script.Dir, Output: script.Output, Error: script.Error, Input: script.Input, Patterns: script.Patterns})
			if len(job.Runs) > 0 {
				d.Paths[i].Output, d.Paths[i].Error, d.Paths[i].Patterns = job.Runs[i].Output, job.Runs[i].Error, false
			}
		}
		piece.Script = nil
		d.Pieces = append(d.Pieces, piece)
	}
	return d
}

func TestDetailsAgreeWithGetAndHideOthersPaths(t *testing.T) {
	s := newSite(t)
	var ids []uint64
	for _, scripts := range [][]string{{"true"}, {"true", "true"}} {
		for _, array := range []*tuttiv1.Array{nil, {Indices: "4-5", Throttle: 2}} {
			for _, held := range []bool{false, true} {
				spec := s.spec(1, time.Minute, scripts...)
				spec.Array, spec.Held, spec.NoRequeue, spec.Begin = array, held, held, 1e9
				first := spec.Pieces[0].Script
				first.Output, first.Error, first.Input, first.Patterns = "%j.out", "%j.err", "/dev/null", true
				if held {
					spec.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: ids[0]}}
				}
				id := s.submit(spec).Id
				if ids = append(ids, id); array != nil {
					ids = append(ids, jobspec.TaskID(id, 0), jobspec.TaskID(id, 1))
				}
				if !held {
					s.finish(id, tuttiv1.State_STATE_COMPLETED)
				}
			}
		}
	}
	running := s.submit(s.spec(1, time.Minute, "sleep 60")).Id
	s.await(running, "an output file", func(job *tuttiv1.Job) bool { return len(job.Runs) > 0 && job.Runs[0].Output != "" })
	ids = append(ids, running)

	owner, other := s.as(s.client.User()), s.as("someone-else")
	asked := append([]uint64{0, 999_001, 1999, running}, ids...)
	admins, owners, others := must(s.client.Details(s.ctx, asked))(t), must(owner.Details(s.ctx, asked))(t), must(other.Details(s.ctx, asked))(t)
	if len(admins) != len(ids) || admins[1000001001].Paths[0].Output != filepath.Join(s.work, "1000001001.out") {
		t.Fatalf("details = %v", admins)
	}
	for _, id := range ids {
		want := detailsOf(must(s.client.Peek(s.ctx, id))(t))
		if !proto.Equal(admins[id], want) || !proto.Equal(owners[id], want) {
			t.Errorf("an admin got %v, and the owner %v, want %v", admins[id], owners[id], want)
		}
		if want.Paths = nil; !proto.Equal(others[id], want) {
			t.Errorf("another user got %v, want %v", others[id], want)
		}
	}
}

func TestDetailsTooLongForOneAnswerComeInSeveral(t *testing.T) {
	s := newSite(t)
	spec, long := s.spec(1, time.Minute, "true"), strings.Repeat("/x", jobspec.MaxPath/2)
	spec.Array, spec.Held = &tuttiv1.Array{Indices: "1-1500", Throttle: 1}, true
	spec.Pieces[0].Script = &tuttiv1.Script{Text: "true", Dir: long, Output: long, Error: long, Input: long}
	ids := []uint64{s.submit(spec).Id}
	for place := range 1500 {
		ids = append(ids, jobspec.TaskID(ids[0], place))
	}
	details := must(s.client.Details(s.ctx, ids))(t)
	for _, id := range ids {
		if paths := details[id].GetPaths(); len(paths) != 1 || paths[0].Dir != long {
			t.Fatalf("job %d lacks its folder", id)
		}
	}
}
