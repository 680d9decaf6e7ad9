// Package jobfile turns what users write into job specs: workflow files,
// scripts, and pieces on the command line. Only the form is checked here. The
// scheduler checks the rest.
package jobfile

import (
	"math"
	"path/filepath"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/textfile"
	"tutti/internal/text/tomlfile"
	"tutti/internal/text/units"
)

// Beside these, the job and each piece may have a name and a limit.
var jobKeys = []string{
	"begin", "deadline", "max_idle", "reservation", "fixed_start", "book", "user", "priority", "key", "runtime", "exit_code",
	"array", "after", "keep_waiting", "hold", "comment", "no_requeue", "retry_on", "retries", "notify", "notify_to", "grace", "urgent", "preemptible", "piece",
}

var pieceKeys = []string{
	"cluster", "nodes", "cpus", "memory", "gpus", "gpu_type", "storage", "features", "exclusive", "partition", "qos", "script", "command", "dir", "output", "env",
	"signal", "inputs", "stage_in", "stage_out", "prepare", "prepare_limit", "max_nodes", "on_node_loss", "or",
	"service", "service_exit", "needs", "ready", "ready_limit", "world",
}

// Load reads a workflow file. Its scripts and folders are relative to the file.
// A script without a folder of its own is left without one.
func Load(path string) (*tuttiv1.JobSpec, error) {
	spec, _, err := LoadWithText(path)
	return spec, err
}

// LoadWithText is Load, and also returns what the file says.
func LoadWithText(path string) (*tuttiv1.JobSpec, string, error) {
	data, err := textfile.Load(path, tomlfile.MaxSize)
	if err != nil {
		return nil, "", err
	}
	spec, err := parse(path, data)
	return spec, string(data), err
}

func parse(path string, data []byte) (*tuttiv1.JobSpec, error) {
	top, err := tomlfile.Parse(path, data)
	if err != nil {
		return nil, err
	}
	folder, _ := filepath.Split(path)
	base, err := textfile.Abs(folder)
	if err != nil {
		return nil, err
	}
	refuseKeys(top, pieceKeys, "belongs below a [[piece]] line, because each piece has its own")
	top.Allow(append(jobKeys, "name", "limit", "account")...)
	spec := &tuttiv1.JobSpec{
		Name: top.Word("name"), Key: top.Word("key"), User: top.Word("user"), Account: top.Word("account"),
		Priority: int32(top.Int("priority", math.MinInt32, math.MaxInt32)),
		Limit:    top.Duration("limit").Seconds(), Begin: tomlfile.Parsed(top, "begin", ParseBegin),
		Deadline: tomlfile.Parsed(top, "deadline", ParseBegin), Reservation: top.Word("reservation"), MaxIdle: top.Duration("max_idle").Seconds(),
		FixedStart: top.Bool("fixed_start"), Book: top.Bool("book"), ExitCode: int32(top.Int("exit_code", 0, 255)),
		Array: tomlfile.Parsed(top, "array", jobspec.ParseArray), After: tomlfile.Parsed(top, "after", jobspec.ParseAfter),
		Held: top.Bool("hold"), Comment: top.Word("comment"), NoRequeue: top.Bool("no_requeue"), KeepWaiting: top.Bool("keep_waiting"),
		Notify: top.Words("notify"), NotifyTo: top.Word("notify_to"),
		Urgent: top.Bool("urgent"), Preemptible: top.Bool("preemptible"),
		RetryOn: tomlfile.Parsed(top, "retry_on", jobspec.ParseExitCodes), Retries: int32(top.Int("retries", 1, math.MaxInt32)),
	}
	// TOML reads an array's task, 17000_1, as the number 170001. A mark of thousands follows at most three digits.
	if id := top.Spelling("after"); strings.Index(id, "_") > 3 {
		top.Fail("after", "after: %q is not a job id; give the task's own, which tutti queue shows", id)
	}
	if top.Has("grace") {
		spec.Grace = new(top.Duration("grace").Seconds())
	}
	if top.Has("runtime") {
		spec.Runtime = new(top.Duration("runtime").Seconds())
	}
	for _, t := range top.Tables("piece") {
		piece := readPiece(t, base)
		for _, other := range t.Tables("or") {
			refuseKeys(other, []string{"or"}, "belongs to the piece: give each alternative a [[piece.or]] table")
			piece.Or = append(piece.Or, readPiece(other, base))
		}
		PassOnSettings(piece)
		spec.Pieces = append(spec.Pieces, piece)
	}
	if len(spec.Pieces) == 0 {
		top.Fail("piece", "a workflow file needs a [[piece]] table")
	}
	if err := top.Err(); err != nil {
		return nil, err
	}
	return spec, nil
}

