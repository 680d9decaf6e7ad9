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

const newest = "testdata/format-8.zip"

// withPartners lists the fixtures that have partners, all of which have backups.
var withPartners = []string{"testdata/format-6.zip", "testdata/format-7.zip", newest}

func TestEveryFixtureOpensWhole(t *testing.T) {
	t.Parallel()
	fixtures := must(filepath.Glob("testdata/*.zip"))
	if len(fixtures) == 0 {
		t.Fatal("there are no fixtures")
	}
	for _, path := range fixtures {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			f := unpack(t, path, ".")
			f.start(ctx, t, time.Until(f.Written))
			f.checkResumed(ctx, t)
			checkUsage(ctx, t, f.client)
			checkNewIDs(ctx, t, f.client, f.jobs)
		})
	}
}

// A fixture is one stored site, in a folder with fresh credentials and ports.
type fixture struct {
	record
	// name is the archive's.
	name   string
	jobs   []*tuttiv1.Job
	dir    folder.Folder
	client *client.Client
}

// read returns the record and the files of the site in one folder of an archive.
func read(t *testing.T, path, place string) (*fixture, fs.FS) {
	archive := must(zip.OpenReader(path))
	t.Cleanup(func() { archive.Close() })
	f, files := &fixture{name: filepath.Base(path), dir: folder.Folder(t.TempDir())}, must(fs.Sub(archive, place))
	check(json.Unmarshal(must(fs.ReadFile(files, recordFile)), &f.record))
	for _, text := range f.Jobs {
		job := &tuttiv1.Job{}
		check(protojson.Unmarshal(text, job))
		f.jobs = append(f.jobs, job)
	}
	return f, files
}

// unpack gives a site the data that the power cut left.
func unpack(t *testing.T, path, place string) *fixture {
	f, files := read(t, path, place)
	check(os.CopyFS(string(f.dir), files))
	// A scheduler that has gained replicas has their ports at the end of the roster, and those may be taken here.
	if roster, err := os.ReadFile(f.dir.RosterFile()); err == nil {
		numbers, _, _ := strings.Cut(string(roster), "[[placement]]")
		check(os.WriteFile(f.dir.RosterFile(), []byte(numbers), 0o600))
	}
	config, text, err := f.dir.ReadSite("")
	check(errors.Join(err, f.dir.Number(config)))
	seed := disown
	if f.name < "format-6" {
		seed = func(replica.Config) error { return nil }
	}
	ports := must(f.dir.CreateFrom(config, text, seed))
	t.Cleanup(func() { ports.Close() })
	return f
}

// restore gives a site the data of its backup.
func restore(t *testing.T, path, place string) *fixture {
	f, files := read(t, path, place)
	if time.Now().Before(f.Written) {
		t.Skip("this machine's clock is behind the backup's date")
	}
	file := filepath.Join(t.TempDir(), backupFile)
	check(os.WriteFile(file, must(fs.ReadFile(files, backupFile)), 0o600))
	check(os.MkdirAll(string(f.dir), 0o700))
	check(f.dir.ConfirmClock())
	f.run(t, "restore", file, "--machines-are-off")
	return f
}

func (f *fixture) run(t *testing.T, args ...string) {
	if cli.Main(append(args, "--dir", string(f.dir)), nil, t.Output(), t.Output()) != 0 {
		t.FailNow()
	}
}

// checkResumed needs the wall clocks to be set back to when the fixture was written.
func (f *fixture) checkResumed(ctx context.Context, t *testing.T) {
	c := f.client
	for _, job := range f.jobs {
		if state := f.Then[job.Summary.Id]; state != "" {
			await(ctx, t, c, job, func(s *tuttiv1.Summary) bool { return jobspec.Word(s.State) == state })
		} else {
			checkJob(ctx, t, c, job)
		}
		checkKey(ctx, t, c, job, f.Requests[job.Spec.Key], f.name < "format-5")
	}
	for cluster, want := range f.Usage {
		if got := must(c.Share(ctx, cluster, pastUser)); len(got) != 1 || math.Abs(got[0].Usage/want-1) > 0.05 {
			t.Errorf("usage on %s was %v, and is now %v", cluster, want, got)
		}
	}
	f.checkKept(ctx, t)
	f.checkEvents(ctx, t)
}

