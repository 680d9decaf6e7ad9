package parent

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

func TestAWorkflowSaysThatLastBytesMayBeMissing(t *testing.T) {
	restarted, narrowed := released(stopped(b, completed, 112, 0)), released(stopped(b, completed, 112, 0))
	restarted.Pieces[0].Changes, narrowed.Pieces[0].Changes = &wire.Changes{Count: 1, Restarted: true}, &wire.Changes{Count: 1}
	for name, c := range map[string]struct {
		reader *wire.Report
		want   tuttiv1.State
	}{
		"was stopped":       {released(stopped(b, completed, 112, 0)), tuttiv1.State_STATE_FAILED},
		"reached its limit": {stopped(b, timedOut, 112, 0), tuttiv1.State_STATE_FAILED},
		"was lost":          {stopped(b, wire.Outcome_OUTCOME_NODE_FAILURE, 112, 0), tuttiv1.State_STATE_FAILED},
		"outlived a node":   {narrowed, tuttiv1.State_STATE_FAILED},
		"had restarted":     {restarted, tuttiv1.State_STATE_COMPLETED},
		"exited":            {stopped(b, completed, 112, 0), tuttiv1.State_STATE_COMPLETED},
	} {
		r, model := serviceGoing(t), stopped(a, completed, 105, 0)
		model.Pieces[0].Undelivered = []int32{1, -1, 7} // A partner may say anything.
		r.until(130)
		r.report(a, model)
		r.report(b, c.reader)
		if job := r.job().Summary; job.State != c.want || !strings.HasSuffix(job.Reason, "may not have reached piece db") {
			t.Errorf("with a reader that %s, it is %v", name, job)
		}
	}
}

func TestASenderIsToldToLeaveSoonAfterItsReaderHasEnded(t *testing.T) {
	r, model := serviceGoing(t), running(a, time.Hour)
	leaves := func() bool {
		return slices.ContainsFunc(r.drain(), func(sent coretest.Sent) bool { return sent.Message.GetToChild().GetCues().GetLeave() != nil })
	}
	r.live[r.job().Summary.Id].spec.Pieces[1].Script.Guest = true
	model.Pieces[0].Outcome, model.Pieces[0].Stopped, model.Pieces[0].Undelivered = completed, at(105), []int32{1}
	r.report(a, model)
	r.report(b, running(b, time.Hour))
	if r.until(130); leaves() {
		t.Error("it is told while its reader runs")
	}
	r.report(b, stopped(b, completed, 130, 0))
	if r.until(131); leaves() {
		t.Error("it is told before a receipt could have come")
	}
	if r.until(134); !leaves() {
		t.Error("it is not told")
	}
	r.cut(a)
	r.open(a, model)
	if r.until(140); !leaves() {
		t.Error("a new session does not repeat that")
	}
}
