package record

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestReadPutsEveryTimeOnTheClientsClock(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) {
		path := filepath.Join(dir, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	const first = `{"clock":"far/1","job":1001,"launch":5110,"start":10,"last":10}` + "\n"
	write(HeadFile, `{"clock":"here/1","epoch":5000}`+"\n")
	write(CallsFile, "")
	write("notes/early/x.note", first)
	write("notes/late/x.note", first+`{"last":12}`+"\n"+`{"last":1`)
	write(FaultsFile, `{"kind":"kill","clock":"far/1","from":1,"to":2}`+"\n")
	if _, err := Read(dir); err == nil || !strings.Contains(err.Error(), "far/1") {
		t.Fatalf("a clock without an offset gave %v", err)
	}
	write(OffsetsFile, `{"far/1": 100}`)
	r, err := Read(dir)
	if err != nil || len(r.Notes) != 1 {
		t.Fatalf("read %+v, %v", r, err)
	}
	note, fault := r.Notes[0], r.Faults[0]
	if got := []float64{note.Launch, note.Start, note.Last, note.Term, fault.From, fault.To}; !slices.Equal(got, []float64{110, 110, 112, 0, 101, 102}) {
		t.Errorf("the times are %v", got)
	}
}

func TestExpand(t *testing.T) {
	for list, want := range map[string]string{"a07": "a07", "b[09,01-03]": "b09 b01 b02 b03", "rank02,rank01": "rank02 rank01", "": ""} {
		if got := strings.Join(Expand(list), " "); got != want {
			t.Errorf("%q gave %q", list, got)
		}
	}
}
