package parent

import (
	"slices"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/lobby"
)

// staged has a piece on a and one on b, or else on c, each with a folder of its own and files to copy both ways.
func staged() *tuttiv1.JobSpec {
	s := spec("a", "b")
	s.StageDir, s.Pieces[1].Or = "/home", spec("c").Pieces
	for _, piece := range []*tuttiv1.Piece{s.Pieces[0], s.Pieces[1], s.Pieces[1].Or[0]} {
		piece.Script = &tuttiv1.Script{Text: "true", Dir: "/" + piece.Cluster, StageIn: []string{"in"}, StageOut: []string{"out"}}
	}
	return s
}

// copying returns the orders that have just begun copies, by the far end's folder.
func (r *rig) copying() map[string]*wire.CopyOrder {
	orders := map[string]*wire.CopyOrder{}
	r.transcript()
	for _, sent := range r.sent {
		if order := sent.Message.GetToChild().GetCopy(); order != nil && !order.Home && !order.Stop {
			orders[order.Script.Dir] = order
		}
	}
	return orders
}

// finishCopies ends some, and any that waited for them. Each ends well, unless its folder has a report. It returns the folders.
func (r *rig) finishCopies(reports map[string]*wire.CopyReport) string {
	var folders []string
	for orders := r.copying(); len(orders) > 0; {
		for _, dir := range []string{"/a", "/b", "/c"} {
			if order := orders[dir]; order != nil {
				report := &wire.CopyReport{Token: order.Token, Finished: true, Trouble: reports[dir].GetTrouble(), Missing: reports[dir].GetMissing(), AtHome: reports[dir].GetAtHome()}
				r.hear(a, &wire.ToParent{Body: &wire.ToParent_Copied{Copied: report}})
				folders = append(folders, dir)
			}
		}
		orders = r.copying()
	}
	slices.Sort(folders)
	return strings.Join(folders, " ")
}

func (r *rig) wantCopies(want string, reports map[string]*wire.CopyReport) {
	r.Helper()
	if got := r.finishCopies(reports); got != want {
		r.Fatalf("the copies were for %q, want %q", got, want)
	}
}

// startedStaged runs that workflow on a and b.
func startedStaged(t *testing.T) *rig {
	r := newRig(t)
	r.submit(staged())
	r.wantCopies("/a /b /c", nil)
	for range 2 { // The choices are compared, and then one is asked for.
		for _, sent := range r.sent {
			if ask := sent.Message.GetToChild().GetAsk(); ask != nil {
				r.quote(sent.To.Group, ask.Part.Job, room(100, 10))
			}
		}
		r.nudge(a, 0)
		r.nudge(b, 0)
		r.transcript()
	}
	r.answerHold(a, 1, true)
	r.answerHold(b, 1, true)
	r.report(a, reportIn(wire.Phase_PHASE_COMMITTED))
	r.report(b, reportIn(wire.Phase_PHASE_COMMITTED))
	r.until(98)
	r.report(a, ready(a))
	r.report(b, ready(b))
	r.until(100)
	r.report(a, running(a, core.LeaseStep))
	r.report(b, running(b, core.LeaseStep))
	r.wantState(tuttiv1.State_STATE_RUNNING, "")
	r.until(110)
	return r
}

func (r *rig) endBoth(outcome wire.Outcome) {
	for _, group := range []int{a, b} {
		report := over(group, outcome, 110)
		report.Pieces[0].ExitCode = 0
		r.report(group, report)
	}
}

func TestResultsAreFetchedFromWhereTheJobRan(t *testing.T) {
	t.Parallel()
	r := startedStaged(t)
	r.call("ann", &tuttiv1.UpdateRequest{Id: first, Requeue: true})
	r.endBoth(wire.Outcome_OUTCOME_REQUEUED)
	w := r.live[first]
	r.agreeing.dropRound(w)
	r.agreeing.changeTo(w, w.menu.combinations[1])
	r.failOver()
	for _, group := range []int{a, b, c} {
		r.open(group)
	}
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	if job := r.job(); job.Summary.Where != "a:10+c:10" || !strings.Contains(job.Summary.Reason, "tutti fetch") {
		t.Fatalf("the cancelled job is %v", job.Summary)
	}
	response[*tuttiv1.UpdateResponse](t, r.call("ann", &tuttiv1.UpdateRequest{Id: first, Fetch: true}))
	r.wantCopies("/a /b", nil)
	if reason := r.job().Summary.Reason; strings.Contains(reason, "not all home") {
		t.Errorf("after the fetch, its reason is %q", reason)
	}
}

