package slurm

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

func TestAnIDUnderOneOfItsClustersIsTheWholeWorkflow(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	r.cancels("-M basalt 7000", 7000)
	r.cancels("-M corvid 7000", 7000)
	r.fails("scancel -M basalt 7000+0", 1, "only a piece")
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

func TestSbatchTakesTheLastReleasesNoteAndIsNotSwallowedByAnOldOne(t *testing.T) {
	const options = "--parsable -t 1 -N1 -p basalt"
	r, notes := newRig(t), filepath.Join(os.Getenv("XDG_CACHE_HOME"), "tutti", "unanswered")
	var last *tuttiv1.JobSpec
	var name string
	r.intercept(func(request proto.Message) proto.Message {
		submission, ok := request.(*tuttiv1.SubmitRequest)
		if !ok {
			return nil
		}
		if files, _ := filepath.Glob(notes + "/*.*"); len(files) == 1 {
			name = files[0]
		}
		if last = submission.Spec; last.Key == "EARLIER" {
			return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 1001, State: tuttiv1.State_STATE_COMPLETED}}
		}
		return &tuttiv1.SubmitResponse{Job: &tuttiv1.Summary{Id: 2001, State: tuttiv1.State_STATE_PENDING}}
	})
	r.prints("sbatch "+options, "2001")
	r.mu.Lock()
	unkeyed, subject := proto.CloneOf(last), strings.Split(filepath.Base(name), ".")[0]
	r.mu.Unlock()
	unkeyed.Key = ""
	text, _ := proto.MarshalOptions{Deterministic: true}.Marshal(unkeyed)
	folder := fmt.Sprintf("%s/%.16x", notes, sha256.Sum256(fmt.Appendf(text, "%q %q", "ann", strings.Fields(options))))
	if err := errors.Join(os.Mkdir(folder, 0o700), os.WriteFile(folder+"/EARLIER", nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	r.prints("sbatch "+options, "1001")
	old, yesterday := notes+"/"+subject+".EARLIER.", time.Now().Add(-24*time.Hour)
	if err := errors.Join(os.WriteFile(old, nil, 0o600), os.Chtimes(old, yesterday, yesterday)); err != nil {
		t.Fatal(err)
	}
	r.fails("sbatch "+options, 1, "made job 1001")
	r.prints("sbatch "+options, "2001")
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

func TestAnSbatchThatCannotPrintItsIDIsFoundByItsRepeat(t *testing.T) {
	const options = "--parsable -t 1 -N1 -p basalt"
	r := newRig(t)
	reader, gone := io.Pipe()
	reader.Close()
	if code := Main("sbatch", strings.Fields(options), strings.NewReader("#!/bin/sh\ntrue\n"), gone, io.Discard); code == 0 {
		t.Error("it succeeded")
	}
	r.prints("sbatch "+options, "1001")
	r.prints("sbatch "+options, "2001")
}
