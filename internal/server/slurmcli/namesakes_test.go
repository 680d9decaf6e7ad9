package slurmcli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/pilot"
)

// behindSlowJobs reports whether one scan knows a moved job that is listed after more than it has time to read.
func behindSlowJobs(t *testing.T, label, comment string) bool {
	c := canned(t, "", "", "")
	if err := os.WriteFile(filepath.Join(c.Commands, "scontrol"), []byte("#!/bin/sh\nsleep 0.3\necho '#!/bin/sh'\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	var jobs []record
	for i, label := range []string{"rank-1", "rank-2", "rank-3", label} {
		jobs = append(jobs, record{"JobID": fmt.Sprint(i + 1), "Name": c.prefix + label, "State": "PENDING", "Comment": comment, folderField: "/scratch"})
	}
	c.markNamesakes(jobs, nil)
	return c.labelOfJob(jobs[3]) == label
}

func TestAMovedPulseIsKnownAtOnceBehindJobsThatAreSlowToRead(t *testing.T) {
	if !behindSlowJobs(t, bridge.Pulse, "") {
		t.Error("the pulse was taken for another's job")
	}
}

func TestAMovedReceiptIsKnownAtOnceByItsComment(t *testing.T) {
	const label = "7-0" + pilot.ReceiptSuffix
	if !behindSlowJobs(t, label, `{"job":"12"}`) {
		t.Error("the receipt was taken for another's job")
	}
	if behindSlowJobs(t, label, "my own") {
		t.Error("a job that only has a receipt's name was taken for one")
	}
}

func TestAMovedRankJobIsKnownAtOnceByItsComment(t *testing.T) {
	if !behindSlowJobs(t, "rank-4", rankComment) {
		t.Error("a new leader would submit it again")
	}
}
