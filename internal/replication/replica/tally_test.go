package replica_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/internal/replication/replica"
	"tutti/internal/replication/replica/consensus"
)

// copyData returns what puts a stopped replica's data folder back as it is now, and nothing else on its disk.
func (m *machine) copyData() (putBack func()) {
	copied := m.disk.CrashClone(vfs.CrashCloneCfg{})
	return func() {
		m.group.check(m.disk.RemoveAll(dataDir))
		_, err := vfs.Clone(copied, m.disk, dataDir, dataDir, vfs.CloneSync)
		m.group.check(err)
	}
}

func (m *machine) tryOpen(change func(*replica.Config)) error {
	config := m.config()
	config.World = &process{machine: m}
	change(&config)
	r, err := replica.Open(config)
	if err == nil {
		m.group.check(r.Close())
	}
	return err
}

func TestALoneReplicaRefusesALogWithAFlippedBitNearItsEnd(t *testing.T) {
	for _, key := range []string{"key1", "key12"} {
		g := running(t, 1)
		m := g.leader()
		g.submit(13)
		g.powerCut()
		names, _ := m.disk.List(dataDir)
		path := dataDir + "/" + slices.Max(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") }))
		file, err := m.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		g.check(err)
		log, _ := io.ReadAll(file)
		at := bytes.Index(log, []byte(key))
		_, err = file.WriteAt([]byte{log[at] ^ 1}, int64(at))
		g.check(errors.Join(err, file.Close()))
		for try := range 2 {
			if err := m.tryOpen(func(*replica.Config) {}); !errors.Is(err, consensus.ErrWentBack) {
				t.Errorf("with %s damaged, try %d gave %v", key, try, err)
			}
		}
	}
}

func TestAGroupWhoseFirstFoldersAreCopiedAgainStaysDownUntilTheRightOnesAreBack(t *testing.T) {
	g := newGroup(t, 1, 3)
	var first, right []func()
	for _, m := range g.replicas() {
		first = append(first, m.copyData())
	}
	g.startAll()
	g.settle(5 * time.Second)
	g.submit(3)
	g.powerCut()
	for i, m := range g.replicas() {
		right = append(right, m.copyData())
		first[i]()
	}
	// Its own writes while it waits must not make up for those that it lacks.
	for range 2 {
		g.startAll()
		g.run(time.Minute)
		g.wantNoLeader("damaged or an old copy")
		g.powerCut()
	}
	right[0]()
	right[1]()
	g.startAll()
	g.eachLeads(g.ledger.keys[3])
}

func TestALoneReplicaGoesOnFromAnOldFolderOnlyIfItIsTold(t *testing.T) {
	g := running(t, 1)
	m := g.leader()
	g.powerCut()
	putBack := m.copyData()
	g.startAll()
	g.run(time.Minute)
	g.powerCut()
	putBack()
	if err := m.tryOpen(func(*replica.Config) {}); !errors.Is(err, consensus.ErrWentBack) {
		t.Fatalf("opening it gave %v", err)
	}
	for _, m.trustDisk = range []bool{true, false} {
		g.startAll()
		g.settle(5 * time.Second)
		g.submit(1)
		g.powerCut()
	}
}

func TestAFolderOfAnotherSiteOfTheSameNameIsRefused(t *testing.T) {
	m := newGroup(t, 1, 3).replicas()[0]
	m.group.check(m.tryOpen(func(c *replica.Config) { c.Authority = "one" }))
	if err := m.tryOpen(func(c *replica.Config) { c.Authority = "another" }); err == nil || !strings.Contains(err.Error(), "another site") {
		t.Errorf("opening it gave %v", err)
	}
}

func TestAGroupRecoversThoughItsOneOldFolderHasTheLongestLog(t *testing.T) {
	g := running(t, 3)
	m := g.leader()
	g.submit(3)
	g.isolate(m)
	g.ledger.submit(m, 100)
	g.run(100 * time.Millisecond)
	putBack := m.copyData()
	for _, follower := range g.followers() {
		follower.crash()
	}
	g.run(5 * time.Second)
	g.check(m.replica.Close())
	g.powerCut()
	clear(g.cut)
	putBack()
	g.startAll()
	g.eachLeads(g.ledger.keys[3])
}