func TestAJobThatNeverRanHasNothingToFetch(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.submit(staged())
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	if answer := r.call("ann", &tuttiv1.UpdateRequest{Id: first, Fetch: true}); answer.Err == nil || !strings.Contains(answer.Err.Error(), "has run") {
		t.Errorf("got %v", answer.Err)
	}
}

func TestACancelledPiecesMissingResultsFailNothing(t *testing.T) {
	t.Parallel()
	absent := &wire.CopyReport{Trouble: `"out" does not exist`, Missing: true}
	for name, c := range map[string]struct {
		reports map[string]*wire.CopyReport
		state   tuttiv1.State
		reason  string
	}{
		"they were never made":   {map[string]*wire.CopyReport{"/b": absent}, tuttiv1.State_STATE_COMPLETED, "its cancelled piece on b had not made"},
		"they cannot be written": {map[string]*wire.CopyReport{"/b": {Trouble: "the disk is full"}}, tuttiv1.State_STATE_FAILED, "the disk is full"},
		"the other's are absent": {map[string]*wire.CopyReport{"/a": absent}, tuttiv1.State_STATE_FAILED, "does not exist"},
	} {
		t.Run(name, func(t *testing.T) {
			r := startedStaged(t)
			response[*tuttiv1.CancelResponse](t, r.call("ann", &tuttiv1.CancelRequest{Id: first, Piece: new(int32(1))}))
			r.report(b, over(b, wire.Outcome_OUTCOME_CANCELLED, 110))
			r.report(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 110))
			r.wantCopies("/a /b", c.reports)
			r.wantState(c.state, c.reason)
		})
	}
}

func TestOnlyItsOwnerReadsTheNamesOfAJobsFiles(t *testing.T) {
	t.Parallel()
	trouble := &wire.CopyReport{Trouble: `cannot write "patient-17"`}
	results, inputs := startedStaged(t), newRig(t)
	results.endBoth(wire.Outcome_OUTCOME_COMPLETED)
	results.finishCopies(map[string]*wire.CopyReport{"/b": trouble})
	inputs.submit(staged())
	inputs.finishCopies(map[string]*wire.CopyReport{"/b": trouble, "/c": trouble})
	for _, r := range []*rig{results, inputs} {
		r.wantState(tuttiv1.State_STATE_FAILED, "patient-17")
		for _, seen := range []string{
			response[*tuttiv1.GetResponse](t, r.call("bea", &tuttiv1.GetRequest{Id: first})).String(),
			response[*tuttiv1.ListResponse](t, r.call("bea", &tuttiv1.ListRequest{Ids: []uint64{first}})).String(),
			response[*tuttiv1.HistoryResponse](t, r.call("bea", &tuttiv1.HistoryRequest{})).String(),
			response[*tuttiv1.EventsResponse](t, r.call("bea", &tuttiv1.EventsRequest{})).String(),
		} {
			if strings.Contains(seen, "patient") || !strings.Contains(seen, "not all home") && !strings.Contains(seen, "could not be copied") {
				t.Errorf("another user reads %s", seen)
			}
		}
	}
}

func TestAnAlternativeThatCannotHaveItsInputsIsRuledOut(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.submit(staged())
	r.wantCopies("/a /b /c", map[string]*wire.CopyReport{"/b": {Trouble: "it is no longer offered"}})
	for range 2 {
		r.wantState(tuttiv1.State_STATE_WAITING, "")
		w := r.live[first]
		if w.row.Ticket.Inputs != 0 || w.summary.Where != "a:10+c:10" || w.menu.combinations[0].forgone == "" {
			t.Fatalf("its ticket is %v, and it may still run on b: %v", w.row.Ticket, w.summary)
		}
		r.failOver()
		for _, group := range []int{a, b, c} {
			r.open(group)
		}
	}
}

