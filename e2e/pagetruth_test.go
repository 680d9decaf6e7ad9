//go:build browser

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tutti/api/tuttiv1"
)

// boxes describes what a cluster's lane has at some seconds from now, from the bottom up.
func (p *tab) boxes(group int, ahead time.Duration) string {
	p.Helper()
	return eval[string](p, fmt.Sprintf(`(async () => {
		const [{ lanesUntil }, { site }] = [await import("./lanes.js"), await import("./site.js")];
		const at = site.now() + %f;
		return lanesUntil(at)[%d].boxes.filter((box) => box.from <= at && at < box.until).sort((a, b) => a.low - b.low)
			.map((box) => box.span.of.kind + " " + box.low + "-" + box.high).join(", ");
	})()`, ahead.Seconds(), group-1))
}

func (p *tab) awaitBoxes(group int, ahead time.Duration, want string) {
	p.Helper()
	for deadline := time.Now().Add(time.Minute); p.boxes(group, ahead) != want; time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.Fatalf("in %v the lane has %q, want %q", ahead, p.boxes(group, ahead), want)
		}
	}
}

func TestPageGivesEachPieceItsOwnLimit(t *testing.T) {
	s := newSite(t)
	spec := plain("uneven", 1, "ash", "birch")
	spec.Limit, spec.Pieces[0].Limit = 86400+1800, 1200
	s.submit(spec)
	p := s.openPage()
	p.awaitBoxes(birch, 30*time.Minute, "coupled 3-4")
	p.awaitBoxes(ash, 30*time.Minute, "")
	p.awaitText("#rows", "20m+1d30m")
	p.search("uneven" + kb.Enter)
	p.awaitText("#job dl", "for 20m")
}