// ParseBegin reads a time as the API gives it: in seconds since the Unix epoch.
func ParseBegin(text string) (float64, error) {
	t, err := units.ParseTime(text, time.Now())
	return float64(t.UnixMilli()) / 1000, err
}

func isWorkflow(text []byte) bool {
	top, err := tomlfile.Parse("", text)
	return err == nil && len(top.Tables("piece")) > 0
}

func refuseKeys(t tomlfile.Table, keys []string, why string) {
	for _, key := range keys {
		if t.Has(key) {
			t.Fail(key, "%s %s", key, why)
		}
	}
}

func readPiece(t tomlfile.Table, base string) *tuttiv1.Piece {
	refuseKeys(t, jobKeys, "belongs above the first [[piece]], because it applies to the whole job")
	t.Allow(append(pieceKeys, "name", "limit", "account")...)
	t.Require("cluster", "nodes")
	for _, key := range []string{"limit", "ready_limit"} {
		if t.Has(key) && t.Duration(key) == 0 {
			t.Fail(key, "a limit must be above 0")
		}
	}
	return &tuttiv1.Piece{
		Name: t.Word("name"), Cluster: t.Word("cluster"), Nodes: int32(t.Int("nodes", 1, math.MaxInt32)),
		OnNodeLoss: tomlfile.Parsed(t, "on_node_loss", jobspec.ParseNodeLoss),
		MaxNodes:   int32(t.Int("max_nodes", 1, math.MaxInt32)), Limit: t.Duration("limit").Seconds(),
		Cpus: int32(t.Int("cpus", 0, math.MaxInt32)), Memory: t.Size("memory"),
		Gpus: int32(t.Int("gpus", 0, math.MaxInt32)), GpuType: t.Word("gpu_type"),
		Account: t.Word("account"), Partition: t.Word("partition"), Qos: t.Word("qos"),
		Storage: t.Size("storage"), Features: t.Words("features"), Exclusive: t.Bool("exclusive"), Script: readScript(t, base),
		Service: t.Bool("service"), Needs: t.Words("needs"), ReadyLimit: t.Duration("ready_limit").Seconds(), World: t.Bool("world"),
		PrepareLimit: t.Duration("prepare_limit").Seconds(), ServiceExit: tomlfile.Parsed(t, "service_exit", jobspec.ParseServiceExit),
	}
}

func readScript(t tomlfile.Table, base string) *tuttiv1.Script {
	resolve := func(key string) string {
		if filepath.IsAbs(t.Word(key)) {
			return t.Word(key)
		}
		path, err := textfile.Abs(base + "/" + t.Word(key))
		if err != nil {
			t.Fail(key, "%v", err)
		}
		return path
	}
	script := &tuttiv1.Script{Output: t.Word("output"), Prepare: t.Text("prepare"), Warning: tomlfile.Parsed(t, "signal", jobspec.ParseWarning)}
	switch {
	case t.Has("script") && t.Has("command"):
		t.Fail("command", "a piece has a script or a command, not both")
	case t.Has("command"):
		script.Text = t.Text("command")
	case t.Has("script") && t.Err() == nil:
		var err error
		if script.Text, err = LoadScript(resolve("script")); err != nil {
			t.Fail("script", "%v", err)
		}
	default:
		refuseKeys(t, []string{"dir", "output", "env", "signal", "inputs", "stage_in", "stage_out", "prepare", "ready"}, "needs a script or a command")
		return nil
	}
	if script.Ready = t.Text("ready"); t.Has("ready") && script.Ready == "" {
		t.Fail("ready", "the ready command is empty")
	}
	if dir := t.Word("dir"); strings.Contains(t.Word("cluster"), "/") || dir == "~" || strings.HasPrefix(dir, "~/") || strings.HasPrefix(dir, "$") {
		script.Dir = dir // It is on a partner's machines, or beyond a login node. Any other cluster refuses it.
	} else if t.Has("dir") {
		script.Dir = resolve("dir")
	}
	script.Inputs, script.StageIn, script.StageOut = readInputs(t, base), t.Words("stage_in"), t.Words("stage_out")
	env := t.Table("env")
	for _, name := range env.Keys() {
		script.Env = append(script.Env, name+"="+env.Text(name))
	}
	return script
}
