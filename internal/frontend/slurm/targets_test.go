package slurm

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/pki"
	"tutti/internal/lab/apitest"
	"tutti/internal/scheduling/jobspec"
)

// cancels checks the ids that a line of scancel's options comes to.
func (r *rig) cancels(options string, want ...uint64) {
	r.Helper()
	r.cancelled = nil
	r.prints("scancel " + options)
	if slices.Sort(r.cancelled); !slices.Equal(r.cancelled, want) {
		r.Errorf("scancel %s cancelled %v, want %v", options, r.cancelled, want)
	}
}

// intercept lets a test answer some calls before the rig does.
func (r *rig) intercept(answer func(request proto.Message) proto.Message) {
	r.Setenv(pki.CredentialEnv, apitest.StartWithLeaders(r.T, func(call apitest.Call) (proto.Message, error) {
		r.mu.Lock()
		response := answer(call.Request)
		r.mu.Unlock()
		if response != nil {
			return response, nil
		}
		return r.answer(call)
	}).Credential)
}

func runningOn(id uint64, cluster string) *tuttiv1.Summary {
	job := queued(id, cluster+":1", 0)
	job.State, job.Start, job.Choices = tuttiv1.State_STATE_RUNNING, noon, "basalt:1|corvid:1"
	return job
}

func inArray(array uint64, tasks ...*tuttiv1.Summary) []*tuttiv1.Summary {
	for i, task := range tasks {
		task.Id, task.ArrayId, task.ArrayIndex = jobspec.TaskID(array, i), array, uint32(i)
	}
	return tasks
}

func TestScancelLeavesWhatRunsOnOtherClusters(t *testing.T) {
	tasks := inArray(2000, runningOn(0, "basalt"), runningOn(0, "corvid"))
	r := newRig(t, append(tasks, runningOn(9000, "basalt"), queued(1001, "basalt:1", 0))...)
	r.cancels("--me -p corvid", 4000)
	r.cancels("--me -M corvid", 4000)
	r.cancels("-p corvid 2000", 4000)
	r.cancels("-p corvid 9000")
	r.cancels("-M corvid 1001")
	r.cancels("-M corvid 9000", 9000)
	r.cancels("--me -p basalt,corvid", 1001, 2000, 9000)
	r.cancels("1001+0", 1001)
	r.cancels("1001+1")
}

func TestScancelReadsItsFiltersAsSlurmDoes(t *testing.T) {
	var jobs []*tuttiv1.Summary
	for i, name := range []string{"train", "train,lr=0.1", " train"} {
		jobs = append(jobs, queued(uint64(1001+1000*i), "basalt:1", 0))
		jobs[i].Name = name
	}
	r := newRig(t, append(jobs, runningOn(9000, "corvid"))...)
	r.cancels("-n train,lr=0.1", 2001)
	r.cancels("--jobname ~train", 3001)
	r.cancels("-n job.sh -n train", 1001)
	r.cancels("-t PD -t R", 9000)
	r.cancels("--me -u bob")
	r.cancels(fmt.Sprint("-t R -u ", os.Getuid()), 9000)
	r.fails("scancel -u 4000000123", 1, "Invalid user")
	r.fails("scancel -w ./hosts", 1, "names a file")
}

func TestCommandsFollowOrRefuseTheirVariables(t *testing.T) {
	for entry, check := range map[[2]string]func(*rig){
		{"SCANCEL_STATE", "PENDING"}:     func(r *rig) { r.cancels("--me", 1001); r.cancels("--me -t R", 9000) },
		{"SCANCEL_PARTITION", "corvid"}:  func(r *rig) { r.cancels("1001 9000", 9000) },
		{"SCANCEL_NAME", "other"}:        func(r *rig) { r.cancels("--me") },
		{"SCANCEL_ACCOUNT", "other"}:     func(r *rig) { r.cancels("--me") },
		{"SCANCEL_USER", "bob"}:          func(r *rig) { r.cancels("1001"); r.cancels("--me 1001", 1001) },
		{"SCANCEL_NAME", ""}:             func(r *rig) { r.fails("scancel --me", 1, "SCANCEL_NAME") },
		{"SCANCEL_QOS", "low"}:           func(r *rig) { r.fails("scancel --me", 1, "SCANCEL_QOS") },
		{"SCANCEL_INTERACTIVE", "true"}:  func(r *rig) { r.fails("scancel --me", 1, "SCANCEL_INTERACTIVE") },
		{"SCANCEL_INTERACTIVE", "False"}: func(r *rig) { r.cancels("1001", 1001) },
		{"SQUEUE_STATES", "R"}:           func(r *rig) { r.prints("squeue -h -o %i", "9000"); r.prints("squeue -h -o %i -t PD", "1001") },
		{"SQUEUE_PARTITION", "basalt"}:   func(r *rig) { r.prints("squeue -h -o %i", "1001") },
		{"SQUEUE_USERS", "bob"}:          func(r *rig) { r.prints("squeue -h") },
		{"SQUEUE_QOS", "low"}:            func(r *rig) { r.fails("squeue", 1, "SQUEUE_QOS") },
		{"SINFO_PARTITION", "corvid"}:    func(r *rig) { r.prints("sinfo -h -o %R", "corvid") },
	} {
		t.Run(entry[0], func(t *testing.T) {
			t.Setenv(entry[0], entry[1])
			check(newRig(t, queued(1001, "basalt:1", 0), runningOn(9000, "corvid")))
		})
	}
}

