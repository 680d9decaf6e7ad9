package trace

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

const (
	job  = `{"at":-1,"id":"j1","user":"u1","limit":60,"runtime":0,"pieces":[{"cluster":"basalt","nodes":8}]}` + "\n"
	stop = `{"at":90,"stop":true}` + "\n"
	full = job +
		`{"at":12.5,"id":"w1","user":"u3","account":"a","priority":2,"begin":0,"limit":7200,"runtime":6400,"exit":3,` +
		`"pieces":[{"cluster":"tern","nodes":5,"storage":"120T","features":["nvme"]},{"cluster":"corvid","nodes":6,"memory":"512G","gpus":4}]}
{"at":13,"status":"w1"}
{"at":14,"cancel":"w1"}
{"at":15,"queue":"u3"}
{"at":20,"node_down":"tern[001-004]","for":5}
{"at":30,"fault":"skew","target":"parent","who":"leader","for":10,"by":-300}
` + stop
)

func load(t *testing.T, text string) (*Trace, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "t.jsonl")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path, site.Harrowgate())
}

func TestFormsOfOneTraceReadAlike(t *testing.T) {
	for name, text := range map[string]string{
		"clean":               full,
		"saved on Windows":    "\ufeff" + strings.ReplaceAll(full, "\n", " \r\n\r\n"),
		"another tool's keys": strings.ReplaceAll(full, `{"at"`, `{"note":"x","tag":1,"kind":"a","at"`),
		"a size in bytes":     strings.ReplaceAll(full, `"512G"`, "549755813888"),
		"lines after stop":    full + "anything\n",
	} {
		tr, err := load(t, text)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		var out bytes.Buffer
		if err := tr.Write(&out); err != nil || out.String() != full {
			t.Errorf("%s: %v, wrote\n%s", name, err, &out)
		}
	}
}

func TestBadTracesNameTheLineAndCause(t *testing.T) {
	edit := func(old, with string) string { return strings.Replace(full, old, with, 1) }
	for want, text := range map[string]string{
		`:1: unknown cluster "basalr"; did you mean "basalt"?`:    edit("basalt", "basalr"),
		`:2: unknown key "prority"; did you mean "priority"?`:     edit("priority", "prority"),
		`:2: unknown key "gpu"; did you mean "gpus"?`:             edit("gpus", "gpu"),
		`:1: "limit" must be a number, not string`:                edit("60", `"1h"`),
		`:1: a job needs a "runtime"`:                             edit(`"runtime":0,`, ""),
		`:1: the line has no "at"`:                                edit(`"at":-1,`, ""),
		`:1: each line must be one JSON object`:                   edit("}]}", "}]},"),
		`:2: the id "j1" is already used on line 1`:               job + job + stop,
		`:3: lines must be sorted`:                                edit(`"at":13`, `"at":3`),
		`:3: no job before the stop line has the id "w2"`:         edit(`"status":"w1"`, `"status":"w2"`),
		`:4: a line needs exactly one of`:                         edit(`"cancel"`, `"queue":"u","cancel"`),
		`:6: the site has no node "tern801"`:                      edit("001-004", "800-801"),
		`:6: a failure or fault needs a "for"`:                    edit(`,"for":5`, ""),
		`:7: the parent has no agents`:                            edit("leader", "agent"),
		`:7: it wipes every disk of parent`:                       strings.NewReplacer("skew", "wipe", "leader", "all").Replace(full),
		`:7: unknown fault "skue"`:                                edit("skew", "skue"),
		`:8: 1799000000 s is too long: times count from the trac`: edit(`"at":90`, `"at":1799000000`),
		`:1: it depends on "w1", which is no earlier job's id`:    edit(`"runtime":0,`, `"runtime":0,"afterok":["w1"],`),
		`:3: "w1" has no task 0`:                                  edit(`"status":"w1"`, `"status":"w1","task":0`),
		`:1: unknown key "throtle"`:                               edit(`"runtime":0,`, `"runtime":0,"throtle":1,`),
		`:3: no one cluster has the nodes "nowhere"`:              edit(`"status":"w1"`, `"drain":"nowhere"`),
		`:3: maintenance needs an "id"`:                           edit(`"status":"w1"`, `"maintenance":"basalt0001"`),
		`the trace has no stop line`:                              job,
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestFollowerNeedsASecondReplica(t *testing.T) {
	s, err := site.Parse("s.toml", []byte(site.HarrowgateTOML+"\n[parent]\nreplicas = 1\n"))
	if err != nil {
		t.Fatal(err)
	}
	if err := CheckFault(&Line{Fault: Kill, Target: Parent, Who: Follower}, s); err == nil || !strings.Contains(err.Error(), "no follower") {
		t.Errorf("got %v", err)
	}
}

func TestSpecCountsBeginFromZero(t *testing.T) {
	tr, err := load(t, full)
	if err != nil {
		t.Fatal(err)
	}
	zero := core.TimeOf(5000)
	if spec := tr.Lines[0].Spec(zero); spec.Begin != 0 || spec.Runtime == nil || spec.Key != "j1" {
		t.Errorf("got %v", spec)
	}
	if spec := tr.Lines[1].Spec(zero); spec.Begin != 5000 || spec.Priority != 2 || spec.ExitCode != 3 || spec.Pieces[1].Memory != 512<<30 {
		t.Errorf("got %v", spec)
	}
}

func TestUncoupledSplitsWorkflowsAndTheirCancels(t *testing.T) {
	tr, err := load(t, full)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, l := range tr.Uncoupled().Lines[:6] {
		got = append(got, fmt.Sprintf("%s%s%s/%d", l.ID, l.Subject(), l.Queue, len(l.Pieces)))
	}
	want := []string{"j1/1", "w1#piece0/1", "w1#piece1/1", "w1#piece0/0", "w1#piece1/0", "u3/0"}
	if !slices.Equal(got, want) || tr.Uncoupled().Coupled() || !tr.Coupled() {
		t.Errorf("got %v", got)
	}
}
