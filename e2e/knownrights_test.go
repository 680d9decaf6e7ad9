package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
)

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
