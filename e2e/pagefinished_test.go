//go:build browser

package e2e

import (
	"testing"

	"github.com/chromedp/chromedp/kb"
)

func TestPageFindsAFinishedJobByItsStateAlone(t *testing.T) {
	s := newSite(t)
	failed := s.submitted(10, "-M ash --wait --command false")
	s.submitted(0, "-M ash --runtime 0s --wait")
	p := s.openPage()
	p.search("state:failed")
	p.awaitText("#rows", "Press Enter to look")
	p.search("state:failed" + kb.Enter)
	p.awaitText("#job-title", failed)
}

func TestPageTakesAUserInAnyCaseAndAnIdBesideAFilter(t *testing.T) {
	s := newSite(t)
	anns := s.submitted(0, "-M ash -J fit --user ann --runtime 0s --wait")
	own := s.submitted(0, "-M ash -J fit --runtime 0s --wait")
	p := s.openPage()
	p.search("user:ANN fit" + kb.Enter)
	p.awaitText("#job-title", anns)
	p.search("state:completed " + own + kb.Enter)
	p.awaitText("#job-title", own)
}
