package slurm

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/knownbug"
	"tutti/internal/frontend/once"
	"tutti/internal/lab/apitest"
	"tutti/internal/scheduling/jobspec"
)

func cutOff(id uint64) *tuttiv1.Summary {
	job := queued(id, "far/ash:1", 0)
	job.State, job.Reason, job.Silence = tuttiv1.State_STATE_UNKNOWN, "far is out of reach", &tuttiv1.Silence{Since: noon}
	return job
}

func TestAListingFailsRatherThanGuessAState(t *testing.T) {
	silent := runningOn(1001, "basalt")
	silent.State, silent.Nodes, silent.Silence = tuttiv1.State_STATE_UNKNOWN, []string{"n0001"}, &tuttiv1.Silence{Nodes: "n0001"}
	r := newRig(t, silent, runningOn(2001, "basalt"), cutOff(7000))
	for _, line := range []string{"squeue -h -j 1001,2001 -o %T", "sacct -nP -j 1001 -o State", "squeue -h -t PD -o %i"} {
		r.fails(line, 1, "is unavailable")
	}
	if got, _, code := r.run("sacct -j 1001"); code != 0 || !strings.Contains(got, "UNKNOWN") {
		t.Errorf("plain sacct printed %q, and exited with %d", got, code)
	}
	r.prints("squeue -h -j 1001 -o %t~%r", "UN NodeNotResponding")
	r.prints("sacct -nP -j 1001 -o State,Reason", "UNKNOWN|NodeNotResponding")
	r.prints("squeue -h -o %i", "2001", "1001", "7000")
	r.prints("squeue -h -j 2001 -o %t", "R")
}

func TestScancelByStateLeavesAJobThatMayBeInAnother(t *testing.T) {
	r := newRig(t, queued(1001, "basalt:1", 0), runningOn(2001, "basalt"), cutOff(7000))
	for state, want := range map[string]uint64{"PENDING": 1001, "RUNNING": 2001} {
		r.cancelled = nil
		if r.fails("scancel -t "+state, 1, "job 7000 is unavailable"); !slices.Equal(r.cancelled, []uint64{want}) {
			t.Errorf("-t %s cancelled %v", state, r.cancelled)
		}
	}
	r.cancels("--me", 1001, 2001, 7000)
}

func TestAllClustersIncludePartners(t *testing.T) {
	r := newRig(t, queued(1001, "basalt:1", 0), queued(7000, "far/ash:1", 0))
	r.prints("squeue -h -M all -o %i", "1001", "7000")
	r.prints("squeue -h -M all -p basalt -o %i", "1001")
	r.prints("sacct -nP -M all -j 7000 -o Cluster", "far/ash")
	r.cancels("--me -M all", 1001, 7000)
	r.cancels("-M all 7000", 7000)
}

func TestScancelWarnsOfATaskThatDoesNotExist(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	for line, warns := range map[string]bool{"scancel 3001_9": true, "scancel -Q 3001_9": false, "scancel 3001_2": false} {
		if _, said, code := r.run(line); code != 0 || strings.Contains(said, "Invalid job id") != warns {
			t.Errorf("%s said %q, and exited with %d", line, said, code)
		}
	}
}

func TestALostNodeIsNotCounted(t *testing.T) {
	job := ended(1001, tuttiv1.State_STATE_COMPLETED, noon)
	job.Where, job.Cpus, job.NodeSeconds = "basalt:3", []int64{20}, 150
	newRig(t, job).prints("sacct -nP -j 1001 -o ReqNodes,NNodes,AllocNodes,CPUTimeRAW", "3|2|2|1500")
}

