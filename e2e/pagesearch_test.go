//go:build browser

package e2e

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func (s *site) submitted(code int, flags string, more ...string) string {
	return strings.Fields(s.says(code, append(strings.Fields("tutti submit -q -t 5m "+flags), more...)...))[0]
}

func TestPageFindsAFinishedJobByItsExactName(t *testing.T) {
	s := newSite(t)
	array := s.submitted(10, "-M ash -J sweep -a 1-2%1 --wait --command", "test $TUTTI_ARRAY_INDEX = 2")
	anns := s.submitted(0, "-M ash -J other --user ann --runtime 0s --wait")
	s.submitted(0, "-M ash -J sweep-2 --hold")
	p := s.openPage()
	p.awaitText("#rows", "sweep-2")
	p.search("sweep" + kb.Enter)
	p.awaitText("#job-title", array)
	p.awaitText("#job .badge", "failed")
	p.search("user:ann other" + kb.Enter)
	p.awaitText("#job-title", anns)

	later := s.submitted(0, "-M ash -J other --user ann --hold")
	p.awaitText("#rows", later)
	s.says(0, "tutti", "cancel", later)
	p.awaitText("#rows", "Press Enter to look")

	p.do(chromedp.Click("#mine"))
	p.search("other" + kb.Enter)
	p.awaitText("#rows", "Other users' were not searched")
}

func TestPageShowsAllOfAJobsChoicesAndThatOneIsStopping(t *testing.T) {
	s := newSite(t)
	s.submitted(0, "-M ash,birch --hold")
	id := s.submitted(0, "-M ash --grace 1m --command", "trap '' TERM; echo > began; "+untilEnd)
	p := s.openPage()
	s.read("began")
	s.says(0, "tutti", "requeue", id)
	p.awaitText("#rows", "stopping, to be requeued")
	p.awaitText("#rows", "birch:1")
	s.touch("end")
}
