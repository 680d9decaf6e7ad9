package swf

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

const sample = `; MaxNodes: 4 (dual CPU)
; MaxProcs: 8
1 100 0 50 3 -1 -1 3 60 -1 1 7 1 -1 -1 -1 -1 -1
3	130	0	90	2	-1	-1	-1	60	-1	0	8	1	-1	-1	-1	-1	-1
2 110 0 40 4 -1 -1 4 -1 -1 1 -1 1 -1 -1 -1 -1 -1
4 140 0 0 4 -1 -1 4 60 -1 5 7 1 -1 -1 -1 -1 -1
5 150 0 10 -1 -1 -1 -1 60 -1 5 7 1 -1 -1 -1 -1 -1
6 160 0 10 99999 -1 -1 99999 60 -1 1 7 1 -1 -1 -1 -1 -1
7 170 0 10 1
1 180 0 10 1 -1 -1 1 738738720 -1 1 7 1 -1 -1 -1 -1 -1
`

func load(t *testing.T, text string, o Options) (*trace.Trace, *Notes, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "log.swf")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path, site.Harrowgate(), o)
}

func TestLogBecomesJobsAndReasons(t *testing.T) {
	tr, notes, err := load(t, "\ufeff"+strings.ReplaceAll(sample, "\n", "\r\n"), Options{})
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, l := range tr.Lines {
		got = append(got, fmt.Sprintln(l.At, l.ID, l.User, l.Pieces[0].Nodes, int(l.Limit), *l.Runtime, l.Exit))
	}
	most := int(site.Harrowgate().Policy.MaxLimit.Seconds())
	want := []string{"0 j1 u7 2 60 50 0\n", "10 j2 u 2 40 40 0\n", "30 j3 u8 1 60 90 1\n", fmt.Sprintf("80 j1-line10 u7 1 %d 10 0\n", most)}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	skipped := Tally{
		{"not 18 fields with spaces between them", 1, 9}, {"never ran", 1, 6}, {"no processors", 1, 7},
		{"wider than the 6000 nodes of basalt", 1, 8},
	}
	if !slices.Equal(notes.Skipped, skipped) || notes.Changed.Total() != 4 {
		t.Errorf("got %v", notes)
	}
}

func TestOptions(t *testing.T) {
	tr, _, err := load(t, sample, Options{Cluster: "tern", ProcsPerNode: 1, Couple: 1, OneUser: true, Jobs: 3})
	if err != nil || len(tr.Lines) != 3 || tr.Lines[0].Pieces[0].Nodes != 3 {
		t.Fatalf("got %v, %v", tr, err)
	}
	for _, l := range tr.Lines {
		if l.User != "u" || len(l.Pieces) != 2 || l.Pieces[0].Cluster != "tern" || l.Pieces[1].Cluster == "tern" {
			t.Errorf("got %+v", l)
		}
	}
}

func TestLogWithoutJobsSaysWhy(t *testing.T) {
	if _, _, err := load(t, "1,100,0,50\n", Options{}); err == nil || !strings.Contains(err.Error(), "not 18 fields") {
		t.Errorf("got %v", err)
	}
}
