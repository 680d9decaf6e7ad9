//go:build browser

package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tutti/api/tuttiv1"
)

// plain asks for nodes of each cluster for an hour, with no script.
func plain(name string, nodes int32, clusters ...string) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{Name: name, Limit: 3600}
	for _, cluster := range clusters {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: nodes})
	}
	return spec
}

func TestPageShowsThePlanAndUsersText(t *testing.T) {
	s := newSite(t)
	const hostile = `<img src=x onerror=faults.push(1)></div><script>faults.push(2)</script>&amp;"'`
	workflow := s.promise(plain(hostile, 2, "ash", "birch"), 10*time.Minute)
	s.await(s.submit(plain("first", 2, "ash")).Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
	s.submit(plain("second", 4, "ash"))
	gone := s.submit(plain("gone", 4, "ash"))
	must(s.client.Cancel(s.ctx, gone.Id))(s)
	now := float64(time.Now().Unix())
	window := &tuttiv1.Window{Name: "power", Nodes: "birch[1-2]", From: now + 1200, Until: now + 2400, Reason: hostile}
	must(s.client.Maintain(s.ctx, "birch", &tuttiv1.MaintainRequest{Window: window}))(s)

	p := s.openPage()
	p.awaitText("#rows", hostile)
	s.eventually("both holds, their join and the window", func() bool {
		return p.shows("promised", 0, 0.45) && p.shows("promised", 0.55, 1) && p.shows("coupled", 0.4, 0.45) && p.shows("maintenance", 0.55, 1)
	})
	at := eval[[2]float64](p, `{ const r = timeline.getBoundingClientRect(); [r.x + r.width / 2, r.y + 40] }`)
	p.do(chromedp.MouseEvent("mouseMoved", at[0], at[1]), chromedp.MouseClickXY(at[0], at[1]))
	p.awaitText("#tip", hostile)
	p.awaitText("#job-title", fmt.Sprint(workflow.Id))
	p.do(chromedp.Click(`[aria-rowindex="2"]`))
	p.awaitText("#job h3", "first")
	p.search("onerror" + kb.Enter)
	p.awaitText("#count", "1 of 3 jobs")
	p.awaitText("#job-title", fmt.Sprint(workflow.Id))
	p.awaitText("#job h3", hostile)
	p.awaitText(".history", "promised: T=")
	if eval[int](p, `document.querySelectorAll("main img, main script").length`) > 0 {
		t.Error("a job's name became markup")
	}
	p.search("pending" + kb.Enter)
	p.awaitText("#job .reason", "waiting for nodes")
	p.search(fmt.Sprint(gone.Id) + kb.Enter)
	p.awaitText("#job .badge", "cancelled")
	p.search("999001" + kb.Enter)
	p.awaitText("#job-body", "there is no job 999001")

	sweep := plain("sweep", 4, "ash")
	sweep.Array = &tuttiv1.Array{Indices: "5-7"}
	task := fmt.Sprint(s.submit(sweep).Id, "_6")
	p.search(task)
	p.awaitText("#count", "1 of 6 jobs")
	p.do(chromedp.KeyEvent(kb.Enter))
	p.awaitText("#job-title", task)

	if fault := eval[string](p, string(must(os.ReadFile("testdata/packing.js"))(t))); fault != "" {
		t.Error(fault)
	}
}

func TestPageMarksWhatIsOld(t *testing.T) {
	s := newSite(t)
	s.submit(plain("on ash", 1, "ash"))
	doomed := s.submit(plain("on birch", 1, "birch"))
	p := s.openPage()
	p.awaitText("#rows .badge", "running|running")
	p.search(fmt.Sprint(doomed.Id) + kb.Enter)
	p.awaitText("#job .badge", "running")
	p.search(kb.Backspace)

	undo := s.kill(birch, "all")
	p.awaitText("#alerts", "Jobs on birch are not current")
	p.awaitText("#pulse", "Partly live")
	p.awaitText("#schedulers", "birchunreachable, last heard")
	p.awaitText("#job-body", "birch is unavailable")
	if old := p.text("#rows .old"); !strings.Contains(old, "on birch") || !strings.Contains(old, "was running") || strings.Contains(old, "on ash") {
		t.Errorf("the rows marked as old are %q", old)
	}
	if !p.shows("bad", 0.55, 1) || p.shows("bad", 0, 0.45) {
		t.Error("birch's lane is not the one that is marked")
	}
	check(t, undo())
	p.awaitText("#pulse .dot", "Live")

	undo = must(s.Skew(5*time.Minute, must(s.Select(s.ctx, ash, "follower", 0))(s)...))(s)
	p.awaitText("#schedulers", "the wall clock of ash replica")
	check(t, undo())

	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		p.awaitText("#pulse .dot", "Live")
		check(t, p.server.Signal(signal))
		p.awaitText("#alerts", "tutti web does not answer")
		p.awaitText("#rows .badge", "was running|was running")
		_ = p.server.Signal(syscall.SIGCONT)
	}
}

