package watchdog

import (
	"errors"
	"path/filepath"
	"testing"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

func TestKnownAStoppedScriptLeavesARecordThatTheFifthVersionRefuses(t *testing.T) {
	const fifthVersions = 1
	dir := t.TempDir()
	f := folder(filepath.Join(dir, "0000000000000007"))
	spec := &rows.WatchdogSpec{Version: formatVersion, Scratch: t.TempDir(), Order: &wire.StartShare{Share: 7, Task: &wire.Task{}, Window: &wire.Window{}}}
	if err := errors.Join(f.create(spec), StopAll(dir)); err != nil {
		t.Fatal(err)
	}
	var wrong error
	if f.has(specFile) && spec.Version > fifthVersions {
		wrong = errors.New("that version's restore stops at the record")
	}
	knownbug.Expect(t, "F129", wrong)
}
