package jobfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

const piece = "[[piece]]\ncluster = 'a'\nnodes = 1\n"

// write saves a workflow file beside some scripts, and returns its path.
func write(t *testing.T, text string) string {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"w.toml": text, "air.sh": "\ufeff#!/bin/sh\r\nair\r\n", "program": "\x7fELF\x00", "latin.sh": "echo \xe9",
		"huge.sh": strings.Repeat("x", jobspec.MaxScript+1),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "w.toml")
}

func TestLoad(t *testing.T) {
	path := write(t, strings.ReplaceAll(`name = "climate"
limit = 02:30:00
begin = 2027-03-01T00:00:00Z
fixed_start = true
runtime = "0"

[[piece]]
cluster = "basalt"
nodes = 512
script = "air.sh"
dir = "run"

[[piece]]
cluster = "corvid"
nodes = 64
gpus = 4
memory = "1G"
features = ["nvlink"]
command = """
sea
"""
env = { B = " 2", A = "1" }
`, "\n", "\r\n"))
	want := &tuttiv1.JobSpec{Name: "climate", Limit: 9000, Begin: 1803859200, FixedStart: true, Runtime: new(0.0), Pieces: []*tuttiv1.Piece{
		{Cluster: "basalt", Nodes: 512, Script: &tuttiv1.Script{Text: "#!/bin/sh\nair\n", Dir: filepath.Join(filepath.Dir(path), "run")}},
		{Cluster: "corvid", Nodes: 64, Gpus: 4, Memory: 1 << 30, Features: []string{"nvlink"},
			Script: &tuttiv1.Script{Text: "sea\n", Env: []string{"A=1", "B= 2"}}},
	}}
	if got, err := Load(path); err != nil || !proto.Equal(got, want) {
		t.Errorf("got  %v, %v\nwant %v", got, err, want)
	}
}

func TestLoadRefuses(t *testing.T) {
	for text, want := range map[string]string{
		"":                                     ":1: a workflow file needs a [[piece]]",
		"limit = 90\n" + piece:                 ":1: limit: the duration \"90\" needs a unit",
		"\nbegin = '01/02/2027'\n" + piece:     ":2: begin:",
		piece + piece + "gpu = 4":              `:7: unknown key "gpu"; did you mean "gpus"?`,
		piece + "comment = 'x'":                ":4: comment belongs above the first [[piece]]",
		"\ncluster = 'a'":                      ":2: cluster belongs below a [[piece]] line",
		"env = {A = '1'}\n" + piece:            ":1: env belongs below a [[piece]] line",
		piece + "script = 'none.sh'":           ":4: open ",
		piece + "script = 'program'":           "is not a text file",
		piece + "script = 'latin.sh'":          "is not UTF-8",
		piece + "script = 'huge.sh'":           "over the limit of 1M",
		piece + "script = 'a'\ncommand = 'b'":  ":5: a piece has a script or a command",
		"after = 17000_1\n" + piece:            `:1: after: "17000_1" is not a job id`,
		piece + "limit = '0s'":                 ":4: a limit must be above 0",
		piece + "output = 'o'":                 ":4: output needs a script",
		piece + "command = 'a'\nenv = {N = 4}": ":5: N must be text in quotes",
	} {
		if _, err := Load(write(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAWorkflowFileIsNotTakenForAScript(t *testing.T) {
	for text, refused := range map[string]bool{
		piece: true,
		"\ufeff# a model\r\nlimit = '1h'\r\n" + piece: true,
		"cat >next.toml <<END\n" + piece + "END\n":    false,
		"piece=1\n": false,
	} {
		_, err := ReadScript("w.toml.txt", strings.NewReader(text))
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "w.toml.txt describes a workflow") {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestParsePiece(t *testing.T) {
	want := &tuttiv1.Piece{Cluster: "corvid", Nodes: 10, Gpus: 4, GpuType: "a100", Memory: 1 << 40, Features: []string{"x", "y"}}
	if got, err := ParsePiece("corvid:010, gpus=4,gpu-type=a100,memory=1T,feature=x,feature=y"); err != nil || !proto.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	for text, want := range map[string]string{
		"corvid": "CLUSTER:NODES", "corvid:-1": "not a count", "corvid:4294967297": "not a count",
		"corvid:1,gpu=4": `did you mean "gpus"`, "corvid:1,gpu_type": "needs a value",
	} {
		if _, err := ParsePiece(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}