func TestPageWithAFullQueue(t *testing.T) {
	s := newSite(t)
	specs := make([]*tuttiv1.JobSpec, 40_000)
	for i := range specs {
		specs[i] = plain(fmt.Sprintf("job-%d.", i), 1, s.Config.Clusters[i%2].Name)
		specs[i].User = fmt.Sprint("user", i%50)
	}
	for _, result := range s.client.SubmitBatch(s.ctx, specs) {
		check(t, result.Err)
	}
	p := s.openPage()
	p.awaitText("#count", "40,000 jobs")
	p.do(chromedp.Focus("#grid"), chromedp.KeyEvent(kb.End))
	p.awaitText(`#rows [aria-rowindex="40001"][aria-selected=true]`, "pending")
	p.awaitText("#job .reason", "rank ahead of it")
	if rows := eval[int](p, `document.getElementById("rows").children.length`); rows > 100 {
		t.Errorf("%d rows are in the document", rows)
	}
	p.search("job-31337.")
	p.awaitText("#count", "1 of 40,000 jobs")
	p.awaitText("#rows", "user37")

	// Headless Chromium never hides a tab, so the test says that it has. One poll may be under way.
	polls := eval[int](p, `(async () => {
		Object.defineProperty(document, "hidden", { value: true });
		performance.clearResourceTimings();
		await new Promise((wake) => setTimeout(wake, 4000));
		return performance.getEntriesByType("resource").filter((entry) => entry.name.endsWith("/overview")).length;
	})()`)
	if polls > 1 {
		t.Errorf("a hidden page polled %d times", polls)
	}
}

