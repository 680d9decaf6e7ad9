//go:build browser

package e2e

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"tutti/api/tuttiv1"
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
	p.awaitText("#lookup", "Other users' were not searched")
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

func TestPageAppliesTheWholeSearchToFinishedJobs(t *testing.T) {
	s := newSiteFrom(t, smallSite+"[[account]]\nname = \"physics\"\n")
	coupled := s.submitted(0, "--piece ash:1 --piece birch:1 -J fit --runtime 0s --wait")
	failed := s.submitted(10, "-M ash -J fit --wait --command false")
	charged := s.submitted(0, "-M ash -J fit --account physics --runtime 0s --wait")
	last := s.submitted(0, "-M ash -J fit --runtime 0s --wait")
	p := s.openPage()
	for search, id := range map[string]string{"state:failed fit": failed, "fit account:physics": charged, "fit": last} {
		p.search(search + kb.Enter)
		p.awaitText("#job-title", id)
	}
	p.search("state:timeout fit" + kb.Enter)
	p.awaitText("#lookup", "no job with exactly that name, and the rest")
	p.do(chromedp.Click("#workflows"))
	p.search("fit" + kb.Enter)
	p.awaitText("#job-title", coupled)
}

func TestPageOpensNoOtherJobWhenItsSearchFails(t *testing.T) {
	s := newSite(t)
	s.submitted(0, "-M birch -J fit --runtime 0s --wait")
	s.submitted(0, "-M ash -J fit-2 --hold")
	p := s.openPage()
	p.awaitText("#rows", "fit-2")
	s.kill(birch, "all")
	p.search("fit" + kb.Enter)
	p.awaitText("#lookup", "The search failed")
	if opened := eval[string](p, "location.hash"); opened != "" {
		t.Errorf("it opened %s", opened)
	}
}

func TestPageShowsWhatAnAlternativeNeeds(t *testing.T) {
	s := newSite(t)
	spec := plain("either", 1, "ash")
	spec.Held, spec.Pieces[0].Or = true, []*tuttiv1.Piece{{Cluster: "birch", Nodes: 2, MaxNodes: 3, Cpus: 1, Limit: 9000}}
	s.openPage().choose(s.submit(spec).Id, "or birch2 to 3 nodes · 1 CPU", "for 2h30m")
}

func TestPageShowsAJobInItsGraceAsStopping(t *testing.T) {
	s := newSite(t)
	p := s.openPage()
	ids := map[string]string{}
	for name, flags := range map[string]string{
		"job": "-M ash", "workflow": "--piece ash:1 --piece birch:1", "late-job": "-M ash -t 2s", "late-workflow": "--piece ash:1 --piece birch:1 -t 2s",
	} {
		ids[name] = s.submitted(0, flags+" --grace 5m --command", "trap '' TERM; echo > "+name+"; "+untilEnd)
		s.read(name)
	}
	s.says(0, "tutti", "cancel", ids["job"], ids["workflow"])
	for _, id := range ids {
		p.awaitText("#job-"+id+" .badge", "stopping")
		p.search(id + kb.Enter)
		p.awaitText("#job-title", id)
		p.awaitText("#job .badge", "stopping")
		p.search(kb.Backspace)
	}
	s.touch("end")
	p.awaitText("#rows", "No jobs")
	p.awaitText("#job .badge:not(.stopping)", "e")
}
