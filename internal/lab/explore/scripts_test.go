package explore

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"

	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
)

func TestSeedsWithScriptsKeepEveryPromise(t *testing.T) {
	checked, seen := map[string]int{}, map[string]bool{}
	seeds := append(slices.Collect(Mixed(InARow(101, 90))), fenceSeeds, fenceSeeds+1)
	Each(t.Context(), WithScripts(slices.Values(seeds), 1), runtime.GOMAXPROCS(0), func(result Result) {
		if err := result.Err; err != nil {
			t.Errorf("tutti explore --seed %d: %v", result.Seed, err)
			return
		}
		for _, v := range result.Audit.Scripts {
			checked[v.Name] += v.Checked
		}
		for _, p := range result.Record.Processes {
			for what, did := range map[string]bool{
				p.Kind: true, "lost": p.Lost, "frozen": p.Frozen != nil, "receipt": p.Receipt != nil, "killed": p.Told != nil && p.Code == 137,
			} {
				seen[what] = seen[what] || did
			}
		}
	})
	for _, rule := range []string{audit.NoOverlap, audit.FilesKept, audit.ServicesLast, audit.TrueVerdicts, audit.NoRerun} {
		if checked[rule] == 0 {
			t.Errorf("nothing put %q to the test", rule)
		}
	}
	for _, what := range []string{record.Script, record.Tasks, record.Stage, record.Prolog, record.Epilog, "lost", "frozen", "receipt", "killed"} {
		if !seen[what] {
			t.Errorf("no process was marked as %s", what)
		}
	}
}

func TestASeedWithScriptsRepeatsExactly(t *testing.T) {
	const seed = ScriptSeeds | prologSeeds | serviceSeeds | 7
	var records [2]bytes.Buffer
	for i := range records {
		if err := Run(seed, nil).Record.Write(&records[i]); err != nil {
			t.Fatal(err)
		}
	}
	if !bytes.Equal(records[0].Bytes(), records[1].Bytes()) {
		t.Error("its two records differ")
	}
}

// breachOf returns the first breach of one of the rules for scripts in some seeds, or nil.
func breachOf(rule string, first, count uint64) error {
	for seed := range InARow(first, count) {
		if report := Run(seed, nil).Audit; report != nil {
			for _, v := range report.Scripts {
				if v.Name == rule && !v.OK() {
					return errors.New(v.Examples[0])
				}
			}
		}
	}
	return nil
}

func TestNoEpilogUndoesARunningJob(t *testing.T) {
	t.Parallel()
	if err := breachOf(audit.FilesKept, ScriptSeeds|prologSeeds, 10); err != nil {
		t.Error(err)
	}
}

func TestAServiceTakesItsModelsLastCheckpoint(t *testing.T) {
	t.Parallel()
	if err := breachOf(audit.ServicesLast, ScriptSeeds|serviceSeeds|campaignSeeds, 10); err != nil {
		t.Error(err)
	}
}
