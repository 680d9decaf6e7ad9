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
	// It fails on whichever node the first job is given first, and on all for the second.
	prolog := `if [ "$SLURM_JOB_NAME" = bad ] || mkdir ` + t.TempDir() + `/once 2> /dev/null; then echo the-secret; exit 1; fi`
	s := newSiteWithPrograms(t, smallSite, "", map[string]string{"prolog": prolog})
	s.finish(s.submit(s.spec(1, time.Minute, "true")).Id, tuttiv1.State_STATE_COMPLETED)
	s.eventually("a drain with its words", func() bool {
		return strings.Contains(fmt.Sprint(s.drainsOfAsh()), "its prolog failed: the-secret (exit code 1)")
	})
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
