package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/cli"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/replication/replica"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

// TestMain makes the test binary double as tutti.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

func TestEveryFixtureOpensWhole(t *testing.T) {
	fixtures := must(filepath.Glob("testdata/*.zip"))
	if len(fixtures) == 0 {
		t.Fatal("there are no fixtures")
	}
	for _, path := range fixtures {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			said, c := resume(ctx, t, path)
			var jobs []*tuttiv1.Job
			for _, text := range said.Jobs {
				job := &tuttiv1.Job{}
				check(protojson.Unmarshal(text, job))
				jobs = append(jobs, job)
				checkJob(ctx, t, c, job)
				checkKey(ctx, t, c, job, said.Requests[job.Spec.Key], filepath.Base(path) < "format-5")
			}
			checkListings(ctx, t, c, jobs)
			for cluster, want := range said.Usage {
				if got := must(c.Share(ctx, cluster, pastUser)); len(got) != 1 || math.Abs(got[0].Usage/want-1) > 0.05 {
					t.Errorf("usage on %s was %v, and is now %v", cluster, want, got)
				}
			}
			for cluster, text := range said.Upkeep {
				want := &tuttiv1.NodesResponse{}
				check(protojson.Unmarshal(text, want))
				if got := upkeepOf(ctx, c, cluster); !holds(got, want) {
					t.Errorf("%s had %v, and now has %v", cluster, want, got)
				}
			}
			checkNewIDs(ctx, t, c, jobs)
		})
	}
}

// resume starts a fixture's data under fresh credentials and ports, with the wall
// clocks set back to when it was written.
func resume(ctx context.Context, t *testing.T, path string) (said record, _ *client.Client) {
	archive := must(zip.OpenReader(path))
	defer archive.Close()
	check(json.Unmarshal(must(fs.ReadFile(archive, recordFile)), &said))
	dir := folder.Folder(t.TempDir())
	check(os.CopyFS(string(dir), archive))
	config, text, err := dir.ReadSite("")
	check(errors.Join(err, dir.Number(config)))
	seed := disown
	if filepath.Base(path) < "format-6" {
		seed = func(replica.Config) error { return nil }
	}
	defer must(dir.CreateFrom(config, text, seed)).Close()
	return said, start(ctx, t, dir, time.Until(said.Written))
}

// disown has a fixture's data forget its site's authority, which the fixture lacks.
func disown(config replica.Config) error {
	db, identity := must(pebble.Open(config.Dir, &pebble.Options{})), &rows.ReplicaIdentity{}
	value, closer, err := db.Get([]byte("i"))
	check(err)
	check(errors.Join(proto.Unmarshal(value, identity), closer.Close()))
	identity.Authority = ""
	return errors.Join(db.Set([]byte("i"), must(proto.Marshal(identity)), pebble.Sync), db.Close())
}

func start(ctx context.Context, t *testing.T, dir folder.Folder, wallOffset time.Duration) *client.Client {
	s := must(launch.Up(ctx, launch.Options{Dir: string(dir), Test: true, WallOffset: wallOffset}))
	t.Cleanup(func() {
		crashes := s.Crashes()
		check(s.Down())
		check(crashes)
	})
	c := must(client.Open(dir.Credential()))
	t.Cleanup(c.Close)
	return c
}

