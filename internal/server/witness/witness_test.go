package witness

import (
	"slices"
	"testing"

	"tutti/internal/contract/wire"
)

func TestTornRecordSpoilsNothingElse(t *testing.T) {
	dir := t.TempDir()
	for life := range uint64(2) {
		w, err := Create(dir, "a-agent-1")
		if err != nil {
			t.Fatal(err)
		}
		defer w.Close()
		if err := w.Write(&wire.Witness{Job: life + 1}); err != nil {
			t.Fatal(err)
		}
		if _, err := w.file.Write([]byte{100, 1, 2}); err != nil {
			t.Fatal(err)
		}
	}
	all, err := ReadAll(dir)
	var jobs []uint64
	for _, w := range all {
		jobs = append(jobs, w.Job)
	}
	if err != nil || !slices.Equal(jobs, []uint64{1, 2}) {
		t.Errorf("read %v, %v", jobs, err)
	}
}
