package sbatch

import (
	"fmt"
	"strings"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/knownbug"
)

func TestAScriptThatTakesTheEndOfItsIDIsWarned(t *testing.T) {
	for line, want := range map[string]string{
		`PORT=$((8000 + SLURM_JOB_ID % 1000))`:                     "only 1 value;",
		`PORT=$(expr 10000 + ${SLURM_JOBID} % 20000)`:              "only 20 values;",
		`PORT=$(expr 10000 + $(echo -n $SLURM_JOBID | tail -c 4))`: "only 10 values;",
		`PORT=1${SLURM_JOB_ID: -4}`:                                "only 10 values;",
		`seed = int(os.environ["SLURM_ARRAY_JOB_ID"]) % 100`:       "only 1 value;",
		`port = os.environ["SLURM_JOB_ID"][-4:]`:                   "only 10 values;",
		`PORT=$((8000 + SLURM_JOB_ID / 1000 % 1000))`:              "",
		`PORT=$((8000 + SLURM_JOB_ID % 997))`:                      "",
		`echo ${SLURM_JOB_ID:-0} ${SLURM_JOB_ID%_*}`:               "",
		`# PORT=$((SLURM_JOB_ID % 1000))`:                          "",
	} {
		r := &reader{}
		r.doubtIDs("job.sh", "#!/bin/sh\n"+line)
		if got := strings.Join(r.warnings, ""); (got == "") != (want == "") || !strings.Contains(got, want) || got != "" && !strings.HasPrefix(got, "job.sh:2") {
			t.Errorf("%s gets %q, want %q", line, got, want)
		}
	}
}

func TestKnownJobsThatFollowEachOtherDifferInTheirLastDigits(t *testing.T) {
	var wrong error
	if first, second := core.JobID(1, 1_000_001), core.JobID(1, 1_000_002); first%1000 == second%1000 {
		wrong = fmt.Errorf("%d and %d would take one port", first, second)
	}
	knownbug.Expect(t, "G13", wrong)
}