func TestPageFindsAndTellsJobsApart(t *testing.T) {
	s := newSite(t)
	sweep := plain("a-sweep-over-the-viscosity-of-mantle", 1, "ash")
	sweep.Array, sweep.Runtime, sweep.ExitCode = &tuttiv1.Array{Indices: "5-6"}, new(0.01), 7
	array := s.submit(sweep).Id
	s.await(array, "the end", inState(tuttiv1.State_STATE_FAILED))
	var ids []uint64
	for _, user := range []string{"ann", "anna"} {
		spec := plain("a-study-of-the-viscosity-by-"+user, 4, "ash")
		spec.User, spec.Comment, spec.Limit = user, "grant-"+user+"-17", 3*86400
		ids = append(ids, s.submit(spec).Id)
	}
	s.submit(plain("coupled", 1, "ash", "birch"))
	p := s.openPage()
	p.awaitText("#count", "3 jobs")
	either := plain("either", 1, "ash")
	either.Pieces[0].MaxNodes = 3
	choice := s.submit(either).Id
	p.search(fmt.Sprint(choice) + kb.Enter)
	p.awaitText("#job dl", "Choicesash:1-3")
	must(s.client.Cancel(s.ctx, choice))(s)
	p.search(kb.Backspace)
	p.awaitText("#count", "3 jobs")
	if cut := eval[string](p, `[...document.querySelectorAll("[role=gridcell]:not(:last-child)")]
		.filter((cell) => cell.scrollWidth > cell.clientWidth).map((cell) => cell.textContent).join()`); cut != "" {
		t.Errorf("these are cut short: %s", cut)
	}

	p.search(fmt.Sprint(array, "_6") + kb.Enter)
	p.awaitText("#job-title", fmt.Sprint(array, "_6"))
	p.awaitText("#job dl", "Exit code7")
	p.search("user:ann")
	p.awaitText("#count", "1 of 3 jobs")
	p.search("grant-anna-17" + kb.Enter)
	p.awaitText("#job dl", "Commentgrant-anna-17")

	// Anna's job starts in three days, so the plan moves there, and says so.
	p.do(chromedp.Click("#spans button:nth-child(3)"), chromedp.Click(`[aria-rowindex="2"]`))
	p.awaitText("#away:not([hidden])", time.Now().Add(72*time.Hour).Format("Jan 2"))
	p.do(chromedp.Click("#now"))
	p.awaitText("#away[hidden]", "Back to now")

	eval[bool](p, `document.querySelector("aside").style.maxHeight = "100px", document.querySelector("aside").scrollTop = 50, true`)
	eval[bool](p, fmt.Sprintf(`location.hash = "#%d", true`, ids[0]))
	p.awaitText("#job dl", "Commentgrant-ann-17")
	if top := eval[int](p, `document.querySelector("aside").scrollTop`); top != 0 {
		t.Errorf("the next job opened at %d pixels down", top)
	}

	at := eval[[2]float64](p, `{ const r = timeline.getBoundingClientRect(); [r.x + r.width / 2, r.y + 60] }`)
	p.do(chromedp.MouseEvent("mouseMoved", at[0], at[1]))
	p.awaitText("#tip", "ann · running")
	must(s.client.Cancel(s.ctx, ids[0]))(s)
	s.eventually("the tooltip to follow", func() bool { return !strings.Contains(p.text("#tip:not([hidden])"), "ann · running") })
}

func TestPageKeepsHealthyWorkflowsLiveWhileAClusterIsDown(t *testing.T) {
	s := newSite(t)
	cut := s.submit(plain("cut", 1, "ash", "birch"))
	healthy := s.submit(plain("healthy", 1, "ash", "ash"))
	p := s.openPage()
	p.awaitText("#rows .badge", "running|running")
	p.search("cut" + kb.Enter)
	p.awaitText("#job .badge", "running")
	p.search(kb.Backspace)

	s.kill(birch, "all")
	p.awaitText(fmt.Sprintf("#job-%d", cut.Id), "unknown")
	p.awaitText("#job-body", "birch is unavailable")
	p.awaitText("#job .badge", "was running")
	p.awaitText("#alerts", "birch does not answer")
	must(s.client.Cancel(s.ctx, healthy.Id))(s)
	p.awaitText("#count", "1 job")
	if text := p.text("#alerts, #job-body"); strings.Contains(text, "parent") || strings.Contains(text, "dial") {
		t.Errorf("the page says %q", text)
	}
}

func TestPageNamesASilentNode(t *testing.T) {
	s := newSite(t)
	s.submit(plain("quiet", 4, "birch"))
	p := s.openPage()
	p.awaitText("#rows .badge", "running")
	p.search("quiet" + kb.Enter)
	s.kill(birch, "agent")
	p.awaitText("#rows .badge", "unknown")
	p.awaitText("#job dl", "Silentbirch")
	p.awaitText("#job dl", "last heard at")
	s.eventually("the box to be marked", func() bool { return p.shows("unknown", 0.55, 1) })
}
