package parent

import (
	"slices"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func on(nodes string, report *wire.Report) *wire.Report {
	report.Pieces[0].Nodes = nodes
	return report
}

// told marks a report's script as having started with the given lists.
func told(report *wire.Report, lists ...string) *wire.Report {
	var groups []*wire.NodeList
	for _, names := range lists {
		groups = append(groups, &wire.NodeList{Names: names})
	}
	report.Pieces[0].Told = jobspec.DigestOfNodes(report.Pieces[0].Nodes, groups)
	return report
}

func (r *rig) wantGroups(want ...string) {
	r.Helper()
	for _, sent := range r.sent {
		var got []string
		for _, group := range sent.Message.GetToChild().GetGo().GetMeeting().GetGroups() {
			got = append(got, group.Names)
		}
		if !slices.Equal(got, want) {
			r.Fatalf("go names %q, want %q", got, want)
		}
	}
}

// hetjobGoing has had go on a1 and b1, and both clusters have passed it on.
func hetjobGoing(t *testing.T) *rig {
	r, s := newRig(t), spec("a", "b")
	for _, piece := range s.Pieces {
		piece.Script = &tuttiv1.Script{Text: "true", Hetjob: true}
	}
	r.decided(s)
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.until(98)
	r.report(a, on("a1", ready(a)))
	r.report(b, on("b1", ready(b)))
	r.expect("a go 1.1, b go 1.1")
	r.wantGroups("a1", "b1")
	r.report(a, waitingOn(a, "a1"))
	r.report(b, waitingOn(b, "b1"))
	r.expect("")
	return r
}

func waitingOn(group int, nodes string) *wire.Report {
	return reportIn(wire.Phase_PHASE_GOING, &wire.RunStatus{Piece: int32(group - 1), Nodes: nodes})
}

func TestAHetjobsGroupsHearOfASwapEvenFromANewLeader(t *testing.T) {
	r := hetjobGoing(t)
	r.report(b, waitingOn(b, "b2"))
	r.expect("a go 1.1, b go 1.1")
	r.wantGroups("a1", "b2")

	r.failOver()
	r.open(a, waitingOn(a, "a1"))
	r.expect("a go 1.1")
	r.wantGroups("a1", "b2")

	r.until(100)
	r.open(b, told(on("b2", running(b, core.LeaseStep)), "a1", "b2"))
	r.report(a, told(on("a1", running(a, core.LeaseStep)), "a1", "b2"))
	r.wantState(tuttiv1.State_STATE_RUNNING, "")
	if reason := r.job().Summary.Reason; reason != "" {
		t.Errorf("it is %s", reason)
	}
}

func TestAScriptThatWasToldOfASwappedNodeRunsAgainHoweverItEnded(t *testing.T) {
	for _, outcome := range []wire.Outcome{wire.Outcome_OUTCOME_COMPLETED, wire.Outcome_OUTCOME_FAILED} {
		r := hetjobGoing(t)
		r.until(101)
		r.report(a, told(on("a1", over(a, outcome, 101)), "a1", "b1"))
		r.report(b, told(on("b2", running(b, core.LeaseStep)), "a1", "b2"))
		r.report(b, told(on("b2", over(b, wire.Outcome_OUTCOME_KILLED_ALONE, 101)), "a1", "b2"))
		r.wantState(tuttiv1.State_STATE_WAITING, "piece 0 on a was told of a node that was then replaced")
	}
}

func TestAScriptIsStoppedIfItsOwnNodeIsSwappedAfterItsStart(t *testing.T) {
	r := going(t)
	r.until(100)
	r.report(a, on("a[1,3]", told(on("a[1-2]", running(a, core.LeaseStep)))))
	r.expect("a release 1 killed_alone, b release 1 killed_alone")
}
