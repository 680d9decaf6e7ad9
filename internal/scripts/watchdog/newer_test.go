package watchdog

import (
	"path/filepath"
	"testing"

	"tutti/internal/contract/rows"
)

func TestAnEndedScriptOfALaterVersionNeedsNoStopping(t *testing.T) {
	dir := t.TempDir()
	f := folder(filepath.Join(dir, "7"))
	if err := f.create(&rows.WatchdogSpec{Version: formatVersion + 1}); err != nil {
		t.Fatal(err)
	}
	if err := StopAll(dir); err != nil || !f.has(specFile) {
		t.Errorf("StopAll returned %v, or the record is gone", err)
	}
}