// checkKept compares what neither a power cut nor a restore may change.
func (f *fixture) checkKept(ctx context.Context, t *testing.T) {
	c := f.client
	checkListings(ctx, t, c, f.jobs)
	compare := func(got proto.Message, text json.RawMessage) {
		want := got.ProtoReflect().New().Interface()
		if check(protojson.Unmarshal(text, want)); !holds(got, want) {
			t.Errorf("the site had %v, and now has %v", want, got)
		}
	}
	for cluster, text := range f.Upkeep {
		compare(upkeepOf(ctx, c, cluster), text)
	}
	for i, book := range booksOf(ctx, c)[:len(f.Books)] {
		compare(book, f.Books[i])
	}
	for key, id := range f.Expired {
		request, want := &spec{}, &tuttiv1.Expired{Id: id, State: tuttiv1.State_STATE_COMPLETED}
		check(protojson.Unmarshal(f.Requests[key], request))
		if byID, byKey := expiryOf(c.Peek(ctx, id)), expiryOf(c.Submit(ctx, request)); !proto.Equal(byID, want) || !proto.Equal(byKey, want) {
			t.Errorf("job %d had expired. Its id now gets %v, and its key %v", id, byID, byKey)
		}
	}
}

// disown has a fixture's data forget its site's authority, which the fixture lacks.
func disown(config replica.Config) error {
	identity := &rows.ReplicaIdentity{}
	return edit(config.Dir, "i", identity, func() { identity.Authority = "" })
}

// edit reads one value of a replica's data into row, and writes it back after a change.
func edit(dir, key string, row proto.Message, change func()) error {
	db := must(pebble.Open(dir, &pebble.Options{}))
	value, closer, err := db.Get([]byte(key))
	check(err)
	check(errors.Join(proto.Unmarshal(value, row), closer.Close()))
	change()
	return errors.Join(db.Set([]byte(key), must(proto.Marshal(row)), pebble.Sync), db.Close())
}

func (f *fixture) start(ctx context.Context, t *testing.T, wallOffset time.Duration) {
	s := must(launch.Up(ctx, launch.Options{Dir: string(f.dir), Test: true, WallOffset: wallOffset}))
	t.Cleanup(func() {
		crashes := s.Crashes()
		check(s.Down())
		check(crashes)
	})
	f.client = must(client.Open(f.dir.Credential()))
	t.Cleanup(f.client.Close)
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
		want.Attempt, want.Runs, summary.Start, summary.Stops, summary.Nodes = want.Attempt+1, nil, 0, 0, nil
		undateStart(want.History)
		if want.Spec.Comment == heldLate {
			summary.State, summary.Cause = tuttiv1.State_STATE_PENDING, tuttiv1.Cause_CAUSE_HELD_BY_ADMIN
		}
	case tuttiv1.State_STATE_PENDING, tuttiv1.State_STATE_WAITING:
		summary.Start, summary.Forecast, summary.Reason, summary.Cause = 0, nil, "", 0
	}
	got := must(c.Peek(ctx, want.Summary.Id))
	deadline, _ := ctx.Deadline()
	for got.Attempt <= want.Attempt && want.Attempt > stored.Attempt && !holds(got, want) && time.Until(deadline) > 5*time.Second {
		time.Sleep(50 * time.Millisecond)
		got = must(c.Peek(ctx, want.Summary.Id))
	}
	if !holds(got, want) {
		t.Errorf("want %v\ngot %v", want, got)
	}
	checkDetails(ctx, t, c, want)
	checkCharges(t, got)
}

// undateStart takes the time off a history's last start, since that is known better once the run has ended.
// It also puts the start in its place, since earlier versions listed it after all that befell the run.
func undateStart(history []*tuttiv1.Event) {
	for i, start := range slices.Backward(history) {
		if strings.HasPrefix(start.Text, "started") {
			for ; i > 1 && history[i-1].At > start.At && !strings.HasPrefix(history[i-1].Text, "requeued"); i-- {
				history[i-1], history[i] = start, history[i-1]
			}
			start.At = 0
			return
		}
	}
}

