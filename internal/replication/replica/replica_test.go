package replica_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

// running returns a group that has a leader and a few jobs.
func running(t *testing.T, replicas int) *group {
	g := newGroup(t, 1, replicas)
	g.startAll()
	g.settle(time.Second)
	g.submit(3)
	return g
}

func (g *group) wantWarning(text string) {
	g.t.Helper()
	warnings := g.status().Warnings
	if !slices.ContainsFunc(warnings, func(w string) bool { return strings.Contains(w, text) }) {
		g.t.Errorf("no warning says %q: %q", text, warnings)
	}
}

func TestACommitTakesOneSyncAndOneRoundTrip(t *testing.T) {
	g := running(t, 3)
	g.delay = 20 * time.Millisecond
	for _, m := range g.replicas() {
		m.diskDelay = 30 * time.Millisecond
	}
	g.run(time.Second)
	began := g.now
	g.submit(1)
	if took := g.now.Sub(began); took > 71*time.Millisecond {
		t.Errorf("a commit took %s", took)
	}
}

func TestASearchBehindACommitTakesOneRoundTrip(t *testing.T) {
	g := running(t, 3)
	g.delay = 20 * time.Millisecond
	g.run(time.Second)
	g.ledger.submit(g.leader(), 0)
	g.run(time.Millisecond)
	began := g.now
	found := g.must(g.ledger.call(g.leader(), &tuttiv1.HistoryRequest{})).(*tuttiv1.StatusResponse).Queued
	if took := g.now.Sub(began); found != 4 || took > 60*time.Millisecond {
		t.Errorf("the search found %d jobs in %s", found, took)
	}
}

func TestNothingLeavesALeaderWithoutAMajority(t *testing.T) {
	g := running(t, 3)
	g.run(time.Second)
	g.submit(1)
	g.run(time.Second)
	leader, heard := g.leader(), g.ledger.heard
	for _, m := range g.followers() {
		g.isolate(m)
	}
	for _, a := range []*answer{g.ledger.call(leader, &tuttiv1.StatusRequest{}), g.ledger.submit(leader, 0)} {
		if refusal, ok := errors.AsType[*core.NotLeaderError](g.wait(a).err); !ok || refusal.Unseen {
			t.Errorf("the call ended with %v", a.err)
		}
	}
	if heard == 0 || g.ledger.heard != heard {
		t.Errorf("the agent had heard of %d jobs before the cut, and %d after", heard, g.ledger.heard)
	}
}

func TestAFollowerNamesTheLeader(t *testing.T) {
	g := running(t, 3)
	refusal, _ := errors.AsType[*core.NotLeaderError](g.wait(g.ledger.submit(g.followers()[0], 0)).err)
	if refusal == nil || !refusal.Unseen || refusal.Leader != g.leader().number || int(g.status().Leader) != refusal.Leader {
		t.Errorf("got %v, and replica %d leads", refusal, g.leader().number)
	}
}

func TestFailover(t *testing.T) {
	var slowest time.Duration
	for seed := range *seeds {
		g := newGroup(t, seed, 3+int(seed%2)*2)
		g.delay, g.jitter = 20*time.Millisecond, 5*time.Millisecond
		g.startAll()
		old := g.settle(2 * time.Second)
		// The leader dies part of the way through sending a write.
		g.run(g.upTo(time.Second))
		g.cut[[2]int{old.number, pick(g, g.replicas()...).number}] = true
		g.ledger.submit(old, 0)
		g.run(time.Millisecond)
		old.crash()
		began := g.now
		g.settle(2 * time.Second)
		slowest = max(slowest, g.now.Sub(began))
		for _, m := range g.replicas() {
			m.crash()
		}
	}
	t.Log("slowest:", slowest)
}

func (g *group) hangUp(from *machine) {
	for _, m := range g.followers() {
		if p := m.process; p != nil {
			p.batch(func() { p.replica.HungUp(addrOf(from.number)) })
		}
	}
}

func TestAClosedConnectionSpeedsFailover(t *testing.T) {
	g := running(t, 3)
	old := g.leader()
	old.crash()
	g.run(time.Millisecond)
	g.hangUp(old)
	g.settle(500 * time.Millisecond)
}

// A machine that has lost power resets a connection only later, and perhaps only one.
func TestOneLateResetSpeedsFailover(t *testing.T) {
	for follower := range 2 {
		g := patient(t)
		old, told := g.leader(), g.followers()[follower].process
		old.crash()
		g.run(460 * time.Millisecond)
		told.batch(func() { told.replica.HungUp(addrOf(old.number)) })
		g.settle(240 * time.Millisecond)
		g.checkNothingLost()
	}
}

