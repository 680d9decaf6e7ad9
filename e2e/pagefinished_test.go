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
