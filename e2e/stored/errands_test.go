package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
)

// openErrands prepares the site, and gives it a program that takes its notices. That notes them in a file, whose name is returned.
func openErrands(t *testing.T, prepare func(t *testing.T, path, place string) *fixture) (_ context.Context, f *fixture, notices string) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	program := filepath.Join(t.TempDir(), "notify")
	check(os.WriteFile(program, []byte("#!/bin/sh\necho $TUTTI_JOB_ID $TUTTI_EVENT $TUTTI_TO >> \"$0.sent\"\n"), 0o700))
	f = prepare(t, newest, errandSite)
	text := strings.Replace(string(must(os.ReadFile(f.dir.SiteFile()))), failingNotifier, program, 1)
	text = strings.Replace(text, "notices = {", "notices = { recipients = ['*@example.org'],", 1)
	check(os.WriteFile(f.dir.SiteFile(), []byte(text), 0o600))
	return ctx, f, program + ".sent"
}

func TestErrandsOpenWhole(t *testing.T) {
	ctx, f, notices := openErrands(t, unpack)
	f.start(ctx, t, time.Until(f.Written))
	// The copies go on at once, and fail since their folders are not in the fixture.
	f.awaitFailedCopy(ctx, t, "returning", "its results are not all home")
	f.awaitFailedCopy(ctx, t, "leaving", "its inputs could not be copied")
	f.checkResumed(ctx, t)
	checkUsage(ctx, t, f.client)
	f.checkRetries(ctx, t)
	f.checkNotices(ctx, t, notices)
}

func TestErrandsAreRestoredWhole(t *testing.T) {
	ctx, f, notices := openErrands(t, restore)
	f.start(ctx, t, 0)
	// A restore copies no results.
	f.awaitFailedCopy(ctx, t, "returning", "its results are not all home")
	f.checkRestored(ctx, t)
	checkUsage(ctx, t, f.client)
	f.checkRetries(ctx, t)
	f.checkNotices(ctx, t, notices)
	f.run(t, "resume", "reed1")
	f.run(t, "release", "--restored")
	f.awaitFailedCopy(ctx, t, "leaving", "its inputs could not be copied")
}

// After a start, a replica waits to hear from all that have a vote. So two can serve only if they still know that the third has none.
func TestADemotedReplicaIsNotWaitedFor(t *testing.T) {
	ctx, f, _ := openErrands(t, unpack)
	// To the fixture, every machine has booted since it was written. With no other scheduler up, only an admin can vouch for the clock.
	f.run(t, "confirm-clock")
	for _, number := range []string{"1", "2"} {
		replica := exec.CommandContext(ctx, must(os.Executable()), "replica", "sedge", number, "--dir", string(f.dir))
		check(replica.Start())
		defer func() { _, _ = replica.Process.Kill(), replica.Wait() }()
	}
	c := must(client.Open(f.dir.Credential()))
	defer c.Close()
	if _, err := c.Status(ctx, "sedge"); err != nil {
		t.Fatal(err)
	}
}

// awaitFailedCopy wants a job to fail for its files, and not to have run again. The fixture's record of it is brought up to date.
func (f *fixture) awaitFailedCopy(ctx context.Context, t *testing.T, name, reason string) {
	i := slices.IndexFunc(f.jobs, func(job *tuttiv1.Job) bool { return job.Summary.Name == name })
	stored := f.jobs[i]
	await(ctx, t, f.client, stored, func(s *tuttiv1.Summary) bool { return jobspec.Finished(s.State) })
	f.jobs[i] = must(f.client.Peek(ctx, stored.Summary.Id))
	delete(f.Then, stored.Summary.Id)
	kept := proto.CloneOf(stored)
	s := kept.Summary
	s.State, s.Reason, s.Cause, s.Staging, s.Recorded = 0, "", 0, nil, 0
	if slices.ContainsFunc(f.jobs[i].History, func(e *tuttiv1.Event) bool { return e.Text == "held after a restore" }) {
		kept.Attempt++
	}
	if !holds(f.jobs[i], kept) {
		t.Errorf("want %v\ngot %v", kept, f.jobs[i])
	}
	got := f.jobs[i].Summary
	ranAgain := got.Start != stored.Summary.Start || got.NodeSeconds != stored.Summary.NodeSeconds
	if got.State != tuttiv1.State_STATE_FAILED || !strings.Contains(got.Reason, reason) || ranAgain {
		t.Errorf("%v\nhas become %v", stored.Summary, got)
	}
	// Listings leave out the part that only the owner may read.
	if got.Reason = ""; got.Staging != nil {
		got.Staging.Trouble = ""
	}
}

func (f *fixture) checkRetries(ctx context.Context, t *testing.T) {
	for id, retry := range f.Retries {
		if again, err := f.client.Retry(ctx, id, 0); again.GetId() != retry {
			t.Errorf("the retry of job %d was %d, and is now %v, %v", id, retry, again, err)
		}
	}
}

func (f *fixture) checkNotices(ctx context.Context, t *testing.T, file string) {
	for _, job := range f.jobs {
		for want := fmt.Sprintln(job.Summary.Id, "completed", job.Spec.NotifyTo); job.Summary.Name == "noticed"; time.Sleep(50 * time.Millisecond) {
			if sent, _ := os.ReadFile(file); strings.Contains(string(sent), want) {
				break
			} else if ctx.Err() != nil {
				t.Fatalf("the notice %q is not among %q", want, sent)
			}
		}
	}
}

// checkEvents reads from the beginning, and from a stored cursor. Each must give just those of the stored events that followed it.
func (f *fixture) checkEvents(ctx context.Context, t *testing.T) {
	if len(f.Events) == 0 {
		return
	}
	middle := len(f.Events) / 2
	for first, since := range map[int]string{0: "", middle: f.Events[middle-1].Cursor} {
		var got []*tuttiv1.JobEvent
		for e, err := range f.client.Events(ctx, client.EventQuery{Since: since}) {
			check(err)
			got = append(got, e.JobEvent)
		}
		for i, stored := range f.Events {
			want := &tuttiv1.JobEvent{}
			check(protojson.Unmarshal(stored.Event, want))
			found := slices.ContainsFunc(got, func(e *tuttiv1.JobEvent) bool { return e.Id == want.Id && e.Number == want.Number && holds(e, want) })
			if found != (i >= first) {
				t.Errorf("reading since %q, it is %v that %v is given", since, found, want)
			}
		}
	}
}

// checkCursorRefused is for a site that has been restored.
func (f *fixture) checkCursorRefused(ctx context.Context, t *testing.T) {
	if len(f.Events) == 0 {
		return
	}
	var failure error
	for _, err := range f.client.Events(ctx, client.EventQuery{Since: f.Events[len(f.Events)-1].Cursor}) {
		failure = err
	}
	if refusal, ok := errors.AsType[*client.Error](failure); !ok || refusal.Code != connect.CodeOutOfRange {
		t.Errorf("a cursor from before the restore got %v", failure)
	}
}
