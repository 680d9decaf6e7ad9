package watchdog

import "testing"

func TestAFolderThatRestsOnAnUnsetVariableHasNoName(t *testing.T) {
	t.Parallel()
	login := []string{"SCRATCH=/scratch"}
	named := []string{"OWN=$SCRATCH/own", "RUN=$SCRATCH/job-$TUTTI_HOME_JOB_ID", "BELOW=$RUN/out"}
	for dir, want := range map[string]bool{"$OWN": true, "$RUN": false, "$BELOW/x": false} {
		if name, whole := expand(dir, append(expandAll(named, login, true), login...)); whole != want {
			t.Errorf("%s came to %q, and is whole: %v", dir, name, whole)
		}
	}
}
