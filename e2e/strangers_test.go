package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestOnlyAnAdminReadsWhatAFailedPrologPrinted(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, "", map[string]string{"prolog": `[ "$SLURMD_NODENAME" != ash1 -a "$SLURM_JOB_NAME" != bad ] || { echo the-secret; exit 1; }`})
	s.finish(s.submit(s.spec(1, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.awaitDrains("ash1: its prolog failed: the-secret (exit code 1)")
	bad := s.spec(1, time.Minute, "true")
	bad.Name = "bad"
	id := s.submit(bad).Id
	s.await(id, "its hold", setApart)
	stranger := must(s.IssueUser("stranger", false))(t)
	for _, verb := range [][]any{{"nodes"}, {"queue"}, {"show", fmt.Sprint(id)}} {
		out := string(must(s.visitor(append(verb, "--json", "--credential", stranger)...).Output())(t))
		if strings.Contains(out, "the-secret") || !strings.Contains(out, "its prolog failed") {
			t.Errorf("%s gives a stranger %s", verb, out)
		}
	}
}

func TestANoticeGoesOnlyToItsOwnerAndToThoseWhomTheSiteAllows(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "notify"), []byte(noticeProgram), 0o700))
	s := newSiteFrom(t, smallSite+fmt.Sprintf("[notices]\nprogram = %q\nrecipients = ['*@example.org']\n", filepath.Join(dir, "notify")))
	s.work = dir
	spec := simulated(1, 0, "ash")
	spec.Notify, spec.NotifyTo = []string{"end"}, "stranger@example.com,Bob@Example.org,x@example.com@example.org"
	job := must(s.as("ann").Submit(s.ctx, spec))(t)
	if sent := s.read("notices"); !strings.Contains(sent, "|ann,Bob@Example.org|") || !strings.Contains(job.Warning, "stranger@example.com will go to ann") {
		t.Errorf("the program was given %q, after the warning %q", sent, job.Warning)
	}
}
