package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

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

func TestKnownAScriptIsToldAPartitionThatWasOverridden(t *testing.T) {
	knownToSay(t, "T3-4", `printf '#!/bin/sh\n#SBATCH -p ash -t 1\necho $SLURM_JOB_PARTITION > told\n' | sbatch --wait -M birch >&2; cat told`, "birch")
}

func TestKnownATerminalFromOutsideRunsOneTaskOfMany(t *testing.T) {
	knownToSay(t, "F105", `job=$(sbatch --parsable -p ash -n2 job.sh); tutti wait --for start $job >&2
srun --jobid $job --pty sh -c 'echo ran >> tasks' >&2; cat tasks`, "ran ran")
}

func TestKnownTheClientMakesAJobOnEachSchedulerWithOneKey(t *testing.T) {
	s := newSite(t)
	spec := s.spec(1, time.Minute, "true")
	spec.Key = "k"
	first := s.submit(spec).Id
	spec.Pieces[0].Cluster = "birch"
	var wrong error
	if second, err := s.client.Submit(s.ctx, spec); err == nil {
		wrong = fmt.Errorf("it made jobs %d and %d", first, second.Id)
	}
	knownbug.Expect(t, "F97", wrong)
}
