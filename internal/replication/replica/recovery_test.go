package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/internal/replication/replica"
)

func (m *machine) restartOn(disk *vfs.MemFS) {
	m.crash()
	m.disk = disk
	m.start()
}

func (g *group) powerCut() {
	for _, m := range g.replicas() {
		m.crash()
	}
}

// wantNoLeader also checks what the operator is told meanwhile.
func (g *group) wantNoLeader(advice string) {
	g.t.Helper()
	if g.runUntil(10*time.Second, func() bool { return g.leader() != nil }) {
		g.t.Fatalf("replica %d leads", g.leader().number)
	}
	if !strings.Contains(g.log.String(), advice) {
		g.t.Errorf("the log does not say %q", advice)
	}
}

// onlyTwoHave commits a job that reaches the leader and one follower. It returns
// them, the follower that missed the job, and the first two's disks before it.
func onlyTwoHave(g *group) (holders [2]*machine, behind *machine, old [2]*vfs.MemFS) {
	holders, behind = [2]*machine{g.leader(), g.followers()[0]}, g.followers()[1]
	g.run(time.Second)
	old = [2]*vfs.MemFS{holders[0].copyDisk(), holders[1].copyDisk()}
	g.isolate(behind)
	g.submit(1)
	g.run(10 * time.Millisecond)
	return holders, behind, old
}

func eachBadDisk(t *testing.T, test func(g *group, bad, good *machine, disk *vfs.MemFS)) {
	for which, role := range []string{"leader", "follower"} {
		for _, kind := range []string{"old", "empty"} {
			t.Run(kind+" "+role, func(t *testing.T) {
				g := running(t, 3)
				holders, _, old := onlyTwoHave(g)
				if kind == "empty" {
					old[which] = vfs.NewCrashableMem()
				}
				test(g, holders[which], holders[1-which], old[which])
				g.checkNothingLost()
			})
		}
	}
}

func TestABadDiskInAPowerCutLosesNothing(t *testing.T) {
	eachBadDisk(t, func(g *group, bad, _ *machine, disk *vfs.MemFS) {
		g.powerCut()
		clear(g.cut)
		bad.disk = disk
		g.startAll()
		g.settle(time.Second)
	})
}

func TestABadDiskWaitsForTheOnlyCopy(t *testing.T) {
	eachBadDisk(t, func(g *group, bad, good *machine, disk *vfs.MemFS) {
		good.crash()
		clear(g.cut)
		bad.restartOn(disk)
		g.wantNoLeader("--trust-disk")
		good.start()
		g.settle(2 * time.Second)
	})
}

func TestABadDiskWaitsIfTheOnlyCopyReportsAndDies(t *testing.T) {
	eachBadDisk(t, func(g *group, bad, good *machine, disk *vfs.MemFS) {
		g.powerCut()
		clear(g.cut)
		bad.disk = disk
		g.startAll()
		g.run(5 * time.Millisecond)
		good.crash()
		g.wantNoLeader("there is no leader")
		good.start()
		g.settle(2 * time.Second)
	})
}

// A restarted replica does not know who led last, so it may take the same turn as
// another. An empty third replica cannot break the tie.
func TestASplitVoteIsNotRepeated(t *testing.T) {
	for seed := range uint64(20) {
		g := newGroup(t, seed, 3)
		g.startAll()
		g.settle(time.Second).crash()
		old := g.settle(2 * time.Second)
		g.startAll()
		g.settle(time.Second)
		g.delay, g.jitter = 20*time.Millisecond, 20*time.Millisecond
		old.crash()
		g.machines[3].restartOn(vfs.NewCrashableMem())
		old.start()
		g.await(2*time.Second, "a leader", func() bool { return g.leader() != nil })
		g.powerCut()
	}
}

func TestAnIdleLeaderRefillsABadDisk(t *testing.T) {
	for _, wipe := range []bool{false, true} {
		g := running(t, 3)
		follower := g.followers()[0]
		disk := follower.copyDisk()
		if wipe {
			disk = vfs.NewCrashableMem()
		}
		g.submit(5)
		g.run(time.Second)
		follower.restartOn(disk)
		g.settle(time.Second).crash()
		g.settle(2 * time.Second)
		g.checkNothingLost()
	}
}

func TestASnapshotFinishesUnderLoad(t *testing.T) {
	g := newGroup(t, 1, 3)
	g.logBytes = 10_000
	g.startAll()
	g.settle(time.Second)
	g.submit(2000)
	g.delay, g.loss = 5*time.Millisecond, 0.02
	follower := g.followers()[0]
	follower.restartOn(vfs.NewCrashableMem())
	g.run(250 * time.Millisecond)
	g.wantWarning("is recovering")
	// A crash halfway must leave nothing of the snapshot behind.
	follower.crash()
	follower.start()
	for range 400 {
		g.submit(1)
	}
	g.loss = 0
	g.settle(time.Second)
	for g.leader() != follower {
		old := g.leader()
		old.crash()
		g.settle(2 * time.Second)
		old.start()
		g.settle(2 * time.Second)
	}
	g.checkNothingLost()
}

func TestTrustDiskGoesOnWithoutAReplica(t *testing.T) {
	g := running(t, 3)
	restarted := g.followers()[0]
	g.leader().crash()
	restarted.restartOn(restarted.copyDisk())
	g.wantNoLeader("--trust-disk")
	restarted.trustDisk = true
	restarted.restartOn(restarted.copyDisk())
	g.settle(time.Second)
	g.checkNothingLost()
}

func TestEmptyDisksNeverStartAGroup(t *testing.T) {
	g := running(t, 3)
	g.powerCut()
	for _, m := range g.replicas() {
		m.trustDisk = true
		m.restartOn(vfs.NewCrashableMem())
	}
	g.wantNoLeader("folder is empty")
}

func TestTwoEmptyDisksNeedTheOperator(t *testing.T) {
	g := running(t, 3)
	lost := g.followers()
	g.powerCut()
	for _, m := range lost {
		m.disk = vfs.NewCrashableMem()
	}
	g.startAll()
	g.wantNoLeader("folder is empty")
	lost[0].trustDisk = true
	lost[0].restartOn(lost[0].copyDisk())
	g.settle(2 * time.Second)
	g.checkNothingLost()
}

func TestTheWrongFolderIsRefused(t *testing.T) {
	g := newGroup(t, 1, 3)
	for want, change := range map[string]func(*replica.Config){
		`belongs to site "test", not "other"`: func(c *replica.Config) { c.Site = siteOf(t, "other", 3, "a") },
		"add clusters only at the end":        func(c *replica.Config) { c.Site = siteOf(t, "test", 3, "b", "a") },
		"a group can only gain replicas":      func(c *replica.Config) { c.Site = siteOf(t, "test", 1, "a") },
		"replica 1 of a, not replica 2 of a":  func(c *replica.Config) { c.Addr.Replica = 2 },
		"not replica 1 of the parent":         func(c *replica.Config) { c.Addr.Group = 0 },
	} {
		config := g.machines[1].config()
		change(&config)
		if _, err := replica.Open(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := replica.Init(g.machines[1].config()); err == nil {
		t.Error("Init took a folder that has data")
	}
	alone := replica.Config{Site: siteOf(t, "test", 1, "a"), Addr: addrOf(1), FS: vfs.NewMem(), Dir: dataDir}
	if _, err := replica.Open(alone); err == nil || !strings.Contains(err.Error(), "is empty") {
		t.Errorf("a group's only replica, on an empty disk, gave %v", err)
	}
	g.site = siteOf(t, "test", 3, "a", "added")
	g.startAll()
	g.settle(time.Second)
}
