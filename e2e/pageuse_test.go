//go:build browser

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestPageLeavesRoomForNamesAndReasons(t *testing.T) {
	s := newSite(t)
	s.submit(plain("e"+strings.Repeat("\u0301", 48), 4, "ash"))
	s.submit(plain("an-ordinary-name", 4, "ash"))
	p := s.openPage()
	p.awaitText("#rows", "waiting for nodes")
	if eval[bool](p, `[...document.querySelectorAll("[role=gridcell]:nth-child(2)")].some((cell) => cell.scrollWidth > cell.clientWidth)`) {
		t.Error("a name is cut short")
	}
	wide := plain(strings.Repeat("wide", 20), 1, "ash", "birch", "ash", "birch", "ash", "birch")
	wide.User = "somebody-with-a-long-name"
	s.submit(wide)
	p.awaitText("#count", "3 jobs")
	const inSight = `grid.getBoundingClientRect().right - document.querySelector("[role=gridcell]:last-child").getBoundingClientRect().left`
	if width, window := eval[float64](p, inSight), eval[int](p, "innerWidth"); width < 240 || window != 1280 {
		t.Errorf("the reason has %v pixels of %d", width, window)
	}
}

func TestPageOpensAsItsAddressSays(t *testing.T) {
	s := newSite(t)
	distant, theirs := plain("distant", 1, "ash"), plain("theirs", 1, "ash")
	distant.Begin, theirs.User = float64(time.Now().Add(50*time.Hour).Unix()), "ann"
	id := s.submit(distant).Id
	s.submit(theirs)
	p := s.openPage()
	p.awaitText(fmt.Sprint("#job-", id), "~")
	p.do(chromedp.Click("#mine"))
	eval[bool](p, fmt.Sprintf(`location.hash = "#%d", true`, id))
	p.awaitText("#away:not([hidden])", "Back to now")

	p.load(eval[string](p, "location.href"))
	p.awaitText("#away:not([hidden])", "Back to now")
	p.awaitText("#mine[aria-pressed=true]", "Mine")
	p.awaitText("#count", "1 of 2 jobs")
}

func TestPageFindsAFinishedJobByName(t *testing.T) {
	s := newSite(t)
	const name = "Run #7 & co"
	var last uint64
	for range 2 {
		spec := plain(name, 1, "birch")
		spec.Held = true
		last = must(s.client.Cancel(s.ctx, s.submit(spec).Id))(s).Id
	}
	p := s.openPage()
	p.search(name)
	p.awaitText("#rows", "Press Enter to look for a finished job")
	p.do(chromedp.KeyEvent(kb.Enter))
	p.awaitText("#job-title", fmt.Sprint(last))
	p.awaitText("#job .badge", "cancelled")
	p.search("other" + kb.Enter)
	p.awaitText("#lookup", "no job with exactly that name")
}

func TestPageSaysThatItsCredentialIsRevoked(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	p := s.openPage()
	sh.run(0, "revoke", s.client.User())
	p.awaitText("#alerts", "has been revoked")
	p.awaitText("#lane-names .bad", "credential refused|credential refused")
	p.awaitText("#schedulers", "parentcredential refused")
	if text := p.text("body"); strings.Contains(text, "unreachable") || strings.Contains(text, "does not answer") {
		t.Errorf("the page says %q", text)
	}
}
