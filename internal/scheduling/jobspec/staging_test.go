package jobspec

import (
	"strings"
	"testing"

	"tutti/api/tuttiv1"
)

func TestWhatCannotBeStagedIsRefused(t *testing.T) {
	s := testSite(t)
	staging := func(dir string, paths ...string) *spec {
		asked := job(scripted(&tuttiv1.Script{Text: "true", StageOut: paths}))
		asked.StageDir = dir
		return asked
	}
	if err := Check(s, 0, staging("/home", "data/", "./data2", "a..b"), "ann", false); err != nil {
		t.Error(err)
	}
	array := staging("/home", "state/new")
	array.Array, array.Pieces[0].Script.StageIn = &tuttiv1.Array{Indices: "1-3"}, []string{"state/"}
	for words, bad := range map[string]*spec{
		"tasks share one folder":      array,
		`cannot stage "../x"`:         staging("/home", "../x"),
		`cannot stage "a/../b"`:       staging("/home", "a/../b"),
		`cannot stage "/etc"`:         staging("/home", "/etc"),
		`cannot stage ""`:             staging("/home", ""),
		`both "data/" and "./data/x"`: staging("/home", "data/", "./data/x"),
		`both "x" and "."`:            staging("/home", "x", "."),
		"over the limit of 256":       staging("/home", make([]string, 257)...),
		"the absolute path":           staging("home", "x"),
		"go with stage_dir":           staging("/home"),
	} {
		if err := Check(s, 0, bad, "ann", false); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("got %v, want %q", err, words)
		}
	}
}
