package main

import (
	"os"
	"path/filepath"
	"testing"

	"tutti/check/record"
)

func TestARunWithNoFaultPassesOnlyThePlanNone(t *testing.T) {
	run := t.TempDir()
	if requireFaults("none", run) != nil || requireFaults("machines", run) == nil {
		t.Error("with no fault, only the plan none may pass")
	}
	if err := os.WriteFile(filepath.Join(run, record.FaultsFile), []byte("{}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := requireFaults("machines", run); err != nil {
		t.Error(err)
	}
}