// Resets at different times undo the stagger between the followers' campaigns.
func TestResetsAtAnyTimeDoNotSplitTheVote(t *testing.T) {
	for gap := time.Duration(0); gap <= 200*time.Millisecond; gap += 20 * time.Millisecond {
		for first := range 2 {
			g := patient(t)
			g.delay = 20 * time.Millisecond
			old, followers, term := g.leader(), g.followers(), g.status().Term
			old.crash()
			g.run(500 * time.Millisecond)
			for _, told := range []*machine{followers[first], followers[1-first]} {
				told.batch(func() { told.replica.HungUp(addrOf(old.number)) })
				g.run(gap)
			}
			if g.settle(2 * time.Second); g.status().Term != term+1 {
				t.Errorf("resets %s apart took %d terms", gap, g.status().Term-term)
			}
		}
	}
}

func TestOneResetDoesNotUnseatALiveLeader(t *testing.T) {
	g := running(t, 3)
	old, term, told := g.leader(), g.status().Term, g.followers()[0]
	g.cut[[2]int{old.number, told.number}] = true
	told.batch(func() { told.replica.HungUp(addrOf(old.number)) })
	for range 10 {
		old.pause(300 * time.Millisecond)
		g.run(time.Second)
	}
	if got := g.status().Term; got != term {
		t.Errorf("the term went from %d to %d", term, got)
	}
}

func TestCloseHandsOverAtOnce(t *testing.T) {
	g := running(t, 3)
	old := g.leader()
	open := g.ledger.submit(old, 0)
	if err := old.replica.Close(); err != nil || !open.done {
		t.Fatalf("Close returned %v, and the open call's answer is %v", err, open)
	}
	old.crash()
	g.settle(100 * time.Millisecond)
	g.checkNothingLost()
}

func TestNoNeedlessElection(t *testing.T) {
	for name, trouble := range map[string]func(*group){
		"the whole machine stalls": func(g *group) {
			for _, m := range g.replicas() {
				m.pause(3*time.Second + g.upTo(200*time.Millisecond))
			}
		},
		"every disk is slow": func(g *group) {
			for _, m := range g.replicas() {
				m.diskDelay = 3 * time.Second
			}
		},
		"the leader is busy": func(g *group) {
			for leader, end := g.leader(), g.now.Add(10*time.Second); g.now < end; {
				for range 2 {
					g.ledger.submit(leader, 0)
					g.run(100 * time.Microsecond)
				}
				leader.pause(300 * time.Millisecond)
				g.run(300 * time.Millisecond)
			}
		},
		"the agent is cut off": func(g *group) { g.isolate(g.machines[0]); g.run(time.Minute); clear(g.cut) },
		"only one follower hears the agent": func(g *group) {
			g.cut[[2]int{0, g.leader().number}], g.cut[[2]int{0, g.followers()[0].number}] = true, true
			g.run(time.Minute)
		},
		"connections close":     func(g *group) { g.hangUp(g.leader()) },
		"a follower restarts":   func(g *group) { g.followers()[0].crash(); g.startAll() },
		"a follower is wiped":   func(g *group) { g.followers()[0].restartOn(vfs.NewCrashableMem()) },
		"a follower is cut off": func(g *group) { g.isolate(g.followers()[0]); g.run(5 * time.Second); clear(g.cut) },
	} {
		t.Run(name, func(t *testing.T) {
			g := running(t, 3)
			term := g.status().Term
			trouble(g)
			g.submit(2)
			g.run(5 * time.Second)
			if now := g.status().Term; now != term {
				t.Errorf("the term went from %d to %d", term, now)
			}
		})
	}
}

func TestSlowDisksStillElectALeader(t *testing.T) {
	g := running(t, 3)
	for _, m := range g.replicas() {
		m.diskDelay = time.Second
	}
	g.leader().crash()
	g.settle(15 * time.Second)
	g.checkNothingLost()
}

func TestAVoterWithASlowDiskIsHeard(t *testing.T) {
	g := running(t, 3)
	g.followers()[1].diskDelay = time.Second
	g.leader().crash()
	g.settle(15 * time.Second)
	g.checkNothingLost()
}

func TestALeaderWithAStuckDiskResigns(t *testing.T) {
	g := running(t, 3)
	old := g.leader()
	old.diskDelay = time.Hour
	g.wait(g.ledger.submit(old, 0))
	if g.settle(time.Second) == old {
		t.Error("the replica with the stuck disk leads")
	}
	g.checkNothingLost()
}

func TestALeaderWithASlowDiskResigns(t *testing.T) {
	g := running(t, 3)
	old := g.leader()
	old.diskDelay = 400 * time.Millisecond
	for range 6 {
		g.wait(g.ledger.submit(old, 0))
	}
	g.settle(time.Second)
	began := g.now
	if g.submit(10); g.now.Sub(began) > 100*time.Millisecond {
		t.Errorf("ten commits took %s", g.now.Sub(began))
	}
}

func TestADeposedLeaderAnswersNoRead(t *testing.T) {
	g := running(t, 3)
	old := g.leader()
	g.isolate(old)
	old.pause(3 * time.Second)
	read, search := g.ledger.call(old, &tuttiv1.StatusRequest{}), g.ledger.call(old, &tuttiv1.HistoryRequest{})
	g.await(2*time.Second, "another leader", func() bool { return g.machines[old.number%3+1].replica.Serving() })
	g.must(g.ledger.submit(g.machines[old.number%3+1], 0))
	if g.wait(read).err == nil || g.wait(search).err == nil {
		t.Errorf("the old leader answered %v and %v", read.response, search.response)
	}
}

