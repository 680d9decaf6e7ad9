package replica_test

import (
	"testing"
	"time"
)

// patient returns a group whose leader has just had the longest lapse that counts.
func patient(t *testing.T) *group {
	g := running(t, 3)
	g.leader().pause(450 * time.Millisecond)
	g.run(time.Second)
	return g
}

func (g *group) deafen(leader *machine) {
	for _, m := range g.followers() {
		g.cut[[2]int{m.number, leader.number}] = true
	}
}

func TestAPunctualLeaderIsSoonMissed(t *testing.T) {
	for name, lose := range map[string]func(*group, *machine){
		"silent": func(_ *group, m *machine) { m.crash() },
		"deaf":   (*group).deafen,
	} {
		t.Run(name, func(t *testing.T) {
			// One group has never had a lapse, and the other's was long ago.
			for _, g := range []*group{running(t, 3), patient(t)} {
				g.run(61 * time.Second)
				old := g.leader()
				lose(g, old)
				g.await(750*time.Millisecond, "another leader", func() bool { return g.leader() != nil && g.leader() != old })
			}
		})
	}
}

func TestAGroupWithLapsesWaitsLonger(t *testing.T) {
	for name, stalling := range map[string]func(*group) []*machine{
		"the leader":    func(g *group) []*machine { return []*machine{g.leader()} },
		"the followers": (*group).followers,
	} {
		t.Run(name, func(t *testing.T) {
			g := running(t, 3)
			term := g.status().Term
			// Nothing warns of the first stall, which may cost an election.
			for range 20 {
				for _, m := range stalling(g) {
					m.pause(750 * time.Millisecond)
				}
				g.run(10 * time.Second)
			}
			if now := g.status().Term; now > term+2 {
				t.Errorf("the term went from %d to %d", term, now)
			}
		})
	}
}

func TestALapseIsRememberedWhenALongerOneIsForgotten(t *testing.T) {
	for seconds := range time.Duration(70) {
		g := patient(t)
		term := g.status().Term
		g.run(seconds * time.Second)
		for _, stall := range []time.Duration{330, 620} {
			g.leader().pause(stall * time.Millisecond)
			g.run(5 * time.Second)
		}
		if now := g.status().Term; now != term {
			t.Errorf("%d s after the first lapse, the term went from %d to %d", seconds, term, now)
		}
	}
}

func TestOneFollowersLapsesDoNotDelayAnElection(t *testing.T) {
	for follower := range 2 {
		g := running(t, 3)
		g.followers()[follower].pause(time.Second)
		g.run(2 * time.Second)
		g.leader().crash()
		g.settle(800 * time.Millisecond)
	}
}
