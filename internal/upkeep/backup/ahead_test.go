package backup

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
	"tutti/internal/replication/replica/store"
	"tutti/internal/upkeep/folder"
)

const oneCluster = `name = "one"
[[cluster]]
name = "ash"
[[cluster.nodes]]
names = "ash1"
cpus = 4
memory = "8G"
`

func row(t *testing.T, table byte, id uint64, m proto.Message) *wire.RowChange {
	t.Helper()
	value, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return &wire.RowChange{Key: []byte(core.NumberKey(table, id)), Value: value}
}

// opened returns a backup of format 4, taken today, with the rows of the parent and of one cluster.
func opened(t *testing.T, groups [2][]*wire.RowChange) (*Backup, *site.Site) {
	t.Helper()
	s, err := site.Parse("site.toml", []byte(oneCluster))
	if err != nil {
		t.Fatal(err)
	}
	copies, path := make([]copied, 2), filepath.Join(t.TempDir(), "backup.zip")
	for group, changes := range groups {
		file, err := os.CreateTemp(t.TempDir(), "")
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		copies[group].file = file
		if err := copies[group].refill(func(w io.Writer) error {
			_, err := protodelim.MarshalTo(w, &rows.ReplicaBatch{Changes: changes})
			return errors.Join(err, End(w))
		}); err != nil {
			t.Fatal(err)
		}
	}
	m := manifest{Format: 4, Begun: time.Now(), Roster: s.Roster()}
	packErr := folder.FillPrivate(path, func(w io.Writer) error { return pack(w, m, copies) })
	b, err := Open(path)
	if err = errors.Join(packErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { b.Close() })
	return b, s
}

// restored reads one row of a replica that the backup has seeded.
func restored(t *testing.T, b *Backup, s *site.Site, table byte, id uint64, row proto.Message) {
	t.Helper()
	restoredAt(t, b, s, core.GroupOf(id), []byte(core.NumberKey(table, id)), row)
}

func restoredAt(t *testing.T, b *Backup, s *site.Site, group int, key []byte, row proto.Message) {
	t.Helper()
	config := replica.Config{Site: s, Addr: folder.Replicas(s, group)[0], FS: vfs.NewMem(), Dir: "data"}
	seedErr := b.Seed(config)
	data, err := store.Inspect(config.FS, config.Dir)
	if err = errors.Join(seedErr, err); err != nil {
		t.Fatal(err)
	}
	defer data.Close()
	if found, _, err := data.View().ReadRange(key, store.After(key), 1<<20); len(found) != 1 || proto.Unmarshal(found[0].Value, row) != nil {
		t.Fatal(found, err)
	}
}

func TestABackupOfSeveralMomentsChargesARunningWorkflowAndKeepsWhatItFollowedFromRunningBesideIt(t *testing.T) {
	spec := &tuttiv1.JobSpec{After: afterOK(1001), Pieces: []*tuttiv1.Piece{{Nodes: 2}, {Nodes: 3}}}
	b, s := opened(t, [2][]*wire.RowChange{{
		row(t, 's', 1000, &rows.ParentSubmission{Job: 1000, Spec: spec}),
		row(t, 'w', 1000, &rows.ParentProgress{
			Job: 1000, Attempt: 1, Stage: rows.ParentProgress_STAGE_STARTED, State: tuttiv1.State_STATE_RUNNING, ShownStart: time.Now().Add(-time.Hour).UnixNano(),
		}),
	}, {row(t, 'j', 1001, &rows.ChildJob{Id: 1001, State: tuttiv1.State_STATE_PENDING})}})
	workflow, job := &rows.ParentProgress{}, &rows.ChildJob{}
	if restored(t, b, s, 'w', 1000, workflow); math.Round(workflow.NodeSeconds/3600) != 5 || math.Round(workflow.PieceSeconds[1]/3600) != 3 {
		t.Errorf("the workflow is %v", workflow)
	}
	// Releasing all that the restore holds leaves it out.
	if restored(t, b, s, 'j', 1001, job); job.Ticket.GetHold() != tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES {
		t.Errorf("the job is %v", job)
	}
}