func TestALimitIsChangedFromEachJobsOwn(t *testing.T) {
	tasks := inArray(1001, queued(0, "basalt:1", 0), queued(0, "basalt:1", 0))
	r, limits := newRig(t, append(tasks, queued(7000, "basalt:1+corvid:1", 0))...), map[uint64]float64{}
	r.intercept(func(request proto.Message) proto.Message {
		switch request := request.(type) {
		case *tuttiv1.GetRequest:
			job := &tuttiv1.Job{Summary: &tuttiv1.Summary{Limit: float64(request.Id)}, Spec: &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{}}}}
			if request.Id == 7000 {
				job.Spec.Pieces = append(job.Spec.Pieces, &tuttiv1.Piece{Limit: 60})
			}
			return &tuttiv1.GetResponse{Job: job}
		case *tuttiv1.UpdateRequest:
			limits[request.Id] = request.GetLimit()
			return &tuttiv1.UpdateResponse{}
		}
		return nil
	})
	r.prints("scontrol update JobId=1001 TimeLimit=+1")
	r.fails("scontrol update JobId=7000 TimeLimit=-1", 1, "different time limits")
	if !maps.Equal(limits, map[uint64]float64{2001: 2061, 3001: 3061}) {
		t.Errorf("the limits became %v", limits)
	}
}

func TestScancelInAJobSignalsThatJobLast(t *testing.T) {
	t.Setenv("TUTTI_JOB_ID", "1001")
	r, last := newRig(t, runningOn(1001, "basalt"), runningOn(2001, "basalt"), runningOn(1002, "corvid")), uint64(0)
	r.intercept(func(request proto.Message) proto.Message {
		if signal, ok := request.(*tuttiv1.SignalRequest); ok {
			last = signal.Id
			return &tuttiv1.SignalResponse{}
		}
		return nil
	})
	r.prints("scancel --me -f -s TERM")
	r.mu.Lock()
	defer r.mu.Unlock()
	if last != 1001 {
		t.Errorf("the last was %d", last)
	}
}

func TestASwitchThatPicksJobsTakesNoValue(t *testing.T) {
	r := newRig(t, queued(1001, "basalt:1", 0))
	r.fails("scancel --me=false", 1, "no value")
	r.fails("sacct --allusers=false", 1, "no value")
}

func TestScancelOfPendingJobsLeavesOneThatHasJustStarted(t *testing.T) {
	for command, want := range map[string]string{"scancel --me -t PENDING": "[2001]", "scancel --me": "[1001 2001]"} {
		r := newRig(t, queued(1001, "basalt:1", 0), queued(2001, "basalt:1", 0))
		r.refuse = func(call apitest.Call) error {
			if request, cancels := call.Request.(*tuttiv1.CancelRequest); cancels && request.OnlyQueued && request.Id == 1001 {
				return connect.NewError(connect.CodeFailedPrecondition, "job 1001 has left the queue")
			}
			return nil
		}
		_, warned, code := r.run(command)
		r.mu.Lock()
		if slices.Sort(r.cancelled); code != 0 || fmt.Sprint(r.cancelled) != want || strings.Contains(warned, "1001") != (len(r.cancelled) == 1) {
			t.Errorf("%s cancelled %v, said %q, and exited with %d", command, r.cancelled, warned, code)
		}
		r.mu.Unlock()
	}
}

func TestScontrolNamesATaskThatIsNotThereBesideOneThatIs(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	if _, said, _ := r.run("scontrol hold 3001_1,3001_2"); strings.Contains(said, "Invalid") {
		t.Errorf("of two tasks that are there, it said %q", said)
	}
	r.fails("scontrol hold 3001_1,3001_9", 1, "3001_9: Invalid job id")
}
