package transfers

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

// answer lets some time pass in which both ends of some transfers have their orders, and say this.
func (r *rig) answer(d time.Duration, home func(*Transfer) *wire.CopyReport, all ...*Transfer) {
	for range d / time.Second {
		for _, t := range all {
			report := home(t)
			report.Token = r.far[t.ID].Token
			r.Hear("ash", report)
			r.Hear("coast/petrel", &wire.CopyReport{Token: report.Token})
		}
		r.pass(time.Second)
	}
}

func stalled(*Transfer) *wire.CopyReport { return &wire.CopyReport{Connected: true} }

func TestInputsThatGetNowhereMoveAndThenFail(t *testing.T) {
	t.Parallel()
	r := newRig()
	inputs := r.add("ann", false, "a", "x")
	first := r.far[inputs.ID]
	if r.answer(firstMove+2*time.Second, stalled, inputs); r.far[inputs.ID].Moves != 1 || r.far[inputs.ID].Token == first.Token {
		t.Errorf("after a minute the order is %v", r.far[inputs.ID])
	}
	if r.answer(Patience, stalled, inputs); !strings.Contains(inputs.Report.Trouble, "30 minutes") || r.far[inputs.ID].Moves != 4 {
		t.Errorf("it came to %v, after %v", inputs.Report, r.far[inputs.ID])
	}
}

func TestACopyThatIsStillHashingStaysWhereItIs(t *testing.T) {
	t.Parallel()
	r := newRig()
	results := r.add("ann", true, "a", "x")
	r.answer(2*Patience, func(t *Transfer) *wire.CopyReport { return &wire.CopyReport{Steps: t.Report.GetSteps() + 1} }, results)
	if !results.Running() || r.far[results.ID].Moves != 0 {
		t.Error(results.Report, r.far[results.ID])
	}
}

func TestOneMachinesTroubleIsTriedOnOthers(t *testing.T) {
	t.Parallel()
	r := newRig()
	results := r.add("ann", true, "a", "x")
	for moves := range uint32(mostLocalMoves + 1) {
		if !results.Running() || r.far[results.ID].Moves != moves {
			t.Fatal(moves, results.Report, r.far[results.ID])
		}
		r.Hear("ash", &wire.CopyReport{Token: r.far[results.ID].Token, Finished: true, Local: true, Trouble: "no mount"})
	}
	if results.Report.GetTrouble() != "no mount" {
		t.Error(results.Report)
	}
}

func TestTheFarEndOnTheHomesOwnClusterCannotCompleteACopy(t *testing.T) {
	t.Parallel()
	r := newRig()
	results := r.add("ann", true, "a", "x")
	if r.Hear("ash", &wire.CopyReport{Token: r.far[results.ID].Token, Far: true, Finished: true}); !results.Running() {
		t.Error(results.Report)
	}
}

func TestTheWaitBehindOtherUsersIsNotCountedAsFailing(t *testing.T) {
	t.Parallel()
	r := newRig()
	var others []*Transfer
	for i := range mostOnRoute {
		others = append(others, r.add(fmt.Sprint("user", i), true, "a", "x"))
	}
	late := r.add("ann", true, "a", "x")
	r.answer(Patience+time.Minute, func(t *Transfer) *wire.CopyReport { return &wire.CopyReport{Done: t.Report.GetDone() + 1} }, others...)
	r.complete(others[0])
	if r.pass(Patience - time.Minute); !late.Running() {
		t.Error(late.Report)
	}
}

func TestResultsDoNotPassEarlierOnesForTheirPath(t *testing.T) {
	t.Parallel()
	r := newRig()
	first, wide, later := r.add("ann", true, "a", "results/x"), r.add("ann", true, "a", "results"), r.add("ann", true, "a", "results/y")
	for _, next := range []*Transfer{first, wide, later} {
		if !next.Running() || running([]*Transfer{first, wide, later}) != 1 {
			t.Fatal(next.Paths, first.Running(), wide.Running(), later.Running())
		}
		r.complete(next)
	}
}

func TestAnEnsembleIsToldTheRealNameOfTheFirstFolder(t *testing.T) {
	t.Parallel()
	r := newRig()
	first, second := r.add("ann", false, "~/runs/1", "data"), r.add("ann", false, "~/runs/2", "data")
	r.Hear("ash", &wire.CopyReport{Token: r.far[first.ID].Token, Finished: true, Folder: "/home/guest/runs/1"})
	if r.pass(0); !slices.Equal(r.far[second.ID].Earlier, []string{"/home/guest/runs/1"}) {
		t.Error(r.far[second.ID])
	}
}

func TestAVerdictThatRestsOnAJobThatNeverRanIsMadeAgain(t *testing.T) {
	t.Parallel()
	r := newRig()
	inputs := r.add("ann", false, "a", "x")
	inputs.Unrun = func(job uint64) bool { return job == 7 }
	refuse := func() {
		r.Hear("ash", &wire.CopyReport{Token: r.far[inputs.ID].Token, Finished: true, Trouble: "no", Others: []uint64{6, 7}})
	}
	if refuse(); !inputs.Running() || !slices.Equal(r.far[inputs.ID].Unrun, []uint64{7}) {
		t.Fatal(inputs.Report, r.far[inputs.ID])
	}
	if refuse(); inputs.Report.GetTrouble() != "no" {
		t.Error(inputs.Report)
	}
}

func TestACopyWaitsForItsOwnerToBeLookedUp(t *testing.T) {
	t.Parallel()
	r := newRig()
	results := r.add("ann", true, "a", "x")
	lacking := func(*Transfer) *wire.CopyReport {
		return &wire.CopyReport{Finished: true, Local: true, NoOwner: true, Trouble: "no account"}
	}
	if r.answer(lookupPatience-time.Second, lacking, results); !results.AwaitsOwner() || r.far[results.ID].Moves < 100 {
		t.Fatal(results.Report, r.far[results.ID])
	}
	if r.answer(2*time.Second, lacking, results); results.Report.GetTrouble() != "no account" {
		t.Error(results.Report)
	}
}
