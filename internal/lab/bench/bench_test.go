package bench_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tutti/internal/cli"
	"tutti/internal/contract/site"
	"tutti/internal/lab/bench"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

// TestMain lets the test binary stand in for tutti, so that it can be launched.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	m.Run()
}

const siteText = `name = "pair"
[[cluster]]
name = "a"
[[cluster.nodes]]
names = "a[1-4]"
cpus = 1
memory = "1G"
[[cluster]]
name = "b"
nodes_per_agent = 4
[[cluster.nodes]]
names = "b[1-4]"
cpus = 1
memory = "1G"
`

const jobs = `{"at":-1,"id":"long","user":"u1","limit":900,"runtime":900,"pieces":[{"cluster":"b","nodes":2}]}
{"at":-1,"id":"later","user":"u1","begin":1,"limit":9,"runtime":0.1,"exit":3,"pieces":[{"cluster":"a","nodes":1}]}
{"at":0,"id":"w","user":"u2","limit":9,"runtime":0.2,"pieces":[{"cluster":"a","nodes":2},{"cluster":"b","nodes":2}]}
{"at":0,"id":"huge","user":"u2","limit":9,"runtime":1,"pieces":[{"cluster":"a","nodes":5}]}
{"at":0,"id":"stuck","user":"u3","limit":9,"runtime":1,"pieces":[{"cluster":"b","nodes":4}]}
{"at":0,"cancel":"stuck"}
{"at":1,"status":"long"}
{"at":1,"queue":"u1"}
`