func TestAJobsRunsAddUpToItsCharge(t *testing.T) {
	again, cancelled := ended(1001, tuttiv1.State_STATE_COMPLETED, noon), ended(2001, tuttiv1.State_STATE_CANCELLED, noon)
	again.Cpus, again.NodeSeconds = []int64{20}, 44+130
	cancelled.Cpus, cancelled.NodeSeconds, cancelled.Start, cancelled.Nodes = []int64{20}, 44, 0, nil
	r := newRig(t, again, cancelled)
	r.intercept(func(request proto.Message) proto.Message {
		switch request := request.(type) {
		case *tuttiv1.DetailsRequest:
			return &tuttiv1.DetailsResponse{Jobs: []*tuttiv1.Details{{Id: request.Ids[0], Attempt: 2}}}
		case *tuttiv1.GetRequest:
			return &tuttiv1.GetResponse{Job: &tuttiv1.Job{History: []*tuttiv1.Event{
				{At: noon - 95, Text: "started on n[0003-0004]"},
				{At: noon - 73, Ended: noon - 85, Text: "requeued: preempted", Cpus: []int64{20}, NodeSeconds: []float64{44}},
			}}}
		}
		return nil
	})
	r.prints("sacct -nPD -j 1001 -o CPUTimeRAW", "440", "1300")
	r.prints("sacct -nPD -j 2001 -o CPUTimeRAW", "440", "0")
	r.prints("sacct -nP -j 2001 -o CPUTimeRAW", "440")
}

func TestARepeatFindsANoteOfFormat6(t *testing.T) {
	r := newRig(t)
	origin := once.FormerOrigin(append([]string{"#!/bin/sh\ntrue\n"}, strings.Fields(sameOptions)...)...)
	note := once.New("ann", os.Getenv("TUTTI_DIR"), os.Getenv("TUTTI_CREDENTIAL"), os.Getenv("TUTTI_JOB_ID"), fmt.Sprint(origin))
	if err := note.Leave(); err != nil {
		t.Fatal(err)
	}
	r.keys = []string{note.Key}
	r.prints("sbatch --repeat "+sameOptions, "1001")
	r.prints("sbatch "+sameOptions, "2001")
}

func TestARepeatWithNoCacheMakesNoJob(t *testing.T) {
	r := newRig(t)
	t.Setenv("XDG_CACHE_HOME", os.DevNull)
	r.prints("sbatch "+sameOptions, "1001")
	r.fails("sbatch --repeat "+sameOptions, 1, "without a cache")
}

func TestAThirdEqualSbatchThatIsMeantAsANewJobMakesOne(t *testing.T) {
	r := afterAnUnprintedID(t)
	r.fails("sbatch "+sameOptions, 1, "made job 1001")
	var wrong error
	if id, _, code := r.run("sbatch " + sameOptions); code == 0 && id == "1001\n" {
		wrong = errors.New("it succeeded with the first command's job")
	}
	knownbug.Expect(t, "E14", wrong)
}

func TestScancelEndsPiecesAfterQueuedJobs(t *testing.T) {
	r := newRig(t, halfEnded(), queued(1001, "basalt:1", 0))
	if r.prints("scancel 7000+0 1001"); !slices.Equal(r.cancelled, []uint64{1001, 7000}) {
		t.Errorf("it cancelled %v, in that order", r.cancelled)
	}
}

func TestALongerLimitForARunningJobKeepsItsKey(t *testing.T) {
	r, calls := newRig(t), 0
	r.refuse = func(call apitest.Call) error {
		if request, ok := call.Request.(*tuttiv1.UpdateRequest); ok {
			if calls++; calls == 2 && request.Key != "mine" {
				t.Errorf("it has the key %q", request.Key)
			}
		}
		return connect.NewError(connect.CodeFailedPrecondition, jobspec.TooLateForLimit)
	}
	c, err := client.Open("")
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.Change(t.Context(), patience, &tuttiv1.ChangeRequest{Ids: []uint64{1001}, Limit: new(60.0), Key: "mine"})
	r.mu.Lock()
	defer r.mu.Unlock()
	if calls != 2 {
		t.Errorf("it made %d calls", calls)
	}
}
