package e2e

import (
	"fmt"
	"strings"
	"testing"

	"tutti/internal/contract/knownbug"
)

// knownToSay runs a shell's line on a new site, and expects it not to print what it should. Held makes a job that waits.
func knownToSay(t *testing.T, issue, line, right string) {
	const verbs = `set -e; held() { sbatch --parsable --hold -p ash "$@" job.sh; }; `
	s := newSite(t)
	got, code := s.slurmShell()(fmt.Sprintf(`tutti() { %s "$@"; }; %s%s`, s.visitor().Path, verbs, line))
	if code != 0 {
		t.Fatalf("it exited with %d, and said %q", code, got)
	}
	var wrong error
	if got = strings.Join(strings.Fields(got), " "); got != right {
		wrong = fmt.Errorf("it said %q, and not %q", got, right)
	}
	knownbug.Expect(t, issue, wrong)
}

func TestKnownASingletonCannotExcludeANode(t *testing.T) {
	knownToSay(t, "F138", "held -d singleton -x ash1 >&2 && echo taken || echo refused", "taken")
}
