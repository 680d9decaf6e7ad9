package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
)

func TestKnownAnyUserCanReadWhatAFailedPrologPrinted(t *testing.T) {
	s := newSiteWithPrograms(t, smallSite, "", map[string]string{"prolog": "echo the-secret; exit 1"})
	s.submit(s.spec(1, time.Minute, "true"))
	s.eventually("a drain", func() bool { return len(s.drainsOfAsh()) > 0 })
	out := must(s.visitor("nodes", "--credential", must(s.IssueUser("stranger", false))(t)).Output())(t)
	var wrong error
	if strings.Contains(string(out), "the-secret") {
		wrong = errors.New("a stranger has read it")
	}
	knownbug.Expect(t, "Q41-1", wrong)
}

func TestKnownAnyUserCanHaveTheSiteMailAStranger(t *testing.T) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "notify"), []byte(noticeProgram), 0o700))
	s := newSiteFrom(t, smallSite+fmt.Sprintf("[notices]\nprogram = %q\n", filepath.Join(dir, "notify")))
	s.work = dir
	spec := simulated(1, 0, "ash")
	spec.Notify, spec.NotifyTo = []string{"end"}, "stranger@example.org"
	var wrong error
	if _, err := s.as("ann").Submit(s.ctx, spec); err == nil && strings.Contains(s.read("notices"), spec.NotifyTo) {
		wrong = errors.New("the program was given that address")
	}
	knownbug.Expect(t, "Q41-2", wrong)
}

func TestKnownAPartnerThatDialsInLosesAParentThatHasGrown(t *testing.T) {
	home, s := newOperatedSite(t, withReplicas(1))
	coast, cards := newShell(t), t.TempDir()
	coast.up("--site", writeFile(t, "coast.toml", strings.Replace(withReplicas(1), `"small"`, `"coast"`, 1)))
	home.run(0, "partner", "card", filepath.Join(cards, "home"))
	coast.run(0, "partner", "card", filepath.Join(cards, "coast"), "--no-address")
	home.run(0, "partner", "add", filepath.Join(cards, "coast"))
	coast.run(0, "partner", "add", filepath.Join(cards, "home"))
	linked := func(replica string) bool {
		return strings.Contains(string(must(os.ReadFile(s.process("parent-replica-"+replica).Log()))(t)), "msg=connected process=parent-replica-"+replica+" partner=coast")
	}
	s.eventually("the link", func() bool { return linked("1") })
	home.run(0, "restart", "--site", writeFile(t, "three.toml", withReplicas(3)))
	s.terminate("parent-replica-1")
	s.leader("parent")
	wrong := errors.New("the partner has not found the new leader")
	for began := time.Now(); wrong != nil && time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		if linked("2") || linked("3") {
			wrong = nil
		}
	}
	knownbug.Expect(t, "T72-5", wrong)
}
