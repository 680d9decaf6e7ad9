package replica_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
	"tutti/internal/replication/replica/consensus"
	"tutti/internal/replication/replica/store"
)

// restoredAt is where a restore goes on from.
const restoredAt = 300_000_000_000

func countIn(value []byte) (uint64, error) {
	row := &tuttiv1.Summary{}
	err := proto.Unmarshal(value, row)
	return row.Id, err
}

func (g *group) check(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

// restore gives a stopped replica a new folder whose jobs go on from a number.
func (m *machine) restore(number uint64) {
	value, _ := proto.Marshal(&tuttiv1.Summary{Id: number})
	seed := []*wire.RowChange{{Key: []byte(core.NumberKey('a')), Value: value}}
	for id := number - window + 1; id <= number; id++ {
		seed = append(seed, &wire.RowChange{Key: []byte(core.NumberKey('j', id))})
	}
	m.disk = vfs.NewCrashableMem()
	m.group.check(replica.Restore(m.config(), func(save func([]*wire.RowChange) error) error { return save(seed) }))
}

// restore does that for every replica, and returns the old disks.
func (g *group) restore(number uint64, marked bool) (old []*vfs.MemFS) {
	g.powerCut()
	for _, m := range g.replicas() {
		old = append(old, m.disk)
		if marked {
			m.least = &wire.Descent{Restore: number}
		}
		m.restore(number)
	}
	g.ledger.ids, g.ledger.keys = map[string]uint64{}, map[uint64]string{}
	g.startAll()
	g.settle(5 * time.Second)
	return old
}

// rewrite changes a stopped replica's database behind its back.
func (m *machine) rewrite(change func(*pebble.DB)) {
	db, err := pebble.Open(dataDir, &pebble.Options{FS: m.disk})
	m.group.check(err)
	change(db)
	m.group.check(db.Close())
}

// downgrade makes a stopped replica's folder one of an earlier format.
func (m *machine) downgrade(format uint32) {
	m.group.check(m.disk.RemoveAll(dataDir + ".tally"))
	m.rewrite(func(db *pebble.DB) {
		identity := &rows.ReplicaIdentity{}
		value, closer, err := db.Get([]byte("i"))
		m.group.check(err)
		m.group.check(errors.Join(proto.Unmarshal(value, identity), closer.Close()))
		identity.Format = format
		value, _ = proto.Marshal(identity)
		m.group.check(db.Set([]byte("i"), value, pebble.Sync))
		if format == 1 {
			m.group.check(db.DeleteRange([]byte("w"), []byte("x"), pebble.Sync))
		}
	})
}

// eachLeads has each replica in turn say which job a key made.
func (g *group) eachLeads(key string) {
	g.t.Helper()
	for led := map[*machine]bool{}; len(led) < len(g.replicas()); {
		leader := g.settle(10 * time.Second)
		led[leader] = true
		g.must(g.ledger.call(leader, &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Key: key}}))
		leader.crash()
		g.settle(10 * time.Second)
		leader.start()
	}
}

func TestDataFromBeforeARestoreIsReplaced(t *testing.T) {
	// The old log is the better one, or it matches the start of the new one.
	for _, c := range []struct{ elections, before, after int }{{3, 20, 2}, {0, 0, 30}} {
		for _, kind := range []string{"marked", "marked, with its old credential", "unmarked", "unmarked, restored twice", "slow disk"} {
			t.Run(fmt.Sprint(kind, c), func(t *testing.T) {
				g, marked := running(t, 3), !strings.HasPrefix(kind, "unmarked")
				if kind == "unmarked, restored twice" {
					g.restore(restoredAt-5000, false)
				}
				for range c.elections {
					g.powerCut()
					g.startAll()
					g.settle(5 * time.Second)
				}
				g.submit(c.before)
				old := g.restore(restoredAt, marked)
				g.submit(c.after)
				g.powerCut()
				stale := g.replicas()[2]
				stale.disk = old[2]
				switch kind {
				case "marked, with its old credential":
					stale.least = nil
				case "slow disk":
					stale.diskDelay = 300 * time.Millisecond
				}
				for _, m := range g.replicas() {
					if !marked {
						m.downgrade(4)
					}
				}
				g.startAll()
				g.settle(10 * time.Second)
				stale.diskDelay = time.Millisecond
				g.eachLeads(g.ledger.keys[restoredAt+1])
			})
		}
	}
}