func write(t *testing.T, name, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func tutti(t *testing.T, want int, args ...string) string {
	t.Helper()
	var out, errs strings.Builder
	if code := cli.Main(args, nil, &out, &errs); code != want {
		t.Fatalf("tutti %v exited with %d:\n%s%s", args, code, &errs, &out)
	}
	return errs.String()
}

// checkJobs loads a record and checks what became of the lines in jobs.
func checkJobs(t *testing.T, out string) *record.Record {
	t.Helper()
	rec, err := record.Load(filepath.Join(out, record.File))
	if err != nil {
		t.Fatal(err)
	}
	for id, state := range map[string]string{"later": record.Failed, "w": record.Completed, "huge": record.Missing, "stuck": record.Cancelled} {
		if !slices.Contains(rec.Finals, record.Final{ID: id, State: state}) {
			t.Errorf("%s is not %s: %v", id, state, rec.Finals)
		}
	}
	if i := slices.IndexFunc(rec.Runs, func(r record.Run) bool { return r.ID == "later" }); i < 0 || rec.Runs[i].Start < 0.5 {
		t.Errorf("the backlog's begin time was not kept: %+v", rec.Runs)
	}
	if len(rec.Promises) == 0 || len(rec.Holds) < 2 || len(rec.Queries) < 2 || len(rec.Cancels) != 1 || rec.Cancels[0].Answer != record.OK {
		t.Errorf("got %+v", rec)
	}
	return rec
}

func TestBenchPlaysJobsAndFaults(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	faults := `{"at":6,"fault":"rollback","target":"a","who":"follower","for":0.5}
{"at":6,"node_down":"a4","for":0.5}
{"at":6,"fault":"kill","target":"b","who":"agent","for":600}
{"at":8,"stop":true}`
	tutti(t, 0, "bench", "--site", write(t, "site.toml", siteText), "--trace", write(t, "t.jsonl", jobs+faults), "--out", out)
	rec := checkJobs(t, out)
	if first := rec.Runs[0]; first.ID != "long" || first.Outcome != record.NodeFailure || *first.End < 6 {
		t.Errorf("the run did not end with its agent: %+v", first)
	}
	if len(rec.Faults) != 3 || slices.ContainsFunc(rec.Faults, func(f record.Fault) bool { return f.For > 100 }) {
		t.Errorf("faults must be recorded as they were, and healed at the stop: %+v", rec.Faults)
	}
	if left, _ := filepath.Glob(filepath.Join(out, "site-*")); left != nil {
		t.Errorf("left %v", left)
	}
}

// Both of a's machines die, as its job may be on either.
func TestBenchKillsMachinesWithoutAWord(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	lines := `{"at":-1,"id":"lost","user":"u","limit":900,"runtime":900,"pieces":[{"cluster":"a","nodes":1}]}
{"at":-1,"id":"back","user":"u","limit":900,"runtime":900,"pieces":[{"cluster":"b","nodes":1}]}
{"at":2,"node_down":"a[1-4]","how":"die","forever":true}
{"at":2,"node_down":"b1","how":"die","for":1}
{"at":8,"stop":true}`
	tutti(t, 0, "bench", "--site", write(t, "site.toml", siteText), "--trace", write(t, "t.jsonl", lines), "--out", out)
	rec, err := record.Load(filepath.Join(out, record.File))
	if err != nil {
		t.Fatal(err)
	}
	outcomes := map[string][]string{}
	for _, run := range rec.Runs {
		outcomes[run.ID] = append(outcomes[run.ID], run.Outcome)
	}
	if !slices.Equal(outcomes["lost"], []string{record.NodeFailure}) || !slices.Equal(outcomes["back"], []string{record.NodeFailure, record.Running}) {
		t.Errorf("got %v", outcomes)
	}
}

func TestAttachThenComplete(t *testing.T) {
	t.Parallel()
	dir, out, siteFile := t.TempDir(), t.TempDir(), write(t, "site.toml", siteText)
	s, err := launch.Up(t.Context(), launch.Options{Dir: dir, SiteFile: siteFile, Test: true})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Down() //nolint:errcheck // the test is over
	attach := []string{"bench", "--site", siteFile, "--trace", write(t, "t.jsonl", jobs+`{"at":6,"stop":true}`), "--out", out, "--attach", s.Folder.Credential()}
	tutti(t, 0, attach...)
	tutti(t, 0, "bench", "complete", "--site", siteFile, "--out", out, "--witness", filepath.Join(dir, "witness"))
	checkJobs(t, out)
	if message := tutti(t, 1, attach...); !strings.Contains(message, "needs a new site") {
		t.Errorf("a used site gave %q", message)
	}
}

// interrupter cancels a run at its first line of progress, when the site is up.
type interrupter context.CancelFunc

func (cancel interrupter) Write(text []byte) (int, error) {
	cancel()
	return io.Discard.Write(text)
}

func TestInterruptStopsEveryProcess(t *testing.T) {
	t.Parallel()
	out, siteFile := t.TempDir(), write(t, "site.toml", siteText)
	s, err := site.Load(siteFile)
	if err != nil {
		t.Fatal(err)
	}
	tr, err := trace.Load(write(t, "t.jsonl", jobs+`{"at":3600,"stop":true}`), s)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if _, err := bench.Run(ctx, tr, bench.Options{SiteFile: siteFile, Out: out, Keep: true, Progress: interrupter(cancel)}); err == nil {
		t.Fatal("an interrupted run succeeded")
	}
	kept, _ := filepath.Glob(filepath.Join(out, "site-*"))
	if len(kept) != 1 {
		t.Fatalf("kept %v", kept)
	}
	if running, err := launch.Down(folder.Folder(kept[0])); running != 0 || err != nil {
		t.Errorf("%d processes were still running: %v", running, err)
	}
}

func TestBenchPlaysPrologsAndSickNodes(t *testing.T) {
	t.Parallel()
	out := t.TempDir()
	lines := `{"at":-1,"prolog":"b[1-4]","takes":[0.5,1]}
{"at":0,"node_sick":"b[1-2]","how":"prolog","for":60}
{"at":1,"id":"j","user":"u","limit":9,"runtime":0.1,"pieces":[{"cluster":"b","nodes":2}]}
{"at":7,"stop":true}`
	// The program must not be run, and is not there.
	text := strings.Replace(siteText, "nodes_per_agent = 4", "nodes_per_agent = 4\nprolog = \"/absent\"", 1)
	tutti(t, 0, "bench", "--site", write(t, "site.toml", text), "--trace", write(t, "t.jsonl", lines), "--out", out)
	rec, err := record.Load(filepath.Join(out, record.File))
	if err != nil {
		t.Fatal(err)
	}
	has := func(nodes string, ok bool) bool {
		return slices.ContainsFunc(rec.Prepares, func(c record.Chore) bool { return c.Nodes == nodes && c.OK == ok && *c.End-c.Start >= 0.5 })
	}
	if !has("b[1-2]", false) || !has("b[3-4]", true) || len(rec.Runs) != 1 || rec.Runs[0].Nodes != "b[3-4]" {
		t.Errorf("the prologs are %+v, and the runs %+v", rec.Prepares, rec.Runs)
	}
}
