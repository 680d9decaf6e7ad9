package slurm

import (
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/frontend/once"
	"tutti/internal/lab/apitest"
)

func TestAnIDUnderOneOfItsClustersIsTheWholeWorkflow(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	r.cancels("-M basalt 7000", 7000)
	r.cancels("-M corvid 7000", 7000)
	r.fails("scancel -M basalt -p basalt 7000", 1, "only a piece")
	if _, said, _ := r.run("scancel -M corvid 2001"); !strings.Contains(said, "no job 2001 on corvid") {
		t.Errorf("it said %q", said)
	}
}

func TestAnArraysLimitChangesOnlyForItsQueuedTasks(t *testing.T) {
	r, changed := newRig(t, inArray(1001, runningOn(0, "basalt"), queued(0, "basalt:1", 0))...), map[uint64]bool{}
	r.intercept(func(request proto.Message) proto.Message {
		switch request := request.(type) {
		case *tuttiv1.GetRequest:
			return &tuttiv1.GetResponse{Job: &tuttiv1.Job{Summary: &tuttiv1.Summary{Limit: 60}, Spec: &tuttiv1.JobSpec{}}}
		case *tuttiv1.UpdateRequest:
			changed[request.Id] = true
			return &tuttiv1.UpdateResponse{}
		}
		return nil
	})
	if r.prints("scontrol update JobId=1001 TimeLimit=+1"); !maps.Equal(changed, map[uint64]bool{3001: true}) {
		t.Errorf("it asked to change %v", changed)
	}
}

func TestAJobDoesNotTakeTheNoteOfTheJobThatSubmittedIt(t *testing.T) {
	r, notes := newRig(t), filepath.Join(os.Getenv("XDG_CACHE_HOME"), "tutti", "unanswered")
	subjects := map[string]bool{}
	r.intercept(func(request proto.Message) proto.Message {
		if _, ok := request.(*tuttiv1.SubmitRequest); !ok {
			return nil
		}
		files, _ := os.ReadDir(notes)
		for _, file := range files {
			subjects[strings.Split(file.Name(), ".")[0]] = true
		}
		return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 3001}}
	})
	for _, caller := range []string{"1001", "2001", "2001"} {
		t.Setenv("TUTTI_JOB_ID", caller)
		r.prints("sbatch --parsable -t 1 -N1 -p basalt", "3001")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(subjects) != 2 {
		t.Errorf("three commands of two jobs have the subjects %v", subjects)
	}
}

const sameOptions = "--parsable -t 1 -N1 -p basalt"

func onlyNote(t *testing.T) string {
	notes, _ := filepath.Glob(filepath.Join(os.Getenv("XDG_CACHE_HOME"), "tutti", "unanswered", "*.*"))
	if len(notes) != 1 {
		t.Errorf("the notes are %v", notes)
	}
	return strings.Join(notes, "")
}

// afterAnUnprintedID returns a site on which an sbatch has made job 1001, and could not say so.
func afterAnUnprintedID(t *testing.T) *rig {
	r := newRig(t)
	reader, gone := io.Pipe()
	reader.Close()
	if code := Main("sbatch", strings.Fields(sameOptions), strings.NewReader("#!/bin/sh\ntrue\n"), gone, io.Discard); code == 0 {
		t.Error("it succeeded")
	}
	return r
}

func TestAnEqualSbatchClaimsNoEarlierJobUnlessItIsToldTo(t *testing.T) {
	for meant, ids := range map[string][2]string{"--repeat ": {"1001", "2001"}, "--new ": {"2001", "3001"}} {
		r := afterAnUnprintedID(t)
		// This is the note of a command that was killed as it printed.
		if err := os.Truncate(onlyNote(t), int64(once.Announced)); err != nil {
			t.Fatal(err)
		}
		for range 2 {
			r.fails("sbatch "+sameOptions, 1, "made job 1001")
		}
		r.fails("sbatch "+sameOptions+" "+meant, 1, "first word")
		r.prints("sbatch "+meant+sameOptions, ids[0])
		r.prints("sbatch "+sameOptions, ids[1])
	}
}

func TestAnEqualSbatchMakesTheJobThatTheFirstDidNot(t *testing.T) {
	r := afterAnUnprintedID(t)
	r.refuse = func(call apitest.Call) error {
		if request, ok := call.Request.(*tuttiv1.SubmitRequest); ok && request.Recall {
			return connect.NewError(connect.CodeNotFound, "none")
		}
		return nil
	}
	r.prints("sbatch "+sameOptions, "1001")
}

func TestAnOldNoteOfAFinishedJobFailsOneCommand(t *testing.T) {
	r, yesterday := afterAnUnprintedID(t), time.Now().Add(-24*time.Hour)
	r.jobs = append(r.jobs, ended(1001, tuttiv1.State_STATE_COMPLETED, noon))
	if err := os.Chtimes(onlyNote(t), yesterday, yesterday); err != nil {
		t.Fatal(err)
	}
	r.fails("sbatch "+sameOptions, 1, "made job 1001")
	r.prints("sbatch "+sameOptions, "2001")
}

func TestTheNoteOfAnExpiredJobFailsOneCommand(t *testing.T) {
	r := afterAnUnprintedID(t)
	r.refuse = func(call apitest.Call) error {
		if request, ok := call.Request.(*tuttiv1.SubmitRequest); ok && request.Spec.Key == r.keys[0] {
			return connect.NewError(connect.CodeOutOfRange, "job 1001 has expired")
		}
		return nil
	}
	r.fails("sbatch "+sameOptions, 1, "has expired")
	r.prints("sbatch "+sameOptions, "2001")
}

// While the first waits for its answer, another host takes it for dead, and its note for one that was left.
func TestAStuckSbatchAndAnEqualOneDoNotBothClaimOneJob(t *testing.T) {
	r := newRig(t)
	r.refuse = func(call apitest.Call) error {
		if _, ok := call.Request.(*tuttiv1.SubmitRequest); !ok {
			return nil
		}
		note := onlyNote(t)
		r.refuse = nil
		return errors.Join(os.Remove(note), os.WriteFile(strings.TrimSuffix(note, filepath.Ext(note))+".", nil, 0o600))
	}
	r.fails("sbatch "+sameOptions, 1, "job 1001")
	r.fails("sbatch "+sameOptions, 1, "made job 1001")
}

func TestAToolThatOnlyRetriesGetsItsOneJobAndCanGoOn(t *testing.T) {
	r := afterAnUnprintedID(t)
	r.fails("sbatch "+sameOptions, 1, "made job 1001")
	if id, said, code := r.run("sbatch " + sameOptions); id != "1001\n" || code != 0 || !strings.Contains(said, "no new job") {
		t.Fatalf("the next try printed %q, said %q, and exited with %d", id, said, code)
	}
	r.prints("sbatch "+sameOptions, "2001")
}