func TestAGroupWithOnlyDataFromBeforeARestoreStaysDown(t *testing.T) {
	g := running(t, 3)
	old := g.restore(restoredAt, true)
	g.powerCut()
	for i, m := range g.replicas() {
		m.disk, m.trustDisk = old[i], true
	}
	g.startAll()
	g.wantNoLeader("from before the site's last restore")
}

func TestOneReplicaWithAHigherMarkEmptiesNoOther(t *testing.T) {
	g := running(t, 3)
	g.restore(restoredAt+1000, true)
	old := g.restore(restoredAt, true)
	g.ledger.highest = 0
	g.submit(1)
	g.powerCut()
	g.replicas()[0].disk = old[0]
	g.startAll()
	g.wantNoLeader("from before the site's last restore")
	g.powerCut()
	g.replicas()[0].disk = vfs.NewCrashableMem()
	g.startAll()
	g.eachLeads(g.ledger.keys[restoredAt+1])
}

func TestALoneReplicaRefusesDataFromBeforeARestore(t *testing.T) {
	for _, least := range []*wire.Descent{{Restore: restoredAt}, {Committed: restoredAt}} {
		g := running(t, 1)
		m := g.leader()
		m.crash()
		m.downgrade(4)
		config := m.config()
		config.World, config.Least = &process{machine: m}, least
		if _, err := replica.Open(config); !errors.Is(err, consensus.ErrSuperseded) {
			t.Errorf("with %v: %v", least, err)
		}
	}
}

func TestAFolderOfTheFirstFormatWithAGapIsRefused(t *testing.T) {
	gaps := map[string]func(*pebble.DB) error{
		"none": func(*pebble.DB) error { return nil },
		"a row": func(db *pebble.DB) error {
			return db.Delete([]byte("1"+core.TextKey('K', "key2")), pebble.Sync)
		},
		"an old row": func(db *pebble.DB) error { return db.Set([]byte("1"+core.NumberKey('j', 2)), nil, pebble.Sync) },
		"an entry":   func(db *pebble.DB) error { return db.Delete([]byte("l\x00\x00\x00\x00\x00\x00\x00\x04"), pebble.Sync) },
	}
	for name, gap := range gaps {
		t.Run(name, func(t *testing.T) {
			g := running(t, 1)
			m := g.leader()
			g.must(g.ledger.submit(m, 1_200_000))
			g.submit(2 * window)
			m.crash()
			m.downgrade(1)
			m.rewrite(func(db *pebble.DB) { g.check(gap(db)) })
			config := m.config()
			config.World = &process{machine: m}
			// A second try must not take the folder for checked.
			for range 2 {
				r, err := replica.Open(config)
				if err == nil {
					g.check(r.Close())
				}
				if refused := err != nil && strings.Contains(err.Error(), "is damaged"); refused != (name != "none") {
					t.Fatalf("opening it gave %v", err)
				}
			}
		})
	}
}

func TestARowThatOnlyOneFolderOfTheFirstFormatHasLostIsPutBack(t *testing.T) {
	key := []byte(core.NumberKey('j', restoredAt))
	for damaged := range 3 {
		g := running(t, 3)
		g.restore(restoredAt, false)
		g.submit(2)
		g.run(10 * time.Millisecond)
		g.powerCut()
		for _, m := range g.replicas() {
			m.downgrade(1)
		}
		m := g.replicas()[damaged]
		m.rewrite(func(db *pebble.DB) { g.check(db.Delete(append([]byte("1"), key...), pebble.Sync)) })
		has := func() bool {
			data, err := store.Inspect(m.disk, dataDir)
			g.check(err)
			defer data.Close()
			view := data.View()
			found, _, err := view.ReadRange(key, store.After(key), 1<<10)
			g.check(err)
			return len(found) == 1
		}
		if has() {
			t.Fatal("the row was not lost")
		}
		g.startAll()
		g.eachLeads(g.ledger.keys[restoredAt+1])
		if g.powerCut(); !has() {
			t.Errorf("replica %d has led without the row", m.number)
		}
	}
}

func TestAnUpgradeWithALaggingFollowerSurvivesALostDisk(t *testing.T) {
	g := running(t, 3)
	g.restore(restoredAt, false)
	lagging, lost := g.followers()[0], g.followers()[1]
	lagging.crash()
	g.submit(3)
	g.powerCut()
	for _, m := range g.replicas() {
		m.downgrade(4)
	}
	lost.disk = vfs.NewCrashableMem()
	g.startAll()
	g.eachLeads(g.ledger.keys[restoredAt+3])
}