// checkJob compares a job with its record. One that was running or unknown lost its agents
// in the power cut, and so must be running again as its next attempt, unless it was held.
func checkJob(ctx context.Context, t *testing.T, c *client.Client, stored *tuttiv1.Job) {
	want := proto.CloneOf(stored)
	switch summary := want.Summary; summary.State {
	case tuttiv1.State_STATE_UNKNOWN:
		summary.State, summary.Silence, summary.Reason, summary.Cause = tuttiv1.State_STATE_RUNNING, nil, "", 0
		fallthrough
	case tuttiv1.State_STATE_RUNNING:
		want.Attempt, want.Runs, summary.Start, summary.Nodes = want.Attempt+1, nil, 0, nil
		// The time of a start is known better once the run has ended.
		want.History = want.History[:len(want.History)-1]
		if want.Spec.Comment == heldLate {
			summary.State, summary.Cause = tuttiv1.State_STATE_PENDING, tuttiv1.Cause_CAUSE_HELD_BY_ADMIN
		}
	case tuttiv1.State_STATE_PENDING, tuttiv1.State_STATE_WAITING:
		summary.Start, summary.Forecast, summary.Reason, summary.Cause = 0, nil, "", 0
	}
	got := must(c.Peek(ctx, want.Summary.Id))
	for got.Attempt <= want.Attempt && want.Attempt > stored.Attempt && !holds(got, want) && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
		got = must(c.Peek(ctx, want.Summary.Id))
	}
	if !holds(got, want) {
		t.Errorf("want %v\ngot %v", want, got)
	}
	checkDetails(ctx, t, c, want)
	checkCharges(t, got)
}

// checkKey repeats a job's submission. Without a record of that, the job's spec stands for it.
// A key that is too old to be judged must still name its job.
func checkKey(ctx context.Context, t *testing.T, c *client.Client, job *tuttiv1.Job, submitted json.RawMessage, tooOld bool) {
	if job.Summary.ArrayId != 0 {
		return
	}
	request := proto.CloneOf(job.Spec)
	if submitted != nil {
		check(protojson.Unmarshal(submitted, request))
	}
	again, err := c.Submit(ctx, request)
	named := errors.Is(err, client.ErrRefused) && strings.Contains(err.Error(), fmt.Sprintf("belongs to job %d,", job.Summary.Id))
	if named != tooOld || !tooOld && again.GetId() != job.Summary.Id {
		t.Errorf("the key of job %d got %v, %v", job.Summary.Id, again, err)
	}
}

// checkCharges wants each piece of a finished job to bear at least its own last run, and all to bear the whole.
func checkCharges(t *testing.T, job *tuttiv1.Job) {
	if !jobspec.Finished(job.Summary.State) {
		return
	}
	total := 0.0
	for piece := range job.Spec.Pieces {
		used := jobspec.UsedBy(job.Summary, piece)
		if total += used; piece < len(job.Runs) && used < job.Runs[piece].GetNodeSeconds() {
			t.Errorf("piece %d is charged %v in %v", piece, used, job)
		}
	}
	if math.Abs(total-job.Summary.NodeSeconds) > 1e-6 {
		t.Errorf("the pieces are charged %v in %v", total, job)
	}
}

// checkDetails matters most for the formats that kept a job's paths only in its script.
func checkDetails(ctx context.Context, t *testing.T, c *client.Client, job *tuttiv1.Job) {
	id := job.Summary.Id
	want := &tuttiv1.Details{Id: id, Begin: job.Spec.Begin, After: job.Spec.After, NoRequeue: job.Spec.NoRequeue}
	for i, piece := range job.Spec.Pieces {
		paths := &tuttiv1.Paths{Dir: piece.Script.GetDir(), Input: piece.Script.GetInput()}
		if i < len(job.Runs) {
			paths.Output, paths.Error = job.Runs[i].Output, job.Runs[i].Error
		}
		want.Pieces, want.Paths = append(want.Pieces, jobspec.WithoutScript(piece)), append(want.Paths, paths)
	}
	if got := must(c.Details(ctx, []uint64{id}))[id]; !holds(got, want) {
		t.Errorf("want the details %v\ngot %v", want, got)
	}
}

func checkListings(ctx context.Context, t *testing.T, c *client.Client, jobs []*tuttiv1.Job) {
	listings := map[bool][]*tuttiv1.Summary{false: must(c.List(ctx, client.Filter{})), true: must(c.History(ctx, client.Search{}))}
	for _, job := range jobs {
		finished := jobspec.Finished(job.Summary.State)
		if !slices.ContainsFunc(listings[finished], func(s *tuttiv1.Summary) bool {
			return s.Id == job.Summary.Id && (!finished || holds(s, job.Summary))
		}) {
			t.Errorf("%v is not in %v", job.Summary, listings[finished])
		}
	}
	checkUsage(ctx, t, c, listings[true])
	if n := len(listings[false]) + len(listings[true]); n != len(jobs) {
		t.Errorf("the queue and the history have %d jobs, want %d", n, len(jobs))
	}
}

