//go:build slurm

package e2e

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// counted is a script's first line, for wantOneRun.
const counted = "echo ran >> runs-$TUTTI_PIECE\n"

// Each of these does something to its own Slurm job that is no failure of the site's.
func TestBridgeRunsOnceWhateverAScriptDoesToItsJob(t *testing.T) {
	for name, script := range map[string]string{
		"a new name": "scontrol update JobId=$SLURM_JOB_ID JobName=' stage 2, of 3 ' && sleep 10",
	} {
		t.Run(name, func(t *testing.T) {
			s := newBridgedSite(t, true)
			s.finish(s.submit(s.workflow(counted+script, counted)).Id, tuttiv1.State_STATE_COMPLETED)
			s.wantOneRun()
		})
	}
}

// cancelPiece has the owner cancel the Slurm job of a workflow's piece, once that runs.
func (s *bridgedSite) cancelPiece(before func()) (id uint64) {
	id = s.submit(s.workflow(counted+"echo $SLURM_JOB_ID > job; sleep 600", counted+"sleep 600")).Id
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	before()
	s.slurm(ash, "scancel", s.read("job"))
	return id
}

func TestBridgeWaitsOutAnEpilogForSlurmsVerdict(t *testing.T) {
	epilog := openFolder(t) + "/epilog"
	check(t, os.WriteFile(epilog, []byte("#!/bin/sh\nsleep 8\n"), 0o755))
	s := newBridgedSite(t, true, "Epilog="+epilog)
	s.finish(s.cancelPiece(func() {}), tuttiv1.State_STATE_CANCELLED)
	s.wantOneRun()
}

func TestBridgeLearnsOfAScancelThatSlurmHasForgotten(t *testing.T) {
	s := newBridgedSite(t, true, "MinJobAge=40")
	var undo func() error
	id := s.cancelPiece(func() {
		s.awaitReaper()
		undo = s.kill(ash, trace.AllReplicas)
	})
	for job := s.read("job"); slices.Contains(strings.Fields(s.slurm(ash, "squeue", "--noheader", "--states=all", "--format=%i")), job); {
		check(t, s.ctx.Err())
		time.Sleep(time.Second)
	}
	check(t, undo())
	s.finish(id, tuttiv1.State_STATE_CANCELLED)
	s.wantOneRun()
}