func TestInputsAreReadAfreshAfterAHoldOrANewDependency(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.submit(staged())
	r.wantCopies("/a /b /c", nil)
	r.call("ann", &tuttiv1.UpdateRequest{Id: first, Held: new(true)})
	r.wantCopies("", nil)
	r.call("ann", &tuttiv1.UpdateRequest{Id: first, Held: new(false)})
	r.wantCopies("/a /b /c", nil)

	r.submit(spec("a", "b"))
	r.call("ann", &tuttiv1.CancelRequest{Id: first + core.MaxGroups})
	met := &tuttiv1.Dependencies{After: []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: first + core.MaxGroups}}}
	response[*tuttiv1.UpdateResponse](t, r.call("ann", &tuttiv1.UpdateRequest{Id: first, After: met}))
	r.wantCopies("/a /b /c", nil)
}

func TestASettlementAfterARestoreStandsThoughTheResultsHaveGone(t *testing.T) {
	t.Parallel()
	r := startedStaged(t)
	r.cut(a)
	r.lobby.HoldAsRestored(first, "it is a test", false)
	host{r.Parent}.Settle(first, tuttiv1.State_STATE_COMPLETED, "settled")
	r.open(a)
	r.until(112)
	r.wantCopies("/a /b", map[string]*wire.CopyReport{"/b": {Trouble: `"out" does not exist`, Missing: true, AtHome: true}})
	r.wantState(tuttiv1.State_STATE_COMPLETED, "came home before the restore")
}

func TestAJobWhoseScriptsCannotBeReadHasNoResultsHome(t *testing.T) {
	t.Parallel()
	r := startedStaged(t)
	r.env.Put(core.NumberKey('T', first), &rows.StowedScripts{Scripts: []*rows.StowedScripts_Script{{Env: &rows.StowedText{}, Rest: &rows.StowedText{Base: 1}}}})
	r.endBoth(wire.Outcome_OUTCOME_COMPLETED)
	r.wantState(tuttiv1.State_STATE_FAILED, "not all home: its saved scripts cannot be read")
}

func TestALostJobIsNotCompletedWithoutItsResults(t *testing.T) {
	t.Parallel()
	r := startedStaged(t)
	lostAs := func(outcome wire.Outcome, exitCode int32) *tuttiv1.Job {
		var found []*oldAttempt
		for _, pt := range r.live[first].parts {
			report := over(pt.link.cluster.Group, outcome, 110)
			report.Pieces[0].ExitCode, report.Pieces[0].ScriptEnded = exitCode, at(110)
			found = append(found, &oldAttempt{link: pt.link, report: report, remnant: &wire.Remnant{Part: pt.wire}})
		}
		return r.describeLost(first, found)
	}
	r.wantSummary(lostAs(wire.Outcome_OUTCOME_COMPLETED, 0).Summary, tuttiv1.State_STATE_FAILED, "its run had succeeded, but its results")
	if job := lostAs(wire.Outcome_OUTCOME_REQUEUED, 143); job.ExitCode != 143 {
		t.Errorf("one that was stopped has the exit code %d", job.ExitCode)
	}
}

func TestAJobThatCopiesItsResultsIsNotStopping(t *testing.T) {
	t.Parallel()
	r := startedStaged(t)
	if s := r.job().Summary; s.Stops != s.Start+100 {
		t.Errorf("as it runs it is %v", s)
	}
	r.endBoth(wire.Outcome_OUTCOME_COMPLETED)
	if s := r.job().Summary; s.State != tuttiv1.State_STATE_RUNNING || s.Stops != 0 {
		t.Errorf("after its run it is %v", s)
	}
}

func TestNothingIsFetchedFromAnAlternativeOnAGuess(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.submit(staged())
	r.wantCopies("/a /b /c", nil)
	row := r.live[first].row
	row.Ticket, row.Attempt = lobby.Restoration{}.Ticket(first, row.Ticket, row.Attempt, false, false), row.Attempt+1 // As a restore leaves it.
	host{r.Parent}.Settle(first, tuttiv1.State_STATE_COMPLETED, "settled")
	r.until(1)
	r.wantCopies("", nil)
	r.wantState(tuttiv1.State_STATE_FAILED, "it is not known which of its alternatives ran")
}
