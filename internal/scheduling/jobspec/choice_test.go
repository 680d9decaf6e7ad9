package jobspec

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

func withChoice() *tuttiv1.JobSpec {
	return &tuttiv1.JobSpec{Limit: 60, Pieces: []*tuttiv1.Piece{{
		Cluster: "basalt", Nodes: 2, Script: &tuttiv1.Script{Text: "one", Env: []string{"A=1", "B=1"}},
		Or: []*tuttiv1.Piece{
			{Cluster: "fenwick", Nodes: 4, MaxNodes: 8, Limit: 90, Script: &tuttiv1.Script{Env: []string{"A", "C=2"}}},
			{Cluster: "tern", Nodes: 1, Script: &tuttiv1.Script{Text: "two"}},
		},
	}}}
}

func TestBadChoicesAreRefused(t *testing.T) {
	for want, spoil := range map[string]func(*tuttiv1.JobSpec, *tuttiv1.Piece){
		"alternative 1: unknown cluster":    func(_ *tuttiv1.JobSpec, o *tuttiv1.Piece) { o.Cluster = "nowhere" },
		"alternative 1: it asks for 99999":  func(_ *tuttiv1.JobSpec, o *tuttiv1.Piece) { o.Nodes, o.MaxNodes = 99999, 0 },
		"4-3 ends below its start":          func(_ *tuttiv1.JobSpec, o *tuttiv1.Piece) { o.MaxNodes = 3 },
		"alternative 1: the time limit":     func(_ *tuttiv1.JobSpec, o *tuttiv1.Piece) { o.Limit = -1 },
		"alternatives of its own":           func(_ *tuttiv1.JobSpec, o *tuttiv1.Piece) { o.Or = []*tuttiv1.Piece{{}} },
		"the piece has no script":           func(s *tuttiv1.JobSpec, _ *tuttiv1.Piece) { s.Pieces[0].Script = nil },
		"needs a time limit":                func(s *tuttiv1.JobSpec, _ *tuttiv1.Piece) { s.Limit = 0 },
		"16 alternatives, over the limit":   func(s *tuttiv1.JobSpec, _ *tuttiv1.Piece) { s.Pieces[0].Or = slices.Repeat(s.Pieces[0].Or, 8) },
		"over 64 combinations":              func(s *tuttiv1.JobSpec, _ *tuttiv1.Piece) { s.Pieces = slices.Repeat(s.Pieces, 64) },
		"alternative 2: nodes must be at l": func(s *tuttiv1.JobSpec, _ *tuttiv1.Piece) { s.Pieces[0].Or[1] = nil },
	} {
		spec := withChoice()
		spoil(spec, spec.Pieces[0].Or[0])
		if err := Check(site.Harrowgate(), core.ParentGroup, spec, "ann", false); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := Check(site.Harrowgate(), 1, withChoice(), "ann", false); err == nil || !strings.Contains(err.Error(), "go to the parent") {
		t.Errorf("a cluster answers %v", err)
	}
}

func TestAnAlternativeInheritsWhatItLacks(t *testing.T) {
	asked := withChoice()
	for n, want := range []struct {
		script *tuttiv1.Script
		limit  float64
	}{{asked.Pieces[0].Script, 60}, {&tuttiv1.Script{Text: "one", Env: []string{"B=1", "C=2"}}, 90}, {&tuttiv1.Script{Text: "two"}, 60}} {
		task := Task(Chosen(asked, Combinations(asked.Pieces)[n]), 0)
		if !proto.Equal(task.Script, want.script) || task.Limit != int64(core.DurationOf(want.limit)) {
			t.Errorf("option %d runs as %v", n, task)
		}
	}
	if !proto.Equal(asked, withChoice()) {
		t.Errorf("the job has become %v", asked)
	}
	for option := range EveryOption(ShownTo(asked, "stranger", false).Pieces) {
		if option.Script != nil {
			t.Errorf("a stranger sees %v", option)
		}
	}
}

func TestAKeyCoversTheChoices(t *testing.T) {
	first := digested(withChoice())
	for want, change := range map[string]func(*tuttiv1.Piece){
		"":                   func(o *tuttiv1.Piece) { o.Script.Env = append(o.Script.Env, "SHLVL=3") },
		"environment":        func(o *tuttiv1.Piece) { o.Script.Env[1] = "C=3" },
		"script or settings": func(o *tuttiv1.Piece) { o.MaxNodes++ },
	} {
		spec := withChoice()
		change(spec.Pieces[0].Or[0])
		if got := difference(first, digested(spec), spec); got != want {
			t.Errorf("the difference is %q, want %q", got, want)
		}
	}
}
