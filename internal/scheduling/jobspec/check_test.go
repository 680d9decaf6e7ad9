package jobspec

import (
	"math"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

type (
	spec  = tuttiv1.JobSpec
	piece = tuttiv1.Piece
)

func testSite(t testing.TB) *site.Site {
	s, err := site.Parse("site.toml", []byte(site.HarrowgateTOML+`
[[account]]
name = "physics"
users = ["ann"]
[[account]]
name = "teaching"
open = true
[[account]]
name = "branch"
`))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func job(pieces ...*piece) *spec { return &spec{Limit: 60, Pieces: pieces} }

func oneNode(change func(*spec)) *spec {
	s := job(&piece{Cluster: "basalt", Nodes: 1})
	change(s)
	return s
}

func scripted(script *tuttiv1.Script) *piece {
	return &piece{Cluster: "basalt", Nodes: 1, Script: script}
}

func TestBadInputIsNamed(t *testing.T) {
	s := testSite(t)
	big := strings.Repeat("x", MaxScript)
	for want, bad := range map[string]*spec{
		"from 1 to 64 pieces, not 0":        nil,
		"from 1 to 64 pieces, not 65":       job(slices.Repeat([]*piece{{Cluster: "tern", Nodes: 1}}, 65)...),
		"nodes must be at least 1, not 0":   job(nil),
		"cannot be negative":                job(&piece{Cluster: "tern", Nodes: 1, Memory: -1}),
		"needs a time limit":                oneNode(func(s *spec) { s.Limit = 0 }),
		"to 365d on this site, not NaN":     oneNode(func(s *spec) { s.Limit = math.NaN() }),
		"to 365d on this site, not 1e+300":  oneNode(func(s *spec) { s.Limit = 1e300 }),
		"to 365d on this site, not 1e-09":   oneNode(func(s *spec) { s.Limit = 1e-9 }),
		"50 years, not +Inf":                oneNode(func(s *spec) { s.Runtime = new(math.Inf(1)) }),
		"epoch, not 1800000000000":          oneNode(func(s *spec) { s.Begin = 1.8e12 }),
		"0 to 255, not 256":                 oneNode(func(s *spec) { s.ExitCode = 256 }),
		`name "\x1b[2J" contains a control`: oneNode(func(s *spec) { s.Name = "\x1b[2J" }),
		`name "a\u202e" contains a control`: oneNode(func(s *spec) { s.Name = "a\u202e" }),
		"the key has 257 bytes":             oneNode(func(s *spec) { s.Key = big[:257] }),
		`user "a b" contains a space`:       oneNode(func(s *spec) { s.User = "a b" }),
		"the script is empty":               job(scripted(&tuttiv1.Script{Text: "\n"})),
		"the script has 1048577 bytes":      job(scripted(&tuttiv1.Script{Text: big + "x"})),
		"the environment has":               job(scripted(&tuttiv1.Script{Text: "x", Env: []string{"A=" + big}})),
		"is not NAME=value":                 job(scripted(&tuttiv1.Script{Text: "x", Env: []string{"=a"}})),
		"not an absolute path":              job(scripted(&tuttiv1.Script{Text: "x", Dir: "here"})),
		"the list of arguments has":         job(scripted(&tuttiv1.Script{Text: "x", Args: []string{big[:MaxArgs]}})),
		"every piece, or of none":           job(scripted(&tuttiv1.Script{Text: "x", Hetjob: true}), scripted(&tuttiv1.Script{Text: "x"})),
		"the job has":                       job(slices.Repeat([]*piece{scripted(&tuttiv1.Script{Text: big})}, 2)...),
		`"baslat"; did you mean "basalt"?`:  job(&piece{Cluster: "baslat", Nodes: 1}),
		`"nvm"; did you mean "nvme"?`:       job(&piece{Cluster: "tern", Nodes: 1, Features: []string{"nvm"}}),
		`type "A100"; did you mean "a100"?`: job(&piece{Cluster: "corvid", Nodes: 1, GpuType: "A100"}),
		"basalt has 6000: 1 too few":        job(&piece{Cluster: "basalt", Nodes: 6001}),
		"a node of fenwick has is 6T":       job(&piece{Cluster: "fenwick", Nodes: 1, Memory: 7 << 40}),
		"GPUs, and corvid has 300: 1 too":   job(&piece{Cluster: "corvid", Nodes: 301, Gpus: 8}),
		"300 with 8 GPUs, 900 with a100":    job(&piece{Cluster: "corvid", Nodes: 1, Gpus: 8, GpuType: "a100"}),
		"piece 1: it asks for 2147483647":   job(&piece{Cluster: "tern", Nodes: 1}, &piece{Cluster: "tern", Nodes: math.MaxInt32}),
		`to the scheduler "tern", not`:      job(&piece{Cluster: "tern", Nodes: 1}),
		`to the scheduler "parent", not`:    job(&piece{Cluster: "tern", Nodes: 1}, &piece{Cluster: "basalt", Nodes: 1}),
		"pieces 1, 2 together ask for 400 nodes, and corvid has 300 that suit them: 100 too few": job(
			&piece{Cluster: "corvid", Nodes: 10}, &piece{Cluster: "corvid", Nodes: 200, Gpus: 8}, &piece{Cluster: "corvid", Nodes: 200, Cpus: 96}),
	} {
		err := Check(s, 1, bad, "ann", true)
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestPiecesThatExactlyFillAClusterPass(t *testing.T) {
	whole := job(&piece{Cluster: "corvid", Nodes: 300}, &piece{Cluster: "corvid", Nodes: 900, GpuType: "a100"})
	if err := Check(testSite(t), 0, whole, "ann", false); err != nil {
		t.Error(err)
	}
}

func TestPermissions(t *testing.T) {
	s := testSite(t)
	for _, test := range []struct {
		caller, user, account string
		priority              int32
		want                  string // the owner and account, or a part of the refusal
	}{
		{"bob", "", "", 0, "bob/"},
		{"ann", "ann", "", 0, "ann/physics"},
		{"ann", "", "teaching", 0, "ann/teaching"},
		{"bob", "", "physics", 0, "not a member"},
		{"bob", "", "branch", 0, "not a member"},
		{"bob", "", "fresh", 0, "lists no account"},
		{"bob", "ann", "", 0, "another user"},
		{"bob", "", "", -1, "set a priority"},
		{"admin", "ann", "", 5, "ann/physics"},
		{"admin", "bob", "fresh", 0, "bob/fresh"},
	} {
		asked := oneNode(func(s *spec) { s.User, s.Account, s.Priority = test.user, test.account, test.priority })
		err := Check(s, 1, asked, test.caller, test.caller == "admin")
		if err == nil && asked.User+"/"+asked.Account != test.want ||
			err != nil && (connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), test.want)) {
			t.Errorf("%+v gave %s/%s, %v", test, asked.User, asked.Account, err)
		}
	}
	if MayCancel("ann", "bob", false) == nil || MayCancel("ann", "ann", false) != nil || MayCancel("ann", "bob", true) != nil {
		t.Error("only the owner and admins may cancel")
	}
}

func TestOthersSeeNoScriptOrKey(t *testing.T) {
	own := job(scripted(&tuttiv1.Script{Text: "secret", Env: []string{"A=secret"}}))
	own.User, own.Key = "ann", "secret"
	if shown := ShownTo(own, "bob", false).String(); strings.Contains(shown, "secret") || !strings.Contains(shown, "basalt") {
		t.Errorf("bob sees %s", shown)
	}
	if ShownTo(own, "ann", false).Pieces[0].Script == nil || ShownTo(own, "bob", true).Key == "" {
		t.Error("the owner and admins must see everything")
	}
}

func TestWordsMatchTheAPI(t *testing.T) {
	for number, name := range tuttiv1.State_name {
		state := tuttiv1.State(number)
		if back, ok := StateNamed(Word(state)); number != 0 && (!ok || back != state || "STATE_"+strings.ToUpper(Word(state)) != name) {
			t.Errorf("%s is called %q", name, Word(state))
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	s, ordinary := testSite(b), job(&piece{Cluster: "corvid", Nodes: 4, Gpus: 4})
	ordinary.Key, ordinary.Name = "ABCDEFGHIJKLMNOPQRSTUVWXYZ", "training"
	b.ReportAllocs()
	for b.Loop() {
		if err := Check(s, 2, ordinary, "ann", false); err != nil {
			b.Fatal(err)
		}
	}
}

func TestListsAreKeptOnOneLineAndNoUserMakesAGuest(t *testing.T) {
	s := job(scripted(&tuttiv1.Script{Text: "true", Guest: true}))
	s.Array, s.Pieces[0].Exclude = &tuttiv1.Array{Indices: "1,\n2"}, "basalt0001\nbasalt0002"
	if err := Check(testSite(t), 1, s, "ann", false); err != nil {
		t.Fatal(err)
	}
	if s.Array.Indices != "1, 2" || s.Pieces[0].Exclude != "basalt0001 basalt0002" || s.Pieces[0].Script.Guest {
		t.Errorf("it is kept as %v", s)
	}
}