func TestABackupOfSeveralMomentsKeepsRunningPiecesInFairShare(t *testing.T) {
	hourAgo := time.Now().Add(-time.Hour).UnixNano()
	hold := func(job uint64, user string) *wire.RowChange {
		change := row(t, 'h', job, &rows.ChildHold{
			Attempt: 1, Tasks: []*wire.Task{{Piece: 1}}, Part: &wire.Part{Job: job, User: user, Pieces: []*tuttiv1.Piece{{Nodes: 2}}},
		})
		change.Key = []byte(core.NumberKey('h', job, 1))
		return change
	}
	run := func(job uint64, ended int64) *wire.RowChange {
		return row(t, 'm', job, &rows.FleetRun{Job: job, Attempt: 1, Piece: 1, Status: &wire.RunStatus{Started: hourAgo, Ended: ended}})
	}
	past := row(t, 'u', 0, &rows.ChildUsage{User: "ann", NodeSeconds: 7200, At: hourAgo, HalfLife: int64(time.Hour)})
	past.Key = []byte(core.TextKey('u', "", "ann"))
	b, s := opened(t, [2][]*wire.RowChange{nil, {hold(1000, "ann"), hold(2000, "bob"), hold(3000, "bob"), run(1000, 0), run(2000, 0), run(3000, hourAgo+1), past}})
	for user, hours := range map[string]float64{"ann": 3, "bob": 2} {
		usage := &rows.ChildUsage{}
		if restoredAt(t, b, s, 1, []byte(core.TextKey('u', "", user)), usage); math.Abs(usage.NodeSeconds/3600-hours) > 0.01 {
			t.Errorf("%s has used %v", user, usage)
		}
	}
}

func afterOK(id uint64) []*tuttiv1.Dependency {
	return []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id}}
}

func TestAJobHasEndedIfAnotherCopyNoLongerWaitsForIt(t *testing.T) {
	job := func(id uint64, state tuttiv1.State, asked, unmet []*tuttiv1.Dependency) []*wire.RowChange {
		return []*wire.RowChange{row(t, 'j', id, &rows.ChildJob{Id: id, State: state, Spec: &tuttiv1.JobSpec{After: asked}, Ticket: &rows.Ticket{After: unmet}})}
	}
	workflow := func(id uint64, asked, unmet []*tuttiv1.Dependency) []*wire.RowChange {
		return []*wire.RowChange{
			row(t, 's', id, &rows.ParentSubmission{Job: id, Spec: &tuttiv1.JobSpec{After: asked}}),
			row(t, 'w', id, &rows.ParentProgress{Job: id, Ticket: &rows.Ticket{After: unmet}}),
		}
	}
	array := func(id uint64, asked, unmet []*tuttiv1.Dependency) []*wire.RowChange {
		return []*wire.RowChange{row(t, 'B', id, &tuttiv1.JobSpec{After: asked}), row(t, 'a', id, &rows.LobbyArray{Id: id, After: unmet})}
	}
	const completed, running, cancelled = tuttiv1.State_STATE_COMPLETED, tuttiv1.State_STATE_RUNNING, tuttiv1.State_STATE_CANCELLED
	agreed := [2][]*wire.RowChange{workflow(2000, afterOK(1001), afterOK(1001)), job(1001, running, nil, nil)}
	for name, test := range map[string]struct {
		rows  [2][]*wire.RowChange
		ended int
	}{
		"one that waits":             {agreed, 0},
		"after a job that has ended": {[2][]*wire.RowChange{workflow(2000, afterOK(1001), nil), job(1001, cancelled, nil, nil)}, 0},
		"a workflow after a job":     {[2][]*wire.RowChange{workflow(2000, afterOK(1001), nil), job(1001, running, nil, nil)}, 1},
		"a job after a workflow":     {[2][]*wire.RowChange{workflow(1000, nil, nil), job(2001, running, afterOK(1000), nil)}, 1},
		"a finished job after a workflow": {[2][]*wire.RowChange{workflow(1000, nil, nil), {
			row(t, 'J', 2001, &rows.ChildJob{Id: 2001, State: completed, Spec: &tuttiv1.JobSpec{After: afterOK(1000)}, Run: &wire.RunStatus{}}),
		}}, 1},
		"a finished workflow after a job": {[2][]*wire.RowChange{{
			row(t, 'W', 2000, &tuttiv1.Job{Summary: &tuttiv1.Summary{Start: 1}, Spec: &tuttiv1.JobSpec{After: afterOK(1001)}}),
		}, job(1001, running, nil, nil)}, 1},
		"one that was cancelled as it waited": {[2][]*wire.RowChange{workflow(1000, nil, nil), job(2001, cancelled, afterOK(1000), afterOK(1000))}, 0},
		"an array after an array":             {[2][]*wire.RowChange{array(1000, nil, nil), array(9001, afterOK(1000), nil)}, 1},
	} {
		if b, _ := opened(t, test.rows); len(b.ended) != test.ended {
			t.Errorf("with %s, these have ended: %v", name, b.ended)
		}
	}
}
