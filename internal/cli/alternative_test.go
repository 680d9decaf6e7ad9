package cli

import (
	"fmt"
	"path/filepath"
	"testing"

	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
)

func TestAnAlternativeWithItsOwnScriptKeepsItsPiecesSettings(t *testing.T) {
	const piece = `limit = "1h"
[[piece]]
cluster = "basalt"
nodes = 1
command = "first"
dir = "run"
output = "sea.log"
signal = "B:USR1@5"
env = { CASE = "1", GRID = "fine" }
[[piece.or]]
cluster = "corvid"
nodes = 1
command = "second"
`
	specs := useScriptedSite(t)
	inFolderWith(t, map[string]string{
		"kept.toml": piece, "own.toml": piece + "dir = 'other'\noutput = 'own.log'\nsignal = 'USR2@9'\nenv = { GRID = 'coarse' }\n",
		"second.sh": "second", "job.sh": "#!/bin/sh\n#SBATCH -t 60 -D run -o sea.log --signal=B:USR1@5 --export=CASE=1,GRID=fine\n",
	})
	const kept = "second in run to sea.log, 1 fine, signal USR1 to its script"
	for args, want := range map[string]string{
		"kept.toml": kept, "--piece basalt:1,or=corvid:1,script=second.sh job.sh": kept,
		"own.toml": "second in other to own.log, 1 coarse, signal USR2 to its steps",
	} {
		if output, code := runUserVerb("submit " + args); code != 0 {
			t.Fatalf("%s: %s", args, output)
		}
		script := (<-specs).Pieces[0].Or[0].Script
		got := fmt.Sprintf("%s in %s to %s, %s %s", script.Text, filepath.Base(script.Dir), script.Output, jobenv.Value(script.Env, "CASE"), jobenv.Value(script.Env, "GRID"))
		if script.Warning != nil {
			got += ", " + jobspec.DescribeSignal(script.Warning.Signal)
		}
		if got != want {
			t.Errorf("%s runs %s, want %s", args, got, want)
		}
	}
}