func checkNewIDs(ctx context.Context, t *testing.T, c *client.Client, jobs []*tuttiv1.Job) {
	for _, clusters := range [][]string{{"ash"}, {"birch"}, {"ash", "birch"}} {
		id := must(c.Submit(ctx, &spec{Limit: 60, Begin: distant, Pieces: pieces(clusters...)})).Id
		for _, job := range jobs {
			if old := job.Summary.Id; core.GroupOf(old) == core.GroupOf(id) && old >= id {
				t.Errorf("job %d came after job %d", id, old)
			}
		}
	}
}

// holds reports whether got has all that want has. A later version may add fields,
// and a list may have grown at its end.
func holds(got, want proto.Message) bool {
	var g, w any
	check(json.Unmarshal(must(protojson.Marshal(got)), &g))
	check(json.Unmarshal(must(protojson.Marshal(want)), &w))
	return holdsValue(g, w)
}

func holdsValue(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name, value := range want {
			if !holdsValue(fields[name], value) {
				return false
			}
		}
		return true
	case []any:
		items, _ := got.([]any)
		return len(items) >= len(want) && slices.EqualFunc(items[:len(want)], want, holdsValue)
	}
	return got == want
}

func TestTheLastReleasesBackupIsRestoredWhole(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	archive := must(zip.OpenReader("testdata/format-5-release.zip"))
	defer archive.Close()
	var said record
	check(json.Unmarshal(must(fs.ReadFile(archive, recordFile)), &said))
	file, dir := filepath.Join(t.TempDir(), backupFile), folder.Folder(t.TempDir())
	check(os.WriteFile(file, must(fs.ReadFile(archive, backupFile)), 0o600))
	if time.Now().Before(said.Written) {
		t.Skip("this machine's clock is behind the backup's date")
	}
	if cli.Main([]string{"restore", file, "--dir", string(dir), "--machines-are-off"}, nil, t.Output(), t.Output()) != 0 {
		t.FailNow()
	}
	c := start(ctx, t, dir, 0)
	var jobs []*tuttiv1.Job
	for _, text := range said.Jobs {
		job := &tuttiv1.Job{}
		check(protojson.Unmarshal(text, job))
		jobs = append(jobs, job)
		if jobspec.Finished(job.Summary.State) {
			checkJob(ctx, t, c, job)
		} else if got := await(ctx, t, c, job, func(s *tuttiv1.Summary) bool { return strings.Contains(s.Reason, "restore") }); !holds(got.Spec, job.Spec) {
			t.Errorf("want %v\ngot %v", job, got)
		}
	}
	checkListings(ctx, t, c, jobs)
	if cli.Main([]string{"release", "--restored", "--dir", string(dir)}, nil, t.Output(), t.Output()) != 0 {
		t.FailNow()
	}
	for _, job := range jobs {
		if was := job.Summary.State; (was == tuttiv1.State_STATE_RUNNING || was == tuttiv1.State_STATE_PROMISED && job.Spec.Begin > float64(time.Now().Unix()+day)) && job.Spec.Comment != heldLate {
			await(ctx, t, c, job, func(s *tuttiv1.Summary) bool { return s.State == was })
		}
	}
	checkNewIDs(ctx, t, c, jobs)
}

func await(ctx context.Context, t *testing.T, c *client.Client, stored *tuttiv1.Job, wanted func(*tuttiv1.Summary) bool) *tuttiv1.Job {
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if got := must(c.Peek(ctx, stored.Summary.Id)); wanted(got.Summary) {
			return got
		} else if time.Now().After(deadline) {
			t.Fatalf("%v\nhas become %v", stored, got)
		}
	}
}