func TestALongLoadKeepsTheLead(t *testing.T) {
	g := running(t, 3)
	g.must(g.ledger.call(g.leader(), &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Key: "wide", Priority: 400_000}}))
	term := g.status().Term
	g.loadCost = 10 * time.Microsecond
	g.leader().crash()
	var elected *machine
	g.await(2*time.Second, "an election", func() bool {
		for _, m := range g.replicas() {
			if m.process != nil && m.replica.Leader() == m.number {
				elected = m
			}
		}
		return elected != nil
	})
	began := g.now
	status := g.must(g.ledger.call(elected, &tuttiv1.StatusRequest{})).(*tuttiv1.StatusResponse)
	if took := g.now.Sub(began); status.Term != term+1 || took < 4*time.Second {
		t.Errorf("after %s, the term is %d, and it was %d", took, status.Term, term)
	}
}

func TestALongStartKeepsTheLead(t *testing.T) {
	g := running(t, 3)
	term := g.status().Term
	g.followed = 1_000_000
	g.leader().crash()
	g.run(10 * time.Second)
	if got := g.status().Term; got != term+1 {
		t.Errorf("the term went from %d to %d", term, got)
	}
}

func TestManySlowCallsKeepTheLead(t *testing.T) {
	g := running(t, 3)
	term := g.status().Term
	g.serveCost = 50 * time.Millisecond
	var answers []*answer
	for range 40 {
		answers = append(answers, g.ledger.call(g.leader(), &tuttiv1.StatusRequest{}))
	}
	for _, a := range answers {
		if got := g.must(a).(*tuttiv1.StatusResponse).Term; got != term {
			t.Fatalf("the term went from %d to %d", term, got)
		}
	}
}

func TestStatusNamesAReplicaThatIsDown(t *testing.T) {
	g := running(t, 3)
	g.run(3 * time.Second)
	if warnings := g.status().Warnings; len(warnings) > 0 {
		t.Errorf("a healthy group warns: %q", warnings)
	}
	g.followers()[0].crash()
	g.run(3 * time.Second)
	g.wantWarning("of a is down")
}

func (m *machine) setFreeSpace(bytes uint64) {
	m.disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 1 << 40})
	m.group.run(time.Second)
}

func TestAFullDiskRefusesOnlySubmissions(t *testing.T) {
	g := running(t, 3)
	old := g.leader()
	if old.setFreeSpace(1 << 20); g.settle(time.Second) == old {
		t.Fatal("the replica with the full disk still leads")
	}
	g.submit(1)
	for _, m := range g.replicas() {
		m.setFreeSpace(1 << 20)
	}
	if err := g.wait(g.ledger.submit(g.settle(time.Second), 0)).err; connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("a submission ended with %v", err)
	}
	g.wantWarning("nearly full disk")
	for _, m := range g.replicas() {
		m.setFreeSpace(1 << 30)
	}
	g.submit(1)
	g.checkNothingLost()
}

func TestAFailedWriteStopsTheReplicaAndLosesNothing(t *testing.T) {
	g := running(t, 1)
	m := g.leader()
	m.broken.Store(true)
	if a := g.wait(g.ledger.submit(m, 0)); a.err == nil || !errors.Is(m.failure, syscall.ENOSPC) {
		t.Fatalf("the submission ended with %v, and the replica with %v", a.err, m.failure)
	}
	if m.start(); !errors.Is(m.failure, syscall.ENOSPC) {
		t.Fatalf("a restart gave %v", m.failure)
	}
	m.broken.Store(false)
	m.start()
	g.settle(time.Second)
	g.checkNothingLost()
}

func TestADeafLeaderIsReplacedInTime(t *testing.T) {
	for tenths := range 10 {
		g := patient(t)
		g.run(time.Duration(tenths) * time.Second / 10)
		old := g.leader()
		g.deafen(old)
		g.await(1800*time.Millisecond, "another leader", func() bool { return g.leader() != nil && g.leader() != old })
	}
}

func TestALeaderThatLosesItsAgentsHandsOver(t *testing.T) {
	g := running(t, 3)
	g.run(10 * time.Second)
	old, heard := g.leader(), g.ledger.heard
	g.cut[[2]int{0, old.number}], g.cut[[2]int{old.number, 0}] = true, true
	g.await(7*time.Second, "another leader", func() bool { return g.leader() != nil && g.leader() != old })
	g.run(time.Second)
	g.submit(1)
	if g.run(time.Second); g.ledger.heard == heard {
		t.Error("the agent has heard of no job since the cut")
	}
}

func TestALeaderResignsOverTensOfMilliseconds(t *testing.T) {
	g := running(t, 3)
	old := g.leader()
	old.diskDelay = 80 * time.Millisecond // half of which is on the disk
	for range 100 {
		g.wait(g.ledger.submit(old, 0))
	}
	if g.settle(time.Second) == old {
		t.Error("the replica with the slow disk leads")
	}
}
