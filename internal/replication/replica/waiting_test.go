package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAReplicaOfFiveRecoversWhileAnotherIsDown(t *testing.T) {
	g := running(t, 5)
	down, restarted := g.followers()[0], g.followers()[1]
	down.crash()
	restarted.restartOn(vfs.NewCrashableMem())
	g.settle(7 * time.Second).crash()
	g.settle(2 * time.Second)
	g.checkNothingLost()
}

func TestFourOfFiveReturnFromAPowerCutWithAnOldDisk(t *testing.T) {
	g := running(t, 5)
	dead, others := g.leader(), g.followers()
	old := others[0].copyDisk()
	g.isolate(others[2])
	g.isolate(others[3])
	g.submit(1)
	g.powerCut()
	clear(g.cut)
	others[0].disk = old
	g.startAll()
	dead.crash()
	g.settle(7 * time.Second)
	g.checkNothingLost()
}

// link leaves only the links within some sets of machines.
func (g *group) link(sets ...[]*machine) {
	for _, m := range g.replicas() {
		g.isolate(m)
	}
	for _, set := range sets {
		for _, from := range set {
			for _, to := range set {
				delete(g.cut, [2]int{from.number, to.number})
			}
		}
	}
}

// The absent one is a leader that sleeps with one acknowledgement, and wakes beside a replica that has heard of no other.
func TestAForgottenAcknowledgementCommitsNothingForAnAbsentLeader(t *testing.T) {
	g := running(t, 5)
	absent, others := g.leader(), g.followers()
	forgetful, apart := others[2], others[3]
	old := forgetful.copyDisk()
	g.link([]*machine{absent, forgetful})
	job := g.ledger.submit(absent, 100)
	g.run(10 * time.Millisecond)
	absent.pause(10 * time.Second)
	g.link([]*machine{forgetful, others[0], others[1]}, []*machine{forgetful, apart}, []*machine{absent, apart})
	forgetful.restartOn(old)
	g.log.Reset()
	g.await(8*time.Second, "it to join", func() bool {
		return forgetful.replica.Recovered() || strings.Contains(g.log.String(), "elected leader")
	})
	g.link([]*machine{forgetful, others[0], others[1]}, []*machine{absent, apart})
	if g.run(15 * time.Second); job.done && job.err == nil {
		t.Error("the absent leader acknowledged a job that the others have gone on without")
	}
}

func TestRandomFaultsWhileOneOfFiveIsAbsent(t *testing.T) {
	for i := range *seeds / 4 {
		t.Run(fmt.Sprint(*firstSeed+i), func(t *testing.T) {
			t.Parallel()
			c := newChaos(newGroup(t, *firstSeed+i, 5))
			var absent *machine
			c.every(25*time.Second, func() { absent = pick(c.group, c.replicas()...) })
			c.every(5*time.Millisecond, func() {
				if absent != nil {
					absent.pausedUntil = max(absent.pausedUntil, c.now.Add(time.Second))
				}
			})
			c.play()
		})
	}
}
