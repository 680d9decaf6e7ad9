package jobspec

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

// It takes some milliseconds, and would take a minute if each removal went through the whole list.
func TestRemovingManyVariablesTakesOneLookAtEach(t *testing.T) {
	script, changes := &tuttiv1.Script{Env: []string{"KEPT=1"}}, []string{"V0=lost"}
	for i := range 100_000 {
		script.Env, changes = append(script.Env, fmt.Sprint("V", i, "=")), append(changes, fmt.Sprint("V", i))
	}
	began := time.Now()
	env := changed(script, append(changes, "V1=back")).Env
	if took := time.Since(began); took > 5*time.Second || !slices.Equal(env, []string{"KEPT=1", "V1=back"}) {
		t.Errorf("after %v, %d variables are left", took, len(env))
	}
}

func TestAHugeRangeToExcludeIsRefusedBeforeItIsExpanded(t *testing.T) {
	s := site.Harrowgate()
	spec := &tuttiv1.JobSpec{Pieces: []*tuttiv1.Piece{{Cluster: "basalt", Nodes: 1, Exclude: "n[1-1000]x[1-1000]"}}}
	var err error
	made := testing.AllocsPerRun(1, func() { err = checkExcluded(s, spec) })
	if err == nil || !strings.Contains(err.Error(), "over the limit") || made > 10*maxExcludedNames {
		t.Errorf("after %g allocations the answer is %v", made, err)
	}
}