// checkKey repeats a job's submission. Without a record of that, the job's spec stands for it.
// A key that is too old to be judged must still name its job.
func checkKey(ctx context.Context, t *testing.T, c *client.Client, job *tuttiv1.Job, submitted json.RawMessage, tooOld bool) {
	if job.Summary.ArrayId != 0 || isGuest(job) {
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
	// The program that wrote the site of format 8 put a job in the history while its results were on their way.
	listings[true] = slices.DeleteFunc(listings[true], func(s *tuttiv1.Summary) bool { return s.Name == "returning" && !jobspec.Finished(s.State) })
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

func TestTheReleasesBackupsAreRestoredWhole(t *testing.T) {
	t.Parallel()
	for _, path := range append([]string{"testdata/format-5-release.zip"}, withPartners...) {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			f := restore(t, path, ".")
			f.start(ctx, t, 0)
			f.checkRestored(ctx, t)
			checkUsage(ctx, t, f.client)
			f.checkReleased(ctx, t)
			checkNewIDs(ctx, t, f.client, f.jobs)
		})
	}
}

func (f *fixture) checkRestored(ctx context.Context, t *testing.T) {
	for _, job := range f.jobs {
		if jobspec.Finished(job.Summary.State) {
			checkJob(ctx, t, f.client, job)
		} else {
			await(ctx, t, f.client, job, func(s *tuttiv1.Summary) bool {
				if job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
					return s.Reason == job.Summary.Reason
				}
				return strings.Contains(s.Reason, "restore") || isGuest(job) && !jobspec.Finished(s.State)
			})
		}
	}
	f.checkKept(ctx, t)
	f.checkCursorRefused(ctx, t)
}

// checkReleased wants what was running or promised to be so again. It first cancels what was promised a start that is near or past by now.
func (f *fixture) checkReleased(ctx context.Context, t *testing.T) {
	var left []*tuttiv1.Job
	for _, job := range f.jobs {
		if job.Summary.State == tuttiv1.State_STATE_PROMISED && job.Spec.Begin != 0 && job.Spec.Begin < float64(time.Now().Unix()+2*day) {
			must(f.client.Cancel(ctx, job.Summary.Id))
		} else {
			left = append(left, job)
		}
	}
	f.run(t, "release", "--restored")
	for _, job := range left {
		was := job.Summary.State
		again := was == tuttiv1.State_STATE_RUNNING || was == tuttiv1.State_STATE_PROMISED
		switch then := f.Then[job.Summary.Id]; {
		case then != "":
			await(ctx, t, f.client, job, func(s *tuttiv1.Summary) bool { return jobspec.Word(s.State) == then })
		case job.Spec.Reservation != "":
			// Today may lie between two slots.
			await(ctx, t, f.client, job, func(s *tuttiv1.Summary) bool {
				return s.State == tuttiv1.State_STATE_RUNNING || s.State == tuttiv1.State_STATE_PROMISED
			})
		case again && job.Spec.Comment != heldLate:
			await(ctx, t, f.client, job, func(s *tuttiv1.Summary) bool { return s.State == was })
		}
	}
}

// await waits for a job to be as wanted. It must still have its whole spec.
func await(ctx context.Context, t *testing.T, c *client.Client, stored *tuttiv1.Job, wanted func(*tuttiv1.Summary) bool) {
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if got := must(c.Get(ctx, stored.Summary.Id)); wanted(got.Summary) && (holds(got.Spec, stored.Spec) || mayChoose(got)) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%v\nhas become %v", stored, got)
		}
	}
}

// mayChoose reports whether a job's spec may have another of its alternatives by now.
func mayChoose(job *tuttiv1.Job) bool {
	return job.Summary.Choices != "" && !strings.Contains(job.Summary.Reason, "restore")
}

func TestARestoreIntoAnEmptyFolderNeedsAVouchedClock(t *testing.T) {
	f, files := read(t, withPartners[0], ".")
	if folder.ClockSynchronised() || time.Now().Before(f.Written) {
		t.Skip("this machine's clock follows a time server, or is behind the backup's date")
	}
	file, said := filepath.Join(t.TempDir(), backupFile), &strings.Builder{}
	check(os.WriteFile(file, must(fs.ReadFile(files, backupFile)), 0o600))
	if cli.Main([]string{"restore", file, "--dir", string(f.dir)}, nil, said, said) == 0 || !strings.Contains(said.String(), "confirm-clock") {
		t.Fatalf("it said %q", said)
	}
	f.run(t, "confirm-clock")
	f.run(t, "restore", file)
}
