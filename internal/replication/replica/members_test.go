package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/internal/replication/replica/consensus"
)

// voters returns how many replicas have a vote, as the leader's metric says.
func (g *group) voters() (count int) {
	if leader := g.leader(); leader != nil {
		leader.replica.Measure(func(name string, value float64, _ ...string) {
			if name == "raft_voters" {
				count = int(value)
			}
		})
	}
	return count
}

// awaitVoters also waits for the change to be over at every replica that runs and is not cut off.
func (g *group) awaitVoters(count int) {
	g.t.Helper()
	g.await(consensus.DemoteAfter+2*time.Second, fmt.Sprint(count, " voters"), func() bool { return g.voters() == count })
	g.run(500 * time.Millisecond)
}

func TestEitherSurvivorRestartsOnAnyDiskWhileTheThirdIsDead(t *testing.T) {
	for _, kind := range []string{"sound", "old", "empty"} {
		for _, dead := range []string{"leader", "follower"} {
			t.Run(kind+" disks, dead "+dead, func(t *testing.T) {
				g := running(t, 3)
				old := map[*machine]*vfs.MemFS{}
				for _, m := range g.replicas() {
					old[m] = m.copyDisk()
				}
				gone := map[string]*machine{"leader": g.leader(), "follower": g.followers()[0]}[dead]
				gone.crash()
				g.awaitVoters(2)
				follower := slices.DeleteFunc(g.followers(), func(m *machine) bool { return m == gone })[0]
				for _, m := range []*machine{g.leader(), follower} {
					g.submit(3)
					m.restartOn(map[string]*vfs.MemFS{"sound": m.copyDisk(), "old": old[m], "empty": vfs.NewCrashableMem()}[kind])
					g.settle(2 * time.Second)
					g.checkNothingLost()
				}
				gone.start()
				g.settle(time.Second).crash()
				g.settle(2 * time.Second)
				g.checkNothingLost()
			})
		}
	}
}

func TestTwoSurvivorsReturnFromAPowerCut(t *testing.T) {
	g := running(t, 3)
	gone := g.followers()[0]
	gone.crash()
	g.awaitVoters(2)
	g.powerCut()
	g.startAll()
	gone.crash()
	g.settle(time.Second)
	g.checkNothingLost()
}

func TestThreeOfFiveGoOnAndOneOfThoseMayRestartOrDie(t *testing.T) {
	g := running(t, 5)
	others := g.followers()
	others[0].crash()
	others[1].crash()
	g.awaitVoters(3)
	others[2].restartOn(vfs.NewCrashableMem())
	g.settle(time.Second).crash()
	g.awaitVoters(2)
	g.submit(1)
	g.startAll()
	g.awaitVoters(5)
	g.checkNothingLost()
}

func TestTwoEmptySurvivorsDoNotGoOnFromTheDemotedReplica(t *testing.T) {
	g := running(t, 3)
	gone := g.followers()[0]
	gone.crash()
	g.awaitVoters(2)
	g.submit(1)
	g.powerCut()
	for _, m := range g.replicas() {
		if m != gone {
			m.disk = vfs.NewCrashableMem()
		}
	}
	g.startAll()
	g.wantNoLeader("folder is empty")
}

func TestAReplicaThatAFollowerStillHearsKeepsItsVote(t *testing.T) {
	g := running(t, 3)
	leader, others := g.leader(), g.followers()
	g.link([]*machine{leader, others[0]}, others)
	g.run(time.Minute)
	if g.leader() != leader {
		t.Fatal("the lead has moved")
	}
	leader.crash()
	g.settle(2 * time.Second)
	g.checkNothingLost()
}

func TestALeaderThatWakesFromAPauseDemotesNobody(t *testing.T) {
	g := running(t, 3)
	for i, m := range g.replicas() {
		m.pause(time.Minute + time.Duration(i)*150*time.Millisecond)
	}
	if g.run(2 * time.Minute); strings.Contains(g.log.String(), "have a vote have changed") {
		t.Error("the voters changed")
	}
}

// This is what demotion costs.
func TestAReplicaThatWasCutOffStandsInForAnotherOnlyOnceItIsPromoted(t *testing.T) {
	for _, promoted := range []bool{false, true} {
		g := running(t, 3)
		leader, away := g.leader(), g.followers()[0]
		g.isolate(away)
		g.awaitVoters(2)
		g.submit(100)
		if clear(g.cut); promoted {
			g.run(300 * time.Millisecond)
		}
		leader.crash()
		if led := g.runUntil(time.Minute, func() bool { return g.leader() != nil }); led != promoted {
			t.Errorf("promoted: %t, but has a leader: %t", promoted, led)
		}
		leader.start()
		g.settle(3 * time.Second)
		g.checkNothingLost()
	}
}

// Each step of a change is cut short in turn, by a power cut that spoils one disk. A message takes 5 ms and a write 4.
func TestAPowerCutAndABadDiskAtAnyMomentOfAChangeLoseNothing(t *testing.T) {
	for _, change := range []string{"demotion", "promotion"} {
		for bad := range 3 {
			t.Run(fmt.Sprint(change, " ", bad), func(t *testing.T) {
				t.Parallel()
				for moment := time.Duration(0); moment < 50*time.Millisecond; moment += 2 * time.Millisecond {
					interruptChange(running(t, 3), change == "promotion", bad, moment)
				}
			})
		}
	}
}

func interruptChange(g *group, promotion bool, bad int, moment time.Duration) {
	leader, away := g.leader(), g.followers()[0]
	spoiled := g.replicas()[bad]
	old := spoiled.copyDisk()
	g.delay = 5 * time.Millisecond
	for _, m := range g.replicas() {
		m.diskDelay = 4 * time.Millisecond
	}
	if g.isolate(away); promotion {
		g.awaitVoters(2)
		clear(g.cut)
	}
	g.await(10*time.Second, "the change to begin", func() bool { return !leader.replica.Recovered() })
	clear(g.cut)
	for end := g.now.Add(moment); g.now < end; g.run(time.Millisecond) {
		g.ledger.submit(leader, 10)
	}
	g.powerCut()
	spoiled.disk = old
	g.startAll()
	g.settle(4 * time.Second)
	g.checkNothingLost()
	g.powerCut()
}

// One replica at a time is out for long enough to be demoted, while the others suffer every kind of fault.
func TestRandomFaultsAroundDemotions(t *testing.T) {
	for i := range *seeds / 2 {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			c := newChaos(newGroup(t, *firstSeed+i, []int{3, 3, 3, 5}[i%4]))
			c.outages()
			c.play()
		})
	}
}

// outages takes one replica away after another. Other faults hold off for most of the wait for its demotion.
func (c *chaos) outages() {
	const rest = time.Second
	away, demoted := pick(c.group, c.replicas()...), c.now.Add(rest+consensus.DemoteAfter)
	until := demoted.Add(c.upTo(8 * time.Second))
	c.calmUntil = demoted.Add(c.upTo(time.Second) - 200*time.Millisecond)
	strike := pick(c.group, away.crash, func() { c.isolate(away) })
	var keep func()
	keep = func() {
		switch {
		case c.over:
		case c.now < until:
			strike()
			c.after(time.Millisecond, keep)
		default:
			clear(c.cut)
			c.startAll()
			c.after(c.upTo(pick(c.group, 300*time.Millisecond, 3*time.Second)), c.outages)
		}
	}
	c.after(rest, keep)
}