func TestPageDrawsWindowsAroundJobsAndEachOther(t *testing.T) {
	s := newSite(t)
	s.await(s.submit(plain("first", 3, "ash")).Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
	now := float64(time.Now().Unix())
	for i, on := range [][2]string{{"ash", ""}, {"birch", "birch[1-2]"}, {"birch", "birch[1-2]"}} {
		window := &tuttiv1.Window{Name: fmt.Sprint("w", i), Nodes: on[1], From: now + 1200, Until: now + 7200}
		must(s.client.Maintain(s.ctx, on[0], &tuttiv1.MaintainRequest{Window: window}))(s)
	}
	p := s.openPage()
	p.awaitBoxes(birch, 30*time.Minute, "maintenance 2-4")
	p.awaitBoxes(ash, 30*time.Minute, "running 0-3, maintenance 3-4")
	p.awaitBoxes(ash, 90*time.Minute, "maintenance 0-4")
}

func TestPageFollowsAQueueThatShrinksUnderIt(t *testing.T) {
	s := newSite(t)
	sweep := plain("sweep", 4, "ash")
	s.submit(plain("stays", 4, "ash"))
	sweep.Array = &tuttiv1.Array{Indices: "1-5000"}
	id := s.submit(sweep).Id
	p := s.openPage()
	p.awaitText("#count", "5,001 jobs")
	eval[bool](p, `grid.scrollTop = 1e9, true`)
	p.awaitText(`#rows [aria-rowindex="5002"]`, "sweep")
	// The rows are read in the frame in which the count changes.
	eval[bool](p, `import("./view.js").then(({ renderers }) => renderers.push(() => {
		if (document.getElementById("count").textContent === "1 job") window.firstSeen ??= "rows: " + document.getElementById("rows").textContent;
	}) > 0)`)
	must(s.client.Cancel(s.ctx, id))(s)
	s.eventually("the count", func() bool { return p.text("#count") == "1 job" })
	if seen := eval[string](p, "firstSeen"); !strings.Contains(seen, "stays") {
		t.Errorf("the queue has %q", seen)
	}
}

func TestPageSearchesEveryClusterOfAChoiceAndNamesWithSpaces(t *testing.T) {
	s := newSite(t)
	ranged := plain("my first run", 1, "ash")
	ranged.Pieces[0].MaxNodes = 2
	s.await(s.submit(ranged).Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
	either := plain("my", 4, "ash")
	either.Pieces[0].Or, either.Begin = []*tuttiv1.Piece{{Cluster: "birch", Nodes: 4}}, float64(time.Now().Add(48*time.Hour).Unix())
	s.submit(either)
	p := s.openPage()
	p.awaitBoxes(ash, 0, "running 0-2")
	for search, want := range map[string]string{"birch ash": "my", "name:my first run running": "my first run"} {
		p.search(search)
		p.awaitText("#count", "1 of 2 jobs")
		p.awaitText("#rows", want)
		p.search(kb.Backspace)
		p.awaitText("#count", "2 jobs")
	}
	p.do(chromedp.Click("#workflows"))
	p.awaitText("#count", "0 of 2 jobs")
}

func TestPageKeepsItsDatesAcrossAChangeOfClocks(t *testing.T) {
	p := newSite(t).openPage("TZ=America/New_York")
	// New York's clocks went back on 3 November 2024.
	got := eval[string](p, `import("./format.js").then(({ ticks }) =>
		ticks(Date.UTC(2024, 10, 1, 12) / 1000, Date.UTC(2024, 10, 5, 12) / 1000, 86400).map(({ label }) => label).join("; "))`)
	if want := "Nov 2, 2024; Nov 3, 2024; Nov 4, 2024; Nov 5, 2024"; got != want {
		t.Errorf("the axis has %q, want %q", got, want)
	}
}

func TestPageSeesAnEndThoughItsClockGoesBack(t *testing.T) {
	s := newSite(t)
	id := s.submit(plain("open", 1, "birch")).Id
	p := s.openPage()
	p.search("open" + kb.Enter)
	p.awaitText("#job .badge", "running")
	eval[bool](p, `{ const now = Date.now; Date.now = () => now() - 3600e3; true }`)
	must(s.client.Cancel(s.ctx, id))(s)
	p.awaitText("#job .badge", "cancelled")
}

func TestPageGivesTheExitCodeOfAJobThatTimedOut(t *testing.T) {
	s := newSite(t)
	timedOut := s.finish(s.submit(s.spec(1, time.Second, "sleep 600")).Id, tuttiv1.State_STATE_TIMEOUT)
	p := s.openPage()
	p.search(fmt.Sprint(timedOut.Summary.Id) + kb.Enter)
	p.awaitText("#job dl", "Exit code143")
}

func TestPageShowsSmallHoldsAsHolds(t *testing.T) {
	s := newSite(t)
	spec := plain("small", 4, "ash", "birch")
	spec.Limit = 15
	s.promise(spec, 4*time.Minute)
	p := s.openPage()
	// This stripe is above the line that joins the pieces.
	s.eventually("the hold", func() bool { return p.shows("promised", 0.12, 0.2) || p.shows("coupled", 0.12, 0.2) })
	if p.shows("coupled", 0, 0.2) {
		t.Error("it has the colour of a running workflow")
	}
}

func TestPageGoesToADistantJobOnAnIdleSite(t *testing.T) {
	s := newSite(t)
	spec := plain("distant", 1, "ash")
	spec.Begin = float64(time.Now().Add(5 * time.Hour).Unix())
	s.submit(spec)
	p := s.openPage()
	p.awaitText("#rows", "~")
	p.search("distant" + kb.Enter)
	p.awaitText("#away:not([hidden])", "Back to now")
}

func TestPageCountsOnlyWorkflowsInItsHeader(t *testing.T) {
	s := newSite(t)
	ranged := plain("ranged", 1, "ash")
	ranged.Pieces[0].MaxNodes = 2
	for _, spec := range []*tuttiv1.JobSpec{ranged, plain("coupled", 1, "ash", "birch")} {
		s.await(s.submit(spec).Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
	}
	s.openPage().awaitText("#totals", "1 workflow running")
}
